#include "node/cube_cast.h"

#include <ranges>

#include "base/metrics.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

// It stands for blobs that wait, and bounds the cubes in progress however small their layers are.
constexpr std::size_t kLeastBytes = 4 * kMiB;

metrics::Number& extents_read() {
  static metrics::Number& count = metrics::number(
      "render_extents_total", "Extents that 3-D views have taken from the cache or the disks.");
  return count;
}

}  // namespace

// A piece is never much longer than its layers.
std::size_t CubeCast::bytes_for(const Order& order) {
  const render::Scene& scene = *order.scene;
  std::size_t bytes = 0;
  if (render::is_folded(scene, order.cube, order.cells)) {
    bytes = render::Caster::bytes_for(scene, order.cube);
  } else {
    for (const Dims& cell : scene.in_depth_order(order.cube, order.cells))
      bytes += render::Caster::bytes_for(scene, {cell, {1, 1, 1}});
  }
  if (scene.needs_peaks()) {
    const Box voxels =
        render::halved_box(render::owned_voxels(scene.grid(), order.cube), scene.peak_halvings());
    bytes += voxels.voxels() * (2 + voxel_bytes(scene.type()));
  }
  return (2 * bytes) + kLeastBytes;
}

CubeCast::CubeCast(const RayHost& host, Order order, Demand demand, std::function<void()> on_step)
    : host_(host),
      order_(std::move(order)),
      demand_(std::move(demand)),
      on_step_(std::move(on_step)),
      key_(Summaries::Key::of(demand_.version, scene_, order_.cube)),
      known_(host.renderer.summaries.find(key_)) {
  ++host_.renderer.casts;
}

CubeCast::~CubeCast() {
  std::ranges::move(slots_, std::back_inserter(batch_));
  release(batch_);
  if (learned_) host_.renderer.summaries.add(key_, known_);
  --host_.renderer.casts;
}

void CubeCast::release(std::vector<Slot>& slots) {
  std::vector<geometry::ExtentView> pinned;
  for (const Slot& slot : slots) {
    if (slot.extent.voxels != nullptr) pinned.push_back(slot.extent);
  }
  host_.extents.unpin(pinned);
  slots.clear();
}

void CubeCast::advance() {
  if (!on_step_ || (!busy_ && ended_)) return;
  if (!std::exchange(prepared_, true)) return offload(&CubeCast::prepare);
  read();
  if (busy_) return;
  // Small batches would cost both threads more than they gain.
  const auto gap =
      std::ranges::find_if(slots_, [](const Slot& slot) { return slot.state != Slot::State::here; });
  if (2 * (gap - slots_.begin()) < std::ssize(slots_)) return;
  std::move(slots_.begin(), gap, std::back_inserter(batch_));
  slots_.erase(slots_.begin(), gap);
  extents_read() += std::ssize(batch_);
  offload(&CubeCast::work_on_batch);
  read();
}

// Peaks need every extent of level 0 once, so those leave the cache alone.
void CubeCast::read() {
  const std::size_t depth = std::max<std::size_t>(host_.renderer.depth(scene_.type()) / 2, 1);
  for (; slots_.size() < depth && !unread_.empty(); unread_.pop_back())
    slots_.push_back({.extent = {unread_.back()}, .past_cache = scene_.needs_peaks()});
  std::array<std::vector<ExtentId>, 2> asked;  // Of the cache, and past it.
  for (Slot& slot : slots_) {
    if (slot.state != Slot::State::unasked) continue;
    slot.state = Slot::State::reading;
    asked[slot.past_cache ? 1 : 0].push_back(slot.extent.id);
  }
  stalled_ = false;
  demand_.waiter = weak_from_this();
  if (!asked[1].empty()) host_.extents.get_stored(demand_, asked[1]);
  if (asked[0].empty()) return;
  std::vector<geometry::ExtentView> cached;
  host_.extents.get(demand_, asked[0], cached);
  for (const geometry::ExtentView& extent : cached) {
    *std::ranges::find(slots_, extent.id, [](const Slot& slot) { return slot.extent.id; }) = {
        .extent = extent, .state = Slot::State::here};
  }
}

// An extent that finds no room in the cache is read past it, so that later ones' pins cannot keep it out.
void CubeCast::arrive(const Arrival& arrival) {
  const auto slot =
      std::ranges::find(slots_, arrival.extent.id, [](const Slot& each) { return each.extent.id; });
  MT_CHECK(slot != slots_.end() && slot->state == Slot::State::reading);
  if (arrival.kind == Arrival::Kind::retry || arrival.kind == Arrival::Kind::late) {
    *slot = {.extent = {arrival.extent.id}, .past_cache = true};
    if (!std::exchange(stalled_, true)) tell();
    return;
  }
  *slot = {.extent = arrival.extent, .state = Slot::State::here};
  if (arrival.stored && arrival.kind == Arrival::Kind::ready) slot->blob = Bytes(arrival.blob);
  if (!busy_ && !stalled_) advance();
}

void CubeCast::offload(void (CubeCast::*step)()) {
  busy_ = true;
  const auto work = [this, step] {
    try {
      (this->*step)();
      if (!ended_ && to_take_ == 0) finish();
    } catch (const std::bad_alloc&) {
      outcome_ = {};
      ended_ = true;
    }
    if (ended_) std::tie(caster_, finder_) = std::pair(std::nullopt, std::nullopt);
  };
  host_.offload(work, [this, self = shared_from_this()] {
    busy_ = false;
    release(batch_);
    if (!wanted_.empty()) std::ranges::reverse(unread_ = std::exchange(wanted_, {}));
    advance();
    tell();
  });
}

// Its owner may abandon it during the call.
void CubeCast::tell() {
  if (const std::function<void()> on_step = on_step_) on_step();
}

Dims CubeCast::cell_of(ExtentId extent) const {
  return geometry::local_cell(order_.cube, scene_.grid().cell(extent));
}

std::optional<render::Bounds>& CubeCast::bounds_of(ExtentId extent) {
  return known_.summary.bounds[geometry::Grid{.counts = order_.cube.size}.id(cell_of(extent))];
}

// Peaks of the whole cube serve every later clip box, and give those of coarser levels.
void CubeCast::prepare() {
  const Box& cube = order_.cube;
  if (scene_.needs_peaks()) {
    const render::Cells known = known_.summary.cells_of_peaks();
    if ((order_.cells - known).empty()) return;
    finder_.emplace(scene_, cube);
    for (const auto& finer : known_.finer.peaks) finder_->add(*finer);
    const render::Cells cells =
        (order_.whole ? render::Cells::all(cube) : order_.cells - known) - known_.finer.cells_of_peaks();
    for (std::uint32_t index = 0; index < cube.voxels(); ++index) {
      const Dims cell = geometry::Grid{.counts = cube.size}.cell(index);
      if (cells.has(cell))
        wanted_.push_back(scene_.grid().id(cube.start) + scene_.grid().id(cell) - scene_.grid().first);
    }
  } else {
    known_.summary.bounds.resize(cube.voxels());
    for (const ExtentId extent : caster_.emplace(scene_, cube, order_.cells).extents()) {
      const std::optional<render::Bounds>& bounds = bounds_of(extent);
      if (!bounds || !scene_.is_clear(*bounds)) wanted_.push_back(extent);
    }
  }
  to_take_ = wanted_.size();
}

std::optional<ExtentId> CubeCast::next_to_cast() {
  while (const std::optional<ExtentId> extent = caster_->next()) {
    const std::optional<render::Bounds>& bounds = bounds_of(*extent);
    if (!bounds || !caster_->skip(*bounds)) return extent;
  }
  return std::nullopt;
}

// Once a cell is lacked there will be no piece, and the rest are read only to find which others are.
void CubeCast::work_on_batch() {
  for (const Slot& slot : batch_) {
    const ExtentId extent = slot.extent.id;
    const std::byte* voxels = slot.extent.voxels;
    if (!slot.blob.empty())
      voxels = geometry::decode_extent(scene_.type(), slot.blob.view()).value_or(ByteView()).data();
    if (voxels == nullptr) {
      outcome_.lacked.add(cell_of(extent));
    } else if (finder_) {
      finder_->add(extent, voxels);
    } else {
      if (std::optional<render::Bounds>& bounds = bounds_of(extent); !bounds) {
        bounds = render::bounds_of(scene_.type(), voxels, scene_.grid().box(scene_.grid().cell(extent)).size);
        learned_ = true;
      }
      if (outcome_.lacked.empty() && next_to_cast() == extent) caster_->cast(voxels);
    }
  }
  outcome_.extents += batch_.size();
  to_take_ -= batch_.size();
  ended_ = order_.whole && !outcome_.lacked.empty();
}

void CubeCast::finish() {
  ended_ = true;
  if (finder_) {
    known_.summary.peaks.push_back(std::make_shared<const render::Peaks>(finder_->finish()));
    learned_ = true;
  }
  if (!outcome_.lacked.empty()) return;
  if (caster_) {
    MT_CHECK(!next_to_cast());
    return caster_->finish(outcome_.pieces.emplace_back());
  }
  render::Cells owed = order_.cells;
  for (const auto& peaks : known_.summary.peaks | std::views::reverse) {
    if ((owed & peaks->cells).empty()) continue;
    owed -= peaks->cells;
    MT_CHECK(render::cast_peaks(scene_, order_.cube, *peaks, outcome_.pieces.emplace_back()));
  }
}

}  // namespace microtome::node
