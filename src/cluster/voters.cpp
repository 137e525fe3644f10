#include "cluster/voters.h"

#include <algorithm>
#include <ranges>

namespace microtome::cluster {
namespace {

using Addresses = std::set<std::string>;

// How badly voters are placed. Less is better.
struct Crowding {
  int on_leaving_nodes = 0;
  int sharing_racks = 0;  // Those beyond the first in each rack.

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
  std::set<std::uint32_t> racks;
  for (const std::string& voter : voters) {
    if (voter == without) continue;
    const Host host = host_at(voter, hosts);
    total.on_leaving_nodes += host.leaving ? 1 : 0;
    total.sharing_racks += host.rack != 0 && !racks.insert(host.rack).second ? 1 : 0;
  }
  return total;
}

// Once `address` votes, and any surplus voter has gone.
Crowding crowding_with(const std::string& address, Addresses voters, const Hosts& hosts) {
  voters.insert(address);
  Crowding least = crowding(voters, hosts);
  if (voters.size() <= kCatalogMembers) return least;
  for (const std::string& voter : voters) least = std::min(least, crowding(voters, hosts, voter));
  return least;
}

}  // namespace

std::set<std::string> first_nodes(const Hosts& hosts) { return addresses_where(hosts, &Host::founder); }

bool catalog_is_lost(View view, const Hosts& hosts, const Cards& cards) {
  if (view.generation == 0) view.voters = first_nodes(hosts);
  Addresses gone = addresses_where(hosts, &Host::forgotten);
  for (const auto& [address, card] : cards) gone.insert(card.gone.begin(), card.gone.end());
  return quorum_is_lost(view, cards, gone) || is_rewound(view, cards);
}

std::vector<std::string> rank_hosts(const View& view, const Hosts& hosts) {
  const bool full = view.voters.size() >= kCatalogMembers;
  const Crowding now = crowding(view.voters, hosts);
  if (full && now == Crowding()) return {};
  std::vector<std::tuple<unsigned, Crowding, bool, NodeId, std::string>> costs;
  for (const auto& [address, host] : hosts) {
    if (view.has(address)) continue;
    const Crowding then = crowding_with(address, view.voters, hosts);
    if (!full || (host.present && then < now))
      costs.emplace_back(host.failures, then, !host.founder, host.id, address);
  }
  std::ranges::sort(costs);
  const auto addresses = costs | std::views::elements<4>;
  return {addresses.begin(), addresses.end()};
}

std::optional<std::string> choose_host(const std::vector<std::string>& ranked, const Cards& cards) {
  const auto found =
      std::ranges::find_if(ranked, [&](const std::string& host) { return cards.contains(host); });
  return found == ranked.end() ? std::nullopt : std::optional(*found);
}

std::string surplus_voter(const View& view, const Hosts& hosts, const Cards& cards,
                          const std::string& leader) {
  return *std::ranges::min_element(view.voters, {}, [&](const std::string& voter) {
    const auto card = cards.find(voter);
    return std::tuple(card != cards.end() && card->second.ready, crowding(view.voters, hosts, voter),
                      voter == leader, host_at(voter, hosts).founder);
  });
}

CatalogHealth catalog_health(const View& view, const Hosts& hosts, const Cards& cards) {
  const auto nodes = std::ranges::count(hosts | std::views::values, false, &Host::forgotten);
  CatalogHealth health{ready_voters(view, cards), std::min<std::size_t>(kCatalogMembers, nodes)};
  // Nodes that remember no cluster may be blank replacements, and `status` has other advice for those.
  if ((view.generation == 0 || catalog_is_lost(view, hosts, cards)) &&
      std::ranges::any_of(cards | std::views::values, &Card::remembers)) {
    health.lost = true;
    health.problems.emplace_back(
        "The catalog is lost. Run `microtome catalog found --dir NODE_DIR` on any node's machine, to make it "
        "again from the disks.");
  }
  // While a voter moves there are four, and their quorum is three.
  if (view.voters.size() > kCatalogMembers && health.voters < view.voters.size())
    health.wanted_voters = view.voters.size();
  if (health.voters < health.wanted_voters) {
    std::string text = fmt::format("The catalog has {} running voters, and should have {}.", health.voters,
                                   health.wanted_voters);
    for (const std::string& voter : view.voters) {
      if (const std::string_view state = state_of(voter, cards); state != "running")
        text += fmt::format(" The one on {} is {}.", voter, state);
    }
    if (view.generation != 0 && view.voters.size() < health.wanted_voters)
      text += " No other node has yet managed to run one; see etcd.log in their folders.";
    health.problems.push_back(std::move(text));
  }
  for (const auto& [address, card] : cards) {
    if (view.has(address)) health.alarms.insert(card.alarms.begin(), card.alarms.end());
  }
  for (const std::string& alarm : health.alarms)
    health.problems.push_back(
        fmt::format("The catalog takes no changes, since etcd has raised its {} alarm.", alarm));
  const int sharing = crowding(view.voters, hosts).sharing_racks;
  const auto spreads = [&](const std::string& host) {
    return crowding_with(host, view.voters, hosts).sharing_racks < sharing;
  };
  if (view.voters.size() == kCatalogMembers && std::ranges::any_of(rank_hosts(view, hosts), spreads))
    health.problems.emplace_back("Some of the catalog's voters share a rack, while another rack has none.");
  return health;
}

const char* state_of(const std::string& address, const Cards& cards) {
  const auto card = cards.find(address);
  if (card == cards.end()) return "silent";
  if (!card->second.seat) return "lost";
  if (card->second.ready) return "running";
  if (card->second.failing) return "failing";
  return card->second.running ? "waiting" : "stopped";
}

}  // namespace microtome::cluster
