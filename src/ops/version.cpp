#include "ops/version.h"

#include "catalog/lineage.h"
#include "catalog/sides.h"
#include "ops/handover.h"

namespace microtome::ops {

OpenVersion::OpenVersion(const catalog::ScanRecord& opened, std::uint16_t seed)
    : record(opened), placement(record.placement()), side(catalog::side_to_read(record.layout, seed)) {
  for (const catalog::ScanRecord* stored : catalog::generations(record)) {
    placements.push_back(stored == &record ? placement : stored->placement());
    std::ranges::set_union(std::exchange(nodes, {}), placements.back()->nodes(), std::back_inserter(nodes));
  }
}

std::uint8_t OpenVersion::generation_of(ExtentId extent) const {
  return record.lineage ? record.lineage->generation_of(extent) : 0;
}

VersionJob::VersionJob(Version version, std::string operation, ByteView parameters)
    : version_(std::move(version)) {
  order = {std::move(operation), std::string(text_of(parameters)), version_->record.claim(),
           version_->record.nonce};
}

std::vector<flow::Route> OpenVersion::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes(extents.size());
  flow::Route* next = routes.data();
  while (!extents.empty()) {
    const std::uint8_t generation = generation_of(extents.front());
    std::size_t count = record.lineage ? 1 : extents.size();
    while (count < extents.size() && generation_of(extents[count]) == generation) ++count;
    placements[generation]->route(extents.first(count), side,
                                  [&](Holders holders, std::uint32_t unit) { *next++ = {holders, unit}; });
    extents = extents.subspan(count);
  }
  return routes;
}

bool VersionJob::in_handover() const {
  return version_->handover && version_->handover->lasts_at(deadline.asked_at);
}

std::vector<flow::Route> VersionJob::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes = version_->route(extents);
  if (in_handover()) version_->handover->amend(routes, extents, deadline.asked_at);
  return routes;
}

std::span<const NodeId> VersionJob::nodes() const {
  return in_handover() ? version_->handover->nodes : version_->nodes;
}

std::uint8_t VersionJob::generation_of(ExtentId extent) const { return version_->generation_of(extent); }

const wire::Order& VersionJob::order_for(std::span<const ExtentId> extents) {
  const std::uint8_t generation = version_->generation_of(extents.front());
  if (generation == 0) return order;
  const catalog::ScanRecord& ancestor = version_->record.lineage->ancestors()[generation - 1];
  ancestor_order_ = order;
  ancestor_order_.scan = ancestor.claim();
  ancestor_order_.nonce = ancestor.nonce;
  return ancestor_order_;
}

}  // namespace microtome::ops
