#include "cluster/etcd/decisions.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace microtome::cluster {
namespace {

bool has_met_a_member(const Situation& now) {
  return std::ranges::any_of(now.statuses | std::views::values, [&](const MemberStatus& member_status) {
    return member_status.seat && member_status.seat->mark.generation == now.own().view.generation;
  });
}

bool is_hub(const Situation& now) {
  return hubs_of(now.own().view, first_nodes(now.hosts)).contains(now.self);
}

// Blank replacements of the first nodes look like a new cluster, so every node that is known must agree.
Result<> check_all_answered(const Situation& now) {
  std::vector<std::string> silent;
  for (const auto& [address, host] : now.hosts) {
    if (!host.forgotten && !now.statuses.contains(address)) silent.push_back(address);
  }
  if (silent.empty()) return {};
  return fail(Code::unavailable, "these nodes do not answer: {}", fmt::join(silent, ", "));
}

// Silent voters may be a quorum behind a cut.
Result<> check_lost(const Situation& now) {
  const Membership& view = now.own().view;
  if (catalog_is_lost(view, now.hosts, now.statuses)) return {};
  std::vector<std::string> states;
  for (const std::string& hub : hubs_of(view, first_nodes(now.hosts)))
    states.push_back(fmt::format("{} is {}", hub, state_of(hub, now.statuses)));
  return fail(
      Code::unavailable,
      "the catalog has no quorum, but may regain one ({}); start its nodes, or run `microtome catalog "
      "reset --dir NODE_DIR` if they are gone for good",
      fmt::join(states, ", "));
}

std::set<std::string> choose_voters(const Situation& now) {
  Hosts hosts = now.hosts;
  for (const auto& [address, member_status] : now.statuses) {
    Host& host = hosts[address];
    if (member_status.rack != 0) host.rack = member_status.rack;
  }
  Membership view;
  while (view.voters.size() < wanted_voters(hosts)) {
    const auto host = choose_host(rank_hosts(view, hosts), now.statuses);
    if (!host) break;
    view.voters.insert(*host);
  }
  return view.voters;
}

}  // namespace

std::set<std::string> hubs_of(const Membership& view, const std::set<std::string>& first_nodes) {
  if (view.generation == 0) return first_nodes;
  std::set<std::string> all = view.voters;
  all.insert(view.learners.begin(), view.learners.end());
  return all;
}

Contacts choose_contacts(const Situation& last, std::size_t turn) {
  const MemberStatus& own = last.own();
  const std::set<std::string> first = first_nodes(last.hosts);
  const std::set<std::string> hubs = hubs_of(own.view, first);
  if (!own.seat && !hubs.contains(last.self)) {
    // One hub is enough. Other nodes are tried once in each round of the hubs, unless the hubs answer and the
    // cluster has yet to be founded.
    const auto place = static_cast<std::ptrdiff_t>(turn % hubs.size());
    return {.asked = {*std::next(hubs.begin(), place)},
            .sample = place == 0 && !has_met_a_member(last) && (own.remembers || last.statuses.size() == 1)};
  }
  // The first nodes are met too, so that one that has lost its folder hears of the catalog. A member that has
  // been away hears of a newer catalog from any node.
  Contacts contacts{.asked = hubs, .sample = !own.running};
  for (const std::string& address : first)
    (last.hosts.at(address).forgotten ? contacts.told : contacts.asked).insert(address);
  return contacts;
}

Step choose_step(const Situation& now, Duration waited) {
  const MemberStatus& own = now.own();
  if (!own.seat) return {!is_hub(now) && has_met_a_member(now) ? Act::rest : Act::search};
  if (auto reason = why_void(*own.seat, own.view, now.statuses))
    return {Act::give_up_seat, *std::move(reason)};
  if (own.running) return {Act::tend_member};
  const bool out_of_patience = waited > kPeerPatience;
  if (!may_start(own.view, now.statuses, out_of_patience)) return {Act::await_peers};
  // New members each ask the others a question before they answer any, so they start in turn.
  const auto first_unborn =
      std::ranges::find_if(now.statuses, [](const auto& entry) { return entry.second.unborn; });
  return {own.unborn && first_unborn->first != now.self && !out_of_patience ? Act::await_peers
                                                                            : Act::start_member};
}

Result<Founding> plan_founding(const FoundingOrder& order, const Situation& now, bool commits,
                               Duration uptime, std::uint64_t unix_ms) {
  const Membership& last = now.own().view;
  const bool works = commits && !is_rewound(last, now.statuses);
  const bool remembered = std::ranges::any_of(now.statuses | std::views::values, &MemberStatus::remembers);
  if (order.force && works)
    return fail(Code::conflict, "the catalog has a quorum of running members, so it was not reset");
  if (works && remembered) return Founding{};
  if (!order.force) {
    if (!remembered) MT_TRY(check_all_answered(now));
    if (!works) MT_TRY(check_lost(now));
    if (uptime <= kPeerPatience) return fail(Code::unavailable, "the node is listening for others");
    // Nodes that remember a cluster call only the first nodes unasked.
    if (!remembered && !(order.may_be_new && first_nodes(now.hosts).contains(now.self)))
      return fail(Code::unavailable,
                  "this node remembers no cluster, and only a first node founds a new one");
  }
  Founding plan{.declares_new = order.may_be_new && !remembered};
  if (works) return plan;
  const bool first = last.generation == 0 && !remembered;
  plan.created =
      Membership{.generation = first ? first_generation(unix_ms) : next_generation(last.generation, unix_ms),
                 .voters = choose_voters(now)};
  return plan;
}

bool accepts(const MemberStatus& own, const Seat& offered) {
  return offered.address == own.address && offered.mark.generation >= own.view.generation &&
         (!own.seat || own.seat->mark < offered.mark);
}

}  // namespace microtome::cluster
