// A node's part in keeping the catalog running. It learns where the members are, runs one if it is
// given a seat, and founds an empty catalog when an operator orders it. decisions.h has the rules.
#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <random>

#include "cluster/etcd/decisions.h"
#include "cluster/etcd/local_member.h"
#include "cluster/etcd/voter_reconciler.h"
#include "cluster/ticker.h"
#include "control/agent.h"

namespace microtome::cluster {

// Serves "catalog.meet", "catalog.invite" and "catalog.found" to holders of a node's key, and
// "catalog.status", "catalog.health" and "catalog.reset" to admins. Thread-safe. Every argument must outlive
// it.
class EtcdSupervisor {
 public:
  EtcdSupervisor(const Path& dir, const NodeConfig& config, const Path& etcd, wire::Rpc& rpc,
                 catalog::EtcdHttp& http);

  void install(wire::Router& router);
  // It tells what this node remembers of the cluster, and must outlast the handlers and `stop`.
  void set_agent(control::Agent& agent) { agent_ = &agent; }
  void start();
  void stop();

  // Fails as `unavailable`, with the command to run, while no catalog is known or its quorum is lost for
  // good.
  Result<> check_catalog();
  // The voters' etcd endpoints, in an order that spreads the nodes over them. Never blocks for long.
  std::vector<std::string> endpoints();
  // See catalog::MayAnswer. It asks the member's node.
  bool may_answer(const std::string& endpoint, Duration timeout);
  // The voters' nodes in the same order.
  std::vector<std::string> voters();
  // See hubs_of.
  std::set<std::string> hubs();
  // A few nodes drawn from the roster, and the same ones for a while.
  std::set<std::string> some_nodes();
  bool has_seat() { return own_status().seat.has_value(); }
  // See LocalMember::run.
  [[nodiscard]] std::uint64_t run() const { return member_.run(); }

 private:
  std::set<std::string> draw_nodes();
  Hosts known_hosts();
  void mark_moved_voters(Hosts& hosts);
  MemberStatuses exchange_with_best(const std::vector<std::string>& ranked);
  Situation survey(const std::set<std::string>& others);
  CatalogHealth health();

  Duration step();
  Situation exchange_with_contacts();
  void note_loss(const Situation& now);
  Duration step_seated(const Situation& now, const Step& next);
  void look_around(const std::set<std::string>& peers);
  void start_member(const MemberStatuses& statuses);
  Duration tend_member(std::uint64_t generation, const MemberStatuses& statuses);
  void free_space();
  bool log_is_rewound(const catalog::EtcdStatus& status, const Membership& known);
  void compare_member(const MemberStatuses& statuses);

  Result<Founding> found(const wire::Principal& who, const FoundingOrder& order);
  bool commits(const Situation& now);

  MemberStatuses exchange_status(std::set<std::string> addresses);
  MemberStatus receive(const MemberStatus& member_status);
  void learn(const Membership& view);
  Result<> invite(const Membership& view, Seat seat);
  Result<> accept(const Membership& view, const Seat& seat);
  [[nodiscard]] bool run_is_recorded() const;
  MemberStatus own_status();
  Membership view();

  const Path dir_;
  const Path view_file_;
  const NodeConfig& config_;
  wire::Rpc& rpc_;
  catalog::EtcdHttp& http_;
  const Time born_ = Clock::now();
  std::atomic<control::Agent*> agent_ = nullptr;

  std::mutex view_mutex_;  // Never held for long, and no other is taken under it.
  Membership view_;
  std::map<NodeId, std::string> met_;  // The nodes whose statuses it has seen, with their latest addresses.
  std::map<std::string, NodeId> ids_;  // The latest that it has met at each address.
  Membership lost_view_;  // If it equals `view_`, no catalog is known or most voters have said that they have
                          // no seat.
  std::optional<Membership> rewound_view_;  // See MemberStatus::rewound.
  std::set<std::string> gone_;              // As in MemberStatus.
  std::minstd_rand random_{std::random_device()()};

  std::mutex sample_mutex_;
  std::set<std::string> sample_;
  Time sampled_at_;

  std::mutex member_mutex_;  // Held while files are synced, but never during a call.
  LocalMember member_;

  std::mutex founding_mutex_;  // Taken before the others.

  // Used by the ticker's thread alone.
  catalog::EtcdAdmin etcd_;
  VoterReconciler reconciler_;
  MemberStatuses last_statuses_;
  bool told_to_found_ = false;
  Time waiting_since_ = Clock::now();
  Time unsettled_since_ = Clock::now();
  Time next_beat_;
  Time next_freeing_;
  Time next_comparison_;
  std::string next_compared_key_;
  Time next_look_;
  std::future<Result<wire::Message>> look_;
  std::size_t turn_ = 0;

  Ticker ticker_;
};

}  // namespace microtome::cluster
