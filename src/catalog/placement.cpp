#include "catalog/placement.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/ranges.h"
#include "base/shared_state.h"

namespace microtome::catalog {
namespace {

constexpr std::size_t kSlots = 256;
constexpr std::uint64_t kSmallPatch = 4096;  // Extents. Its holders are found by looking at each.

bool is_small_patch(const geometry::Shape& shape) { return shape.only && shape.only->count() <= kSmallPatch; }

bool same_extents(const geometry::Shape& a, const geometry::Shape& b) {
  return a.only == b.only || (a.only && b.only && *a.only == *b.only);
}

}  // namespace

std::vector<ExtentId> Placement::select(ExtentId first, ExtentId end, const auto& wanted) const {
  Ranges stored(first, end);
  if (shape_.only) stored = stored.within(*shape_.only);
  std::vector<ExtentId> found;
  for (const auto& [from, to] : stored.runs()) {
    for (ExtentId extent = from; extent < to; ++extent) {
      if (wanted(extent)) found.push_back(extent);
    }
  }
  return found;
}

Placement::Placement(const Layout& layout, VersionId version, const geometry::Shape& shape)
    : layout_(layout), version_(version), shape_(shape) {
  if (layout.has_cubes()) {
    nodes_ = cubes_.emplace(layout, version, shape).nodes();
  } else {
    table_ = Table::of(layout);
    nodes_ = layout.nodes();
  }
  if (!is_small_patch(shape)) return;
  std::set<NodeId> used;
  for (const ExtentId extent : select(0, geometry::extent_count(shape), [](ExtentId) { return true; })) {
    for (const NodeId holder : holders(extent)) used.insert(holder);
  }
  nodes_.assign(used.begin(), used.end());
}

Shares Placement::shares_among(std::span<const NodeId> some) const {
  if (is_small_patch(shape_)) {
    const auto named = [&](NodeId node) { return std::ranges::binary_search(some, node); };
    const auto all = select(0, geometry::extent_count(shape_), [](ExtentId) { return true; });
    Shares shares{};
    for (const ExtentId extent : all) ++shares.at(std::ranges::count_if(holders(extent), named));
    for (double& share : shares) share /= static_cast<double>(all.size());
    return shares;
  }
  if (cubes_) return cubes_->shares_among(some);
  const auto [none, one, both] = table_->shares_among(some);
  return {none, one, both, 0};
}

std::vector<ExtentId> Placement::share(std::span<const NodeId> some, ExtentId first, ExtentId end) const {
  end = std::min(end, geometry::extent_count(shape_));
  if (some.empty() || first >= end) return {};
  if (cubes_ && !shape_.only) return cubes_->share(some, first, end);
  const auto named = [&](NodeId node) { return std::ranges::binary_search(some, node); };
  return select(first, end, [&](ExtentId extent) { return std::ranges::any_of(holders(extent), named); });
}

std::vector<ExtentId> Placement::moved_in(const Placement& other, ExtentId first, ExtentId end) const {
  end = std::min(end, geometry::extent_count(shape_));
  if (layout_ == other.layout_) return {};
  if (cubes_ && other.cubes_ && !shape_.only) return cubes_->moved_in(*other.cubes_, first, end);
  return select(first, end, [&](ExtentId extent) {
    return !std::ranges::is_permutation(holders(extent), other.holders(extent));
  });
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
      slot->shape_.frames() == shape.frames() && slot->layout_ == layout && same_extents(slot->shape_, shape))
    return slot;
  lock.unlock();
  auto made = std::make_shared<const Placement>(layout, version, shape);
  lock.lock();
  return slot = std::move(made);
}

}  // namespace microtome::catalog
