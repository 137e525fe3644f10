#include "geometry/sheet.h"

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/sheet.cpp"
#include <hwy/foreach_target.h>

#include "geometry/bricks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// In units of 8 bytes.
constexpr auto kPlaces = [] {
  std::array<std::uint16_t, kBricks> places{};
  for (std::size_t brick = 0; brick < kBricks; ++brick) {
    places[brick] = ((kBrickSide * ((brick_x(brick) * Sheet::kColumn) + (brick_z(brick) * Sheet::kLayer))) +
                     (brick_y(brick) * Sheet::kLane)) /
                    8;
  }
  return places;
}();

// A brick's fifth row comes from the brick before it. If a sample reads that row, both bricks are listed, and
// so the one before is its neighbour. Stores may run on into the next brick along x, which comes later.
#if HWY_TARGET == HWY_AVX3_DL

class Unpacker {
 public:
  HWY_INLINE void unpack(const Bricks& bricks, std::size_t brick, std::uint16_t bias, std::byte* out) {
    alignas(64) static constexpr auto kColumns = [] {
      std::array<std::array<std::uint16_t, 32>, 2> columns{};
      for (std::size_t word = 0; word < 20; ++word) {
        columns[0][word] = (word / 5 * 4) + (word % 5 == 4 ? 0 : 32 + (word % 5));
        columns[1][word] = columns[0][word] + 16;
      }
      return columns;
    }();
    const auto load = [](const std::byte* line, std::size_t half) HWY_ATTR {
      return hn::PromoteTo(kU16, hn::Load(hn::Full256<std::uint8_t>(), as_u8(line + (half * 32))));
    };
    const std::uint16_t note = bricks.notes()[brick];
    std::array<U16, 2> rest;
    rest[0] = rest[1] = hn::Set(kU16, static_cast<std::uint16_t>(note + bias));
    if (HWY_UNLIKELY(note % 2 != 0)) {
      for (std::size_t half = 0; half < 2; ++half)
        rest[half] = hn::ShiftLeft<8>(load(bricks.high_bytes(note), half)) + hn::Set(kU16, bias);
    }
    for (std::size_t half = 0; half < 2; ++half) {
      const U16 words = load(bricks.bytes(brick), half) + rest[half];
      const U16 before = std::exchange(before_[half], words);
      for (std::size_t z = 0; z < 2; ++z) {
        _mm512_mask_storeu_epi32(
            out + (((2 * half) + z) * Sheet::kLayer), 0x3FF,
            _mm512_permutex2var_epi16(before.raw, _mm512_load_si512(&kColumns[z]), words.raw));
      }
    }
  }

 private:
  std::array<U16, 2> before_{};
};

#else

class Unpacker {
 public:
  HWY_INLINE void unpack(const Bricks& bricks, std::size_t brick, std::uint16_t bias, std::byte* out) {
    const hn::Full128<std::uint64_t> d;
    std::array<Layer, kBrickSide> layers;
    HWY_UNROLL(4)
    for (std::size_t z = 0; z < kBrickSide; ++z) {
      layers[z] = widen([z](const std::byte* line)
                            HWY_ATTR { return hn::Load(kBlock, as_u8(line + (z * sizeof(Block)))); },
                        bricks, brick, bias);
    }
    HWY_UNROLL(8)
    for (std::size_t piece = 0; piece < 2 * kBrickSide; ++piece) {
      const auto words = hn::BitCast(d, layers[piece / 2][piece % 2]);
      const auto before = hn::BitCast(d, before_[piece / 2][piece % 2]);
      std::uint8_t* const at = as_u8(out + (piece / 2 * Sheet::kLayer) + (piece % 2 * 2 * Sheet::kColumn));
      hn::StoreU(hn::BitCast(kBlock, hn::InterleaveLower(d, words, before)), kBlock, at);
      hn::StoreU(hn::BitCast(kBlock, hn::InterleaveUpper(d, words, before)), kBlock, at + Sheet::kColumn);
    }
    before_ = layers;
  }

 private:
  using Layer = std::array<hn::Vec<hn::Full128<std::uint16_t> >, 2>;

  std::array<Layer, kBrickSide> before_{};
};

#endif

void unpack_bricks(const Bricks channel, std::span<const std::uint16_t> bricks, std::uint16_t bias,
                   std::byte* out) {
  Unpacker unpacker;
  HWY_UNROLL(2)
  for (const std::uint16_t brick : bricks)
    unpacker.unpack(channel, brick, bias, out + (std::size_t{8} * kPlaces[brick]));
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(unpack_bricks);

void Sheet::unpack(VoxelType type, const std::byte* extent, std::span<const std::uint16_t> bricks) {
  std::byte* const out = bytes_.reserve(channel_count(type) * kChannel);
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    HWY_DYNAMIC_DISPATCH(unpack_bricks)(Bricks(extent, channel), bricks, bias(type),
                                        out + (channel * kChannel));
  }
}

}  // namespace microtome::geometry
#endif
