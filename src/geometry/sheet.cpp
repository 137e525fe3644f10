#include "geometry/sheet.h"

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/sheet.cpp"
#include <hwy/foreach_target.h>

#include "geometry/bricks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// A brick is in two lanes. This is the first.
constexpr std::size_t first_lane(std::size_t brick) { return kBrickSide * brick_x(brick) / Sheet::kLaneStep; }

// In units of 8 bytes.
constexpr auto kPlaces = [] {
  std::array<std::uint16_t, kBricks> places{};
  for (std::size_t brick = 0; brick < kBricks; ++brick) {
    places[brick] = ((first_lane(brick) * Sheet::kLane) +
                     (kBrickSide * ((brick_y(brick) * Sheet::kRow) + (brick_z(brick) * Sheet::kLayer)))) /
                    8;
  }
  return places;
}();

// How the rows of a brick become those of its lanes.
struct alignas(64) Turns {
  Block first;
  Block second;
  Block borrowed;  // The words that the second lane takes from the brick before.
};
constexpr auto kTurns = [] {
  std::array<Turns, kExtentSide / kBrickSide> all{};
  for (std::size_t brick = 0; brick < all.size(); ++brick) {
    const std::size_t start =
        2 * (((first_lane(brick) + 1) * Sheet::kLaneStep) - (kBrickSide * brick_x(brick)));
    for (std::size_t byte = 0; byte < sizeof(Block); ++byte) {
      const std::size_t row = byte / Sheet::kRow * Sheet::kRow;
      all[brick].first[byte] = row + ((byte + start + 2) % Sheet::kRow);
      all[brick].second[byte] = row + ((byte + start) % Sheet::kRow);
      all[brick].borrowed[byte] = byte - row < start ? 0xFF : 0;
    }
  }
  return all;
}();

// Stores a vector of a brick's words, of which this is the `piece`, in one lane.
HWY_INLINE void store_piece(U8 bytes, std::size_t piece, std::byte* lane) {
  constexpr std::size_t kLayerBytes = kBrickSide * Sheet::kRow;
  std::uint8_t* const out = as_u8(lane + (piece * kVectorBytes / kLayerBytes * Sheet::kLayer) +
                                  (piece * kVectorBytes % kLayerBytes));
#if HWY_TARGET <= HWY_AVX3
  const hn::Full256<std::uint8_t> d;
  hn::Store(hn::LowerHalf(d, bytes), d, out);
  hn::Store(hn::UpperHalf(d, bytes), d, out + Sheet::kLayer);
#else
  hn::Store(bytes, kU8, out);
#endif
}

// Part of a brick's second lane comes from the brick before it. If a sample reads that part, both bricks are
// listed, and so the one before is its neighbour.
void unpack_bricks(const Bricks channel, std::span<const std::uint16_t> bricks, std::byte* sheet,
                   Prefetches& prefetches) {
  Prefetches ahead = prefetches;
  BrickWords before;
  before.fill(hn::Zero(kU16));
  HWY_UNROLL(2)
  for (std::size_t index = 0; index < bricks.size(); ++index) {
    const std::size_t brick = bricks[index];
    std::byte* const out = sheet + (std::size_t{8} * kPlaces[brick]);
    if (index % 2 == 0) ahead.issue<1>();
    const Turns& turns = kTurns[brick % kTurns.size()];
    const U8 borrowed = hn::LoadDup128(kU8, turns.borrowed.data());
    const BrickWords words = widen(channel, brick);
    HWY_UNROLL(8)
    for (std::size_t piece = 0; piece < words.size(); ++piece) {
      const U8 own = hn::BitCast(kU8, words[piece]);
      const U8 mixed = hn::IfVecThenElse(borrowed, hn::BitCast(kU8, before[piece]), own);
      store_piece(shuffle(own, turns.first), piece, out);
      store_piece(shuffle(mixed, turns.second), piece, out + Sheet::kLane);
      before[piece] = words[piece];
    }
  }
  prefetches.lines = ahead.lines;
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(unpack_bricks);

void Sheet::unpack(VoxelType type, const std::byte* extent, const Footprint& footprint,
                   Prefetches& prefetches) {
  constexpr std::size_t kMargin = BrickDepths::kMaxOffset * kBrickSide * kLayer;
  constexpr std::array<std::ptrdiff_t, 3> kBrickSteps{2 * kLane, kBrickSide * kRow, kBrickSide * kLayer};
  std::byte* out = bytes_.reserve((channel_count(type) * kChannel) + (2 * kMargin)) + kMargin;
  for (std::size_t axis = 0; axis < 3; ++axis) out -= footprint.offset()[axis] * kBrickSteps[axis];
  origin_ = out;
  steep_ = Bricks(extent, 0).steep();
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    HWY_DYNAMIC_DISPATCH(unpack_bricks)(Bricks(extent, channel), footprint.bricks(),
                                        out + (channel * kChannel), prefetches);
  }
}

}  // namespace microtome::geometry
#endif
