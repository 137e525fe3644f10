#include "geometry/cut.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>

#include "base/result.h"
#include "geometry/extent.h"
#include "geometry/partials.h"
#include "geometry/plan.h"
#include "geometry/sample.h"
#include "geometry/tile.h"

namespace microtome::geometry {
namespace {

// One thread's working memory for cutting tiles.
class Cutter {
 public:
  // While one tile is cut, the next one's lines are fetched.
  Work cut(const Plane& plane, std::span<const ExtentView> extents, Allowance allowance, Bytes& out) {
    const BrickDepths depths(plane);
    list_tiles(plane, depths, extents);
    const bool dense = !is_sparse(plane);
    const auto tile_of = [&](std::size_t turn) -> Tile& { return tiles_[turns_[turn]]; };
    const auto look_ahead = [&](std::size_t turn) -> Prefetches {
      if (!dense || turn >= turns_.size()) return {};
      // In a long batch, what was touched at its start has left the CPU's cache again.
      if (turn + 2 < turns_.size()) prefetch_ends(plane.type, tile_of(turn + 2).extent.voxels);
      const Tile& tile = tile_of(turn);
      footprints_[turn % 2].find(plane.type, depths, tile.reach, tile.extent.voxels);
      return {tile.extent.voxels, footprints_[turn % 2].lines()};
    };
    look_ahead(0).issue_all();
    codes_.clear();
    Work work = 0;
    for (std::size_t turn = 0; turn < turns_.size(); ++turn) {
      Tile& tile = tile_of(turn);
      tile.left = turn > 0 && (work >= allowance.work || codes_.size() >= allowance.bytes);
      if (tile.left) continue;
      // A busy CPU drops some prefetches, so they are repeated.
      if (dense) Prefetches{tile.extent.voxels, footprints_[turn % 2].lines()}.issue_all();
      Prefetches next = look_ahead(turn + 1);
      tile.start = codes_.size();
      work += cut_tile(plane, tile.extent, dense ? &footprints_[turn % 2] : nullptr, next, codes_);
      next.issue_all();
      tile.bytes = static_cast<std::uint32_t>(codes_.size() - tile.start);
    }
    for (const Tile& tile : tiles_) {
      if (tile.left) continue;
      out.put(TileHeader{tile.extent.id, tile.bytes});
      out.append(codes_.view().subspan(tile.start, tile.bytes));
    }
    return work;
  }

  // Puts the extents that the last call cut before those that it left, and returns how many they are.
  std::size_t partition(std::span<ExtentView> extents) {
    const auto left = std::ranges::count_if(tiles_, &Tile::left);
    auto next_cut = extents.begin();
    auto next_left = extents.end() - left;
    for (const Tile& tile : tiles_) *(tile.left ? next_left : next_cut)++ = tile.extent;
    return extents.size() - left;
  }

 private:
  struct Tile {
    ExtentView extent;
    BrickDepths::Reach reach;
    std::size_t start = 0;  // In codes_.
    std::uint32_t bytes = 0;
    bool left = false;  // The allowance was spent before its turn.
  };

  // Tiles take their turns by depth, so that each is about the size of the next, and uses the same part of
  // the sheet.
  void list_tiles(const Plane& plane, const BrickDepths& depths, std::span<const ExtentView> extents) {
    // A counting sort, to the nearest voxel, mispredicts no branches.
    std::array<std::uint32_t, (1 << 7) + 1> starts{};
    const auto rank = [](const Tile& tile) { return (tile.reach.low - INT16_MIN) >> 9; };
    for (const ExtentView& extent : extents) {
      if (plane.grid.holds(extent.id)) touch_ends(plane.type, extent.voxels);
    }
    tiles_.clear();
    for (const ExtentView& extent : extents) {
      tiles_.push_back({.extent = extent});
      if (!plane.grid.holds(extent.id)) continue;
      tiles_.back().reach = depths.reach(plane, plane.grid.cell(extent.id));
      ++starts[rank(tiles_.back()) + 1];
    }
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    turns_.resize(starts.back());
    for (std::uint32_t index = 0; index < tiles_.size(); ++index) {
      if (plane.grid.holds(tiles_[index].extent.id)) turns_[starts[rank(tiles_[index])]++] = index;
    }
  }

  Work cut_tile(const Plane& plane, const ExtentView& extent, const Footprint* footprint, Prefetches& next,
                Bytes& out) {
    shape_.find(plane, extent.id);
    if (shape_.form == TileForm::empty) return shape_.work;
    if (shape_.form == TileForm::extent) {
      encode_packed_extent(plane.type, extent.voxels, plane.grid.box(shape_.cell).size[2], out);
      return shape_.work + extent_bytes(plane.type);
    }
    sampler_.open(plane, shape_.cell, extent.voxels, footprint, next);
    if (shape_.form == TileForm::partials) return shape_.work + cut_slab(plane, next, out);
    const Channels& values = sampler_.sample(0, shape_.spans, tile_order(plane.type), next);
    next.issue_all();
    encode_values(plane.type, values, shape_.samples, out);
    return shape_.work + shape_.samples;
  }

  Work cut_slab(const Plane& plane, Prefetches& next, Bytes& out) {
    constexpr Work kLayerWork = 8 * kVisitWork;
    partials_.reset(plane, shape_.spans);
    Work work = shape_.spans.pixels + (std::size_t{Partials::kRowGap} * shape_.spans.rows);
    for (std::int32_t k = shape_.planes.begin; k < shape_.planes.end; ++k) {
      const Spans& layer = shape_.layers[k - shape_.planes.begin];
      if (layer.pixels == 0) continue;
      partials_.add_samples(layer, sampler_.sample(k, layer, Order::raster, next));
      work += kLayerWork + layer.pixels;
    }
    partials_.encode(shape_.spans, out);
    return work;
  }

  std::vector<Tile> tiles_;
  std::vector<std::uint32_t> turns_;  // Indexes in tiles_.
  std::array<Footprint, 2> footprints_;
  Bytes codes_;
  TileShape shape_;
  Sampler sampler_;
  Partials partials_;
};

// On the heap, or every thread of the process would begin by clearing room for one.
Cutter& own_cutter() {
  thread_local const auto cutter = std::make_unique<Cutter>();
  return *cutter;
}

// How many whole numbers, of `count`, a gauge can read in one cell if it reads `step` more at each.
double lines_in_cell(const Gauge& gauge, double step, std::int32_t count) {
  const auto [low, high] =
      gauge.over({{-kHalf, -kHalf, -kHalf}, {kCell + kHalf, kCell + kHalf, kCell + kHalf}}, {});
  return high - low < std::abs(step) * (count - 1) ? std::floor((high - low) / std::abs(step)) + 1 : count;
}

}  // namespace

Result<Cut> Cut::make(const Shape& shape, const SliceRequest& request) {
  return Cut(MT_TRY(Plane::make(shape, request)));
}

std::uint32_t Cut::level() const { return plane_.level; }

std::size_t Cut::image_bytes() const { return plane_.image_bytes(); }

bool Cut::needs(ExtentId extent) const {
  Work work = 0;
  return plane_.grid.holds(extent) && owns_sample(plane_, plane_.grid.cell(extent), work);
}

std::uint32_t Cut::tile_samples() const {
  // The volume of a cell, shared among the cells that the slab's thickness and the cell's own depth span.
  const Vec3& normal = plane_.depth.slope;
  const double cell_depth = kExtentStep * (std::abs(normal[0]) + std::abs(normal[1]) + std::abs(normal[2]));
  const double thickness = std::abs(plane_.depth.at(plane_.w)) / kOne * (plane_.planes - 1);
  const double pixels = std::pow(kExtentStep, 3) / (cell_depth + thickness) / plane_.pixel_area;
  // A strip's tiles are shorter.
  const double side = std::sqrt(pixels);
  const double samples =
      std::min<double>(side, plane_.width) * std::min<double>(side, plane_.height) * plane_.planes;
  return static_cast<std::uint32_t>(
      std::clamp<double>(samples, 1, plane_.planes > 1 ? kMaxSlabTileSamples : kExtentVoxels));
}

// It counts samples and not coded bytes, so that it also bounds the work of a deep zoom, which the client
// cuts by itself.
std::size_t Cut::tile_cost(std::size_t tiles) const {
  const Plane& plane = plane_;
  const double planes = lines_in_cell(plane.depth, plane.depth.at(plane.w), plane.planes);
  double rows = plane.height;
  for (const Gauge& view : std::span(plane.row_seen).first(plane.views))
    rows = std::min(rows, lines_in_cell(view, 1, plane.height));
  const bool whole = plane.slab != SlabMode::none && rows > kMaxLayerRows;
  double layer = rows * static_cast<double>(row_work(plane));
  if (whole) layer = std::min(layer, lines_in_cell(plane.column, 1, plane.width) * kDivisionWork);
  // A slab's planes may lie far apart in the image, and the tile spans the rows between them.
  const double outline = std::min<double>(plane.height, std::abs(plane.row.at(plane.w)) * (planes - 1));
  constexpr double kBytesPerWork = 4;  // A client merges about so many of an ordinary slice in that time.
  const auto search = static_cast<std::size_t>(((planes * (kVisitWork + layer)) + outline) * kBytesPerWork);
  return std::max({image_bytes() * plane.planes / std::max<std::size_t>(tiles, 1), search,
                   whole ? extent_bytes(plane.type) : 0});
}

std::vector<std::int32_t> Cut::inside_columns() const {
  std::vector<std::int32_t> columns(2 * static_cast<std::size_t>(plane_.height));
  Spans spans;
  std::vector<Range> ranges;
  for (std::int32_t k = 0; k < plane_.planes; ++k) {
    find_rows(plane_, plane_.scan_region(), k, ranges);
    for (const Range rows : ranges) {
      spans.find(plane_, plane_.scan_region(), k, rows);
      for (std::int32_t r = 0; r < spans.rows; ++r) {
        if (spans.begin[r] == spans.end[r]) continue;
        std::int32_t* const row = &columns[2 * static_cast<std::size_t>(spans.top + r)];
        row[0] = row[1] == 0 ? spans.begin[r] : std::min(row[0], spans.begin[r]);
        row[1] = std::max(row[1], spans.end[r]);
      }
    }
  }
  return columns;
}

void Cut::cut_tiles(std::span<const ExtentView> extents, Bytes& out) const {
  own_cutter().cut(without_needless_blending(plane_), extents, {}, out);
}

Progress Cut::cut_tiles(std::span<ExtentView> extents, Allowance allowance, Bytes& out) const {
  const Work work = own_cutter().cut(without_needless_blending(plane_), extents, allowance, out);
  return {own_cutter().partition(extents), work};
}

}  // namespace microtome::geometry
