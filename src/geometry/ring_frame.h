// How the ring kernel sees a plane. journal/ring-kernel.md has the reasons and the measurements.
//
// Axis c is the one nearest the normal. The plane needs only a few neighbouring voxels from each line along
// c, so c is taken modulo four, or eight if the plane is steep. That folds a column of extents into one ring
// of 32 x 32 x 4 voxels. Of a sample's two voxels on an axis, one is even and one odd. So for each corner,
// all that 32 pixels can need is 16 (a) x 2 (b) x 2 (c) words, which one permute selects from two registers.
//
// For that, the pixels must lie within two voxels along b. So each column of the image is shifted up or down
// until rows follow the voxels along a. Those rows are called lines.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "geometry/bricks.h"
#include "geometry/plane.h"
#include "geometry/scratch.h"

namespace microtome::geometry {

// It depends only on the plane's u and v.
struct RingFrame {
  static constexpr std::int32_t kLanes = 32;
  static constexpr double kHeightsAVoxel = 512;
  // Coordinates that matter only modulo four voxels are also kept shifted so far, which puts their weight and
  // two more bits in the high word.
  static constexpr int kRaise = 6;

  // Becomes the plane's frame. Returns false if it has none, because its steps are too long or too sheared.
  bool find(const Plane& plane);
  // Makes `shifts` and `offsets` hold at least so many columns, and a vector more.
  void widen(std::int32_t columns);

  Fixed u{};
  Fixed v{};
  std::size_t a = 0;
  std::size_t b = 0;
  std::size_t c = 0;
  bool steep = false;
  Vec3 step{};  // In voxels, from one pixel of a line to the next, on average.

  // Pixel i of line t is pixel (i, t + shifts[i]). It lies offsets[axis][i] from the line's start, modulo
  // 2^32.
  std::int32_t columns = 0;
  Scratch<std::int16_t> shifts;
  std::array<Scratch<std::uint32_t>, 3> offsets;
  std::array<Scratch<std::uint32_t>, 3> raised_offsets;
  Range b_offsets;  // Bounds those along b.

  // A height is a distance from the plane along c.
  Vec3 rise{};               // For a step of one voxel along each axis.
  std::int16_t ceiling = 0;  // The ring keeps the voxels that are within this height of the plane.
  alignas(64) std::array<std::uint32_t, kBricks> heights{};  // Of each brick above its extent, in both words.
  alignas(64) std::array<std::uint16_t, kBricks> homes{};    // Where each goes in the ring, in bytes.
  // For each word of a brick in the ring: the bytes that make it, and the height of the brick from which on
  // it is too high to keep. Extents are 31 apart, so each up a column turns a ring of four by one.
  struct alignas(64) Turn {
    std::array<std::uint16_t, kLineBytes> bytes;
    std::array<std::int16_t, kLineBytes> ceilings;
  };
  std::array<Turn, kBrickSide> turns{};

 private:
  bool choose_axes();
  void place_bricks();

  bool found_ = false;
};

// A ring is two sets of rows of voxels along a. The second is used only if the plane is steep. A row has a
// register for each parity of a and c, whose word 2 * (a / 2) + c / 2 % 2 is that voxel.
inline constexpr std::size_t kRingRowBytes = 4 * kLineBytes;
inline constexpr std::size_t kRingSetBytes = (kExtentSide + 2) * kRingRowBytes;
inline constexpr std::size_t kRingBytes = 2 * kRingSetBytes;

}  // namespace microtome::geometry
