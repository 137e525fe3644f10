#include "geometry/piece.h"

#include <algorithm>
#include <cmath>

#include "geometry/footprint.h"
#include "geometry/painter.h"
#include "geometry/trial.h"

namespace microtome::geometry {
namespace {

// The most pixels across a patch. It bounds a painter's memory, and keeps most of that in the CPU's cache.
constexpr double kMaxPatchSide = 768;

// The most columns or rows that one cell can span.
double cell_shadow(const Plane& plane) {
  const auto across = [](const Gauge& gauge) {
    const auto [low, high] = gauge.over({.high = {kCell + kOne, kCell + kOne, kCell + kOne}}, {});
    return high - low;
  };
  return std::max(across(plane.column), across(plane.row));
}

// A column of extents has this many pixels for each of its 32 x 32 voxels.
double magnification(const Plane& plane) {
  return 1 / (plane.pixel_area * std::abs(plane.depth.slope[plane.up]));
}

constexpr auto kByCells = [](std::size_t /*axis*/, std::uint32_t cell) { return cell + 1; };

// Where the plane crosses a column of cells, or of cubes.
struct Crossing {
  Dims first{};  // The lowest cell that it may touch.
  std::uint32_t end = 0;
  std::int64_t low = 0;  // Its least and greatest coordinates along the column.
  std::int64_t high = 0;
};

// Visits the columns that the plane may cross within a box, going along `a` first. `next` gives the cell at
// which the next column starts.
template <class Next, class Visit>
void for_each_crossing(const Plane& plane, const Box& box, const Next& next, std::size_t a,
                       const Visit& visit) {
  const std::size_t c = plane.up;
  const std::size_t b = 3 - a - c;
  const Region whole = plane.owned_region(box);
  const Vec3 rises = {-plane.depth.slope[0] / plane.depth.slope[c],
                      -plane.depth.slope[1] / plane.depth.slope[c],
                      -plane.depth.slope[2] / plane.depth.slope[c]};
  const auto rise = [&](std::size_t axis, std::uint32_t cell) {
    constexpr std::int64_t kSlack = 64;  // More than any rounding error.
    const bool last = next(axis, cell) >= box.start[axis] + box.size[axis];
    const std::int64_t low = cell == 0 ? -kHalf : cell * kCell;
    const std::int64_t high = last ? whole.high[axis] : next(axis, cell) * kCell;
    const double from = rises[axis] * static_cast<double>(low - kSlack - plane.origin[axis]);
    const double to = rises[axis] * static_cast<double>(high + kSlack - plane.origin[axis]);
    return Gauge::Reading{std::min(from, to), std::max(from, to)};
  };
  Dims cell{};
  for (cell[b] = box.start[b]; cell[b] < box.start[b] + box.size[b]; cell[b] = next(b, cell[b])) {
    const Gauge::Reading along_b = rise(b, cell[b]);
    for (cell[a] = box.start[a]; cell[a] < box.start[a] + box.size[a]; cell[a] = next(a, cell[a])) {
      const Gauge::Reading along_a = rise(a, cell[a]);
      const std::int64_t low = plane.origin[c] + static_cast<std::int64_t>(along_a.low + along_b.low);
      const std::int64_t high = plane.origin[c] + static_cast<std::int64_t>(along_a.high + along_b.high);
      if (high < whole.low[c] || low >= whole.high[c]) continue;
      cell[c] = std::max(plane.owner(c, low), box.start[c]);
      visit(Crossing{cell, std::min(plane.owner(c, high) + 1, box.start[c] + box.size[c]), low, high});
    }
  }
}

enum class Seen : std::uint8_t { not_at_all, partly, wholly };

// How much of the region may project onto the image.
Seen seen(const Plane& plane, const Region& region) {
  const auto [left, right] = plane.column.over(region, plane.origin);
  const auto [top, bottom] = plane.row.over(region, plane.origin);
  if (right < 0 || bottom < 0 || left > plane.width - 1 || top > plane.height - 1) return Seen::not_at_all;
  return left >= 0 && top >= 0 && right < plane.width && bottom < plane.height ? Seen::wholly : Seen::partly;
}

// One thread's working memory for cutting pieces.
class PieceCutter {
 public:
  Result<std::uint32_t> cut(const Plane& plane, const Box& cube, const Cells& cells,
                            std::span<const ExtentView> extents, Bytes& out) {
    const auto side = static_cast<std::uint32_t>(std::max(1.0, (variant & 0x1000 ? 330 : kMaxPatchSide) / cell_shadow(plane)));
    if (variant & 0x400) for (const ExtentView& extent : extents) prefetch_ends(plane.type, extent.voxels);
    const std::vector<Box> boxes = cells.boxes({side, side, side});
    const std::uint32_t pixels = patches_.find(plane, cube, boxes);
    Painter* painter = ring_painter();
    if (painter == nullptr || !painter->accept(plane)) variant &= ~0x10000, (painter = &tile_painter())->accept(plane);
    MT_TRY(list_sources(plane, cube, extents, painter->across()));
    Cells::put_boxes(boxes, out);
    painter->begin(sources_, counts_);
    for (std::size_t index = 0; const Patch& patch : patches_.all()) {
      painter->paint(patch, counts_[index++]);
      encode(plane.type, patch, *painter, out);
    }
    return pixels;
  }

 private:
  static std::size_t place_of(const Dims& local) {
    return local[0] + (kMaxCubeSide * (local[1] + (kMaxCubeSide * local[2])));
  }

  Result<> list_sources(const Plane& plane, const Box& cube, std::span<const ExtentView> extents,
                        std::size_t across) {
    places_.fill(0);
    given_.assign(1, nullptr);
    for (const ExtentView& extent : extents) {
      const Dims cell = plane.grid.cell(extent.id);
      const Dims local = local_cell(cube, cell);
      if (!plane.grid.holds(extent.id) || !is_in(cube, cell) || places_[place_of(local)] != 0) continue;
      places_[place_of(local)] = given_.size();
      given_.push_back(variant & 0x800 ? extents[0].voxels : extent.voxels);
    }
    sources_.clear();
    counts_.clear();
    std::optional<ExtentId> missing;
    for (const Patch& patch : patches_.all()) {
      const std::size_t before = sources_.size();
      for_each_crossing(plane, patch.cells, kByCells, across, [&](const Crossing& crossing) {
        for (Dims cell = crossing.first; cell[plane.up] < crossing.end; ++cell[plane.up]) {
          if (const std::byte* voxels = given_[places_[place_of(local_cell(cube, cell))]]) {
            sources_.push_back({voxels, cell});
          } else if (Work work = 0; owns_sample(plane, cell, work)) {
            missing = plane.grid.id(cell);
          }
        }
      });
      counts_.push_back(sources_.size() - before);
    }
    if (missing) return fail(Code::invalid, "a piece needs extent {}, which was not given", *missing);
    return {};
  }

  static void encode(VoxelType type, const Patch& patch, Painter& painter, Bytes& out) {
    const std::int32_t kBandRows = variant & 0x40000 ? 64 : variant & 0x80000 ? 20 : 32;
    for (std::span left(patch.blocks); !left.empty();) {
      std::size_t count = 1;
      while (count < left.size() && left[count].rows.begin - left[0].rows.begin < kBandRows) ++count;
      const Picture picture = painter.picture(patch, left.first(count));
      for (const Patch::Block& block : left.first(count)) encode_block(type, patch, block, picture, out);
      left = left.subspan(count);
    }
  }

  Patches patches_;
  std::vector<const std::byte*> given_;
  // For each cell of the cube, its index in given_, whose first is null.
  std::array<std::uint16_t, std::size_t{kMaxCubeSide} * kMaxCubeSide * kMaxCubeSide> places_{};
  std::vector<Source> sources_;
  std::vector<std::size_t> counts_;  // Of each patch's sources.
};

}  // namespace

bool has_pieces(const Plane& plane) {
  if (plane.slab != SlabMode::none || plane.vast || is_sparse(plane)) return false;
  return magnification(plane) <= kExtentSide && cell_shadow(plane) <= kMaxPatchSide;
}

bool fits(const Plane& plane, Division division, std::size_t most_pixels) {
  if (!division.valid() || !has_pieces(plane)) return false;
  const double voxels = division.longest_side() * kExtentStep;
  const double image = static_cast<double>(plane.width) * plane.height;
  return std::min(voxels * voxels * magnification(plane), image) <= static_cast<double>(most_pixels);
}

Division division_for(const Plane& plane, std::uint32_t layout_side, std::size_t most_pixels) {
  for (Division division{static_cast<std::uint8_t>(layout_side)}; division.longest_side() > 1;
       ++division.parts) {
    if (fits(plane, division, most_pixels)) return division;
  }
  return {};
}

std::vector<CrossedCube> crossed_cubes(const Plane& plane, Division division) {
  MT_CHECK(has_pieces(plane));
  const std::optional<Box> bounds = bounding_cells(plane);
  if (!bounds) return {};
  const auto cube_at = [&](const Dims& cell) { return division.cube_at(plane.grid, cell); };
  const auto next = [&](std::size_t axis, std::uint32_t cell) {
    return division.next_start(plane.grid.counts[axis], cell);
  };
  Box box = cube_at(bounds->start);
  for (std::size_t axis = 0; axis < 3; ++axis)
    box.size[axis] = bounds->start[axis] + bounds->size[axis] - box.start[axis];
  const Vec3& normal = plane.depth.slope;
  const double extents_a_pixel = plane.pixel_area *
                                 (std::abs(normal[0]) + std::abs(normal[1]) + std::abs(normal[2])) /
                                 (kExtentStep * kExtentStep);
  thread_local Spans spans;
  std::vector<std::pair<std::int32_t, CrossedCube>> found;
  for_each_crossing(plane, box, next, (plane.up + 1) % 3, [&](const Crossing& crossing) {
    for (Dims cell = crossing.first; cell[plane.up] < crossing.end;) {
      const Box cube = cube_at(cell);
      cell[plane.up] = cube.start[plane.up] + cube.size[plane.up];
      const Region region = plane.owned_region(cube);
      if (plane.columns_in(region, 0).empty()) continue;
      spans.find(plane, region, 0);
      if (spans.pixels == 0) continue;
      const double extents = std::min<double>(std::ceil(spans.pixels * extents_a_pixel), cube.voxels());
      found.emplace_back(spans.top, CrossedCube{cube, spans.pixels, static_cast<std::uint32_t>(extents)});
    }
  });
  std::ranges::sort(found, {}, [](const auto& each) { return each.first; });
  std::vector<CrossedCube> cubes;
  cubes.reserve(found.size());
  for (const auto& [top, cube] : found) cubes.push_back(cube);
  return cubes;
}

std::vector<ExtentId> crossed_extents(const Plane& plane, const Box& cube, const Cells& cells) {
  const std::size_t c = plane.up;
  const bool all_seen = seen(plane, plane.owned_region(cube)) == Seen::wholly;
  std::vector<ExtentId> extents;
  extents.reserve(std::size_t{2} * cube.size[(c + 1) % 3] * cube.size[(c + 2) % 3]);
  for_each_crossing(plane, cube, kByCells, c == 0 ? 1 : 0, [&](const Crossing& crossing) {
    for (Dims cell = crossing.first; cell[c] < crossing.end; ++cell[c]) {
      if (!cells.has(local_cell(cube, cell))) continue;
      const Seen how = all_seen ? Seen::wholly : seen(plane, plane.owned_region(cell));
      if (how == Seen::not_at_all) continue;
      // The exact test is for cells that the plane only grazes, or that the image's edge crosses.
      const bool deep =
          crossing.high >= (cell[c] * kCell) + kOne && crossing.low < ((cell[c] + 1) * kCell) - kOne;
      const bool plain = how == Seen::wholly && (deep || crossing.end - crossing.first[c] == 1);
      if (Work work = 0; plain || owns_sample(plane, cell, work)) extents.push_back(plane.grid.id(cell));
    }
  });
  return extents;
}

Cells cell_of(const Plane& plane, const Box& cube, ExtentId extent) {
  return Cells({local_cell(cube, plane.grid.cell(extent)), {1, 1, 1}});
}

Cells column_of(const Plane& plane, const Box& cube, ExtentId extent) {
  Box column{local_cell(cube, plane.grid.cell(extent)), {1, 1, 1}};
  column.start[plane.up] = 0;
  column.size[plane.up] = cube.size[plane.up];
  return Cells(column);
}

Result<std::uint32_t> cut_piece(const Plane& plane, const Box& cube, const Cells& cells,
                                std::span<const ExtentView> extents, Bytes& out) {
  MT_CHECK(has_pieces(plane) && (cells - Cells::all(cube)).empty());
  thread_local const auto cutter = std::make_unique<PieceCutter>();
  const Trial trial;
  const int chosen = variant;
  const auto before = out.size();
  auto made = cutter->cut(without_needless_blending(plane), cube, cells, extents, out);
  variant = chosen;
  trial.end(made.value_or(0), out.size() - before);
  variant = 0;
  return made;
}

}  // namespace microtome::geometry
