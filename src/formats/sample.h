// The types of value that files hold.
#pragma once

#include <array>
#include <cstring>
#include <span>

#include "base/bytes.h"
#include "microtome/scan.h"

namespace microtome::formats {

// The first five are the voxel types, in their order. The rest are "wide", and are narrowed at ingest,
// though labels may end as uint32 or uint64.
enum class Sample : std::uint8_t {
  uint8,
  int16,
  uint16,
  float32,
  rgb8,
  int8,
  int32,
  uint32,
  int64,
  uint64,
  float64
};

constexpr Sample sample_of(VoxelType type) {
  if (type == VoxelType::uint64) return Sample::uint64;
  return type == VoxelType::uint32 ? Sample::uint32 : static_cast<Sample>(type);
}
constexpr VoxelType type_of(Sample sample) {
  if (sample == Sample::uint64) return VoxelType::uint64;
  return sample == Sample::uint32 ? VoxelType::uint32 : static_cast<VoxelType>(sample);
}
constexpr bool is_wide(Sample sample) { return sample > Sample::rgb8; }

// `kind` is NumPy's letter: i, u or f.
std::optional<Sample> find_sample(char kind, std::size_t bytes);
std::string_view sample_name(Sample sample);
std::size_t sample_bytes(Sample sample);
// NumPy's code for the type, or for one channel of rgb8.
std::string_view numpy_type(VoxelType type);

// Reverses the bytes of each `width`-byte number.
void swap_bytes(std::span<std::byte> bytes, std::size_t width);

// Calls `visitor` with a zero of the sample's C++ type. For rgb8 that is the type of one channel.
template <class Visitor>
auto visit(Sample sample, const Visitor& visitor) {
  // clang-format off
  switch (sample) {
    case Sample::int8: return visitor(std::int8_t{});
    case Sample::int16: return visitor(std::int16_t{});
    case Sample::uint16: return visitor(std::uint16_t{});
    case Sample::int32: return visitor(std::int32_t{});
    case Sample::uint32: return visitor(std::uint32_t{});
    case Sample::int64: return visitor(std::int64_t{});
    case Sample::uint64: return visitor(std::uint64_t{});
    case Sample::float32: return visitor(float{});
    case Sample::float64: return visitor(double{});
    default: return visitor(std::uint8_t{});
  }
  // clang-format on
}

// Element `index` of an array that need not be aligned.
template <class T>
T load(const std::byte* array, std::size_t index) {
  T value;
  std::memcpy(&value, array + index * sizeof value, sizeof value);
  return value;
}
template <class T>
void store(std::byte* array, std::size_t index, T value) {
  std::memcpy(array + index * sizeof value, &value, sizeof value);
}

}  // namespace microtome::formats
