#include "catalog/placement.h"

#include <algorithm>
#include <mutex>

#include "base/shared_state.h"

namespace microtome::catalog {
namespace {

constexpr std::size_t kSlots = 256;

}  // namespace

Placement::Placement(const Layout& layout, VersionId version, const geometry::Shape& shape)
    : layout_(layout), version_(version), shape_(shape) {
  if (layout.has_cubes()) {
    nodes_ = cubes_.emplace(layout, version, shape).nodes();
  } else {
    table_ = Table::of(layout);
    nodes_ = layout.nodes();
  }
}

Shares Placement::shares_among(std::span<const NodeId> some) const {
  if (cubes_) return cubes_->shares_among(some);
  const auto [none, one, both] = table_->shares_among(some);
  return {none, one, both, 0};
}

std::vector<ExtentId> Placement::share(std::span<const NodeId> some, ExtentId first, ExtentId end) const {
  end = std::min(end, geometry::extent_count(shape_));
  if (some.empty() || first >= end) return {};
  if (cubes_) return cubes_->share(some, first, end);
  const auto named = [&](NodeId node) { return std::ranges::binary_search(some, node); };
  std::vector<ExtentId> found;
  for (ExtentId extent = first; extent < end; ++extent) {
    if (std::ranges::any_of(holders(extent), named)) found.push_back(extent);
  }
  return found;
}

std::vector<ExtentId> Placement::moved_in(const Placement& other, ExtentId first, ExtentId end) const {
  end = std::min(end, geometry::extent_count(shape_));
  if (layout_ == other.layout_) return {};
  if (cubes_ && other.cubes_) return cubes_->moved_in(*other.cubes_, first, end);
  std::vector<ExtentId> found;
  for (ExtentId extent = first; extent < end; ++extent) {
    if (!std::ranges::is_permutation(holders(extent), other.holders(extent))) found.push_back(extent);
  }
  return found;
}

// Tables have a smaller cache of their own, since each takes half a megabyte.
std::shared_ptr<const Placement> Placement::of(const Layout& layout, VersionId version,
                                               const geometry::Shape& shape) {
  if (!layout.has_cubes()) return std::make_shared<const Placement>(layout, version, shape);
  const SharedStateUse use;
  static std::mutex mutex;
  static auto& recent = *new std::array<std::shared_ptr<const Placement>, kSlots>;  // It outlasts `exit`.
  auto& slot = recent.at(mix64(version + layout.members.size() + (layout.steps.size() << 16)) % kSlots);
  std::unique_lock lock(mutex);
  if (slot && slot->version_ == version && slot->shape_.dims == shape.dims &&
      slot->shape_.levels == shape.levels && slot->shape_.kept == shape.kept &&
      slot->shape_.frames() == shape.frames() && slot->layout_ == layout)
    return slot;
  lock.unlock();
  auto made = std::make_shared<const Placement>(layout, version, shape);
  lock.lock();
  return slot = std::move(made);
}

}  // namespace microtome::catalog
