// The form of an extent in memory. A slice reads a thin sheet of thousands of extents, none of them in the
// CPU's cache, so the form puts as many neighbours as it can in one cache line.
//
// A channel is 8 x 8 x 8 bricks of 4 x 4 x 4 voxels. A brick is one line of bytes, x fastest, and a 16-bit
// note. If the note is even, a voxel is the note plus its byte. If not, the brick is wide: its bytes are its
// voxels' low bytes, and their high bytes are in line note / 2.
//
// Each channel has its bricks, its notes, a line with a bit for each wide brick, and a line whose first byte
// says whether it is steep. After the last channel come the lines of high bytes, in the order of their
// bricks.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "geometry/channels.h"

namespace microtome::geometry {

inline constexpr std::size_t kLineBytes = 64;
inline constexpr std::size_t kBrickSide = 4;
inline constexpr std::size_t kBricks = kExtentVoxels / kLineBytes;
inline constexpr std::size_t kNoteLines = kBricks * sizeof(std::uint16_t) / kLineBytes;
inline constexpr std::size_t kChannelLines = kBricks + kNoteLines + 2;
inline constexpr std::size_t kChannelBytes = kChannelLines * kLineBytes;
inline constexpr std::size_t kMaxPackedLines = kMostChannels * (kChannelLines + kBricks);

// Coordinates are in bricks. Sheet::unpack needs x to fall fastest. A 4 KiB page is compact.
constexpr std::size_t brick_at(std::size_t x, std::size_t y, std::size_t z) {
  return (7 - x) | (y % 4 * 8) | (z % 2 * 32) | (y / 4 * 64) | (z / 2 * 128);
}
constexpr std::size_t brick_x(std::size_t brick) { return 7 - (brick % 8); }
constexpr std::size_t brick_y(std::size_t brick) { return (brick / 8 % 4) | (brick / 64 % 2 * 4); }
constexpr std::size_t brick_z(std::size_t brick) { return (brick / 32 % 2) | (brick / 128 * 2); }

using BrickSet = std::array<std::uint64_t, kBricks / 64>;

// One channel of a packed extent.
class Bricks {
 public:
  Bricks(const std::byte* extent, std::size_t channel)
      : extent_(extent), first_(extent + (channel * kChannelBytes)) {}

  [[nodiscard]] const std::uint16_t* notes() const {
    return reinterpret_cast<const std::uint16_t*>(first_ + kExtentVoxels);
  }
  [[nodiscard]] const BrickSet& wide() const {
    return *reinterpret_cast<const BrickSet*>(first_ + kChannelBytes - (2 * kLineBytes));
  }
  // Whether two of its words differ by 2^15 or more, so that their difference does not fit a signed word.
  [[nodiscard]] bool steep() const { return first_[kChannelBytes - kLineBytes] != std::byte{0}; }
  [[nodiscard]] const std::byte* bytes(std::size_t brick) const { return first_ + (brick * kLineBytes); }
  [[nodiscard]] const std::byte* high_bytes(std::size_t odd_note) const {
    return extent_ + (odd_note / 2 * kLineBytes);
  }

 private:
  const std::byte* extent_;
  const std::byte* first_;
};

// Makes that form from each channel's words in turn, x fastest. It takes a few z planes at a time, so that
// they can stay in the CPU's first-level cache.
class Packer {
 public:
  static constexpr std::size_t kStepWords = 2 * kBrickSide * kExtentSide * kExtentSide;

  struct State {
    VoxelType type{};
    std::byte* extent = nullptr;
    std::size_t lines = 0;
    std::size_t steps = 0;
    std::uint16_t least = 0;  // These two are of the channel's words so far.
    std::uint16_t most = 0;
  };

  // `extent` is aligned to a line and has room for kMaxPackedLines.
  Packer(VoxelType type, std::byte* extent) : state_{type, extent, channel_count(type) * kChannelLines} {}

  // Takes kStepWords.
  void add(const std::uint16_t* words);
  [[nodiscard]] ByteView extent() const { return {state_.extent, state_.lines * kLineBytes}; }

 private:
  State state_;
};

// Makes channels of 32^3 words.
void unpack_extent(VoxelType type, const std::byte* extent, const Channels& channels);

// Copies a packed extent to aligned memory that is not in the CPU's cache, without first reading that.
void store_extent(ByteView extent, std::byte* out);

}  // namespace microtome::geometry
