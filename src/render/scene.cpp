#include "render/scene.h"

#include <algorithm>
#include <cmath>

#include "geometry/cube_side.h"

namespace microtome::render {
namespace {

constexpr Range kAnywhere{-(1 << 30), 1 << 30};

Result<> check_rays(const RenderRequest& request) {
  if (request.axis > 2) return fail(Code::invalid, "the rays' axis must be 0, 1 or 2");
  if (request.phases == 0 || request.phases > kMaxPhases)
    return fail(Code::invalid, "a voxel must have 1 to {} columns of rays", kMaxPhases);
  const auto size = [](std::int64_t step) { return std::abs(step); };
  const std::int64_t ahead = size(request.step[request.axis]);
  if (std::min<std::int64_t>(ahead, request.row_step) < kLeastStep ||
      std::max<std::int64_t>(ahead, request.row_step) > kOne) {
    return fail(Code::invalid, "rows of rays, and planes of samples, must be 1/16 to 1 voxel apart");
  }
  if (size(std::ranges::max(request.step, {}, size)) > ahead)
    return fail(Code::invalid, "the rays must follow their axis more closely than any other");
  return {};
}

Result<> check_picture(const RenderRequest& request) {
  if (std::min(request.width, request.height) == 0 ||
      std::max(request.width, request.height) > kMaxPictureSide) {
    return fail(Code::invalid, "a view of {} x {} pixels is refused: each side must be 1 to {}",
                request.width, request.height, kMaxPictureSide);
  }
  const auto beyond = [](const RenderRequest::RayPoint& point, int bits) {
    const std::int64_t limit = std::int64_t{1} << (16 + bits);
    return std::ranges::min(point) < -limit || std::ranges::max(point) > limit;
  };
  if (beyond(request.origin, 28)) return fail(Code::invalid, "the view is centred too far from the scan");
  if (beyond(request.u, 12) || beyond(request.v, 12))
    return fail(Code::invalid, "a pixel may span at most 4096 rays: zoom in, or use a coarser level");
  return {};
}

Result<> check_look(const RenderRequest& request) {
  if (!std::isfinite(request.low) || !std::isnormal(request.scale))
    return fail(Code::invalid, "the view's range of values must be finite, and not empty");
  for (std::size_t channel = 0; channel < request.table.size(); ++channel) {
    const auto [least, most] = std::ranges::minmax(request.table[channel]);
    if (least < 0 || (channel > 0 && most > kWhite))
      return fail(Code::invalid, "opacities and colours must be from 0 to 1");
  }
  for (const auto& row : request.to_eye) {
    if (std::abs(row[0]) + std::abs(row[1]) + std::abs(row[2]) > kMaxTurnSum)
      return fail(Code::invalid, "the view's turn of gradients is too large");
  }
  if (request.flat < 1 || request.diffuse < 0 || request.specular < 0 ||
      std::max(request.flat, request.specular) > 8192) {
    return fail(Code::invalid, "the view's lighting is out of range");
  }
  return {};
}

Result<> check_clip(const Dims& dims, const RenderRequest& request) {
  const std::uint32_t least = request.mode == RenderMode::nearest_maximum ? 1 : 2;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (std::uint64_t{request.clip.start[axis]} + request.clip.size[axis] > dims[axis])
      return fail(Code::invalid, "the clip box leaves the scan along {}", "xyz"[axis]);
    if (request.clip.size[axis] < least) {
      return fail(Code::invalid, "a 3-D view needs at least {} voxels along {}, and this has {}", least,
                  "xyz"[axis], request.clip.size[axis]);
    }
  }
  return {};
}

Range visible_in(const RenderRequest& request) {
  if (request.mode != RenderMode::shaded) return {1, kMostTone + 1};
  Range tones{kMostTone + 1, kLeastTone};
  for (std::int32_t knot = 0; knot * kKnotTones <= kLastKnotTone; ++knot) {
    if (request.table[0][knot] == 0) continue;
    tones.begin = std::min(tones.begin, knot == 0 ? kLeastTone : ((knot - 1) * kKnotTones) + 1);
    tones.end = knot * kKnotTones == kLastKnotTone ? kMostTone + 1 : (knot + 1) * kKnotTones;
  }
  return tones;
}

}  // namespace

Box owned_voxels(const geometry::Grid& grid, const Box& cells) {
  Box voxels;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t end = cells.start[axis] + cells.size[axis];
    voxels.start[axis] = cells.start[axis] * geometry::kExtentStep;
    voxels.size[axis] =
        (end == grid.counts[axis] ? grid.dims[axis] : end * geometry::kExtentStep) - voxels.start[axis];
  }
  return voxels;
}

Box halved_box(const Box& voxels, const geometry::Halvings& halvings) {
  Box box;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    box.start[axis] = voxels.start[axis] >> halvings[axis];
    box.size[axis] = ((voxels.start[axis] + voxels.size[axis] - 1) >> halvings[axis]) + 1 - box.start[axis];
  }
  return box;
}

Result<Scene> Scene::make(const geometry::Shape& shape, const RenderRequest& request) {
  MT_TRY(geometry::check_shape(shape));
  if (std::ranges::count(kGreyTypes, shape.type) == 0)
    return fail(Code::invalid, "a scan of {} voxels has no 3-D view", type_name(shape.type));
  if (request.mode > RenderMode::nearest_maximum) return fail(Code::invalid, "unknown kind of 3-D view");
  if (request.level >= shape.levels)
    return fail(Code::invalid, "there is no level {}: the scan has {}", request.level, shape.levels);
  if (request.mode == RenderMode::maximum && request.level > 0)
    return fail(Code::invalid, "a maximum of a coarser level must take the nearest voxels");
  MT_TRY(check_rays(request));
  MT_TRY(check_picture(request));
  MT_TRY(check_look(request));
  MT_TRY(check_clip(geometry::grid_of(shape, request.level).dims, request));
  const Scene scene(shape, request);
  // A row of rays takes whole runs of words, so it counts as wider than it is.
  const std::uint64_t rays = (scene.window_.columns.size() + 64) * scene.window_.rows.size() * request.phases;
  const auto rays_in_reach = [&](std::size_t n) {
    return scene.nearest() ? (scene.reach()[n] >> 15) + 1 : 1;
  };
  if (rays > kMaxRays || rays * scene.planes_in(scene.clip_).size() > kMaxSamples ||
      rays_in_reach(0) * rays_in_reach(1) * request.width * request.height > 1 << 28) {
    return fail(Code::invalid,
                "the view is too much work: the limits are {} rays and {} samples. Use fewer pixels, a "
                "smaller clip box or a coarser level",
                kMaxRays, kMaxSamples);
  }
  return scene;
}

Scene::Scene(const geometry::Shape& shape, const RenderRequest& request)
    : request_(request),
      type_(shape.type),
      grid_(geometry::grid_of(shape, shaded() ? request.level : 0)),
      peak_halvings_(shape.halvings(shaded() ? 0 : request.level)),
      division_{.side = geometry::cube_side(geometry::grid_of(shape, 0).counts)},
      axes_(axes_for(request.axis)),
      visible_(visible_in(request)) {
  for (std::size_t index = 0; index < 3; ++index) {
    const std::int64_t start = request.clip.start[axes_[index]];
    clip_[index] = within(kAnywhere, start, start + request.clip.size[axes_[index]] - (nearest() ? 0 : 1));
  }
  const auto used = [&](std::size_t n, std::int64_t rays_in_unit) {
    const std::int64_t across = request.u[n] * (request.width - 1);
    const std::int64_t down = request.v[n] * (request.height - 1);
    const std::int64_t margin = nearest() ? reach()[n] : 0;
    const std::int64_t low = request.origin[n] + std::min(across, {}) + std::min(down, {}) - margin;
    const std::int64_t high = request.origin[n] + std::max(across, {}) + std::max(down, {}) + margin;
    return within(kAnywhere, divide_down(low >> 16, rays_in_unit), divide_up((high >> 16) + 2, rays_in_unit));
  };
  window_ = {used(0, request.phases), used(1, 1)};
  window_ = shadow_of(clip_);
}

RenderRequest::RayPoint Scene::reach() const {
  const auto along = [&](std::size_t n) {
    return std::max<std::int64_t>(1 << 15, (std::abs(request_.u[n]) + std::abs(request_.v[n]) + 1) / 2);
  };
  return {along(0), along(1)};
}

bool Scene::is_cube(const Box& cube) const {
  const Box found = division_.cube_at(grid_, cube.start);
  return found.start == cube.start && found.size == cube.size;
}

// A ray never turns back on any axis, so counting each axis from the eye's side gives a depth order.
Dims Scene::from_eye(Dims place, const Dims& counts) const {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (request_.step[axis] < 0) place[axis] = counts[axis] - 1 - place[axis];
  }
  return place;
}

// Whole layers of cubes come in turn, so that much is known to be hidden early.
std::vector<Box> Scene::cubes() const {
  const auto [a, b, c] = axes_;
  std::vector<Box> cubes;
  // The length of the cube that holds a cell, which is counted from the eye's side.
  const auto size_at = [&](std::size_t axis, std::uint32_t cell) {
    Dims place{};
    place[axis] = cell;
    return division_.cube_at(grid_, from_eye(place, grid_.counts)).size[axis];
  };
  Dims at{};
  for (at[c] = 0; at[c] < grid_.counts[c]; at[c] += size_at(c, at[c])) {
    for (at[b] = 0; at[b] < grid_.counts[b]; at[b] += size_at(b, at[b])) {
      for (at[a] = 0; at[a] < grid_.counts[a]; at[a] += size_at(a, at[a])) {
        const Box cube = division_.cube_at(grid_, from_eye(at, grid_.counts));
        if (!shadow_of(region_of(cube)).empty()) cubes.push_back(cube);
      }
    }
  }
  return cubes;
}

Cells Scene::cells_of(const Box& cube) const {
  Box box;
  for (std::size_t index = 0; index < 3; ++index) {
    const std::size_t axis = axes_[index];
    const auto owner = [&](std::int64_t voxel) {
      const std::int64_t stored = std::min<std::int64_t>(voxel, grid_.dims[axis] - 1);
      return std::min<std::int64_t>(stored / geometry::kExtentStep, grid_.counts[axis] - 1) -
             cube.start[axis];
    };
    const Range cells = within({0, static_cast<std::int32_t>(cube.size[axis])},
                               owner(std::int64_t{clip_[index].begin} << peak_halvings_[axis]),
                               owner((std::int64_t{clip_[index].end} << peak_halvings_[axis]) - 1) + 1);
    if (cells.empty()) return {};
    box.start[axis] = cells.begin;
    box.size[axis] = cells.size();
  }
  return Cells(box);
}

// Cells along a ray come in turn, so that their rays stay in the CPU's cache.
std::vector<Dims> Scene::in_depth_order(const Box& cube, const Cells& cells) const {
  const auto [a, b, c] = axes_;
  std::vector<Dims> order;
  Dims at{};
  for (at[b] = 0; at[b] < cube.size[b]; ++at[b]) {
    for (at[a] = 0; at[a] < cube.size[a]; ++at[a]) {
      for (at[c] = 0; at[c] < cube.size[c]; ++at[c]) {
        Dims cell = from_eye(at, cube.size);
        if (!cells.has(cell)) continue;
        for (std::size_t axis = 0; axis < 3; ++axis) cell[axis] += cube.start[axis];
        if (!shadow_of(region_of({cell, {1, 1, 1}})).empty()) order.push_back(cell);
      }
    }
  }
  return order;
}

bool Scene::is_clear(const Bounds& bounds) const {
  const auto tone = [&](float value) -> std::int64_t {
    if (std::isnan(value)) return kLeastTone;
    return std::lrint(std::clamp<float>((value - request_.low) * request_.scale, kLeastTone, kMostTone));
  };
  const auto [least, most] = std::ranges::minmax({tone(bounds.least), tone(bounds.most)});
  return visible_.empty() || most < visible_.begin || (!bounds.has_nan && least >= visible_.end);
}

Region Scene::clipped(const Box& voxels) const {
  Region region;
  for (std::size_t index = 0; index < 3; ++index) {
    const std::size_t axis = axes_[index];
    region[index] = within(clip_[index], voxels.start[axis], voxels.start[axis] + voxels.size[axis]);
  }
  return region;
}

Region Scene::region_of(const Box& cells) const {
  return clipped(halved_box(owned_voxels(grid_, cells), peak_halvings_));
}

Range Scene::planes_in(const Region& region) const {
  const std::int64_t low = (region[2].begin * kOne) - bias();
  const std::int64_t high = (region[2].end * kOne) - bias();
  if (step(2) > 0) return within(kAnywhere, divide_up(low, step(2)), divide_up(high, step(2)));
  return within(kAnywhere, 1 - divide_up(high, -step(2)), 1 - divide_up(low, -step(2)));
}

Shadow Scene::shadow_of(const Region& region) const {
  const Range planes = planes_in(region);
  if (region[0].empty() || region[1].empty() || planes.empty()) return {};
  // Where rays start, if they are in the region on this axis at one of the planes.
  const auto starts = [&](std::size_t index) {
    const auto [least, most] =
        std::ranges::minmax({planes.begin * step(index), (planes.end - 1) * step(index)});
    return std::pair((region[index].begin * kOne) - most - bias(),
                     (region[index].end * kOne) - least - bias());
  };
  const auto [left, right] = starts(0);
  const auto [top, bottom] = starts(1);
  return {within(window_.columns, divide_down(left, kOne), divide_up(right, kOne)),
          within(window_.rows, divide_up(top, request_.row_step), divide_up(bottom, request_.row_step))};
}

// Doubles are enough, since the result is widened by a column.
Range Scene::columns_in(const Region& region, const Range& planes, std::int32_t row) const {
  double first = planes.begin;
  double last = planes.end - 1;
  if (step(1) != 0) {
    const auto plane_at = [&](std::int32_t voxel) {
      return static_cast<double>((voxel * kOne) - bias() - (std::int64_t{row} * request_.row_step)) /
             static_cast<double>(step(1));
    };
    const auto [enter, leave] = std::ranges::minmax({plane_at(region[1].begin), plane_at(region[1].end)});
    std::tie(first, last) = std::pair(std::clamp(enter, first, last), std::clamp(leave, first, last));
  }
  const double slope = static_cast<double>(step(0)) / kOne;
  const auto [least, most] = std::ranges::minmax({first * slope, last * slope});
  return within(window_.columns, region[0].begin - std::llrint(most) - 2,
                region[0].end - std::llrint(least) + 1);
}

}  // namespace microtome::render
