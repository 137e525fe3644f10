// A curved reformat in the fixed-point coordinates of its level, and which of its samples lie in a box. Each
// row is a straight line of its own.
#pragma once

#include <vector>

#include "geometry/centreline.h"
#include "geometry/footprint.h"
#include "geometry/sample.h"
#include "geometry/spans.h"

namespace microtome::geometry {

// Rows are looked at in bands of this many.
inline constexpr std::size_t kBandRows = 16;
// To find the pixels of a band's rows, and to start on each run of them.
inline constexpr Work kBandWork = 8 * kBandRows;

// Column i of a line lies at start + i * step. Doubles hold these whole numbers exactly.
struct alignas(64) Band {
  using Lanes = std::array<std::array<double, kBandRows>, 3>;  // By axis, and then by line.

  Band() {}  // NOLINT(*-member-init,*-use-equals-default): clearing it costs as much as filling it.

  Lanes start;
  Lanes step;
  Lanes columns_per_unit;  // As in Plane.
};

// One line for each of as many bands. No row of a band is further from its line than the margin.
struct Bundle {
  [[nodiscard]] bool may_meet(const Region& region) const {
    const auto along = [&](std::size_t axis) {
      return bounds.low[axis] < region.high[axis] && region.low[axis] < bounds.high[axis];
    };
    return along(0) && along(1) && along(2);
  }

  Band lines;
  Band::Lanes margin{};
  Region bounds{{INT64_MAX, INT64_MAX, INT64_MAX}, {INT64_MIN, INT64_MIN, INT64_MIN}};  // Of all its samples.
};

// Some of a ribbon's pixels. A ribbon can pass through a box many times, and each pass is a piece.
class Pieces {
 public:
  [[nodiscard]] std::span<const Spans> all() const { return std::span(spans_).first(count_); }
  [[nodiscard]] std::uint32_t pixels() const { return pixels_; }
  // What finding them took.
  [[nodiscard]] Work work() const { return work_; }

 private:
  friend class Ribbon;

  std::vector<Spans> spans_;  // Those past the count keep their memory for later.
  std::size_t count_ = 0;
  std::uint32_t pixels_ = 0;
  Work work_ = 0;
};

// The extents that some of a ribbon's bands cross, once each.
struct Walk {
  std::vector<ExtentId> extents;
  std::vector<bool> listed;  // By place in the level's grid. One more, which is set, stands for no extent.
  Work work = 0;
};

class Ribbon {
 public:
  // `frame` gives all but the geometry: the grid, the size, the interpolation and the fill. The rest may
  // be untrusted. Fails as `invalid`, with the reason.
  static Result<Ribbon> make(const Plane& frame, const Lattice& lattice, const Centreline& line,
                             const Curve& curve);

  [[nodiscard]] const Plane& frame() const { return frame_; }
  [[nodiscard]] Row row(std::int32_t j) const;

  // Adds exactly the extents that own a sample of the band.
  void walk(std::int32_t band, Walk& walk) const;
  // How many bands have rows more than a cell apart. `find` may have to look at them for any region.
  [[nodiscard]] std::size_t scattered_bands() const;
  // Makes `pieces` exactly the pixels whose samples lie in the region.
  void find(const Region& region, Pieces& pieces) const;
  // The same as one run in each row of some bands.
  void find(const Region& region, Range bands, Spans& spans) const;
  [[nodiscard]] Range all_bands() const { return {0, static_cast<std::int32_t>(bands_.size())}; }

  // A thin sheet that holds the samples, of which there is at least one. They lie in the cell.
  [[nodiscard]] BrickDepths depths(const Dims& cell, std::span<const Spans> pieces) const;
  // Where the samples lie within the cell.
  void list(const Dims& cell, std::span<const Spans> pieces, Order order, Points& points) const;

 private:
  Plane frame_;
  std::vector<Band> bands_;
  std::vector<Bundle> bundles_;
};

}  // namespace microtome::geometry
