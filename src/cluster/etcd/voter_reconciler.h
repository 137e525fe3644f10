// The catalog leader's duty: keep the wanted voters on the nodes that suit them best, changing one member at
// a time. A voter moves by adding its successor first, so a move never leaves fewer.
#pragma once

#include <functional>

#include "base/types.h"
#include "catalog/etcd_admin.h"
#include "cluster/etcd/voters.h"

namespace microtome::cluster {

// Not thread-safe.
class VoterReconciler {
 public:
  struct Peers {
    std::function<Hosts()> hosts;
    // The first that answers, of some of these nodes.
    std::function<std::optional<std::string>(const std::vector<std::string>&)> find_host;
    std::function<Result<>(const Membership&, const Seat&)> invite;
    std::function<void(const Membership&)> publish;
    std::function<Time()> now = [] { return Clock::now(); };
  };

  VoterReconciler(catalog::EtcdAdmin& etcd, Duration replace_after, Peers peers)
      : etcd_(etcd), replace_after_(replace_after), peers_(std::move(peers)) {}

  // Unless this node's member leads, it only takes the lead from one whose node is silent. Returns whether to
  // step again soon. `generation` is that of the member's catalog.
  Result<bool> step(const catalog::EtcdStatus& status, std::uint64_t generation, const Membership& known,
                    const MemberStatuses& statuses);

 private:
  using Members = std::map<std::string, catalog::EtcdMember>;

  // The seats that a node has been given since it last voted.
  struct Attempts {
    unsigned count = 0;
    Time next_at;
  };

  // Since a member was last well: when it was first found not to be, and when its node then first answered.
  struct Trouble {
    Time began;
    std::optional<Time> answered{};
  };

  Result<> watch_leader(const catalog::EtcdStatus& status, const MemberStatuses& statuses);
  Duration unwell_for(std::uint64_t member, bool answers, bool well);
  std::optional<std::string> why_remove(const std::string& address, const catalog::EtcdMember& member,
                                        const Membership& view, const MemberStatuses& statuses);
  std::optional<std::string> find_host(const Membership& view);
  Result<bool> grow(const Membership& view);
  Result<bool> shrink(const Membership& view, const Members& members, const MemberStatuses& statuses,
                      std::uint64_t self);
  Result<bool> retire(const Membership& view, const Members& members, const Hosts& hosts, std::uint64_t self);

  catalog::EtcdAdmin& etcd_;
  const Duration replace_after_;
  const Peers peers_;
  std::map<std::uint64_t, Trouble> troubles_;  // By the member's id.
  std::map<std::string, Attempts> attempts_;
  Time promoted_at_ = peers_.now();  // The latest time at which a learner may have come to vote.
};

}  // namespace microtome::cluster
