#include "render/tones.h"

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/tones.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "geometry/bricks.h"
#include "render/light-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

using geometry::Bricks;
using geometry::kBrickSide;
using geometry::kLineBytes;

constexpr std::size_t kAcross = Tones::kRow / kBrickSide;

using BrickWords = std::array<U16, kLineBytes / kWordLanes>;

// Which bricks are wide cannot be predicted near a surface, so a narrow one reads a line of zeros.
HWY_INLINE const std::byte* high_line(const Bricks& bricks, std::uint16_t note) {
  alignas(64) static constexpr std::array<std::byte, kLineBytes> kZeros{};
  return __builtin_unpredictable(note % 2 != 0) ? bricks.high_bytes(note) : kZeros.data();
}

// With kTurned, x and y are exchanged.
template <bool kTurned>
HWY_INLINE BrickWords read_brick(const Bricks& bricks, std::size_t brick) {
  const auto read_line = [](const std::byte* line) HWY_ATTR {
    alignas(16) static constexpr Block kTurn{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15};
    alignas(64) std::array<std::uint8_t, kLineBytes> turned;
    for (std::size_t at = 0; kTurned && at < kLineBytes; at += kVectorBytes)
      hn::Store(shuffle(hn::Load(kU8, as_u8(line + at)), kTurn), kU8, &turned[at]);
    const std::uint8_t* const bytes = kTurned ? turned.data() : as_u8(line);
    const hn::Rebind<std::uint8_t, hn::ScalableTag<std::uint16_t>> half;
    BrickWords words;
    for (std::size_t piece = 0; piece < words.size(); ++piece)
      words[piece] = hn::PromoteTo(kU16, hn::Load(half, bytes + (piece * kWordLanes)));
    return words;
  };
  const std::uint16_t note = bricks.notes()[brick];
  const U16 base = hn::Set(kU16, note & ((note % 2) - 1));
  const BrickWords high = read_line(high_line(bricks, note));
  BrickWords words = read_line(bricks.bytes(brick));
  for (std::size_t piece = 0; piece < words.size(); ++piece)
    words[piece] += base + hn::ShiftLeft<8>(high[piece]);
  return words;
}

// The voxels in the even or the odd lanes.
template <VoxelType kType, bool kOdd>
HWY_INLINE F32 to_floats(U16 lows, U16 highs) {
  const auto lanes = [](U16 words) HWY_ATTR {
    const U32 pairs = hn::BitCast(kU32, words);
    return kOdd ? hn::ShiftRight<16>(pairs) : pairs & hn::Set(kU32, 0xFFFF);
  };
  const auto number = [&](U16 words)
                          HWY_ATTR { return hn::ConvertTo(kF32, hn::BitCast(kI32, lanes(words))); };
  if constexpr (kType == VoxelType::float32) {
    return hn::BitCast(kF32, hn::ShiftLeft<16>(lanes(highs)) | lanes(lows));
  } else if constexpr (kType == VoxelType::uint32) {
    return (number(highs) * hn::Set(kF32, 65536)) + number(lows);
  } else if constexpr (kType == VoxelType::int16) {
    const I32 pairs = hn::BitCast(kI32, lows);
    return hn::ConvertTo(kF32, hn::ShiftRight<16>(kOdd ? pairs : hn::ShiftLeft<16>(pairs)));
  } else {
    return number(lows);
  }
}

template <VoxelType kType>
HWY_INLINE I16 to_tones(U16 lows, U16 highs, F32 low, F32 scale) {
  const auto tones = [&](F32 values) HWY_ATTR {
    const F32 exact = (values - low) * scale;
    const F32 least = hn::Set(kF32, kLeastTone);
    const F32 raised =
        kType == VoxelType::float32 ? hn::IfThenElse(exact > least, exact, least) : hn::Max(exact, least);
    return to_word(hn::Min(raised, hn::Set(kF32, kMostTone)));
  };
  return hn::OddEven(hn::BitCast(kI16, hn::ShiftLeft<16>(tones(to_floats<kType, true>(lows, highs)))),
                     hn::BitCast(kI16, tones(to_floats<kType, false>(lows, highs))));
}

// Eight bricks side by side make 16 rows. Each brick's block of 8 words has its part of two of them.
template <VoxelType kType, bool kTurned>
void unpack_as(const Scene& scene, const std::byte* extent, Tones& tones) {
  const std::size_t axis = scene.request().axis;
  const F32 low = hn::Set(kF32, scene.request().low);
  const F32 scale = hn::Set(kF32, scene.request().scale);
  const I16 too_dim = all(scene.visible_tones().begin - 1);
  // The lines of a later slab of bricks are asked for in the order of their addresses.
  constexpr std::size_t kAhead = 128;
  const auto fetch = [&](std::size_t brick) HWY_ATTR {
    for (std::size_t channel = 0; channel < geometry::channel_count(kType); ++channel) {
      const Bricks bricks(extent, channel);
      __builtin_prefetch(bricks.bytes(brick), 0, 2);
      __builtin_prefetch(high_line(bricks, bricks.notes()[brick]), 0, 2);
    }
  };
  for (std::size_t line = 0; line < geometry::kNoteLines; ++line)
    hwy::Prefetch(extent + geometry::kExtentVoxels + (line * kLineBytes));
  std::size_t fetched = 0;
  while (fetched < kAhead) fetch(fetched++);
  tones.bright.fill(0);
  alignas(64) std::array<std::array<std::int16_t, kLineBytes>, kAcross> bricks;
  for (std::size_t z = 0; z < kAcross; ++z) {
    for (std::size_t y = 0; y < kAcross; ++y) {  // If kTurned, y and x stand for each other.
      for (std::size_t x = 0; x < kAcross; ++x) {
        const std::size_t brick = kTurned ? geometry::brick_at(y, x, z) : geometry::brick_at(x, y, z);
        const BrickWords lows = read_brick<kTurned>(Bricks(extent, 0), brick);
        if (fetched < geometry::kBricks) fetch(fetched++);
        const BrickWords highs =
            voxel_bytes(kType) == 4 ? read_brick<kTurned>(Bricks(extent, 1), brick) : lows;
        for (std::size_t piece = 0; piece < lows.size(); ++piece)
          store(to_tones<kType>(lows[piece], highs[piece], low, scale), &bricks[x][piece * kWordLanes]);
      }
      HWY_UNROLL(8)
      for (std::size_t pair = 0; pair < 8; ++pair) {
        const std::size_t voxel_y = (y * kBrickSide) + (pair % 2 * 2);
        const std::size_t voxel_z = (z * kBrickSide) + (pair / 2);
        for (std::size_t at = 0; at < Tones::kRow; at += kWordLanes) {
          const auto blocks = [&](std::size_t odd) HWY_ATTR {
            return hn::BitCast(kU64, load_pieces<16>([&](std::size_t block) {
                                 return &bricks[(at / kBrickSide) + (2 * block) + odd][8 * pair];
                               }));
          };
          const auto put = [&](std::size_t row_y, U64 words) HWY_ATTR {
            const std::size_t sheet = axis == 2 ? voxel_z : row_y;
            const std::size_t row = axis == 2 ? row_y : voxel_z;
            const I16 values = hn::BitCast(kI16, words);
            store(values, &tones.words[(sheet * Tones::kSheet) + (row * Tones::kRow) + at]);
            tones.bright[sheet] |= (hn::AllFalse(kI16, values > too_dim) ? 0U : 1U) << row;
          };
          const U64 even = blocks(0);
          const U64 odd = blocks(1);
          put(voxel_y, hn::InterleaveLower(kU64, even, odd));
          put(voxel_y + 1, hn::InterleaveUpper(kU64, even, odd));
        }
      }
    }
  }
}

template <VoxelType kType>
void unpack_as(const Scene& scene, const std::byte* extent, Tones& tones) {
  (scene.request().axis == 0 ? unpack_as<kType, true> : unpack_as<kType, false>)(scene, extent, tones);
}

void unpack(const Scene& scene, const std::byte* extent, Tones& tones) {
  if (scene.type() == VoxelType::float32) return unpack_as<VoxelType::float32>(scene, extent, tones);
  if (scene.type() == VoxelType::uint32) return unpack_as<VoxelType::uint32>(scene, extent, tones);
  if (scene.type() == VoxelType::int16) return unpack_as<VoxelType::int16>(scene, extent, tones);
  unpack_as<VoxelType::uint16>(scene, extent, tones);
}

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::render {

HWY_EXPORT(unpack);

void unpack_tones(const Scene& scene, const std::byte* extent, Tones& tones) {
  HWY_DYNAMIC_DISPATCH(unpack)(scene, extent, tones);
}

}  // namespace microtome::render
#endif
