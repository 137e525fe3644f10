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
  // For a planned stop: the member goes on voting, but gives up the lead and is sent no new requests.
  void leave();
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
  // See LocalMember::run. It is 0 after `leave`, so that other nodes turn to other members.
  [[nodiscard]] std::uint64_t run() const { return stopping_ ? 0 : member_.run(); }
  // When it last learned of a catalog that takes the place of the one that it knew.
  [[nodiscard]] Time replaced_at() const { return replaced_at_; }
  [[nodiscard]] std::string own_endpoint() const { return member_.endpoint(); }
  // The number of members that come before this node's, in an order that all share.
  std::ptrdiff_t place();
  // While it is set, the member's silence does not count against it.
  void excuse_member(bool excused) { excused_ = excused; }

 private:
  static constexpr Duration kExchangeTimeout = 1s;

  // The seeds, and a fresh sample of the roster.
  std::set<std::string> draw_nodes();
  // Every node of the roster and every seed, as a place for a member.
  Hosts known_hosts();
  // Marks as forgotten the voters' addresses that their nodes have left.
  void mark_moved_voters(Hosts& hosts);
  // Meets some of the candidates for a seat.
  MemberStatuses exchange_with_best(const std::vector<std::string>& ranked);
  // Meets the hubs and `others`, and again if they tell of other hubs.
  Situation survey(const std::set<std::string>& others);
  // The reply of "catalog.health".
  CatalogHealth health();

  // The methods of this group, in supervisor_steps.cpp, run on the ticker's thread. Those that return a
  // duration give the pause before the next step. A step meets other nodes, and then does what `choose_step`
  // says.
  Duration step();
  // Meets the nodes that `choose_contacts` names.
  Situation exchange_with_contacts();
  // Records whether the quorum is lost for good, for `check_catalog`.
  void note_loss(const Situation& now);
  // Carries out a step for a node that has a seat, unless the seat has changed since it was chosen.
  Duration step_seated(const Situation& now, const Step& next);
  // Now and then meets one node outside `peers`, to hear of a rival catalog.
  void look_around(const std::set<std::string>& peers);
  // Has the peers witness a new incarnation, and then starts etcd.
  void start_member(const MemberStatuses& statuses);
  // Checks the running etcd, and lets the reconciler change the members if it leads.
  Duration tend_member(std::uint64_t generation, const MemberStatuses& statuses);
  // Answers etcd's NOSPACE alarm, at most every few seconds.
  void free_space();
  // Whether this leader's log ends before the change of members that `known` reflects.
  bool log_is_rewound(const catalog::EtcdStatus& status, const Membership& known);
  // etcd's own list, once a quorum has confirmed that this member is up to date.
  Result<Membership> listed_voters();
  // Compares this member's keys with those of other voters, when that is due.
  void compare_member(const MemberStatuses& statuses);

  // Carries out `catalog found` or `catalog reset`.
  Result<Founding> found(const wire::Principal& who, const FoundingOrder& order);
  // Whether the known catalog can commit an entry just now.
  bool commits(const Situation& now);

  // Sends this node's status to the addresses, and returns the statuses of those that answer, and its own.
  MemberStatuses exchange_status(std::set<std::string> addresses);
  // Takes in another node's status, and returns this node's.
  MemberStatus receive(const MemberStatus& member_status);
  // Saves and adopts the view, if it is newer.
  void learn(const Membership& view);
  // The two ends of "catalog.invite", which gives a node a seat.
  Result<> invite(const Membership& view, Seat seat);
  Result<> accept(const Membership& view, const Seat& seat);
  // Has `next_leader` lead, if this node's member does.
  Result<> hand_over_lead();
  // See MemberStatus::recorded.
  [[nodiscard]] bool run_is_recorded() const;
  MemberStatus own_status();
  Membership view();

  const Path dir_;
  const Path view_file_;
  std::atomic<Time> replaced_at_{};
  const NodeConfig& config_;
  wire::Rpc& rpc_;
  catalog::EtcdHttp& http_;
  const Time born_ = Clock::now();
  std::atomic<control::Agent*> agent_ = nullptr;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> excused_ = false;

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

  catalog::EtcdAdmin etcd_;

  // Used by the ticker's thread alone.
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
