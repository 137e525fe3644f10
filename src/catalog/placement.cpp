#include "catalog/placement.h"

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

// Tables have a smaller cache of their own, since each takes half a megabyte.
std::shared_ptr<const Placement> Placement::of(const Layout& layout, VersionId version,
                                               const geometry::Shape& shape) {
  if (!layout.has_cubes()) return std::make_shared<const Placement>(layout, version, shape);
  const SharedStateUse use;
  static std::mutex mutex;
  static auto& recent = *new std::array<std::shared_ptr<const Placement>, kSlots>;  // It outlasts `exit`.
  auto& slot = recent.at(mix64(version + layout.members.size()) % kSlots);
  std::unique_lock lock(mutex);
  if (slot && slot->version_ == version && slot->shape_.dims == shape.dims &&
      slot->shape_.levels == shape.levels && slot->shape_.kept == shape.kept && slot->layout_ == layout)
    return slot;
  lock.unlock();
  auto made = std::make_shared<const Placement>(layout, version, shape);
  lock.lock();
  return slot = std::move(made);
}

}  // namespace microtome::catalog
