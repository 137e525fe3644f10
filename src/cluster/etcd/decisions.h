// What a node does about the catalog, as functions of its state, its peers' statuses and the time. No
// sockets, files or clocks. EtcdSupervisor carries the decisions out, and tests/cluster/simulation_test.cpp
// checks them.
//
// Only `plan_founding` creates a catalog, and only an operator's command calls it.
#pragma once

#include "cluster/etcd/voters.h"

namespace microtome::cluster {

// How long a node waits for silent peers. Every running node that knows it has called it by then.
inline constexpr Duration kPeerPatience = 3s;

// What a node knows after a round of meetings.
struct Situation {
  std::string self;         // Its address.
  MemberStatuses statuses;  // Its own has the newest of their views.
  Hosts hosts;

  [[nodiscard]] const MemberStatus& own() const { return statuses.at(self); }
};

// The members' nodes, or the first nodes until a catalog is known.
std::set<std::string> hubs_of(const Membership& view, const std::set<std::string>& first_nodes);

struct Contacts {
  std::set<std::string> asked;
  std::set<std::string> told;  // They are sent the node's status, and not waited for.
  bool sample = false;         // A few nodes from the roster are asked too.
};

// Whom to meet next. `turn` picks a hub, and rises with each `Act::search`.
Contacts choose_contacts(const Situation& last, std::size_t turn);

enum class Act : std::uint8_t {
  rest,    // It has no seat, and has met a member's node.
  search,  // It has no seat, and either should have one or has met no member's node.
  give_up_seat,
  await_peers,
  start_member,
  tend_member,
};

struct Step {
  Act act;
  std::string reason{};  // For giving up the seat.
};

// `waited` is the time for which the node has had a seat and no running member.
Step choose_step(const Situation& now, Duration waited);

// The request of "catalog.found".
struct FoundingOrder {
  bool may_be_new = false;  // If no node remembers a cluster, declare a new one.
  bool force = false;       // Wait for no silent node, as `catalog reset` does.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FoundingOrder, may_be_new, force)

// Its reply. With neither field set, the cluster has a working catalog already.
struct Founding {
  bool declares_new = false;
  std::optional<Membership>
      created{};  // An empty catalog, which the controller fills from the commit records.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Founding, declares_new, created)

// `commits` says whether the known catalog has just committed an entry. Fails as `unavailable`, with what
// the command waits for, or as `conflict` if a working catalog is to be replaced by force.
Result<Founding> plan_founding(const FoundingOrder& order, const Situation& now, bool commits,
                               Duration uptime, std::uint64_t unix_ms);

// Whether a node takes the seat that it is offered.
bool accepts(const MemberStatus& own, const Seat& offered);

}  // namespace microtome::cluster
