// A 3-D view in the numbers that fix its bytes. docs/render-definition.md says what each means, and
// render::resolve makes them from a camera and a curve.
#pragma once

#include <array>
#include <cstdint>

#include "microtome/scan.h"

namespace microtome {

enum class RenderMode : std::uint8_t { shaded, maximum, nearest_maximum };

struct RenderRequest {
  static constexpr std::size_t kKnots = 64;
  using RayPoint = std::array<std::int64_t, 2>;  // A column and a row of rays, in units of 2^-16.

  RenderMode mode = RenderMode::shaded;
  std::uint32_t level = 0;
  Box clip{};  // In the level's voxels.

  // The rays. Lengths are in 2^-24 voxels of the level.
  std::uint32_t axis = 2;              // The axis that they follow most closely.
  std::uint32_t phases = 1;            // Columns of rays in one voxel.
  std::int32_t row_step = 1 << 24;     // From one row of rays to the next.
  std::array<std::int32_t, 3> step{};  // From one sample to the next, away from the eye.

  // Pixel (x, y) looks along the ray at origin + x * u + y * v.
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  RayPoint origin{};
  RayPoint u{};
  RayPoint v{};

  // A voxel's tone is (stored value - low) * scale.
  float low = 0;
  float scale = 1;

  // The rest serves only the shaded mode.
  std::array<std::array<std::int16_t, kKnots>, 4> table{};  // Opacity, red, green and blue.
  std::array<std::array<std::int16_t, 3>, 3> to_eye{};      // Turns a gradient. The last row is the ray's.
  std::int16_t flat = 1;  // A gradient much weaker than this has no direction.
  std::int16_t diffuse = 0;
  std::int16_t specular = 0;
};

}  // namespace microtome
