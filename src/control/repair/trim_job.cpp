// The job that frees the copies which a version's layout no longer needs.
#include <algorithm>

#include "control/repair/jobs.h"

namespace microtome::control {
namespace {

constexpr Duration kTrimCheck = 500ms;

// A repair may have had too few racks to use. The copies in the others then stay, unless their nodes leave.
NodeSet last_in_their_racks(const ClusterView& view, const catalog::Layout& layout, const Copies& copies) {
  NodeSet nodes = layout.racks_spanned() == layout.copies() ? NodeSet() : copies.strays_of(layout);
  std::erase_if(nodes, [&](NodeId node) {
    return !view.members.contains(node) || view.members.at(node).duty != Duty::active ||
           std::ranges::any_of(layout.nodes(),
                               [&](NodeId member) { return rack_in(view, member) == rack_in(view, node); });
  });
  return nodes;
}

// Lists the copies a part at a time. Of a node's spares, which may be most of a huge version, it keeps those
// of unconfirmed extents, and one more to show that it has any. It stops early if the trim cannot go ahead.
Copies find_shortfall(const Context& context, const catalog::Placed& version, const NodeSet& holders,
                      std::map<NodeId, Duration> waits) {
  std::map<NodeId, Holding> kept;
  std::size_t short_extents = 0;
  ExtentId end = 0;
  while (end < version.extents() && short_extents <= catalog::ExtentList::kMaxSent) {
    const ExtentId first = std::exchange(end, end + context.part_extents);
    const auto found = locate(context, {version, first, end}, waits);
    Copies part(version, found, first, end);
    if (!std::ranges::includes(part.answered(), holders)) return part;
    const catalog::ExtentList unconfirmed = part.unconfirmed();
    short_extents += unconfirmed.ids.size();
    const auto silent = [&](const auto& node) { return !found.contains(node.first); };
    std::erase_if(waits, silent);
    std::erase_if(kept, silent);
    for (const auto& [node, holding] : found) {
      for (const auto list : {&Holding::lacks, &Holding::spares, &Holding::at_risk}) {
        std::vector<ExtentId>& ids = (kept[node].*list).ids;
        for (const ExtentId extent : (holding.*list).ids) {
          if (ids.empty() || unconfirmed.contains(extent)) ids.push_back(extent);
        }
      }
    }
  }
  return {version, kept, 0, end};
}

}  // namespace

// See Holdings for why the claims come before the catalog is confirmed.
Result<> Jobs::trim(const ControllerJob& job) {
  ScanRow row = MT_TRY(read_name(context_, name_in(job.subject)));
  const StoredVersion stored = row.value.stored(job.id);
  if (!stored || row.value.commit.rank() != job.rank || *stored.target) return overtaken();
  const catalog::ScanRecord& record = *stored.record;
  NodeSet& strays = *stored.strays;
  audit_.with([&](Mirror& mirror) {
    for (const auto& [node, spares] : mirror.scan(job.subject).spares) {
      if (mirror.node(node).up) strays.insert(node);
    }
  });
  const NodeSet nodes = live(strays);
  auto calls = context_.calls();
  for (const NodeId node : nodes)
    calls.start(context_.view.get()->peer(node), ClaimVersion::kMethod, ClaimVersion(job.id), kClaimTime);
  std::map<NodeId, std::uint64_t> tickets;
  std::size_t busy = 0;  // With another trim.
  while (const auto answer = calls.next()) {
    if (const auto claim = Context::reply_as<Claim>(*answer)) tickets[answer->peer.id] = claim->ticket;
    busy += !answer->fields && answer->fields.error().code == Code::overloaded ? 1 : 0;
  }
  MT_TRY(fenced().save(context_.kv, row));
  // The extents of a holder that is gone are unconfirmed, and keep their spares. Its repair may need the room
  // that the spares of the others take.
  const NodeSet holders = present(sharers(record, record.layout));
  std::map<NodeId, Duration> waits;
  for (const NodeSet* some : {&nodes, &holders}) {
    for (const NodeId node : *some) waits[node] = kConfirmTime;
  }
  const auto version = catalog::Placed::of(record);
  const Copies copies = find_shortfall(context_, version, holders, std::move(waits));
  const catalog::ExtentList unconfirmed = copies.unconfirmed();
  const bool confirmed = std::ranges::includes(copies.answered(), holders) &&
                         unconfirmed.ids.size() <= catalog::ExtentList::kMaxSent;
  const auto view = context_.view.get();
  // Full nodes could wait for one another for ever, so they free surplus copies. Those that need room come
  // last.
  NodeSet full = nodes;
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(full, [&](NodeId node) { return mirror.node(node).vitals.writable; });
  });
  const auto rack_of = [&](NodeId node) { return rack_in(*view, node); };
  const NodeSet last_outside = last_in_their_racks(*view, record.layout, copies);
  std::vector<NodeId> order;
  for (const auto& [node, claim] : tickets) {
    if (confirmed && copies.answered().contains(node) && !last_outside.contains(node)) order.push_back(node);
  }
  std::ranges::sort(
      order, {}, [&](NodeId node) { return std::tuple(full.contains(node), copies.lacks_some(node), node); });
  // The spares of a repair that does not fit may take the very room that it needs. So any node frees those
  // that have reached their heirs.
  const catalog::Layout repaired = audit_.with([&](Mirror& mirror) {
    if (holders == sharers(record, record.layout)) return record.layout;
    return Planner(mirror, *view, context_.runtime.now()).wanted(record.layout, {.repairs = true}, {});
  });
  const NodeSet claimed(order.begin(), order.end());
  for (std::size_t k = 0; k < order.size(); ++k) {
    const NodeId node = order[k];
    const auto ranked = std::span(order).first(k + 1).last(full.contains(node) ? k + 1 : 1);
    const TrimRequest request{version, copies.still_needed(ranked, repaired, claimed, rack_of),
                              tickets.at(node)};
    calls.start(view->peer(node), "holdings.trim", request, kDiskTime);
  }
  NodeSet trimmed = MT_TRY(await_trims(calls, record, holders, !unconfirmed.ids.empty(), busy));
  for (const NodeId node : copies.with_spares_of(unconfirmed)) trimmed.erase(node);
  audit_.with([&](Mirror& mirror) {
    mirror.scan(job.subject).trimmed = job.circumstances;
    mirror.reaudit(job.subject);
  });
  std::erase_if(strays, [&](NodeId node) { return trimmed.contains(node) || view->forgotten(node); });
  MT_TRY(fenced().put(row).commit(context_.kv));
  if (!last_outside.empty())
    return fail(Code::unavailable, "node {} keeps spare copies until its rack has room for a share",
                *last_outside.begin());
  if (trimmed.size() + busy < nodes.size())
    return fail(Code::unavailable, "a node could not free all of its spare copies");
  if (busy > 0) return fail(Code::overloaded, "a node is still freeing spare copies");
  return {};
}

// A trim can take many minutes, and no other job of its version runs meanwhile.
Result<NodeSet> Jobs::await_trims(wire::Calls& calls, const catalog::ScanRecord& record,
                                  const NodeSet& holders, bool short_of_copies, std::size_t& busy) {
  const auto missing = audit_.with([&](Mirror& mirror) { return mirror.scan(record).missing; });
  const auto needs_repair = [&] {
    return present(holders) != holders || audit_.with([&](Mirror& mirror) {
      const ScanState& scan = mirror.scan(record);
      return scan.may_be_mended() && (!short_of_copies || scan.missing != missing);
    });
  };
  NodeSet trimmed;
  while (calls.in_flight() > 0) {
    if (const auto answer = calls.next(context_.runtime.now() + kTrimCheck)) {
      if (answer->fields) trimmed.insert(answer->peer.id);
      busy += !answer->fields && answer->fields.error().code == Code::conflict ? 1 : 0;
    } else if (needs_repair()) {
      return overtaken();
    }
  }
  return trimmed;
}

}  // namespace microtome::control
