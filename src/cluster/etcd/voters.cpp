#include "cluster/etcd/voters.h"

#include <algorithm>
#include <ranges>

#include "control/members/quorums.h"

namespace microtome::cluster {
namespace {

using Addresses = std::set<std::string>;

// How badly voters are placed. Less is better.
struct Crowding {
  int on_leaving_nodes = 0;
  int sharing_racks = 0;  // The pairs of voters that share one.

  auto operator<=>(const Crowding&) const = default;
};

Addresses addresses_where(const Hosts& hosts, bool Host::* flag) {
  Addresses found;
  for (const auto& [address, host] : hosts) {
    if (host.*flag) found.insert(address);
  }
  return found;
}

Host host_at(const std::string& address, const Hosts& hosts) {
  const auto found = hosts.find(address);
  return found == hosts.end() ? Host() : found->second;
}

Crowding crowding(const Addresses& voters, const Hosts& hosts, const std::string& without = "") {
  Crowding total;
  std::map<std::uint32_t, int> in_rack;
  for (const std::string& voter : voters) {
    if (voter == without) continue;
    const Host host = host_at(voter, hosts);
    total.on_leaving_nodes += host.leaving ? 1 : 0;
    total.sharing_racks += host.rack != 0 ? in_rack[host.rack]++ : 0;
  }
  return total;
}

// Once `address` votes, and any surplus voter has gone.
Crowding crowding_with(const std::string& address, Addresses voters, const Hosts& hosts, std::size_t wanted) {
  voters.insert(address);
  Crowding least = crowding(voters, hosts);
  if (voters.size() <= wanted) return least;
  for (const std::string& voter : voters) least = std::min(least, crowding(voters, hosts, voter));
  return least;
}

// With two racks one always has most of the voters. With more, the cluster is meant to do without any one
// that leaves four nodes.
void check_racks(const Membership& view, const Hosts& hosts, CatalogHealth& health) {
  std::map<std::uint32_t, std::size_t> voters;  // By rack.
  for (const auto& [address, host] : hosts) {
    if (host.rack != 0 && host.present && !host.leaving) voters[host.rack] += view.voters.count(address);
  }
  for (const auto& [rack, count] : voters) {
    if (voters.size() < 2 || view.voters.size() < 3 || view.voters.size() - count >= view.quorum()) continue;
    const auto outside = std::ranges::count_if(hosts, [&, own = rack](const auto& entry) {
      return entry.second.rack != own && !entry.second.leaving;
    });
    (voters.size() > 2 && outside >= 4 ? health.unsafe_racks : health.warnings)
        .push_back(fmt::format("Rack {} has {} of the catalog's {} voters, so no scan would open without it. "
                               "If that lasts, add nodes to other racks.",
                               rack, count, view.voters.size()));
  }
}

}  // namespace

void add_host(Hosts& hosts, const std::string& address, const Host& host) {
  const auto claim = [](const Host& one) {
    return std::tuple(!one.forgotten, one.present, !one.leaving, one.id);
  };
  Host& known = hosts.try_emplace(address, host).first->second;
  if (claim(host) > claim(known)) known = host;
}

std::size_t wanted_voters(const Hosts& hosts) {
  std::size_t nodes = 0;
  std::size_t able = 0;
  for (const auto& [address, host] : hosts) {
    if (host.forgotten) continue;
    ++nodes;
    able += host.leaving || host.lost() ? 0 : 1;
  }
  return nodes >= control::kNodesToTolerateTwo && able >= 5 ? 5 : 3;
}

std::set<std::string> first_nodes(const Hosts& hosts) { return addresses_where(hosts, &Host::seed); }

bool catalog_is_lost(Membership view, const Hosts& hosts, const MemberStatuses& statuses) {
  if (view.generation == 0) view.voters = first_nodes(hosts);
  Addresses gone = addresses_where(hosts, &Host::forgotten);
  for (const auto& [address, member_status] : statuses)
    gone.insert(member_status.gone.begin(), member_status.gone.end());
  return quorum_is_lost(view, statuses, gone) || is_rewound(view, statuses);
}

std::vector<std::string> rank_hosts(const Membership& view, const Hosts& hosts) {
  const std::size_t wanted = wanted_voters(hosts);
  const bool full = view.voters.size() >= wanted;
  const Crowding now = crowding(view.voters, hosts);
  if (full && now == Crowding()) return {};
  std::vector<std::tuple<unsigned, Crowding, Crowding, bool, NodeId, std::string>> costs;
  for (const auto& [address, host] : hosts) {
    if (view.has(address)) continue;
    const Crowding then = crowding_with(address, view.voters, hosts, wanted);
    if (full && (!host.present || then >= now)) continue;
    // A rack may fail while the successor votes beside the voter that it replaces.
    const Crowding meanwhile = crowding_with(address, view.voters, hosts, view.voters.size() + 1);
    costs.emplace_back(host.failures, then, meanwhile, !host.seed, host.id, address);
  }
  std::ranges::sort(costs);
  const auto addresses = costs | std::views::elements<5>;
  return {addresses.begin(), addresses.end()};
}

std::optional<std::string> choose_host(const std::vector<std::string>& ranked,
                                       const MemberStatuses& statuses) {
  const auto found =
      std::ranges::find_if(ranked, [&](const std::string& host) { return statuses.contains(host); });
  return found == ranked.end() ? std::nullopt : std::optional(*found);
}

std::string surplus_voter(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses,
                          const std::string& leader) {
  return *std::ranges::min_element(view.voters, {}, [&](const std::string& voter) {
    const auto member_status = statuses.find(voter);
    return std::tuple(member_status != statuses.end() && member_status->second.ready,
                      crowding(view.voters, hosts, voter), voter == leader, host_at(voter, hosts).seed);
  });
}

std::optional<std::string> next_leader(const Membership& view, const Hosts& hosts,
                                       const MemberStatuses& statuses, const std::string& self) {
  std::vector<std::string> able;
  for (const auto& [address, status] : statuses) {
    if (address != self && view.voters.contains(address) && status.ready && !status.stopping)
      able.push_back(address);
  }
  if (able.empty()) return std::nullopt;
  return std::ranges::min(able, {}, [&](const std::string& voter) {
    const Host host = host_at(voter, hosts);
    return std::pair(host.rack == host_at(self, hosts).rack, host.id);
  });
}

CatalogHealth catalog_health(const Membership& view, const Hosts& hosts, const MemberStatuses& statuses) {
  const auto nodes = std::ranges::count(hosts | std::views::values, false, &Host::forgotten);
  const std::size_t wanted = wanted_voters(hosts);
  CatalogHealth health{ready_voters(view, statuses), std::min<std::size_t>(wanted, nodes)};
  health.quorum = view.quorum();
  for (const auto& [address, status] : statuses) {
    if (view.voters.contains(address) && status.ready) health.running.insert(address);
  }
  // Nodes that remember no cluster may be blank replacements, and `status` has other advice for those.
  if ((view.generation == 0 || catalog_is_lost(view, hosts, statuses)) &&
      std::ranges::any_of(statuses | std::views::values, &MemberStatus::remembers)) {
    health.lost = true;
    health.problems.emplace_back(
        "The catalog is lost. Run `microtome catalog found --dir NODE_DIR` on any node's machine, to make it "
        "again from the disks.");
  }
  // While a voter moves there is one more, which raises the quorum.
  if (view.voters.size() > wanted && health.voters < view.voters.size())
    health.wanted_voters = view.voters.size();
  if (health.voters < health.wanted_voters) {
    std::string text = fmt::format("The catalog has {} running voters, and should have {}.", health.voters,
                                   health.wanted_voters);
    for (const std::string& voter : view.voters) {
      if (const std::string_view state = state_of(voter, statuses); state != "running")
        text += fmt::format(" The one on {} is {}.", voter, state);
    }
    if (view.generation != 0 && view.voters.size() < health.wanted_voters)
      text += " No other node has yet managed to run one; see etcd.log in their folders.";
    health.problems.push_back(std::move(text));
  }
  for (const auto& [address, member_status] : statuses) {
    if (view.has(address)) health.alarms.insert(member_status.alarms.begin(), member_status.alarms.end());
  }
  for (const std::string& alarm : health.alarms)
    health.problems.push_back(
        fmt::format("The catalog takes no changes, since etcd has raised its {} alarm.", alarm));
  const int sharing = crowding(view.voters, hosts).sharing_racks;
  const auto spreads = [&](const std::string& host) {
    return crowding_with(host, view.voters, hosts, wanted).sharing_racks < sharing;
  };
  if (view.voters.size() == wanted && std::ranges::any_of(rank_hosts(view, hosts), spreads))
    health.problems.emplace_back("Some of the catalog's voters share a rack, while another rack has fewer.");
  check_racks(view, hosts, health);
  return health;
}

const char* state_of(const std::string& address, const MemberStatuses& statuses) {
  const auto member_status = statuses.find(address);
  if (member_status == statuses.end()) return "silent";
  if (!member_status->second.seat) return "lost";
  if (member_status->second.ready) return "running";
  if (member_status->second.failing) return "failing";
  return member_status->second.running ? "waiting" : "stopped";
}

}  // namespace microtome::cluster
