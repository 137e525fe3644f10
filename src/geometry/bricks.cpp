#include "geometry/bricks.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/bricks.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "geometry/bricks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

constexpr std::size_t kAcross = kExtentSide / kBrickSide;
constexpr std::size_t kBrickRows = kBrickSide * kBrickSide;

// Where row (y, z) of a brick starts in a channel of words.
constexpr std::size_t row_start(std::size_t y, std::size_t z) {
  return (y + (z * kExtentSide)) * kExtentSide;
}

// Leaves in each four words their least.
HWY_INLINE U16 least_of_fours(U16 words) {
  words = hn::Min(words, hn::Reverse2(kU16, words));
  return hn::Min(words, hn::BitCast(kU16, hn::Shuffle2301(hn::BitCast(kU32, words))));
}

// The eight bricks that share a y and a z, on their way to being packed.
struct alignas(64) Run {
  // [low or high bytes][z][x % 2][x / 2] is one layer of brick x.
  std::array<std::array<std::array<std::array<Block, kAcross / 2>, 2>, kBrickSide>, 2> layers;
  std::array<std::uint16_t, kExtentSide> notes;  // Four times each. 1 if the brick is wide.
};

// The least and the greatest word in each lane so far.
struct Extremes {
  U16 least;
  U16 most;

  HWY_INLINE void add_to(Packer::State& state) const {
    alignas(64) std::array<std::array<std::uint16_t, kWordLanes>, 2> lanes;
    hn::Store(least, kU16, lanes[0].data());
    hn::Store(most, kU16, lanes[1].data());
    for (const std::uint16_t word : lanes[0]) state.least = std::min(state.least, word);
    for (const std::uint16_t word : lanes[1]) state.most = std::max(state.most, word);
  }
};

// `sign` makes the words' order that of their values.
HWY_INLINE void split_run(const std::uint16_t* words, U16 mask, U16 sign, Run& run, Extremes& extremes) {
  for (std::size_t x = 0; x < kExtentSide; x += kWordLanes) {
    const auto row = [&](std::size_t y, std::size_t z)
                         HWY_ATTR { return hn::Load(kU16, words + row_start(y, z) + x) & mask; };
    U16 least = hn::Set(kU16, 0xFFFF);
    U16 most = hn::Zero(kU16);
    HWY_UNROLL(16)
    for (std::size_t index = 0; index < kBrickRows; ++index) {
      const U16 value = row(index % kBrickSide, index / kBrickSide) ^ sign;
      least = hn::Min(least, value);
      most = hn::Max(most, value);
    }
    extremes = {hn::Min(extremes.least, least), hn::Max(extremes.most, most)};
    least = least_of_fours(least) & hn::Set(kU16, 0xFFFE);
    const auto fits = hn::ShiftRight<8>(hn::Not(least_of_fours(hn::Not(most))) - least) == hn::Zero(kU16);
    const U16 base = hn::IfThenElseZero(fits, least ^ sign);
    hn::Store(hn::IfThenElse(fits, base, hn::Set(kU16, 1)), kU16, &run.notes[x]);
    HWY_UNROLL(4)
    for (std::size_t z = 0; z < kBrickSide; ++z) {
      // Each block becomes the low bytes of two bricks' rows, and then their high bytes.
      const auto bytes = [&](std::size_t y) HWY_ATTR {
        return hn::BitCast(kU32, shuffle(hn::BitCast(kU8, row(y, z) - base), kSplitBytes));
      };
      const auto keep = [&](std::size_t half, U32 near, U32 far) HWY_ATTR {
        const U64 a = hn::BitCast(kU64, near);
        const U64 b = hn::BitCast(kU64, far);
        hn::Store(hn::BitCast(kU8, hn::InterleaveLower(kU64, a, b)), kU8,
                  run.layers[half][z][0][x / 8].data());
        hn::Store(hn::BitCast(kU8, hn::InterleaveUpper(kU64, a, b)), kU8,
                  run.layers[half][z][1][x / 8].data());
      };
      keep(0, hn::InterleaveLower(kU32, bytes(0), bytes(1)), hn::InterleaveLower(kU32, bytes(2), bytes(3)));
      keep(1, hn::InterleaveUpper(kU32, bytes(0), bytes(1)), hn::InterleaveUpper(kU32, bytes(2), bytes(3)));
    }
  }
}

void pack(Packer::State& state, const std::uint16_t* words) {
  constexpr std::size_t kStepBricks = Packer::kStepWords / kLineBytes;
  const VoxelType type = state.type;
  std::byte* const extent = state.extent;
  const U16 mask = hn::Set(kU16, is_narrow(type) ? 0xFF : 0xFFFF);
  const U16 sign = hn::Set(kU16, type == VoxelType::int16 ? 0x8000 : 0);
  std::size_t lines = state.lines;
  Run run;
  const auto write = [&](std::size_t half, std::size_t x, std::size_t line) HWY_ATTR {
    for (std::size_t z = 0; z < kBrickSide; z += kBlocks) {
      hn::Store(
          load_pieces<16>([&](std::size_t block) { return &run.layers[half][z + block][x % 2][x / 2]; }), kU8,
          as_u8(extent + (line * kLineBytes) + (z * sizeof(Block))));
    }
  };
  const std::size_t channel = state.steps * kStepBricks / kBricks;
  const std::size_t start = state.steps++ * kStepBricks % kBricks;
  std::byte* const notes = extent + (channel * kChannelBytes) + kExtentVoxels;
  Extremes extremes{hn::Set(kU16, 0xFFFF), hn::Zero(kU16)};
  for (std::size_t first = 0; first < kStepBricks; first += kAcross) {
    split_run(words + (kBrickSide * row_start(brick_y(first), brick_z(first))), mask, sign, run, extremes);
    std::uint8_t wides = 0;
    HWY_UNROLL(8)
    for (std::size_t index = 0; index < kAcross; ++index) {
      const std::size_t brick = start + first + index;
      const std::size_t x = brick_x(index);
      std::uint16_t note = run.notes[x * kBrickSide];
      write(0, x, (channel * kChannelLines) + brick);
      if (note % 2 != 0) {
        note += 2 * lines;
        write(1, x, lines++);
        wides |= 1U << index;
      }
      std::memcpy(notes + (brick * sizeof note), &note, sizeof note);
    }
    notes[(kNoteLines * kLineBytes) + ((start + first) / kAcross)] = std::byte{wides};
  }
  state.lines = lines;
  if (start == 0) std::tie(state.least, state.most) = std::pair(0xFFFF, 0);
  extremes.add_to(state);
  std::memset(notes + ((kNoteLines + 1) * kLineBytes), state.most - state.least > INT16_MAX ? 1 : 0,
              kLineBytes);
}

void unpack(VoxelType type, const std::byte* extent, const Channels& channels) {
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    for (std::size_t brick = 0; brick < kBricks; ++brick) {
      const auto vectors = widen(Bricks(extent, channel), brick);
      std::uint16_t* const out =
          channels[channel] + (kBrickSide * (brick_x(brick) + row_start(brick_y(brick), brick_z(brick))));
      HWY_UNROLL(16)
      for (std::size_t row = 0; row < kBrickRows; ++row) {
        std::memcpy(out + row_start(row % kBrickSide, row / kBrickSide),
                    as_u8(&vectors) + (row * 2 * kBrickSide), 2 * kBrickSide);
      }
    }
  }
}

void stream(ByteView extent, std::byte* out) {
  for (std::size_t at = 0; at < extent.size(); at += kVectorBytes)
    hn::Stream(hn::Load(kU8, as_u8(&extent[at])), kU8, as_u8(out + at));
  hwy::FlushStream();
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(pack);
HWY_EXPORT(unpack);
HWY_EXPORT(stream);

void Packer::add(const std::uint16_t* words) { HWY_DYNAMIC_DISPATCH(pack)(state_, words); }

void unpack_extent(VoxelType type, const std::byte* extent, const Channels& channels) {
  HWY_DYNAMIC_DISPATCH(unpack)(type, extent, channels);
}

void store_extent(ByteView extent, std::byte* out) { HWY_DYNAMIC_DISPATCH(stream)(extent, out); }

}  // namespace microtome::geometry
#endif
