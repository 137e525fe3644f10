// Which lines of a packed extent a request reads: they are fetched ahead of the kernel, and then unpacked.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "geometry/bricks.h"
#include "geometry/plane.h"

namespace microtome::geometry {

// The depth of each brick along a plane's normal, which is the same in every extent.
class BrickDepths {
 public:
  explicit BrickDepths(const Plane& plane)
      : BrickDepths(plane.origin, plane.depth, plane.sweep(plane.depth), plane.interp) {}
  // For samples whose depths, measured from `origin`, are within `sweep`.
  BrickDepths(const Fixed& origin, const Gauge& depth, Gauge::Reading sweep, Interp interp);

  // A range of depths. A brick outside it holds no voxel that the request reads.
  struct Reach {
    std::int16_t low = 0;
    std::int16_t high = 0;
  };
  [[nodiscard]] Reach reach(const Plane& plane, const Dims& cell) const;
  // How many bricks the middle of the reach lies from the extent's centre, along the axis nearest the normal.
  using Offset = std::array<std::int8_t, 3>;
  static constexpr int kMaxOffset = 4;
  [[nodiscard]] Offset offset(Reach reach) const;
  [[nodiscard]] const std::int16_t* data() const { return depths_.data(); }

 private:
  alignas(kLineBytes) std::array<std::int16_t, kBricks> depths_;
  Fixed origin_;
  Gauge depth_;
  double support_voxels_;  // The furthest that a brick's centre can be from a sample that reads it.
  double clamp_voxels_;    // The furthest that clamping to the scan moves a sample.
  Gauge::Reading sweep_;   // The depths of a slab's outermost planes.
  std::size_t main_axis_ = 0;
  float bricks_per_depth_ = 0;  // Along that axis.
};

// Whether the samples are so far apart that most bricks within reach are not read.
inline bool is_sparse(const Plane& plane) {
  return plane.width < 8 || plane.height < 8 || plane.pixel_area > 32.0 * plane.planes;
}

// Lines to fetch are listed by their offsets in this unit, which the CPU scales by for nothing.
inline constexpr std::size_t kFetchUnit = 8;

class Footprint {
 public:
  // Becomes the bricks within reach.
  void find(VoxelType type, const BrickDepths& depths, BrickDepths::Reach reach, const std::byte* extent);
  // Becomes exactly the bricks round some pixels of plane k, each i + (j << 16).
  void find(const Plane& plane, const Dims& cell, std::int32_t k, std::span<const std::uint32_t> pixels,
            const std::byte* extent);

  // In rising order.
  [[nodiscard]] std::span<const std::uint16_t> bricks() const {
    return {lists_.rising.data(), lists_.bricks};
  }
  // In the order to fetch them, and in units of kFetchUnit.
  [[nodiscard]] std::span<const std::uint16_t> lines() const {
    return {lists_.scattered.data(), lists_.lines};
  }

  [[nodiscard]] BrickDepths::Offset offset() const { return offset_; }

  // `rising` has numbers of lines. A brick's number is also that of its line in the first channel.
  struct Lists {
    std::array<std::uint16_t, kMaxPackedLines + 64> rising;
    std::array<std::uint16_t, kMaxPackedLines + 64> scattered;
    std::array<std::uint16_t, 9> starts;
    std::size_t bricks = 0;
    std::size_t lines = 0;
  };

  Lists lists_;
  BrickDepths::Offset offset_{};
};

// Into the first-level cache. A Zen 5 that has just woken drops many prefetches into the second.
[[gnu::always_inline]] inline void fetch_line(const void* address) { __builtin_prefetch(address, 0, 3); }

// Lines of a later tile, which the kernel prefetches a few at a time between its own steps.
struct Prefetches {
  const std::byte* extent = nullptr;
  std::span<const std::uint16_t> lines;

  template <std::size_t kCount>
  [[gnu::always_inline]] void issue() {
    if (lines.size() < kCount) return;
    for (const std::uint16_t line : lines.first<kCount>()) fetch_line(extent + (line * kFetchUnit));
    lines = lines.subspan(kCount);
  }
  void issue_all() {
    while (lines.size() >= 8) issue<8>();
    while (!lines.empty()) issue<1>();
  }
};

// Has the CPU walk the extent's page tables. A short loop over a whole batch overlaps those walks, and loads,
// unlike prefetches, are never dropped.
inline void touch_ends(VoxelType type, const std::byte* extent) {
  const auto touch = [](const void* line) { return *static_cast<const volatile char*>(line); };
  touch(extent);
  touch(&Bricks(extent, channel_count(type) - 1).wide());
}

// Fetches what Footprint::find reads, whether the extent is steep, and its first line.
inline void prefetch_ends(VoxelType type, const std::byte* extent) {
  fetch_line(extent);
  fetch_line(extent + kChannelBytes - kLineBytes);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel)
    fetch_line(&Bricks(extent, channel).wide());
}

}  // namespace microtome::geometry
