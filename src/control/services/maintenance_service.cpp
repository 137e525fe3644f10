#include "control/services/maintenance_service.h"

#include "control/names/names.h"
#include "control/services/settings_service.h"

namespace microtome::control {
namespace {

Result<> set_maintenance(const Context& context, const wire::Principal& who, const SetMaintenance& request) {
  if (request.seconds > kLongestMaintenanceS)
    return fail(Code::invalid, "maintenance lasts at most {} seconds", kLongestMaintenanceS);
  const NodeSet known = MT_TRY(context.current_view()).nodes();
  for (const NodeId node : request.nodes) {
    if (!known.contains(node)) return fail(Code::invalid, "the cluster has no node {}", node);
  }
  const std::string deed =
      fmt::format("set {} s of maintenance on nodes {}", request.seconds, dump(request.nodes));
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto meta = MT_TRY(read_settings(context));
    Maintenance& windows = meta.value.settings.maintenance;
    if (windows.stamp_ms > request.after_maintenance.value_or(windows.stamp_ms)) return overtaken_change();
    const std::int64_t now_ms = context.view.clock().unix_ms(context.runtime);
    windows.stamp_ms = std::max(windows.stamp_ms + 1, now_ms);
    for (const NodeId node : request.nodes) windows.until_unix_ms[node] = now_ms + (1000LL * request.seconds);
    std::erase_if(windows.until_unix_ms, [&](const auto& window) { return window.second <= now_ms; });
    if (!MT_TRY(make_change(context, who, deed, Change().put(meta)))) continue;
    context.view.heed_catalog(meta.value.settings, false);
    return teach_nodes(context, {}, context.view.get()->settings);
  }
  return contended(key::kMeta);
}

}  // namespace

void serve_maintenance(wire::Router& router, const Context& context) {
  wire::serve<SetMaintenance>(router, wire::Role::admin, wire::Lane::control,
                              [&context](const wire::Principal& who, const SetMaintenance& request) {
                                return set_maintenance(context, who, request);
                              });
}

}  // namespace microtome::control
