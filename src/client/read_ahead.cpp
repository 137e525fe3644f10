#include "client/read_ahead.h"

#include "client/engine.h"

namespace microtome::client {

ReadAheadJob::ReadAheadJob(std::shared_ptr<const OpenVersion> version, const SliceRequest& request,
                           double share)
    : version_(std::move(version)), share_(share) {
  order = order_for(version_->record, wire::Leaf::prefetch);
  order.request = request;
}

std::vector<ExtentId> ReadAheadJob::foresee(std::span<const ExtentId> /*listed*/) {
  const auto cut = geometry::Cut::make(order.shape, order.request);
  if (!cut) return {};
  constexpr std::uint64_t kSteps = 1024;
  std::vector<ExtentId> extents = cut->plan();
  std::erase_if(extents, [&](ExtentId extent) {
    return static_cast<double>(mix64(extent) % kSteps) >= share_ * kSteps;
  });
  return extents;
}

std::vector<Holders> ReadAheadJob::route(std::span<const ExtentId> extents) const {
  return version_->placement->holders(version_->id, extents, version_->side);
}

}  // namespace microtome::client
