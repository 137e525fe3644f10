#include "render/view.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "geometry/lattice.h"
#include "render/scene.h"

namespace microtome::render {
namespace {

using namespace geometry;

// In millimetres.
struct Camera {
  Vec3 right;
  Vec3 down;
  Vec3 ahead;
  double pixel;
};

Result<> check_look(const Look& look) {
  const auto is_share = [](double share) { return share >= 0 && share <= 1; };
  if (look.curve.size() < 2 || look.curve.size() > kMostCurvePoints)
    return fail(Code::invalid, "a curve must have 2 to {} points", kMostCurvePoints);
  for (const Look::Point& point : look.curve) {
    if (!std::isfinite(point.value)) return fail(Code::invalid, "a curve's values must be finite");
    if (!is_share(point.opacity) || !std::ranges::all_of(point.colour, is_share))
      return fail(Code::invalid, "a curve's opacities and colours must be from 0 to 1");
  }
  if (!std::ranges::is_sorted(look.curve, {}, &Look::Point::value) ||
      look.curve.front().value == look.curve.back().value) {
    return fail(Code::invalid, "a curve's values must never fall, and its last must be above its first");
  }
  if (look.depth && (!std::isnormal(*look.depth) || *look.depth < 0))
    return fail(Code::invalid, "a curve's depth must be above 0");
  return {};
}

Result<Camera> aim(const Volume& volume, const View& view) {
  if (!finite(view.from) || !finite(view.up) || length(view.from) == 0 || length(view.up) == 0)
    return fail(Code::invalid, "the directions of the eye and of up must be finite, and not zero");
  const Vec3 ahead = unit(view.from) * -1;
  Vec3 right{};
  for (const Vec3& up : {unit(view.up), Vec3{0, -1, 0}, Vec3{0, 0, 1}}) {
    if (length(right) < 1e-6) right = cross(ahead, up);
  }
  double diagonal = 0;
  for (const Vec3& signs : {Vec3{1, 1, 1}, Vec3{-1, 1, 1}, Vec3{1, -1, 1}, Vec3{1, 1, -1}})
    diagonal = std::max(diagonal, length(Lattice::of(volume).step_mm(divided(to_vec(volume.dims), signs))));
  const double pixel = view.pixel.value_or(diagonal / std::max(1U, std::min(view.width, view.height)));
  if (!std::isnormal(pixel) || pixel < 0) return fail(Code::invalid, "a pixel's size must be above 0");
  return Camera{unit(right), cross(ahead, unit(right)), ahead, pixel};
}

Box clip_of(const Volume& volume, const View& view) { return view.clip.value_or(Box{.size = volume.dims}); }

constexpr Vec3 kHalves{0.5, 0.5, 0.5};

Vec3 centre_of(const Volume& volume, const View& view) {
  return view.centre.value_or((to_vec(volume.dims) * 0.5) - kHalves);
}

// Numbers beyond every limit stay beyond them.
std::int64_t fixed(double value, int bits) {
  return std::isnan(value) ? INT64_MAX : std::llrint(std::clamp(std::ldexp(value, bits), -0x1p60, 0x1p60));
}

// Gives each pixel at least one ray, up to the limits of their density, and each voxel too. Returns the
// length of a step in millimetres.
double lay_rays(const Lattice& lattice, const Camera& camera, const Vec3& centre, double step,
                RenderRequest& request) {
  const Vec3 ahead = unit(lattice.step_voxels(camera.ahead));
  request.axis = main_axis(ahead);
  const std::size_t a = axes_for(request.axis)[0];
  const std::size_t b = axes_for(request.axis)[1];
  const std::size_t c = request.axis;
  const auto pixels_in = [&](std::size_t axis) {
    return length(cross(lattice.steps[axis], camera.ahead)) / camera.pixel;
  };
  // A nearest maximum loses nothing by one sample in each sheet.
  if (request.mode == RenderMode::nearest_maximum) step = 1 / std::abs(ahead[c]);
  for (std::size_t axis = 0; axis < 3; ++axis) request.step[axis] = fixed(ahead[axis] * step, kFractionBits);
  request.phases = std::clamp<double>(std::ceil(pixels_in(a) - 0.25), 1, kMaxPhases);
  const double rows = pixels_in(b) * std::max(1.0, pixels_in(a) / request.phases);
  request.row_step = std::clamp(fixed(1 / rows, kFractionBits), kLeastStep, kOne);

  const auto ray_at = [&](const Vec3& point) {
    const double planes = point[c] / request.step[c];
    return RenderRequest::RayPoint{
        fixed((point[a] - (planes * request.step[a])) * request.phases, 16),
        fixed((point[b] - (planes * request.step[b])) * kOne / request.row_step, 16)};
  };
  const Vec3 u = lattice.step_voxels(camera.right * camera.pixel);
  const Vec3 v = lattice.step_voxels(camera.down * camera.pixel);
  request.u = ray_at(u);
  request.v = ray_at(v);
  request.origin = ray_at(centre - (u * ((request.width - 1) / 2.0)) - (v * ((request.height - 1) / 2.0)));
  return length(lattice.step_mm(ahead * step));
}

void fill_table(const Look& look, double step_mm, RenderRequest& request) {
  for (std::size_t knot = 0; knot < RenderRequest::kKnots; ++knot) {
    const double share = static_cast<double>(knot) / (RenderRequest::kKnots - 1);
    const Look::Point point =
        knot == 0 ? look.curve.front()
                  : point_at(look, std::lerp(look.curve.front().value, look.curve.back().value, share));
    request.table[0][knot] =
        std::lrint((1 - std::pow(1 - point.opacity, step_mm / look.depth.value_or(1))) * kFull);
    for (std::size_t channel = 0; channel < 3; ++channel)
      request.table[channel + 1][knot] = std::lrint(point.colour[channel] * kWhite);
  }
}

// A gradient's component along a direction is its product with that direction in voxels.
void light(const Lattice& lattice, const Camera& camera, RenderRequest& request) {
  const std::array rows{lattice.step_voxels(camera.right), lattice.step_voxels(camera.down),
                        lattice.step_voxels(camera.ahead)};
  // The same from every side, so that the shading does not change as the view turns.
  double finest = 0;
  for (std::size_t axis = 0; axis < 3; ++axis)
    finest = std::max(finest, length({rows[0][axis], rows[1][axis], rows[2][axis]}));
  for (std::size_t row = 0; row < 3; ++row) {
    for (std::size_t axis = 0; axis < 3; ++axis)
      request.to_eye[row][axis] = std::lrint(rows[row][axis] / finest * ((kMaxTurnSum / 3.0) - 1));
  }
  request.flat = 32;
  request.diffuse = kFull * 4 / 5;
  request.specular = kWhite / 12;
}

}  // namespace

Look::Point point_at(const Look& look, double value) {
  const auto after = std::ranges::upper_bound(look.curve, value, {}, &Look::Point::value);
  if (after == look.curve.begin()) return look.curve.front();
  if (after == look.curve.end()) return look.curve.back();
  const Look::Point& before = after[-1];
  const double share = (value - before.value) / (after->value - before.value);
  return {value, std::lerp(before.opacity, after->opacity, share),
          before.colour + ((after->colour - before.colour) * share)};
}

// The coarsest level whose halved voxels are not much larger than a pixel, and that leaves the clip box some
// depth.
std::uint32_t suitable_level(const ScanInfo& scan, const View& view) {
  const Box clip = clip_of(scan.volume, view);
  const double pixel = aim(scan.volume, view)->pixel;
  const Vec3 spacing = Lattice::of(scan.volume).spacing();
  for (std::uint32_t level = 1; level < scan.levels; ++level) {
    const Vec3 factors = level_factors(scan, level);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (factors[axis] > 1 && (factors[axis] * spacing[axis] > std::numbers::sqrt2 * pixel ||
                                (clip.size[axis] > 1 && clip.size[axis] <= factors[axis]))) {
        return level - 1;
      }
    }
  }
  return scan.levels - 1;
}

Sight sight_of(const Volume& volume, const View& view) {
  const Camera camera = aim(volume, view).value();
  const Lattice lattice = Lattice::of(volume);
  const Vec3 u = lattice.step_voxels(camera.right * camera.pixel);
  const Vec3 v = lattice.step_voxels(camera.down * camera.pixel);
  return {centre_of(volume, view) - (u * ((view.width - 1) / 2.0)) - (v * ((view.height - 1) / 2.0)), u, v,
          lattice.step_voxels(camera.ahead), camera.pixel};
}

Result<RenderRequest> resolve(const ScanInfo& scan, const View& view) {
  const Volume& volume = scan.volume;
  const Look& look = view.look;
  MT_TRY(check_look(look));
  if (!Lattice::of(volume).usable())
    return fail(Code::invalid, "the scan's geometry does not span three dimensions");
  const Camera camera = MT_TRY(aim(volume, view));
  if (std::isnan(view.step) || view.step < 0.125 || view.step > 1)
    return fail(Code::invalid, "the step must be from 1/8 to 1 voxel");
  const Box clip = clip_of(volume, view);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (clip.size[axis] == 0 || std::uint64_t{clip.start[axis]} + clip.size[axis] > volume.dims[axis])
      return fail(Code::invalid, "the clip box is empty or leaves the scan along {}", "xyz"[axis]);
  }
  RenderRequest request{
      .level = view.level.value_or(suitable_level(scan, view)), .width = view.width, .height = view.height};
  if (request.level >= scan.levels)
    return fail(Code::invalid, "there is no level {}: the scan has {}", request.level, scan.levels);
  request.clip = halved_box(clip, shape_of(scan).halvings(request.level));

  const Vec3 factors = level_factors(scan, request.level);
  Lattice lattice = Lattice::of(volume);
  for (std::size_t axis = 0; axis < 3; ++axis) lattice.steps[axis] = lattice.steps[axis] * factors[axis];
  if (look.maximum) {
    const bool magnified = request.level == 0 && std::ranges::min(clip.size) > 1 &&
                           camera.pixel * std::numbers::sqrt2 < std::ranges::min(lattice.spacing());
    request.mode = magnified ? RenderMode::maximum : RenderMode::nearest_maximum;
  }
  const Vec3 centre = centre_of(volume, view);
  if (!finite(centre)) return fail(Code::invalid, "the view's centre must be finite");
  const double step_mm =
      lay_rays(lattice, camera, divided(centre + kHalves, factors) - kHalves, view.step, request);

  const double span = look.curve.back().value - look.curve.front().value;
  request.low = static_cast<float>((look.curve.front().value - volume.intercept) / volume.slope);
  request.scale = static_cast<float>(volume.slope * (look.maximum ? kWhiteTone : kLastKnotTone) / span);
  if (look.maximum) return request;
  fill_table(look, step_mm, request);
  if (look.lit) light(lattice, camera, request);
  return request;
}

}  // namespace microtome::render
