// Every voxel type is handled as one to four channels of 16-bit words: uint8 and each colour of rgb8 are
// widened, and a wider voxel is its words, the lowest first.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "geometry/grid.h"
#include "geometry/scratch.h"

namespace microtome::geometry {

inline constexpr std::size_t kExtentVoxels = std::size_t{kExtentSide} * kExtentSide * kExtentSide;

inline constexpr std::size_t kMostChannels = 4;

// Whether only the low byte of each word counts.
constexpr bool is_narrow(VoxelType type) { return type == VoxelType::uint8 || type == VoxelType::rgb8; }
constexpr std::size_t channel_bytes(VoxelType type) { return is_narrow(type) ? 1 : 2; }
constexpr std::size_t channel_count(VoxelType type) { return voxel_bytes(type) / channel_bytes(type); }

struct Channels {
  void reserve(VoxelType type, std::size_t count) {
    for (std::size_t channel = 0; channel < channel_count(type); ++channel) words[channel].reserve(count);
  }
  std::uint16_t* operator[](std::size_t channel) const { return words[channel].data(); }

  std::array<Scratch<std::uint16_t>, kMostChannels> words;
};

// A box of packed voxels within a larger one. In the channels, its rows are 32 words apart and its sheets
// 32^2.
struct Stack {
  Dims size{};
  std::size_t row_bytes = 0;
  std::size_t sheet_bytes = 0;
};

// Between packed voxels and channels.
void split_stack(VoxelType type, const std::byte* voxels, const Stack& stack, const Channels& channels);
void join_stack(VoxelType type, const Channels& channels, std::size_t first_word, const Stack& stack,
                std::byte* voxels);

// The same for one row of any length.
inline void split_voxels(VoxelType type, const std::byte* voxels, std::size_t count,
                         const Channels& channels) {
  split_stack(type, voxels, {.size = {static_cast<std::uint32_t>(count), 1, 1}}, channels);
}
inline void join_voxels(VoxelType type, const Channels& channels, std::size_t count, std::byte* voxels) {
  join_stack(type, channels, 0, {.size = {static_cast<std::uint32_t>(count), 1, 1}}, voxels);
}

}  // namespace microtome::geometry
