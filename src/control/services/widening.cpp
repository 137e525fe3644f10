#include "control/services/widening.h"

#include <algorithm>

#include "catalog/layout_changes.h"
#include "catalog/widening.h"
#include "control/members/vitals.h"
#include "control/names/names.h"
#include "control/repair/groups.h"
#include "control/services/draft_service.h"
#include "control/services/scan_service.h"

namespace microtome::control {
namespace {

using catalog::Layout;
using Members = std::vector<Layout::Member>;

// The active nodes of the layout's stripe group that it lacks.
Members outsiders(const ClusterView& view, const Layout& layout) {
  const NodeSet inside = nodes_of(layout);
  Members found;
  for (const auto& [node, member] : view.members) {
    if (member.duty == Duty::active && !inside.contains(node) && group_of(node) == group_of(*inside.begin()))
      found.push_back({node, member.rack});
  }
  return found;
}

bool falls_short(const Layout& layout, Members others, std::size_t copies) {
  others.insert(others.end(), layout.members.begin(), layout.members.end());
  return layout.copies() < copies ||
         catalog::count_racks(layout.members, copies) < catalog::count_racks(others, copies);
}

Members writable_among(const Context& context, Members members) {
  NodeSet nodes;
  for (const Layout::Member& member : members) nodes.insert(member.node);
  std::map<NodeId, Vitals> vitals = context.probe<Vitals>(nodes, "node.ping");
  std::erase_if(members, [&](const Layout::Member& member) { return !vitals[member.node].writable; });
  return members;
}

// Like the layout of a new ingest, it has no step that names a node, so an uploader may drop any member.
Layout widened(Layout layout, const Members& more, std::size_t copies) {
  catalog::add_nodes(layout, more, true);
  if (!std::ranges::includes(layout.initial_nodes, layout.nodes()))
    return catalog::refounded(layout, layout.members, copies);
  layout.steps.clear();
  catalog::set_copies(layout, copies, {});
  return layout;
}

Result<Json> widen(const Context& context, const wire::Principal& who, const Json& in) {
  const catalog::PendingIngest ingest = catalog::WidenIngest::from_fields(in).ingest;
  const std::string name = MT_TRY(permitted_name(who, ingest.name));
  const Layout& layout = ingest.layout;
  if (layout.members.empty()) return fail(Code::invalid, "the layout has no nodes");
  const std::size_t copies = MT_TRY(read_sound_meta(context)).value.settings.copies;
  if (!falls_short(layout, outsiders(*context.view.get(), layout), copies))
    return catalog::WiderLayout(std::nullopt);
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    // A drain either sees the ingest's new nodes or is seen here.
    const auto membership = MT_TRY(read_row<NodeId>(context.kv, key::kMembership));
    const Members more = writable_among(context, outsiders(MT_TRY(context.current_view()), layout));
    if (!falls_short(layout, more, copies)) return catalog::WiderLayout(std::nullopt);
    if (layout.members.size() + more.size() < copies)
      return fail(Code::unavailable, "an ingest needs three live nodes with free space in one stripe group");
    auto pending =
        MT_TRY(read_row<Pending>(context.kv, key::pending(catalog::version_id(name, ingest.nonce))));
    if (!pending.exists()) return abandoned(name);
    for (const Layout::Member& member : more) pending.value.nodes.insert(member.node);
    if (MT_TRY(Change().require(membership).put(pending).attempt(context.kv)))
      return catalog::WiderLayout(widened(layout, more, copies));
  }
  return contended(name);
}

}  // namespace

void serve_widening(wire::Router& router, const Context& context) {
  serve(router, catalog::WidenIngest::kMethod, wire::Role::ingest, wire::Lane::control,
        std::bind_front(widen, std::cref(context)));
}

}  // namespace microtome::control
