// The three sequential operations of the slice graph: split a request into extents, cut a tile from
// each, and merge the tiles. Both ends derive a tile's pixels from the request.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "geometry/division.h"
#include "geometry/plan.h"
#include "geometry/plane.h"
#include "geometry/work.h"
#include "microtome/slice.h"

namespace microtome::geometry {

// An extent as decode_extent gives it.
struct ExtentView {
  ExtentId id = 0;
  const std::byte* voxels = nullptr;
};

// Precedes the bytes of each tile or piece.
struct TileHeader {
  ExtentId extent = 0;      // Or a cube's name.
  std::uint32_t bytes = 0;  // For a tile, at most kMaxBlobBytes.
};

// Cutting stops after the tile that reaches either of these.
struct Allowance {
  Work work = SIZE_MAX;
  std::size_t bytes = SIZE_MAX;
};

struct Progress {
  std::size_t tiles = 0;
  Work work = 0;
};

class Canvas;

// A checked request, fixed to one level of one shape. Immutable and cheap to make.
class Cut {
 public:
  using Canvas = geometry::Canvas;
  using Planner = geometry::Planner;

  // Both arguments may be untrusted. Fails as `invalid`, with the reason.
  static Result<Cut> make(const Shape& shape, const SliceRequest& request);

  // The same, for a canvas that also takes pieces of those cubes.
  [[nodiscard]] Cut divided(Division division) const { return Cut(plane_, division); }

  [[nodiscard]] const Plane& plane() const { return plane_; }
  [[nodiscard]] Division division() const { return division_; }
  [[nodiscard]] VoxelType type() const { return plane_.type; }
  [[nodiscard]] std::uint32_t level() const;
  [[nodiscard]] std::size_t image_bytes() const;
  // What a Canvas holds for each pixel beside the image: a slab's partial results.
  [[nodiscard]] std::size_t partial_bytes() const;

  // Every extent that owns a sample, once each, in an order that is kind to the merge's caches.
  // It may also list a few that own none.
  [[nodiscard]] std::vector<ExtentId> plan() const { return planner().finish(); }
  // Makes the same list in steps.
  [[nodiscard]] Planner planner() const { return Planner(plane_); }
  [[nodiscard]] bool plan_is_exact() const { return plane_.planes > 1; }
  // Whether the extent owns a sample. Exact, and safe for any number.
  [[nodiscard]] bool needs(ExtentId extent) const;
  // Samples that a node takes for a typical tile. At least 1.
  [[nodiscard]] std::uint32_t tile_samples() const;
  // The credit for one of the plan's `tiles`: its bytes before coding, or the work of merging it if more.
  [[nodiscard]] std::size_t tile_cost(std::size_t tiles) const;

  // For each row, the first column that has a sample inside the scan, and the one after the last.
  [[nodiscard]] std::vector<std::int32_t> inside_columns() const;

  // Appends a TileHeader and a coded tile for each extent, in their order. Safe for any extent number.
  void cut_tiles(std::span<const ExtentView> extents, Bytes& out) const;
  // The same for at least one extent, and as many more as are allowed. It moves those to the front.
  Progress cut_tiles(std::span<ExtentView> extents, Allowance allowance, Bytes& out) const;

 private:
  explicit Cut(const Plane& plane, Division division = {}) : plane_(plane), division_(division) {}

  Plane plane_;
  Division division_;
};

// Builds one slice from tiles and pieces, which come in any order. Unless the cut is divided, each tile comes
// once. Not thread-safe.
class Canvas {
 public:
  // `image` is cut.image_bytes() long, with any content. Both must outlive the canvas.
  Canvas(const Cut& cut, std::span<std::byte> image);
  Canvas(Canvas&&) noexcept;
  Canvas& operator=(Canvas&&) noexcept;
  ~Canvas();

  // Takes an extent's tile, or a piece of a cube. At least 64 readable bytes follow it. A malformed one fails
  // as `damaged`, and changes nothing.
  Result<> merge(ExtentId extent, ByteView tile);
  // The same, but it leaves what would take more than kStepWork to `step`.
  Result<> begin_merge(ExtentId extent, ByteView tile);
  // Whether some merge has been begun and not ended.
  [[nodiscard]] bool behind() const;
  // Does about kStepWork of those merges or, if there are none, of `finish`. Returns whether that is done
  // too.
  bool step();
  // Completes the image, and fills the pixels outside the scan. Fails unless the tiles held every sample
  // inside it.
  Result<> finish();
  // Pixels with a sample inside the scan. Known after `finish`.
  [[nodiscard]] std::uint64_t inside_pixels() const;
  // So far.
  [[nodiscard]] Work work() const;

 private:
  class Painter;
  std::unique_ptr<Painter> painter_;
};

// Merges whole tiles, each after its TileHeader, into a canvas of any kind. Returns how many there were.
Result<std::uint32_t> merge_tiles(auto& canvas, ByteView tiles) {
  std::uint32_t count = 0;
  for (ByteReader reader(tiles); !reader.done(); ++count) {
    const auto header = reader.get<TileHeader>();
    const ByteView tile = reader.take(header.bytes);
    if (!reader.ok()) return fail(Code::damaged, "a tile is cut short");
    MT_TRY(canvas.merge(header.extent, tile));
  }
  return count;
}

}  // namespace microtome::geometry
