#include "control/sweeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_set>

#include "control/names.h"
#include "control/rebuild.h"

namespace microtome::control {
namespace {

constexpr Duration kCallTime = 10s;
constexpr Duration kRevisitTime = 10min;  // A copy can also land late, or a failed disk come back.
constexpr Duration kRetryTime = 15s;
constexpr std::size_t kNodesPerStep = 16;

std::map<NodeId, HeldVersions> list_holdings(const Context& context, const NodeSet& nodes) {
  return context.ask<HeldVersions>(nodes, "holdings.list", Json::object(), kCallTime);
}

// A version goes from pending to committed to garbage, so reading in that order cannot miss one.
Result<std::map<VersionId, NodeSet>> find_unmarked(const Context& context,
                                                   const std::map<NodeId, HeldVersions>& held) {
  std::map<VersionId, NodeSet> unmarked;
  for (const auto& [node, versions] : held) {
    for (const VersionId id : versions.ids) unmarked[id].insert(node);
  }
  for (const auto& row : MT_TRY(read_rows<Pending>(context.kv, key::kPending))) {
    unmarked.erase(catalog::version_id(row.value.name, row.value.nonce));
  }
  MT_TRY(scan_range(context.kv, catalog::Range::under(key::kScans), Freshness::linearizable,
                    [&](const catalog::Entry& entry) -> Result<bool> {
                      const auto record = MT_TRY(parse_row<ScanEntry>(entry)).value.marker.record;
                      if (record) unmarked.erase(record->id());
                      return true;
                    }));
  for (const auto& row : MT_TRY(read_rows<Garbage>(context.kv, key::kGarbage))) unmarked.erase(row.value.id);
  return unmarked;
}

}  // namespace

Result<std::size_t> sweep_unmarked(const Context& context, Sweep sweep) {
  const auto meta = MT_TRY(read_sound_meta(context));
  const std::uint64_t epoch = context.kv.epoch();
  const NodeSet nodes = context.view.get()->nodes();
  const auto held = list_holdings(context, nodes);
  const auto sealed = std::ranges::count_if(held, [](const auto& node) { return node.second.sealed; });
  if (sweep == Sweep::dead && sealed + 1 < std::ssize(nodes)) return 0;
  const auto unmarked = MT_TRY(find_unmarked(context, held));
  if (sweep == Sweep::none || unmarked.empty()) return unmarked.size();
  Fence fence{context.runtime.unix_ms()};
  for (const auto& [id, holders] : unmarked) fence.swept.push_back(id);
  const auto fenced = context.ask(nodes, "marker.fence", fence, kCallTime);
  const RebuildReport again = MT_TRY(rebuild(context, false));
  const bool unheard = sweep == Sweep::dead
                           ? std::min(fenced.size(), again.nodes) < context.view.get()->nodes().size()
                           : again.silent.size() > 1;
  if (again.restored > 0 || unheard || context.kv.epoch() != epoch) {
    return fail(Code::conflict,
                "nothing was discarded, since a marker may not have been seen; start every node first");
  }
  for (const auto& [id, holders] : unmarked) {
    MT_TRY(Change().require(meta).put(key::garbage(id), Garbage{id, "", 0, holders}).commit(context.kv));
  }
  NodeSet unsealed;  // All that they hold is now accounted for.
  for (const auto& [node, versions] : held) {
    if (!versions.sealed) unsealed.insert(node);
  }
  (void)context.ask(unsealed, "marker.seal", Json::object(), kCallTime);
  return unmarked.size();
}

NodeSet Sweeper::due(const LiveNodes& live) {
  NodeSet nodes;
  for (const NodeId node : context_.view.get()->nodes()) {
    const auto vitals = live.find(node);
    if (vitals == live.end()) return {};
    const Visit& visit = visits_[node];
    const bool wanted = visit.loss_stamp != vitals->second.loss_stamp || context_.runtime.now() >= visit.next;
    if (wanted && nodes.size() < kNodesPerStep) nodes.insert(node);
  }
  return nodes;
}

NodeSet Sweeper::suspects(const std::map<NodeId, HeldVersions>& held) {
  return census_.with([&](const Mirror& mirror) {
    std::unordered_set<VersionId> wanted;
    for (const auto& [name, scan] : mirror.scans) wanted.insert(scan.id);
    for (const auto& [key, ingest] : mirror.pending)
      wanted.insert(catalog::version_id(ingest.row.value.name, ingest.row.value.nonce));
    NodeSet nodes;
    for (const auto& [node, versions] : held) {
      const auto accounted = [&](VersionId id) {
        if (wanted.contains(id)) return true;
        const auto order = mirror.garbage.find(key::garbage(id));
        return order != mirror.garbage.end() && order->second.row.value.nodes.contains(node);
      };
      if (!std::ranges::all_of(versions.ids, accounted)) nodes.insert(node);
    }
    return nodes;
  });
}

// The mirror only says when a sweep is worth its cost.
void Sweeper::step(const LiveNodes& live) {
  const NodeSet nodes = due(live);
  if (nodes.empty() || !census_.with(std::mem_fn(&Mirror::proven))) return;
  const auto held = list_holdings(context_, nodes);
  if (!census_.follow(Freshness::linearizable)) return;
  const NodeSet suspect = suspects(held);
  const Time now = context_.runtime.now();
  NodeSet to_seal;
  for (const NodeId node : nodes) {
    const bool clean = held.contains(node) && !suspect.contains(node);
    visits_[node] = {live.at(node).loss_stamp, now + (clean ? kRevisitTime : kRetryTime)};
    if (clean && !held.at(node).sealed) to_seal.insert(node);
  }
  (void)context_.ask(to_seal, "marker.seal", Json::object(), kCallTime);
  if (suspect.empty() || now < next_sweep_) return;
  next_sweep_ = now + kRetryTime;
  if (const std::size_t found = sweep_unmarked(context_, Sweep::dead).value_or(0); found > 0)
    spdlog::info("found {} dead versions that no order mentioned; they will be freed", found);
}

}  // namespace microtome::control
