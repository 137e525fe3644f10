#include "formats/plane.h"

#include "base/json.h"
#include "formats/space.h"
#include "geometry/centreline.h"

namespace microtome::formats {
namespace {

constexpr double kMaxDefaultSide = 4096;
constexpr double kMaxCount = 1 << 30;  // Keeps conversions defined; the request's own limits come later.

// The directions of an image's rows and columns: unit vectors in millimetre space.
struct Bearing {
  Vec3 right;
  Vec3 down;
};

// By the axis of the normal: sagittal, coronal, axial.
constexpr std::array<Bearing, 3> kBearings{
    {{{0, 1, 0}, {0, 0, -1}}, {{1, 0, 0}, {0, 0, -1}}, {{1, 0, 0}, {0, 1, 0}}}};

Result<Lattice> patient_lattice(const Volume& volume) {
  if (volume.affine || volume.spacing_mm) return Lattice::of(volume);
  return fail(Code::invalid, "the scan's spacing is unknown: give the plane in voxels");
}

std::size_t axis_of(View view) { return view == View::axial ? 2 : view == View::coronal ? 1 : 0; }

Vec3 middle_of(const Volume& volume) { return (to_vec(volume.dims) - Vec3{1, 1, 1}) * 0.5; }

// How many steps cover a distance. A hair over a whole number is rounding error.
std::uint32_t steps_over(double steps) {
  return static_cast<std::uint32_t>(steps > 1 ? std::min(std::ceil(steps - 1e-4), kMaxCount) : 1);
}

// The length along `direction` of a line centred on `centre_mm` that covers the scan's shadow.
double span_mm(const Volume& volume, const Lattice& lattice, const Vec3& centre_mm, const Vec3& direction) {
  double span = 2 * std::abs(dot(lattice.point_mm(middle_of(volume)) - centre_mm, direction));
  for (std::size_t i = 0; i < 3; ++i) span += std::abs(dot(lattice.steps[i], direction)) * volume.dims[i];
  return span;
}

Result<SliceRequest> frame(const Volume& volume, const Lattice& lattice, const Vec3& centre_mm,
                           const Bearing& bearing, const Framing& framing) {
  if (!finite(centre_mm)) return fail(Code::invalid, "the plane's position must be finite");
  if (!std::isfinite(framing.pixel) || framing.pixel < 0) {
    return fail(Code::invalid, "the pixel size must be a positive number");
  }
  const Vec3 right = lattice.step_voxels(bearing.right);
  const Vec3 down = lattice.step_voxels(bearing.down);
  const double across = span_mm(volume, lattice, centre_mm, bearing.right);
  const double tall = span_mm(volume, lattice, centre_mm, bearing.down);
  double pixel = framing.pixel;
  if (pixel == 0) {
    pixel = std::max(framing.width > 0 ? across / framing.width : 0,  //
                     framing.height > 0 ? tall / framing.height : 0);
  }
  if (pixel == 0) {
    pixel = std::max(1 / std::max(length(right), length(down)), std::max(across, tall) / kMaxDefaultSide);
  }
  SliceRequest plane{.u = right * pixel,
                     .v = down * pixel,
                     .width = framing.width > 0 ? framing.width : steps_over(across / pixel),
                     .height = framing.height > 0 ? framing.height : steps_over(tall / pixel)};
  plane.origin =
      lattice.point_voxels(centre_mm) - (plane.u * (plane.width - 1) + plane.v * (plane.height - 1)) * 0.5;
  return plane;
}

}  // namespace

Result<View> parse_view(std::string_view name) {
  if (name == "axial") return View::axial;
  if (name == "coronal") return View::coronal;
  if (name == "sagittal") return View::sagittal;
  return fail(Code::invalid, "unknown view {}: use axial, coronal or sagittal", dump(name));
}

Result<SliceRequest> plane_from_normal(const Volume& volume, Space space, const std::optional<Vec3>& centre,
                                       const Vec3& normal, const Framing& framing) {
  const bool in_voxels = space == Space::voxels;
  const Lattice lattice = in_voxels ? Lattice::of(volume) : MT_TRY(patient_lattice(volume));
  Vec3 facing = unit(normal);
  if (!finite(facing)) return fail(Code::invalid, "the plane's normal must be finite and not zero");
  if (in_voxels) {
    // A normal maps by the inverse transpose, which this is but for a factor.
    const auto& [x, y, z] = lattice.steps;
    facing = unit(cross(y, z) * facing[0] + cross(z, x) * facing[1] + cross(x, y) * facing[2]);
  }
  Bearing bearing = kBearings.at(main_axis(facing));
  if (!volume.affine) bearing.down[2] *= -1;  // With no head to put on top, indices rise downwards.
  bearing.right = unit(bearing.right - facing * dot(bearing.right, facing));
  bearing.down = unit(bearing.down - facing * dot(bearing.down, facing) -
                      bearing.right * dot(bearing.down, bearing.right));
  const Vec3 centre_mm =
      centre && !in_voxels ? *centre : lattice.point_mm(centre.value_or(middle_of(volume)));
  return frame(volume, lattice, centre_mm, bearing, framing);
}

Result<SliceRequest> plane_from_view(const Volume& volume, View view, std::optional<double> position_mm,
                                     const Framing& framing) {
  const Lattice lattice = Lattice::of(volume);
  const std::size_t axis = axis_of(view);
  const Vec3 middle_voxel = to_vec({volume.dims[0] / 2, volume.dims[1] / 2, volume.dims[2] / 2});
  Vec3 centre_mm = lattice.point_mm(middle_of(volume));
  centre_mm[axis] = position_mm.value_or(lattice.point_mm(middle_voxel)[axis]);
  return view_through(volume, view, centre_mm, framing);
}

Result<SliceRequest> view_through(const Volume& volume, View view, const Vec3& centre_mm,
                                  const Framing& framing) {
  if (!volume.affine)
    return fail(Code::invalid, "the scan's orientation in the patient is unknown: give a normal, not a view");
  return frame(volume, Lattice::of(volume), centre_mm, kBearings.at(axis_of(view)), framing);
}

Result<SliceRequest> plane_from_patient(const Volume& volume, const SliceRequest& request_mm) {
  const Lattice lattice = MT_TRY(patient_lattice(volume));
  SliceRequest plane = request_mm;
  plane.origin = lattice.point_voxels(request_mm.origin);
  plane.u = lattice.step_voxels(request_mm.u);
  plane.v = lattice.step_voxels(request_mm.v);
  plane.w = lattice.step_voxels(request_mm.w);
  return plane;
}

Result<std::vector<Vec3>> path_from_patient(const Volume& volume, std::vector<Vec3> path_mm) {
  const Lattice lattice = MT_TRY(patient_lattice(volume));
  for (Vec3& point : path_mm) point = lattice.point_voxels(point);
  return path_mm;
}

Result<SliceRequest> reformat_of_width(const Volume& volume, Curve curve, double width) {
  SliceRequest request{.width = steps_over(width / geometry::pixel_size(volume, curve)),
                       .curve = std::move(curve)};
  MT_TRY(geometry::settle_curve(volume, request));
  return request;
}

}  // namespace microtome::formats
