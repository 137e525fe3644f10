// A checked request for a 3-D view, fixed to one shape: which cubes and extents it needs, in which order, and
// which rays cross them. docs/render-definition.md has the terms.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/render_request.h"
#include "base/result.h"
#include "geometry/cells.h"
#include "geometry/division.h"
#include "geometry/plane.h"

namespace microtome::render {

using geometry::Cells;
using geometry::kOne;
using geometry::Range;

inline constexpr std::array kGreyTypes{VoxelType::uint8, VoxelType::int16, VoxelType::uint16,
                                       VoxelType::float32, VoxelType::uint32};
inline constexpr std::uint32_t kMaxPictureSide = 4096;
inline constexpr std::uint32_t kMaxPhases = 16;
inline constexpr std::int64_t kLeastStep = kOne / 16;
inline constexpr std::uint64_t kMaxRays = 1U << 24;
inline constexpr std::uint64_t kMaxSamples = std::uint64_t{1} << 36;

inline constexpr std::int16_t kFull = 32767;      // An opacity of 1.
inline constexpr std::int16_t kWhite = 255 * 64;  // A colour of 1.
inline constexpr std::int16_t kLeastTone = -7168;
inline constexpr std::int16_t kMostTone = 9215;
inline constexpr std::int16_t kKnotTones = 32;
inline constexpr std::int16_t kLastKnotTone = kKnotTones * (RenderRequest::kKnots - 1);
inline constexpr std::int16_t kWhiteTone = 255 * 8;  // In a maximum.
inline constexpr int kMaxTurnSum = 23000;            // Of the magnitudes in a row of `to_eye`.

// The scan's axes along which run the columns of rays, their rows, and the rays themselves.
using Axes = std::array<std::size_t, 3>;
constexpr Axes axes_for(std::size_t axis) { return {axis == 0 ? 1U : 0U, axis == 2 ? 1U : 2U, axis}; }

// A box of a level's voxels, in the order of those axes. A sample is in it if its near voxel is.
using Region = std::array<Range, 3>;

// A rectangle of rays. Each of its columns stands for one ray of each phase.
struct Shadow {
  Range columns;
  Range rows;

  [[nodiscard]] bool empty() const { return columns.empty() || rows.empty(); }
};

// The least and the greatest stored value of some voxels, which are NaN only if all are. They hold for every
// view.
struct Bounds {
  float least = 0;
  float most = 0;
  bool has_nan = false;
};

// Immutable.
class Scene {
 public:
  // Both arguments may be untrusted. Fails as `invalid`, with the reason.
  static Result<Scene> make(const geometry::Shape& shape, const RenderRequest& request);

  [[nodiscard]] const RenderRequest& request() const { return request_; }
  [[nodiscard]] VoxelType type() const { return type_; }
  [[nodiscard]] bool shaded() const { return request_.mode == RenderMode::shaded; }
  [[nodiscard]] bool nearest() const { return request_.mode == RenderMode::nearest_maximum; }
  [[nodiscard]] std::size_t image_bytes() const { return std::size_t{4} * request_.width * request_.height; }
  // The grid that cubes and cells belong to. A maximum's is always that of level 0.
  [[nodiscard]] const geometry::Grid& grid() const { return grid_; }
  [[nodiscard]] const geometry::Division& division() const { return division_; }
  // From that grid's voxels to those that are sampled. If any is not 0, cubes are cast from their Peaks.
  [[nodiscard]] const geometry::Halvings& peak_halvings() const { return peak_halvings_; }
  [[nodiscard]] bool needs_peaks() const { return peak_halvings_ != geometry::Halvings{}; }

  // Every cube that a ray of the picture may cross. None comes after one that it hides.
  [[nodiscard]] std::vector<Box> cubes() const;
  // Whether a box of the grid is one of its cubes. All that follows needs it to be.
  [[nodiscard]] bool is_cube(const Box& cube) const;
  // The cells that reach into the clip box. A cube is done when its pieces have had all of them.
  [[nodiscard]] Cells cells_of(const Box& cube) const;
  // Those of the cells that a ray may cross, in the grid's coordinates. None comes after one that it hides.
  [[nodiscard]] std::vector<Dims> in_depth_order(const Box& cube, const Cells& cells) const;

  // Whether voxels within these bounds leave every ray as it was.
  [[nodiscard]] bool is_clear(const Bounds& bounds) const;
  // The tones that may show.
  [[nodiscard]] Range visible_tones() const { return visible_; }

  [[nodiscard]] const Axes& axes() const { return axes_; }
  // The step of the rays on each of `axes`, and what is added to each coordinate of a sample.
  [[nodiscard]] std::int64_t step(std::size_t index) const { return request_.step[axes_[index]]; }
  [[nodiscard]] std::int64_t bias() const { return nearest() ? geometry::kHalf : 0; }
  // The part within the clip box of some sampled voxels, or of what some cells own.
  [[nodiscard]] Region clipped(const Box& voxels) const;
  [[nodiscard]] Region region_of(const Box& cells) const;
  // The numbers of the samples that are at the region's depths.
  [[nodiscard]] Range planes_in(const Region& region) const;
  // The rays that the picture uses, and those of them that may cross a region.
  [[nodiscard]] const Shadow& window() const { return window_; }
  [[nodiscard]] Shadow shadow_of(const Region& region) const;
  // The columns that may cross the region in one row of rays. A box's outline is a hexagon.
  [[nodiscard]] Range columns_in(const Region& region, const Range& planes, std::int32_t row) const;
  // In a nearest maximum, how far from a pixel's own point its rays lie.
  [[nodiscard]] RenderRequest::RayPoint reach() const;

 private:
  Scene(const geometry::Shape& shape, const RenderRequest& request);
  [[nodiscard]] Dims from_eye(Dims place, const Dims& counts) const;

  RenderRequest request_;
  VoxelType type_;
  geometry::Grid grid_;
  geometry::Halvings peak_halvings_{};
  geometry::Division division_;
  Axes axes_;
  Region clip_;
  Shadow window_;
  Range visible_;
};

// The stored voxels that a box of cells owns. Extents overlap, and these do not.
Box owned_voxels(const geometry::Grid& grid, const Box& cells);
// The voxels of a halved level whose blocks have some of those.
Box halved_box(const Box& voxels, const geometry::Halvings& halvings);

// The divisor is above 0.
constexpr std::int64_t divide_down(std::int64_t a, std::int64_t b) { return (a / b) - (a % b < 0 ? 1 : 0); }
constexpr std::int64_t divide_up(std::int64_t a, std::int64_t b) { return -divide_down(-a, b); }

inline Range within(const Range& range, std::int64_t begin, std::int64_t end) {
  const auto clamp = [&](std::int64_t at) {
    return static_cast<std::int32_t>(
        std::max<std::int64_t>(range.begin, std::min<std::int64_t>(at, range.end)));
  };
  return {clamp(begin), clamp(end)};
}

}  // namespace microtome::render
