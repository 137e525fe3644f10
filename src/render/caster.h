// A node's part of a 3-D view: a piece for some cells of one cube. Its bytes are the same on every CPU.
//
//   Caster caster(scene, cube, cells);
//   while (const auto extent = caster.next()) {
//     if (!has_bounds(*extent) || !caster.skip(bounds(*extent))) caster.cast(voxels(*extent));
//   }
//   caster.finish(out);
//
// Between those calls the caller may wait for a read, or serve others.
#pragma once

#include <optional>
#include <vector>

#include "render/march.h"
#include "render/summary.h"

namespace microtome::render {

// Not thread-safe.
class Caster {
 public:
  // What a caster of this cube holds in memory, beside its piece.
  static std::size_t bytes_for(const Scene& scene, const Box& cube);

  // The scene must outlive the caster, and must not need peaks.
  Caster(const Scene& scene, const Box& cube, const Cells& cells);

  // Those that `next` may still give, in order, for reading ahead.
  [[nodiscard]] std::span<const ExtentId> extents() const { return std::span(extents_).subspan(done_); }
  // The extent to cast or skip now. It passes over those that the extents so far hide.
  std::optional<ExtentId> next();
  // If an extent with these bounds would not show, passes over it and returns true.
  bool skip(const Bounds& bounds);
  // `voxels` is that extent, as decode_extent gives it. Returns how many samples it added to the rays.
  std::size_t cast(const std::byte* voxels);
  // Appends the piece, once `next` has given nothing.
  void finish(Bytes& out);

 private:
  [[nodiscard]] Box cell() const { return {scene_.grid().cell(extents_.at(done_)), {1, 1, 1}}; }

  const Scene& scene_;
  Palette palette_;
  bool folded_;
  std::vector<ExtentId> extents_;
  std::size_t done_ = 0;
  Layer layer_;  // Only if `folded_`.
  Bytes piece_;
};

// Appends the piece of a scene that needs peaks. Fails as `damaged` if one of their blobs is.
Result<> cast_peaks(const Scene& scene, const Box& cube, const Peaks& peaks, Bytes& out);

// Whether the piece of these cells is one layer. If not, it has one for each extent, since rounding makes the
// order of folding matter, and other nodes' cells lie between these.
inline bool is_folded(const Scene& scene, const Box& cube, const Cells& cells) {
  return !scene.shaded() || (scene.cells_of(cube) - cells).empty();
}

}  // namespace microtome::render
