#include "geometry/lattice.h"

#include <numbers>

#include "microtome/slice.h"

namespace microtome::geometry {

Lattice Lattice::of(const Affine& affine) {
  const auto column = [&](std::size_t i) { return Vec3{affine[0][i], affine[1][i], affine[2][i]}; };
  return {{column(0), column(1), column(2)}, column(3)};
}

Lattice Lattice::of(const Volume& volume) {
  if (volume.affine) return of(*volume.affine);
  return {Lattice{}.scaled(volume.spacing_mm.value_or(Vec3{1, 1, 1})).steps,
          volume.origin_mm.value_or(Vec3{})};
}

Affine Lattice::affine() const {
  // Adding zero turns -0 into 0.
  const auto row = [&](std::size_t i) {
    return std::array{steps[0][i] + 0, steps[1][i] + 0, steps[2][i] + 0, origin[i] + 0};
  };
  return {row(0), row(1), row(2), {0, 0, 0, 1}};
}

Vec3 Lattice::step_voxels(const Vec3& mm) const {
  const auto& [x, y, z] = steps;
  const double determinant = dot(x, cross(y, z));
  return {dot(mm, cross(y, z)) / determinant, dot(mm, cross(z, x)) / determinant,
          dot(mm, cross(x, y)) / determinant};
}

bool Lattice::usable() const {
  return finite(origin) && std::isnormal(dot(steps[0], cross(steps[1], steps[2]))) &&
         std::abs(dot(unit(steps[0]), cross(unit(steps[1]), unit(steps[2])))) > 1e-3;
}

double Lattice::shear_degrees() const {
  double worst = 0;
  for (std::size_t i = 0; i < 3; ++i) {
    worst = std::max(worst, std::abs(dot(unit(steps[i]), unit(steps[(i + 1) % 3]))));
  }
  return std::asin(worst) * 180 / std::numbers::pi;
}

Lattice Lattice::scaled(const Vec3& factors) const {
  const auto scale = [&](const Vec3& a) {
    return Vec3{a[0] * factors[0], a[1] * factors[1], a[2] * factors[2]};
  };
  return {{scale(steps[0]), scale(steps[1]), scale(steps[2])}, scale(origin)};
}

}  // namespace microtome::geometry

namespace microtome {

std::string_view coordinates_of(const Volume& volume) {
  return volume.affine ? "lps_mm" : volume.spacing_mm ? "scan_mm" : "voxels";
}

std::optional<Affine> pixel_affine(const Slice& slice) {
  return slice.scan->volume.affine ? pixel_grid(slice) : std::nullopt;
}

std::optional<Affine> pixel_grid(const Slice& slice) {
  if (slice.request.curve) return std::nullopt;
  const auto voxels = geometry::Lattice::of(slice.scan->volume);
  const Vec3 right = voxels.step_mm(slice.request.u);
  const Vec3 down = voxels.step_mm(slice.request.v);
  const Vec3 normal = geometry::unit(geometry::cross(right, down));
  return geometry::Lattice{{right, down, normal}, voxels.point_mm(slice.request.origin)}.affine();
}

}  // namespace microtome
