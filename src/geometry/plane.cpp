#include "geometry/plane.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/result.h"
#include "geometry/lattice.h"

namespace microtome::geometry {
namespace {

// Exact until the last rounding, so it is zero only for parallel vectors.
Vec3 cross(const Fixed& a, const Fixed& b) {
  const auto term = [&](std::size_t p, std::size_t q) {
    return static_cast<double>((static_cast<__int128>(a[p]) * b[q]) - (static_cast<__int128>(a[q]) * b[p]));
  };
  return {term(1, 2), term(2, 0), term(0, 1)};
}

Vec3 cross(const Vec3& a, const Fixed& b) {
  const auto term = [&](std::size_t p, std::size_t q) {
    return (a[p] * static_cast<double>(b[q])) - (a[q] * static_cast<double>(b[p]));
  };
  return {term(1, 2), term(2, 0), term(0, 1)};
}

Result<Fixed> fix(std::string_view name, const Vec3& vector, int limit_bits, const Halvings& halvings) {
  Fixed fixed{};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (!std::isfinite(vector[axis]))
      return fail(Code::invalid, "{} has a component that is not finite", name);
    if (std::abs(vector[axis]) > 1 << limit_bits) {
      return fail(Code::invalid, "{} has a component beyond the limit of {} voxels", name, 1 << limit_bits);
    }
    fixed[axis] = std::llrint(vector[axis] * static_cast<double>(kOne >> halvings[axis]));
  }
  return fixed;
}

Result<std::uint64_t> fill_bytes(VoxelType type, double fill) {
  if (type == VoxelType::float32) {
    if (std::isfinite(fill) && std::abs(fill) > std::numeric_limits<float>::max()) {
      return fail(Code::invalid, "fill {} is not a float32 value", fill);
    }
    return std::isnan(fill) ? kNan : std::bit_cast<std::uint32_t>(static_cast<float>(fill));
  }
  const double least = type == VoxelType::int16 ? -32768 : 0;
  // A larger fill may have been rounded on its way here.
  const double most =
      std::min(least + std::exp2(type == VoxelType::rgb8 ? 8 : 8 * voxel_bytes(type)), 0x1p53) - 1;
  if (fill != std::floor(fill) || fill < least || fill > most) {
    return fail(Code::invalid, "fill {} is not a {} value: use a whole number from {} to {}", fill,
                type_name(type), least, most);
  }
  const auto value = static_cast<std::uint64_t>(static_cast<std::int64_t>(fill));
  return type == VoxelType::rgb8 ? value * 0x010101 : value;
}

Result<> check_size(const SliceRequest& request) {
  const std::uint64_t pixels = std::uint64_t{request.width} * request.height;
  if (pixels == 0 || std::max(request.width, request.height) > kMaxImageSide || pixels > kMaxSlicePixels) {
    return fail(Code::invalid,
                "a size of {} x {} is refused: each side must be 1 to {}, with at most {} pixels",
                request.width, request.height, kMaxImageSide, kMaxSlicePixels);
  }
  if (request.interp > Interp::automatic) return fail(Code::invalid, "unknown interpolation");
  if (request.slab > SlabMode::mean) return fail(Code::invalid, "unknown slab mode");
  if (request.slab == SlabMode::none) {
    if (request.samples == 1) return {};
    return fail(Code::invalid, "{} samples need a slab mode: max, min or mean", request.samples);
  }
  if (request.samples == 0 || request.samples > kMaxSlabPlanes) {
    return fail(Code::invalid, "a slab must have 1 to {} samples, not {}", kMaxSlabPlanes, request.samples);
  }
  if (pixels > kMaxSlabPixels || pixels * request.samples > kMaxSlabSamples) {
    return fail(Code::invalid,
                "a slab of {} x {} x {} is too much work: the limits are {} pixels and {} samples in all",
                request.width, request.height, request.samples, kMaxSlabPixels, kMaxSlabSamples);
  }
  return {};
}

// Turns the request's own origin into that of the first of a slab's evenly spaced planes.
Result<> spread_planes(Plane& plane, const SliceRequest& request) {
  const double shift = request.shift;
  const Fixed own = plane.origin;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double moved = shift * static_cast<double>(plane.w[axis]);
    const double half = std::abs(static_cast<double>(plane.w[axis])) * (plane.planes - 1) / 2;
    if (!std::isfinite(moved) || std::abs(moved) + half > static_cast<double>(kOne << kSlabReachBits))
      return fail(Code::invalid, "a slab's planes must lie within {} voxels of its origin",
                  1 << kSlabReachBits);
    plane.origin[axis] += std::llrint(moved) - ((plane.w[axis] * (plane.planes - 1)) >> 1);
  }
  if (!request.with_centre) return {};
  const double place = ((plane.planes - 1) / 2.0) - shift;
  plane.extra = static_cast<std::int32_t>(std::clamp<double>(std::ceil(place), 0, plane.planes));
  plane.extra_origin = own;
  ++plane.planes;
  return {};
}

void derive(Plane& plane, const Vec3& normal) {
  const double area_squared = dot(normal, normal);
  plane.pixel_area = std::sqrt(area_squared) / static_cast<double>(kOne * kOne);
  plane.depth.slope = normal * (1 / std::sqrt(area_squared));
  plane.column.slope = cross(normal, plane.v) * (-1 / area_squared);
  plane.row.slope = cross(normal, plane.u) * (1 / area_squared);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    // A step of 2^-20 units stands in for none: over a whole row it moves less than half a unit.
    plane.columns_per_unit[axis] = plane.u[axis] == 0 ? 0x1p20 : 1 / static_cast<double>(plane.u[axis]);
    plane.vast |=
        (std::abs(plane.u[axis]) * plane.width) + (std::abs(plane.v[axis]) * plane.height) > kOne << 22;
    if (std::abs(normal[axis]) > std::abs(normal[plane.up])) plane.up = axis;
    if (normal[axis] == 0) continue;
    Vec3 sight{};
    sight[axis] = 1 / normal[axis];
    plane.row_seen[plane.views++].slope = cross(sight, plane.u);
  }
}

// The whole numbers in [low, high] that are also in [0, count).
Range whole_numbers(double low, double high, std::int32_t count) {
  // Truncation of a positive number, which is quicker than floor and ceil on plain x86-64.
  const auto limit = static_cast<double>(count);
  return {count - static_cast<std::int32_t>(limit - std::clamp(low, 0.0, limit)),
          static_cast<std::int32_t>(std::clamp(high + 1, 0.0, limit))};
}

}  // namespace

Result<Plane> Plane::make(const Shape& shape, const SliceRequest& request) {
  if (request.curve) return fail(Code::invalid, "a curved reformat is not a plane");
  MT_TRY(check_shape(shape));
  MT_TRY(check_size(request));
  if (request.level < 0 || std::cmp_greater_equal(request.level, shape.levels)) {
    return fail(Code::invalid, "there is no level {}: the scan has levels 0 to {}", request.level,
                shape.levels - 1);
  }
  const bool of_ids = shape.type == VoxelType::uint64;
  if (of_ids && (request.interp == Interp::linear || request.slab != SlabMode::none))
    return fail(Code::invalid,
                "uint64 holds the ids of labels, which have no linear interpolation and no slab");
  const auto level = static_cast<std::uint32_t>(request.level);
  const Shape frame = MT_TRY(select_frame(shape, request.frame));
  Plane plane{.grid = grid_of(frame, level),
              .type = shape.type,
              .level = level,
              .interp = of_ids ? Interp::nearest : request.interp,
              .slab = request.slab,
              .width = static_cast<std::int32_t>(request.width),
              .height = static_cast<std::int32_t>(request.height),
              .planes = static_cast<std::int32_t>(request.samples)};
  const Halvings halvings = plane.halvings = shape.halvings(level);
  plane.fill = MT_TRY(fill_bytes(shape.type, request.fill));
  plane.origin = MT_TRY(fix("origin", request.origin, 24, halvings));
  plane.u = MT_TRY(fix("u", request.u, 16, halvings));
  plane.v = MT_TRY(fix("v", request.v, 16, halvings));
  if (request.slab != SlabMode::none) plane.w = MT_TRY(fix("w", request.w, kSlabReachBits + 1, halvings));
  if (plane.planes > 1 && plane.w == Fixed{})
    return fail(Code::invalid, "w, the step between a slab's planes, is zero");
  for (std::size_t axis = 0; axis < 3; ++axis) plane.origin[axis] += (kHalf >> halvings[axis]) - kHalf;
  if (request.slab != SlabMode::none) MT_TRY(spread_planes(plane, request));
  const Vec3 normal = cross(plane.u, plane.v);
  if (normal == Vec3{}) return fail(Code::invalid, "u and v are parallel or zero, so they span no plane");
  derive(plane, normal);
  return plane;
}

Plane without_needless_blending(Plane plane) {
  std::int64_t bits = 0;
  for (const Fixed& vector : {plane.origin, plane.u, plane.v, plane.w, plane.extra_origin})
    bits |= vector[0] | vector[1] | vector[2];
  if (bits % kOne == 0 && plane.type != VoxelType::float32) plane.interp = Interp::nearest;
  return plane;
}

std::uint32_t Plane::owner(std::size_t axis, std::int64_t coordinate) const {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(coordinate / kCell, 0, grid.counts[axis] - 1));
}

Range Plane::planes_in(const Region& region) const {
  if (planes == 1) return {0, 1};
  const auto [low, high] = depth.over(region, origin);
  const double step = depth.at(w);
  if (step == 0) return {0, low <= 0 && high >= 0 ? planes : 0};
  const Range even =
      whole_numbers(std::min(low / step, high / step), std::max(low / step, high / step), even_planes());
  if (extra == kNoExtra) return even;
  const Range found{even.begin + (even.begin >= extra ? 1 : 0), even.end + (even.end > extra ? 1 : 0)};
  const auto [before, after] = depth.over(region, extra_origin);
  if (before > 0 || after < 0) return found;
  if (found.empty()) return {extra, extra + 1};
  return {std::min(found.begin, extra), std::max(found.end, extra + 1)};
}

Gauge::Reading Plane::sweep(const Gauge& gauge) const {
  const auto at = [&](std::int32_t k) {
    const Fixed start = origin_of(k);
    return gauge.at({start[0] - origin[0], start[1] - origin[1], start[2] - origin[2]});
  };
  const auto [low, high] = std::minmax({at(0), at(planes - 1)});
  return {low, high};
}

Range Plane::columns_in(const Region& region, std::int32_t k) const {
  const auto [low, high] = column.over(region, origin_of(k));
  return whole_numbers(low, high, width);
}

Range Plane::rows_in(const Region& region, std::int32_t k) const {
  const Fixed start = origin_of(k);
  Gauge::Reading rows = row_seen[0].over(region, start);
  for (std::size_t view = 1; view < views; ++view) {
    const auto [low, high] = row_seen[view].over(region, start);
    rows = {std::max(rows.low, low), std::min(rows.high, high)};
  }
  return whole_numbers(rows.low, rows.high, height);
}

}  // namespace microtome::geometry
