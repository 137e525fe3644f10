// There are two ways to plan. Walking the cells near the plane is quickest when a cell owns many samples.
// Walking the image's rows is quickest when steps are long or the image is a strip. Neither's cost can be
// told in advance, so the second takes over when the first has cost more than the second was expected to.
#include "geometry/plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "geometry/spans.h"

namespace microtome::geometry {
namespace {

constexpr double kCellUnits = kCell;
constexpr std::int32_t kBandRows = 32;

// How many pixels, from the one at `p`, stay in the region.
std::int64_t run_length(const Plane& plane, const Region& region, const Fixed& p) {
  std::int64_t length = plane.width;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::int64_t step = plane.u[axis];
    if (step == 0) continue;
    const std::int64_t room = step > 0 ? region.high[axis] - 1 - p[axis] : region.low[axis] - p[axis];
    length = std::min(length, (room / step) + 1);
  }
  return length;
}

// Walks each row from one cell to the next.
class RowWalk {
 public:
  explicit RowWalk(const Plane& plane) : plane_(plane) {}

  [[nodiscard]] double expected_work() const {
    const Fixed& u = plane_.u;
    const auto stride = static_cast<double>(std::abs(u[0]) + std::abs(u[1]) + std::abs(u[2]));
    const double runs = 1 + (plane_.width * std::min(1.0, stride / kCellUnits));
    return runs * plane_.height * plane_.planes * kVisitWork;
  }

  // Goes on until `work` reaches `until`. Returns whether it has ended.
  bool advance(Work until) {
    listed_.resize(plane_.grid.size());
    while (work < until) {
      if (row_ < inside_.rows) {
        walk_row(row_++);
      } else if (range_ < ranges_.size()) {
        work += rows_work(plane_, ranges_[range_]);
        inside_.find(plane_, plane_.scan_region(), k_, ranges_[range_++]);
        row_ = 0;
      } else if (k_ + 1 < plane_.planes) {
        work += find_rows(plane_, plane_.scan_region(), ++k_, ranges_);
        range_ = 0;
      } else {
        return true;
      }
    }
    return false;
  }

  std::vector<ExtentId> take() { return std::move(extents_); }

  Work work = 0;

 private:
  void walk_row(std::int32_t row) {
    const Fixed origin = plane_.origin_of(k_);
    const std::int64_t j = inside_.top + row;
    for (std::int64_t i = inside_.begin[row]; i < inside_.end[row]; work += kVisitWork) {
      Fixed p{};
      Dims cell{};
      for (std::size_t axis = 0; axis < 3; ++axis) {
        p[axis] = origin[axis] + (i * plane_.u[axis]) + (j * plane_.v[axis]);
        cell[axis] = plane_.owner(axis, p[axis]);
      }
      const ExtentId extent = plane_.grid.id(cell);
      if (!listed_[extent - plane_.grid.first]) extents_.push_back(extent);
      listed_[extent - plane_.grid.first] = true;
      i += run_length(plane_, plane_.owned_region(cell), p);
    }
  }

  const Plane& plane_;
  std::int32_t k_ = -1;
  std::vector<Range> ranges_;  // Of that plane's rows.
  std::size_t range_ = 0;      // The next.
  Spans inside_;               // The range before it.
  std::int32_t row_ = 0;       // The next of those.
  std::vector<bool> listed_;
  std::vector<ExtentId> extents_;
};

// Walks columns of cells along the axis nearest the normal.
class CellWalk {
 public:
  // It leaves out what `earlier` would list.
  CellWalk(const Plane& plane, const Box& cells, const CellWalk* earlier = nullptr)
      : plane_(plane), cells_(cells), earlier_(earlier) {
    up_ = plane.up;
    cells_per_unit_ = 1 / (plane.depth.slope[up_] * kCellUnits);
    // Any cell's region lies within half a voxel of the first one's, moved by whole cells.
    const std::int64_t reach = kCell + kHalf;
    const Region first{{-kHalf, -kHalf, -kHalf}, {reach, reach, reach}};
    const auto window = [&](const Gauge& gauge, double span) {
      const auto [low, high] = gauge.over(first, plane.origin);
      const Gauge::Reading swept = plane.sweep(gauge);
      return Gauge::Reading{swept.low - high, span + swept.high - low};
    };
    depths_ = window(plane.depth, 0);
    columns_ = window(plane.column, plane.width - 1);
    rows_ = window(plane.row, plane.height - 1);
    const auto [low, high] = plane.column.over(first, plane.origin);
    const auto [top, bottom] = plane.row.over(first, plane.origin);
    tile_width_ = high - low;
    tile_height_ = bottom - top;
  }

  [[nodiscard]] double expected_work() const {
    const double column = (depths_.high - depths_.low) / std::abs(plane_.depth.slope[up_]) / kCellUnits;
    return static_cast<double>(cells_.voxels()) * std::min(1.0, column / cells_.size[up_]) * 2 * kVisitWork;
  }

  // As in RowWalk.
  bool advance(Work until) {
    const std::size_t a = (up_ + 1) % 3;
    const std::size_t b = (up_ + 2) % 3;
    for (; work < until; work += kVisitWork) {
      if (cell_[up_] < column_end_) {
        consider(cell_);
        ++cell_[up_];
        continue;
      }
      if (next_column_ == cells_.size[a] * cells_.size[b]) return true;
      cell_[a] = cells_.start[a] + (next_column_ / cells_.size[b]);
      cell_[b] = cells_.start[b] + (next_column_++ % cells_.size[b]);
      enter_column();
    }
    return false;
  }

  [[nodiscard]] std::vector<ExtentId> take() const {
    std::vector<std::uint32_t> next((plane_.height / kBandRows) + 2);
    for (const Found& found : found_) ++next[found.band + 1];
    std::partial_sum(next.begin(), next.end(), next.begin());
    std::vector<ExtentId> extents(found_.size());
    for (const Found& found : found_) extents[next[found.band]++] = found.extent;
    return extents;
  }

  Work work = 0;

 private:
  struct Found {
    ExtentId extent;
    std::uint32_t band;
  };

  static Fixed corner(const Dims& cell) { return {cell[0] * kCell, cell[1] * kCell, cell[2] * kCell}; }
  static double clearance(const Gauge::Reading& window, double value) {
    return std::min(value - window.low, window.high - value);
  }

  void enter_column() {
    const double floor = cells_.start[up_];
    const double ceiling = floor + cells_.size[up_];
    cell_[up_] = 0;
    const double base = plane_.depth.at(corner(cell_));
    const double from = (depths_.low - base) * cells_per_unit_;
    const double to = (depths_.high - base) * cells_per_unit_;
    column_end_ = static_cast<std::uint32_t>(std::clamp(std::max(from, to) + 1, floor, ceiling));
    cell_[up_] = static_cast<std::uint32_t>(std::ceil(std::clamp(std::min(from, to), floor, ceiling)));
  }

  enum class Owns : std::uint8_t { nothing, perhaps, surely };

  // The exact test is left for cells that the plane or the image's edge only grazes, and for sparse samples.
  [[nodiscard]] Owns guess(const Fixed& at) const {
    const double across = clearance(columns_, plane_.column.at(at));
    const double down = clearance(rows_, plane_.row.at(at));
    if (across < 0 || down < 0) return Owns::nothing;
    const bool plain = across > tile_width_ && down > tile_height_ &&
                       std::min(tile_width_, tile_height_) > 12 && plane_.planes == 1 &&
                       clearance(depths_, plane_.depth.at(at)) > 2 * kOne;
    return plain ? Owns::surely : Owns::perhaps;
  }
  bool owns(const Dims& cell, Work& spent) const {
    const Owns guessed = guess(corner(cell));
    return guessed == Owns::surely || (guessed == Owns::perhaps && owns_sample(plane_, cell, spent));
  }

  void consider(const Dims& cell) {
    if ((earlier_ != nullptr && earlier_->owns(cell, work)) || !owns(cell, work)) return;
    const double row = plane_.row.at(corner(cell));
    const double middle = std::min<double>(row - rows_.low, plane_.height);
    found_.push_back({plane_.grid.id(cell), static_cast<std::uint32_t>(middle) / kBandRows});
  }

  const Plane& plane_;
  Box cells_;
  const CellWalk* earlier_;
  std::size_t up_ = 0;
  double cells_per_unit_ = 0;  // Of depth, along that axis.
  // A cell can own a sample only if each gauge, read at the cell's corner, is in its window.
  Gauge::Reading depths_;
  Gauge::Reading columns_;
  Gauge::Reading rows_;
  double tile_width_ = 0;  // A cell's shadow on the image, in pixels.
  double tile_height_ = 0;
  Dims cell_{};  // The next.
  std::uint32_t column_end_ = 0;
  std::uint32_t next_column_ = 0;
  std::vector<Found> found_;
};

template <class Walk>
double likely_work(const Walk& walk) {
  return std::max(walk.expected_work(), static_cast<double>(walk.work));
}

}  // namespace

std::optional<Box> bounding_cells(const Plane& plane) {
  const Region scan = plane.scan_region();
  Box cells;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::int64_t first = plane.origin[axis];
    auto [low, high] = std::minmax({first, first + (plane.w[axis] * (plane.even_planes() - 1)),
                                    plane.extra == Plane::kNoExtra ? first : plane.extra_origin[axis]});
    for (const std::int64_t edge : {plane.u[axis] * (plane.width - 1), plane.v[axis] * (plane.height - 1)}) {
      (edge < 0 ? low : high) += edge;
    }
    if (high < scan.low[axis] || low >= scan.high[axis]) return std::nullopt;
    cells.start[axis] = plane.owner(axis, low);
    cells.size[axis] = plane.owner(axis, high) + 1 - cells.start[axis];
  }
  return cells;
}

bool owns_sample(const Plane& plane, const Dims& cell, Work& work) {
  thread_local Spans spans;
  thread_local std::vector<Range> ranges;
  const Region region = plane.owned_region(cell);
  const Range planes = plane.planes_in(region);
  for (std::int32_t k = planes.begin; k < planes.end; ++k) {
    work += find_rows(plane, region, k, ranges);
    for (const Range rows : ranges) {
      work += rows_work(plane, rows);
      spans.find(plane, region, k, rows);
      if (spans.pixels > 0) return true;
    }
  }
  return false;
}

std::vector<ExtentId> newly_crossed(const Plane& next, const Plane& now) {
  const std::optional<Box> cells = bounding_cells(next);
  if (!cells) return {};
  const CellWalk earlier(now, {});
  CellWalk walk(next, *cells, &earlier);
  walk.advance(SIZE_MAX);
  return walk.take();
}

struct Planner::Walks {
  Walks(const Plane& request, const Box& box) : plane(request), rows(plane), cells(plane, box) {}

  const Plane plane;
  RowWalk rows;
  CellWalk cells;
  bool by_rows = false;
  bool ended = false;
};

Planner::Planner(const Plane& plane) {
  if (const std::optional<Box> cells = bounding_cells(plane)) walks_ = std::make_unique<Walks>(plane, *cells);
}

Planner::Planner(Planner&&) noexcept = default;
Planner& Planner::operator=(Planner&&) noexcept = default;
Planner::~Planner() = default;

bool Planner::advance(Work allowance) {
  if (!walks_ || walks_->ended) return true;
  auto& [plane, rows, cells, by_rows, ended] = *walks_;
  by_rows = likely_work(rows) < likely_work(cells);
  return ended = by_rows ? rows.advance(rows.work + allowance) : cells.advance(cells.work + allowance);
}

std::vector<ExtentId> Planner::finish() {
  if (!walks_) return {};
  for (bool ended = false; !ended;) ended = advance(kStepWork);
  return walks_->by_rows ? walks_->rows.take() : walks_->cells.take();
}

Work Planner::work() const { return walks_ ? walks_->rows.work + walks_->cells.work : 0; }

}  // namespace microtome::geometry
