#include "render/caster.h"

#include <memory>

#include "geometry/extent.h"
#include "render/layer_code.h"

namespace microtome::render {
namespace {

struct Workbench {
  Tones tones{};
  Layer layer;
  std::size_t samples = 0;
};

// Casts an extent's rays into a layer that lasts until this thread's next call.
const Workbench& cast_extent(const Scene& scene, const Palette& palette, const std::byte* voxels,
                             const Dims& corner, const Region& region, const Layer* front) {
  thread_local const auto bench = std::make_unique<Workbench>();
  bench->layer.reshape(scene, scene.shadow_of(region));
  if (front != nullptr) {
    start_behind(*front, bench->layer);
  } else {
    bench->layer.clear();
  }
  unpack_tones(scene, voxels, bench->tones);
  bench->samples = march(scene, palette, bench->tones, corner, region, bench->layer);
  return *bench;
}

Layer blank_layer(const Scene& scene, const Box& cube) {
  return {scene, scene.shadow_of(scene.region_of(cube))};
}

}  // namespace

std::size_t Caster::bytes_for(const Scene& scene, const Box& cube) {
  return Layer::bytes_for(scene, scene.shadow_of(scene.region_of(cube)));
}

Caster::Caster(const Scene& scene, const Box& cube, const Cells& cells)
    : scene_(scene), palette_(scene.request()), folded_(is_folded(scene, cube, cells)) {
  MT_CHECK(!scene.needs_peaks() && scene.is_cube(cube) && (cells - Cells::all(cube)).empty());
  for (const Dims& cell : scene.in_depth_order(cube, cells)) extents_.push_back(scene.grid().id(cell));
  if (folded_) layer_ = blank_layer(scene, cube);
  cells.put(piece_);
}

std::optional<ExtentId> Caster::next() {
  while (folded_ && done_ < extents_.size() && hides(scene_, layer_, scene_.region_of(cell()))) ++done_;
  return done_ < extents_.size() ? std::optional(extents_[done_]) : std::nullopt;
}

bool Caster::skip(const Bounds& bounds) {
  MT_CHECK(done_ < extents_.size());
  if (!scene_.is_clear(bounds)) return false;
  if (!folded_) put_layer({}, Precision::exact, piece_);
  ++done_;
  return true;
}

std::size_t Caster::cast(const std::byte* voxels) {
  const Workbench& bench = cast_extent(scene_, palette_, voxels, scene_.grid().box(cell().start).start,
                                       scene_.region_of(cell()), folded_ ? &layer_ : nullptr);
  if (!folded_) {
    put_layer(bench.layer, Precision::exact, piece_);
  } else if (bench.samples > 0) {
    put_behind(layer_, bench.layer);
  }
  ++done_;
  return bench.samples;
}

void Caster::finish(Bytes& out) {
  MT_CHECK(done_ == extents_.size());
  out.append(piece_.view());
  if (folded_) put_layer(layer_, Precision::rounded, out);
}

Result<> cast_peaks(const Scene& scene, const Box& cube, const Peaks& peaks, Bytes& out) {
  MT_CHECK(scene.needs_peaks() && scene.is_cube(cube));
  const Palette palette(scene.request());
  Layer layer = blank_layer(scene, cube);
  for (const Peaks::Part& part : peaks.parts) {
    const Region region = scene.clipped(part.voxels);
    if (scene.is_clear(part.bounds) || scene.shadow_of(region).empty()) continue;
    const ByteView voxels = MT_TRY(geometry::decode_extent(scene.type(), part.blob.view()));
    put_behind(layer, cast_extent(scene, palette, voxels.data(), part.voxels.start, region, &layer).layer);
  }
  peaks.cells.put(out);
  put_layer(layer, Precision::rounded, out);
  return {};
}

}  // namespace microtome::render
