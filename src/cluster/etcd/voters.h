// Which nodes should hold the catalog's voters, and what is wrong with those that do. No sockets, files or
// clocks.
#pragma once

#include "base/types.h"
#include "cluster/etcd/membership.h"

namespace microtome::cluster {

// The most first nodes that `init` names.
inline constexpr std::size_t kMostSeeds = 3;

// A node, as a place for a member.
struct Host {
  NodeId id = 0;
  std::uint32_t rack = 0;  // 0 shares a rack with no other.
  bool present = false;    // It has registered, and is neither lost nor forgotten.
  bool leaving = false;    // It is draining or forgotten.
  bool forgotten = false;
  bool seed = false;
  unsigned failures = 0;  // Seats that it was given lately, and in which it never came to vote.
  bool registered = false;

  [[nodiscard]] bool lost() const { return registered && !present; }
};

// By address. One that is missing counts as a default Host.
using Hosts = std::map<std::string, Host>;

// A node may have taken over the address of one that has left or is lost. The one that stays has it.
void add_host(Hosts& hosts, const std::string& address, const Host& host);

// Five in a cluster that does without any two nodes, while five nodes are left to run them. Otherwise three.
std::size_t wanted_voters(const Hosts& hosts);

// The addresses that `init` named.
std::set<std::string> first_nodes(const Hosts& hosts);

// Whether only a new catalog can mend the cluster. Until a catalog is known, the first nodes count as its
// voters.
bool catalog_is_lost(Membership view, const Hosts& hosts, const MemberStatuses& statuses);

// The nodes outside the view that are worth a seat, the best first. While the view lacks a voter that is any
// node. Otherwise it is one that lets a voter go from a leaving node, or to a rack that has fewer.
std::vector<std::string> rank_hosts(const Membership& view, const Hosts& hosts);

// The first of `ranked` that answered.
std::optional<std::string> choose_host(const std::vector<std::string>& ranked,
                                       const MemberStatuses& statuses);

// The voter to remove from a view that has too many: one that is not running, or else the one whose going
// leaves the best spread. It is `leader` only if no other would do as well.
std::string surplus_voter(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses,
                          const std::string& leader);

// The voter that should lead once the node at `self` stops: one that runs and stays, in another rack if there
// is one, since the rest of this rack may be about to stop too.
std::optional<std::string> next_leader(const Membership& view, const Hosts& hosts,
                                       const MemberStatuses& statuses, const std::string& self);

struct CatalogHealth {
  std::size_t voters = 0;  // That are running.
  std::size_t wanted_voters = 0;
  std::set<std::string> alarms;
  std::vector<std::string> problems;  // Whole sentences. None means that the catalog is whole.
  bool lost = false;                  // Only `catalog found` can mend it.
  std::size_t quorum = 0;
  std::set<std::string> running{};  // The addresses of the voters that are.
  // Sentences on a rack that the catalog cannot do without. With two racks, or under four nodes outside it,
  // that cannot be helped, and is only a warning.
  std::vector<std::string> unsafe_racks{};
  std::vector<std::string> warnings{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CatalogHealth, voters, wanted_voters, alarms, problems, lost,
                                                quorum, running, unsafe_racks, warnings)

CatalogHealth catalog_health(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses);

// One word for a member: silent, lost, failing, stopped, waiting or running.
const char* state_of(const std::string& address, const MemberStatuses& statuses);

}  // namespace microtome::cluster
