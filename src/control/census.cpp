#include "control/census.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "control/rebuild.h"

namespace microtome::control {
namespace {

constexpr std::size_t kBatchScans = 256;
constexpr Duration kTallyTime = 5s;
constexpr std::uint64_t kMaxCountedExtents = 50'000'000;  // Past this, dead nodes' shares are estimated.

struct Share {
  VersionId id = 0;
  std::uint32_t extents = 0;
  std::uint64_t missing = 0;  // On the live nodes.
};

// The extents with at least one holder among the absent nodes, and those with both.
using Shortfall = std::pair<std::uint64_t, std::uint64_t>;

Shortfall count_absent(const catalog::Placement& placement, const Share& share,
                       const std::vector<NodeId>& absent) {
  std::array<std::uint64_t, 3> by_absent_holders{};
  for (ExtentId extent = 0; extent < share.extents; ++extent) {
    const auto is_absent = [&](NodeId node) { return std::ranges::binary_search(absent, node); };
    ++by_absent_holders.at(std::ranges::count_if(placement.holders(share.id, extent), is_absent));
  }
  return {by_absent_holders[1] + by_absent_holders[2], by_absent_holders[2]};
}

// One for each of a layout's versions.
std::vector<Shortfall> shortfalls(const catalog::Layout& layout, const std::vector<Share>& shares,
                                  const std::vector<NodeId>& absent, bool exactly) {
  std::vector<Shortfall> all(shares.size());
  if (absent.empty()) return all;
  const auto placement = catalog::Placement::of(layout);
  const auto odds = placement->shares_among(absent);
  std::ranges::transform(shares, all.begin(), [&](const Share& share) {
    if (exactly) return count_absent(*placement, share, absent);
    return Shortfall(std::ceil(share.extents * (odds[1] + odds[2])), std::ceil(share.extents * odds[2]));
  });
  return all;
}

}  // namespace

Result<> Census::load(catalog::Revision revision) {
  with([&](Mirror&) { followed_ = revision; });
  const auto apply = [&](const catalog::Entry& entry) -> Result<bool> {
    const std::scoped_lock lock(mutex_);
    if (const auto applied = mirror_.apply(entry, context_.runtime.now()); !applied)
      spdlog::error("{}", applied.error().message);
    return true;
  };
  MT_TRY(scan_range(context_.kv, {key::kMeta}, Freshness::linearizable, apply));
  for (const char* prefix : {key::kMembers, key::kPending, key::kScans, key::kGarbage}) {
    MT_TRY(scan_range(context_.kv, catalog::Range::under(prefix), Freshness::linearizable, apply));
  }
  return {};
}

Result<> Census::load_markers(const NodeSet& nodes) {
  const auto live = [](const std::string&, const Rank& rank) { return !rank.removed; };
  return visit_newest(context_, survey_markers(context_, nodes), live,
                      [&](const ScanEntry& entry) -> Result<> {
                        with([&](Mirror& mirror) { mirror.apply_scan(entry, context_.runtime.now()); });
                        return {};
                      });
}

// One read is one snapshot, so whatever is no newer than the last snapshot's newest has been applied.
Result<std::vector<catalog::Entry>> Census::follow(Freshness freshness) {
  const auto range = catalog::Range::under(key::kChanges);
  auto changes = MT_TRY(freshness == Freshness::any ? context_.kv.peek(range) : context_.kv.read(range));
  const std::scoped_lock lock(mutex_);
  const catalog::Revision before = followed_;
  for (const auto& change : changes) {
    if (change.modified <= before) continue;
    followed_ = std::max(followed_, change.modified);
    const auto applied = mirror_.apply({change.key.substr(range.from.size()), change.value, change.modified},
                                       context_.runtime.now());
    if (!applied) spdlog::error("{}", applied.error().message);
  }
  return changes;
}

std::optional<Census::Batch> Census::next_batch(NodeId node, std::uint64_t goal) {
  const std::scoped_lock lock(mutex_);
  NodeState& state = mirror_.nodes[node];
  Batch batch{state.audited, goal};
  std::map<const catalog::Layout*, std::uint32_t> layouts;
  for (auto next = mirror_.by_serial.upper_bound(state.audited);
       next != mirror_.by_serial.end() && next->first <= goal; ++next) {
    const ScanState& scan = mirror_.scans.at(next->second);
    if (!names_node(*scan.layout, node)) continue;
    const auto [layout, first] = layouts.try_emplace(scan.layout.get(), layouts.size());
    if (first) batch.request.layouts.push_back(*scan.layout);
    batch.request.versions.push_back({scan.id, scan.extents, layout->second});
    batch.serials.push_back(next->first);
    if (batch.serials.size() == kBatchScans) {
      batch.last = next->first;
      break;
    }
  }
  if (!batch.serials.empty()) return batch;
  state.audited = std::max(state.audited, goal);
  return std::nullopt;
}

void Census::record(NodeId node, const Batch& batch, const AuditReply& reply) {
  const std::scoped_lock lock(mutex_);
  NodeState& state = mirror_.nodes[node];
  if (std::exchange(state.audit_stamp, reply.loss_stamp) != reply.loss_stamp) state.audited = 0;
  if (state.audited >= batch.after) state.audited = std::max(state.audited, batch.last);
  for (std::size_t k = 0; k < batch.serials.size(); ++k) {
    const auto name = mirror_.by_serial.find(batch.serials[k]);
    if (name == mirror_.by_serial.end()) continue;
    auto& missing = mirror_.scans.at(name->second).missing;
    if (reply.missing[k] > 0) missing[node] = reply.missing[k];
    if (reply.missing[k] > 0 || missing.erase(node) > 0) mirror_.attention.insert(name->second);
  }
}

NodeSet Census::audit(const LiveNodes& live, Duration budget) {
  const Time deadline = context_.runtime.now() + budget;
  const std::uint64_t goal = with([&](Mirror& mirror) {
    for (const auto& [node, vitals] : live) {
      NodeState& state = mirror.nodes[node];
      if (std::exchange(state.audit_stamp, vitals.loss_stamp) != vitals.loss_stamp) state.audited = 0;
    }
    return mirror.last_serial;
  });
  const auto view = context_.view.get();
  auto calls = context_.calls();
  std::map<NodeId, Batch> unfinished;
  const auto ask = [&](NodeId node) {
    unfinished.erase(node);
    if (auto batch = next_batch(node, goal)) {
      calls.start(view->peer(node), "holdings.audit", std::exchange(batch->request, {}), budget);
      unfinished[node] = *std::move(batch);
    }
  };
  for (const auto& [node, vitals] : live) ask(node);
  while (const auto answer = calls.next(deadline)) {
    const auto reply = Context::reply_as<AuditReply>(*answer);
    const Batch& batch = unfinished.at(answer->peer.id);
    if (!reply || reply->missing.size() != batch.serials.size()) continue;
    record(answer->peer.id, batch, *reply);
    if (context_.runtime.now() < deadline) ask(answer->peer.id);
  }
  NodeSet late;
  for (const auto& [node, batch] : unfinished) late.insert(node);
  return late;
}

Tally Census::tally(const LiveNodes& live) {
  Tally tally{.unaudited = audit(live, kTallyTime)};
  const auto counts = [&](NodeId node) { return live.contains(node) && !tally.unaudited.contains(node); };
  std::map<std::shared_ptr<const catalog::Layout>, std::vector<Share>> shares;
  with([&](const Mirror& mirror) {
    tally.pending_ingests = mirror.pending.size();
    tally.garbage_versions = mirror.garbage.size();
    for (const auto& [name, scan] : mirror.scans) {
      tally.in_use.insert(scan.keepers.begin(), scan.keepers.end());
      if (!scan.layout) continue;
      Share& share = shares[scan.layout].emplace_back(Share{scan.id, scan.extents});
      for (const auto& [node, missing] : scan.missing) share.missing += counts(node) ? missing : 0;
      ++tally.scans;
      tally.extents += scan.extents;
      tally.moving_scans += scan.moving ? 1 : 0;
    }
  });
  for (const auto& [layout, of_layout] : shares) {
    std::vector<NodeId> absent;
    for (const auto& member : layout->members) {
      tally.in_use.insert(member.node);
      if (!counts(member.node)) absent.push_back(member.node);
    }
    const auto lacks = shortfalls(*layout, of_layout, absent, tally.extents <= kMaxCountedExtents);
    for (std::size_t k = 0; k < of_layout.size(); ++k) {
      const Share& share = of_layout[k];
      const auto [short_of_one, short_of_both] = lacks[k];
      const std::uint64_t under = std::min<std::uint64_t>(share.extents, short_of_one + share.missing);
      tally.under_replicated += under;
      tally.unreachable += short_of_both;
      tally.degraded_scans += under > 0 ? 1 : 0;
    }
  }
  return tally;
}

}  // namespace microtome::control
