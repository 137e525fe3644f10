#include "geometry/resolve.h"

#include "base/result.h"
#include "geometry/centreline.h"
#include "geometry/lattice.h"
#include "geometry/plane.h"
#include "geometry/pyramid.h"

namespace microtome::geometry {
namespace {

constexpr double kHair = 1e-4;          // Of a step. A length that misses a whole number by less is one.
constexpr double kMostTilt = 0.5;       // In layers, across an image that still counts as lying along them.
constexpr double kMostSteps = 1 << 26;  // No request that is within the limits reaches a scan from further.

// A slab's planes lie at `phase + k` steps from the request's own, for each whole k from `first` to `last`.
struct Ladder {
  Vec3 step{};
  double phase = 0;
  double first = 0;
  double last = 0;

  [[nodiscard]] double count() const { return last - first + 1; }
};

// The middles of equal layers that fill the thickness, each at most one of the level's voxels deep.
Ladder equal_layers(const Vec3& through, const Vec3& factors) {
  const double count = std::max(1.0, std::ceil(length(divided(through, factors)) - kHair));
  return {through * (1 / count), (1 - count) / 2, 0, count - 1};
}

// The level's own layers within the thickness, if the image lies along them.
std::optional<Ladder> stored_layers(const SliceRequest& request, const Vec3& through, const Vec3& factors) {
  const std::size_t axis = main_axis(cross(request.u, request.v));
  const double voxel = factors[axis];
  const double across = request.u[axis] * (request.width - 1.0);
  const double down = request.v[axis] * (request.height - 1.0);
  if (std::abs(across) + std::abs(down) > kMostTilt * voxel || through[axis] == 0) return std::nullopt;
  // The origin is rounded as the cut will round it, so that the planes land exactly on the layers.
  const double origin = std::nearbyint(request.origin[axis] / voxel * kOne) / kOne;
  const double middle = origin + ((((across + down) / 2) + 0.5) / voxel) - 0.5;
  const double reach = (std::abs(through[axis]) / voxel / 2) + kHair;
  Vec3 step = through * (voxel / through[axis]);
  step[axis] = voxel;
  return Ladder{step, -middle, std::ceil(middle - reach), std::floor(middle + reach)};
}

// The request's own plane and as many on each side, out to the slab's faces, at most one voxel apart.
Ladder face_to_face(const Vec3& through, const Vec3& factors) {
  const double each_side = std::max(1.0, std::ceil((length(divided(through, factors)) / 2) - kHair));
  return {through * (0.5 / each_side), 0, -each_side, each_side};
}

// Leaves out the planes that cannot meet the scan.
void clip_to_scan(Ladder& ladder, const Dims& dims, const SliceRequest& request, const Vec3& factors) {
  const Vec3 normal = cross(request.u, request.v);
  const Vec3 slope = normal * (1 / dot(normal, ladder.step));
  const double middle = dot(slope, ((to_vec(dims) - Vec3{1, 1, 1}) * 0.5) - request.origin) - ladder.phase;
  double reach = kHair;
  for (std::size_t axis = 0; axis < 3; ++axis)
    reach += std::abs(slope[axis]) * ((dims[axis] / 2.0) + factors[axis] - 1);
  ladder.first = std::max(ladder.first, std::ceil(middle - reach));
  ladder.last = std::min(ladder.last, std::floor(middle + reach));
}

double longest_component(const Vec3& a) { return std::abs(a[main_axis(a)]); }

// Layers can be any distance apart along a slab that only grazes them. So this leaves out the planes that lie
// far beyond its faces, and shortens the step of a single plane to its distance.
void keep_within_reach(Ladder& ladder) {
  const double reach = 1.5 * kMostSteps / longest_component(ladder.step);
  ladder.first = std::max(ladder.first, std::ceil(-reach - ladder.phase));
  ladder.last = std::min(ladder.last, std::floor(reach - ladder.phase));
  if (ladder.count() == 1 && longest_component(ladder.step) > kMostSteps)
    ladder = {ladder.step * (ladder.phase + ladder.first), 0, 1, 1};
}

// Keeps one plane in every few, so that at most `most` are left.
void thin_out(Ladder& ladder, double most) {
  const double stride = std::ceil(ladder.count() / most);
  const double steps = std::floor((ladder.count() - 1) / stride);
  const double first = ladder.first + std::floor((ladder.count() - 1 - (steps * stride)) / 2);
  ladder = {ladder.step * stride, (ladder.phase + first) / stride, 0, steps};
}

// From one face of the slab to the other, at right angles to it, in voxels.
Result<Vec3> through_slab(const Volume& volume, const SliceRequest& request) {
  if (!(request.thickness > 0)) return fail(Code::invalid, "a slab's thickness must be a positive number");
  if (request.slab == SlabMode::none)
    return fail(Code::invalid, "a thickness needs a slab mode: max, min or mean");
  if (request.samples != 1 || request.w != Vec3{} || request.shift != 0 || request.with_centre)
    return fail(Code::invalid, "a slab needs either samples and w, or a thickness");
  const bool in_voxels = request.thickness_unit != LengthUnit::millimetres;
  if (!in_voxels && std::isfinite(request.thickness) && !volume.affine && !volume.spacing_mm)
    return fail(Code::invalid, "the scan's spacing is unknown: give the slab's thickness in voxels");
  Lattice lattice = in_voxels ? Lattice{} : Lattice::of(volume);
  if (request.thickness_unit == LengthUnit::level_voxels)
    lattice = lattice.scaled(
        divided({1, 1, 1}, level_factors(volume, std::min<std::uint32_t>(request.level, kMaxLevels))));
  const Vec3 normal =
      lattice.step_voxels(unit(cross(lattice.step_mm(request.u), lattice.step_mm(request.v))));
  if (!finite(normal)) return fail(Code::invalid, "u and v must be finite, and not parallel or zero");
  return normal * std::min(request.thickness, 2 * kMostSteps / length(normal));
}

// Returns whether it had to skip some of the level's layers.
Result<bool> sample_thickness(const ScanInfo& scan, Resolved& resolved) {
  SliceRequest& request = resolved.request;
  const bool whole = std::isinf(request.thickness);
  const Vec3 through = MT_TRY(through_slab(scan.volume, request));
  request.thickness = 0;
  request.thickness_unit = {};
  MT_TRY(Plane::make(shape_of(scan), request));  // From here on, its numbers are within the limits.

  const Vec3 factors = level_factors(scan, request.level);
  Ladder ladder = request.slab == SlabMode::mean && !whole
                      ? equal_layers(through, factors)
                      : stored_layers(request, through, factors).value_or(face_to_face(through, factors));
  keep_within_reach(ladder);
  const std::uint64_t pixels = std::uint64_t{request.width} * request.height;
  const auto most = static_cast<double>(std::min<std::uint64_t>(kMaxSlabPlanes, kMaxSlabSamples / pixels));
  if (ladder.count() > most) clip_to_scan(ladder, scan.volume.dims, request, factors);
  const bool skips = ladder.count() > most;
  resolved.coarse = request.level > 0 || skips;
  if (skips) thin_out(ladder, most);
  // With no plane to add, or a step too short to tell from none, the slab is the request's own plane.
  if (ladder.count() < 1 || length(divided(ladder.step, factors)) < kHair) return skips;
  request.samples = static_cast<std::uint32_t>(ladder.count());
  request.w = ladder.step;
  request.shift = ladder.phase + ((ladder.first + ladder.last) / 2);
  request.with_centre = request.slab != SlabMode::mean && (request.shift != 0 || request.samples % 2 == 0);
  return skips;
}

// A skipped layer is lost, while a reduced one is only blurred. So a slab whose level is ours to choose takes
// the first at which it skips none.
Result<Resolved> resolve_slab(const ScanInfo& scan, const Resolved& unsampled, bool any_level) {
  Resolved finest = unsampled;
  if (!MT_TRY(sample_thickness(scan, finest)) || !any_level) return finest;
  for (std::int32_t level = finest.request.level + 1; std::cmp_less(level, scan.levels); ++level) {
    Resolved coarser = unsampled;
    coarser.request.level = level;
    if (!MT_TRY(sample_thickness(scan, coarser))) return coarser;
  }
  return finest;
}

// A reformat may face any way, so its level must suit planes along each pair of the scan's axes.
std::int32_t reformat_level(const ScanInfo& scan, double pixel) {
  const Vec3 spacing = Lattice::of(scan.volume).spacing();
  const Vec3 x{pixel / spacing[0], 0, 0};
  const Vec3 y{0, pixel / spacing[1], 0};
  const Vec3 z{0, 0, pixel / spacing[2]};
  return std::min({automatic_level(scan, {.u = x, .v = y}), automatic_level(scan, {.u = x, .v = z}),
                   automatic_level(scan, {.u = y, .v = z})});
}

// Plane::make refuses what is not finite.
Result<> check_given_planes(const SliceRequest& request) {
  if (request.slab == SlabMode::none || !finite(request.w)) return {};
  const double step = longest_component(request.w);
  if (step > 1 << 16) return fail(Code::invalid, "w has a component beyond the limit of {} voxels", 1 << 16);
  if (!std::isfinite(request.shift) || std::abs(request.shift) * step > 0x1p25 * std::exp2(request.level))
    return fail(Code::invalid, "a slab's shift must be finite, and move it by at most {} voxels", 1 << 25);
  return {};
}

}  // namespace

SliceRequest Resolved::order() const {
  SliceRequest stored = request;
  if (reversed && request.slab == SlabMode::max) stored.slab = SlabMode::min;
  if (reversed && request.slab == SlabMode::min) stored.slab = SlabMode::max;
  return stored;
}

Result<Resolved> resolve(const ScanInfo& scan, const SliceRequest& request) {
  Resolved resolved{.request = request, .reversed = scan.volume.slope < 0};
  if (request.interp == Interp::automatic && scan.volume.labels) resolved.request.interp = Interp::nearest;
  MT_TRY(settle_curve(scan.volume, resolved.request));
  if (const auto& curve = resolved.request.curve; request.level == kAutoLevel)
    resolved.request.level = curve ? reformat_level(scan, curve->pixel) : automatic_level(scan, request);
  if (request.level == kFinestLevel) resolved.request.level = 0;
  if (request.thickness != 0) return resolve_slab(scan, resolved, request.level != resolved.request.level);
  MT_TRY(check_given_planes(resolved.request));
  return resolved;
}

}  // namespace microtome::geometry
