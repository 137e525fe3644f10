#include "ops/version.h"

#include "catalog/sides.h"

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
}

std::vector<flow::Route> VersionJob::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes(extents.size());
  version_->placement->route(
      extents, version_->side,
      [next = routes.data()](Holders holders, std::uint32_t unit) mutable { *next++ = {holders, unit}; });
  return routes;
}

}  // namespace microtome::ops
