// Vectors and the mapping between voxels and millimetres.
#pragma once

#include <algorithm>
#include <cmath>

#include "microtome/scan.h"

namespace microtome::geometry {

inline Vec3 operator+(const Vec3& a, const Vec3& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }
inline Vec3 operator-(const Vec3& a, const Vec3& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }
inline Vec3 operator*(const Vec3& a, double k) { return {a[0] * k, a[1] * k, a[2] * k}; }
inline double dot(const Vec3& a, const Vec3& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
inline Vec3 cross(const Vec3& a, const Vec3& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}
inline double length(const Vec3& a) { return std::hypot(a[0], a[1], a[2]); }
inline Vec3 divided(const Vec3& a, const Vec3& by) { return {a[0] / by[0], a[1] / by[1], a[2] / by[2]}; }
inline Vec3 unit(const Vec3& a) { return {a[0] / length(a), a[1] / length(a), a[2] / length(a)}; }
// The length alone would not do: std::hypot of zeros and a NaN can be zero.
inline bool finite(const Vec3& a) { return std::isfinite(length(a)) && !std::isnan(a[0] + a[1] + a[2]); }
inline Vec3 to_vec(const Dims& a) { return {1.0 * a[0], 1.0 * a[1], 1.0 * a[2]}; }
inline std::size_t main_axis(const Vec3& a) {
  return std::ranges::max_element(a, {}, [](double x) { return std::abs(x); }) - a.begin();
}

// An affine by its columns: where voxel (0, 0, 0) is, and the step from one voxel to the next on each axis.
struct Lattice {
  std::array<Vec3, 3> steps{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
  Vec3 origin{};

  static Lattice of(const Affine& affine);
  // The affine if known, or else the spacing, or else voxels themselves.
  static Lattice of(const Volume& volume);
  [[nodiscard]] Affine affine() const;

  [[nodiscard]] Vec3 step_mm(const Vec3& voxels) const {
    return steps[0] * voxels[0] + steps[1] * voxels[1] + steps[2] * voxels[2];
  }
  [[nodiscard]] Vec3 point_mm(const Vec3& voxel) const { return origin + step_mm(voxel); }
  [[nodiscard]] Vec3 step_voxels(const Vec3& mm) const;
  [[nodiscard]] Vec3 point_voxels(const Vec3& mm) const { return step_voxels(mm - origin); }
  [[nodiscard]] Vec3 spacing() const { return {length(steps[0]), length(steps[1]), length(steps[2])}; }

  // Whether it is finite and spans three dimensions.
  [[nodiscard]] bool usable() const;
  // How far the steps are from right angles.
  [[nodiscard]] double shear_degrees() const;
  // Multiplies each patient coordinate, to change units or to turn RAS into LPS and back.
  [[nodiscard]] Lattice scaled(const Vec3& factors) const;
};

}  // namespace microtome::geometry
