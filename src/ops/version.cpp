#include "ops/version.h"

#include "catalog/sides.h"
#include "ops/handover.h"

namespace microtome::ops {

OpenVersion::OpenVersion(const catalog::ScanRecord& opened, std::uint16_t seed)
    : record(opened),
      placement(record.placement()),
      side(catalog::side_to_read(record.layout, seed)),
      nodes(placement->nodes()) {}

VersionJob::VersionJob(Version version, std::string operation, ByteView parameters)
    : version_(std::move(version)) {
  order = {std::move(operation), std::string(text_of(parameters)), version_->record.claim(),
           version_->record.nonce};
  striped = !version_->record.layout.whole;
}

std::vector<flow::Route> OpenVersion::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes(extents.size());
  placement->route(extents, side, [next = routes.data()](Holders holders, std::uint32_t unit) mutable {
    *next++ = {holders, unit};
  });
  return routes;
}

// Background work gains nothing from the earlier holders' caches.
bool VersionJob::in_handover() const {
  return !order.background && version_->handover && version_->handover->lasts_at(deadline.asked_at);
}

std::vector<flow::Route> VersionJob::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes = version_->route(extents);
  if (in_handover()) version_->handover->amend(routes, extents, deadline.asked_at);
  return routes;
}

std::span<const NodeId> VersionJob::nodes() const {
  return in_handover() ? version_->handover->nodes : version_->nodes;
}

}  // namespace microtome::ops
