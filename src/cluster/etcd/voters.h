// Which nodes should hold the catalog's voters, and what is wrong with those that do. No sockets, files or
// clocks.
#pragma once

#include "base/types.h"
#include "cluster/etcd/membership.h"

namespace microtome::cluster {

inline constexpr std::size_t kCatalogMembers = 3;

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
};

// By address. One that is missing counts as a default Host.
using Hosts = std::map<std::string, Host>;

// The addresses that `init` named.
std::set<std::string> first_nodes(const Hosts& hosts);

// Whether only a new catalog can mend the cluster. Until a catalog is known, the first nodes count as its
// voters.
bool catalog_is_lost(Membership view, const Hosts& hosts, const MemberStatuses& statuses);

// The nodes outside the view that are worth a seat, the best first. While the view lacks a voter that is any
// node. Otherwise it is one that lets a voter go from a leaving node, or from a rack that has another.
std::vector<std::string> rank_hosts(const Membership& view, const Hosts& hosts);

// The first of `ranked` that answered.
std::optional<std::string> choose_host(const std::vector<std::string>& ranked,
                                       const MemberStatuses& statuses);

// The voter to remove from a view that has too many: one that is not running, or else the one whose going
// leaves the best spread. It is `leader` only if no other would do as well.
std::string surplus_voter(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses,
                          const std::string& leader);

struct CatalogHealth {
  std::size_t voters = 0;  // That are running.
  std::size_t wanted_voters = 0;
  std::set<std::string> alarms;
  std::vector<std::string> problems;  // Whole sentences. None means that the catalog is whole.
  bool lost = false;                  // Only `catalog found` can mend it.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogHealth, voters, wanted_voters, alarms, problems, lost)

CatalogHealth catalog_health(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses);

// One word for a member: silent, lost, failing, stopped, waiting or running.
const char* state_of(const std::string& address, const MemberStatuses& statuses);

}  // namespace microtome::cluster
