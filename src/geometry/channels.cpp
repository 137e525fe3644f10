
#include "geometry/channels.h"

#include <cstring>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/channels.cpp"
#include <hwy/foreach_target.h>

#include "geometry/blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

template <std::size_t kCount>
using Lanes = std::array<std::uint16_t*, kCount>;

constexpr std::size_t kRow = kExtentSide;
constexpr std::size_t kSheet = kRow * kRow;

// Vectors of kWordLanes values of T.
template <class T>
constexpr hn::Rebind<T, hn::ScalableTag<std::uint16_t>> kPacked;

// Element i of `packed` is lanes[i % kCount][i / kCount]. `packed` may have any alignment.
template <class T, std::size_t kCount>
HWY_INLINE void interleave(Lanes<kCount> lanes, std::size_t count, std::byte* packed) {
  std::size_t i = 0;
  for (; i + kWordLanes <= count; i += kWordLanes) {
    const auto lane = [&](std::size_t index) HWY_ATTR {
      const U16 words = hn::LoadU(kU16, lanes[index] + i);
      if constexpr (sizeof(T) == 1)
        return hn::TruncateTo(kPacked<T>, words);
      else
        return words;
    };
    auto* const out = reinterpret_cast<std::uint8_t*>(packed) + (i * kCount * sizeof(T));
    const hn::Repartition<std::uint8_t, std::remove_const_t<decltype(kPacked<T>)>> bytes;
    if constexpr (kCount == 1) hn::StoreU(hn::BitCast(bytes, lane(0)), bytes, out);
    if constexpr (kCount == 2) {
      HWY_ALIGN std::array<T, 2 * kWordLanes> pairs;
      hn::StoreInterleaved2(lane(0), lane(1), kPacked<T>, pairs.data());
      std::memcpy(out, pairs.data(), sizeof pairs);
    }
    if constexpr (kCount == 3) hn::StoreInterleaved3(lane(0), lane(1), lane(2), kPacked<T>, out);
    if constexpr (kCount == 4) {
      HWY_ALIGN std::array<T, 4 * kWordLanes> fours;
      hn::StoreInterleaved4(lane(0), lane(1), lane(2), lane(3), kPacked<T>, fours.data());
      std::memcpy(out, fours.data(), sizeof fours);
    }
  }
  for (i *= kCount; i < count * kCount; ++i)
    std::memcpy(packed + (i * sizeof(T)), &lanes[i % kCount][i / kCount], sizeof(T));
}

template <class T, std::size_t kCount>
HWY_INLINE void deinterleave(const std::byte* packed, std::size_t count, Lanes<kCount> lanes) {
  std::size_t i = 0;
  for (; i + kWordLanes <= count; i += kWordLanes) {
    HWY_ALIGN std::array<T, kCount * kWordLanes> aligned;  // A plain blob's voxels may have any alignment.
    std::memcpy(aligned.data(), packed + (i * kCount * sizeof(T)), sizeof aligned);
    const T* const in = aligned.data();
    std::array<hn::Vec<std::remove_const_t<decltype(kPacked<T>)>>, kCount> values;
    if constexpr (kCount == 1) values[0] = hn::LoadU(kPacked<T>, in);
    if constexpr (kCount == 2) hn::LoadInterleaved2(kPacked<T>, in, values[0], values[1]);
    if constexpr (kCount == 3) hn::LoadInterleaved3(kPacked<T>, in, values[0], values[1], values[2]);
    if constexpr (kCount == 4)
      hn::LoadInterleaved4(kPacked<T>, in, values[0], values[1], values[2], values[3]);
    for (std::size_t lane = 0; lane < kCount; ++lane) {
      if constexpr (sizeof(T) == 1)
        hn::StoreU(hn::PromoteTo(kU16, values[lane]), kU16, lanes[lane] + i);
      else
        hn::StoreU(values[lane], kU16, lanes[lane] + i);
    }
  }
  for (i *= kCount; i < count * kCount; ++i) {
    T value;
    std::memcpy(&value, packed + (i * sizeof(T)), sizeof(T));
    lanes[i % kCount][i / kCount] = value;
  }
}

// Calls visit(a value of the channels' type, the row in each channel, the packed row) for each row.
template <class T, std::size_t kCount, class Byte, class Visit>
HWY_INLINE void for_each_row(const Channels& channels, std::size_t first_word, Stack stack, Byte* voxels,
                             const Visit& visit) {
  const Lanes<kMostChannels> starts{channels[0], channels[1], channels[2], channels[3]};
  for (std::size_t z = 0; z < stack.size[2]; ++z) {
    // Rows are too short and far apart for the CPU to see what comes next.
    const std::size_t ahead = z + 2 < stack.size[2] ? 2 * stack.sheet_bytes : 0;
    for (std::size_t y = 0; y < stack.size[1]; ++y) {
      Byte* const row = voxels + (z * stack.sheet_bytes) + (y * stack.row_bytes);
      __builtin_prefetch(row + ahead);
      __builtin_prefetch(row + ahead + (stack.size[0] * kCount * sizeof(T)));
      Lanes<kCount> lanes;
      for (std::size_t lane = 0; lane < kCount; ++lane)
        lanes[lane] = starts[lane] + first_word + (z * kSheet) + (y * kRow);
      visit(T{}, lanes, row);
    }
  }
}

template <class... Args>
HWY_INLINE void for_each_row_of(VoxelType type, const Args&... args) {
  if (type == VoxelType::uint8) return for_each_row<std::uint8_t, 1>(args...);
  if (type == VoxelType::rgb8) return for_each_row<std::uint8_t, 3>(args...);
  if (voxel_bytes(type) == 4) return for_each_row<std::uint16_t, 2>(args...);
  if (type == VoxelType::uint64) return for_each_row<std::uint16_t, 4>(args...);
  for_each_row<std::uint16_t, 1>(args...);
}

void split(VoxelType type, const std::byte* voxels, const Stack& stack, const Channels& channels) {
  for_each_row_of(type, channels, 0, stack, voxels,
                  [count = stack.size[0]](auto value, auto lanes, const std::byte* row)
                      HWY_ATTR { deinterleave<decltype(value)>(row, count, lanes); });
}

void join(VoxelType type, const Channels& channels, std::size_t first_word, const Stack& stack,
          std::byte* voxels) {
  for_each_row_of(type, channels, first_word, stack, voxels,
                  [count = stack.size[0]](auto value, auto lanes, std::byte* row)
                      HWY_ATTR { interleave<decltype(value)>(lanes, count, row); });
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(split);
HWY_EXPORT(join);

void split_stack(VoxelType type, const std::byte* voxels, const Stack& stack, const Channels& channels) {
  HWY_DYNAMIC_DISPATCH(split)(type, voxels, stack, channels);
}

void join_stack(VoxelType type, const Channels& channels, std::size_t first_word, const Stack& stack,
                std::byte* voxels) {
  HWY_DYNAMIC_DISPATCH(join)(type, channels, first_word, stack, voxels);
}

}  // namespace microtome::geometry
#endif
