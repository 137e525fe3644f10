#include "geometry/aligned.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/aligned.cpp"
#include <hwy/foreach_target.h>

#include "geometry/blend-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// One coordinate within the extent, at each of a tile's columns or rows. As in Axis, it is exact modulo 2^32.
struct Ramp {
  [[nodiscard]] HWY_INLINE std::uint32_t at(std::uint32_t n) const {
    return std::clamp(static_cast<std::int32_t>(first + (n * step)), 0, limit) + rounding;
  }
  [[nodiscard]] HWY_INLINE std::uint32_t voxel(std::uint32_t n) const { return at(n) >> kFractionBits; }
  [[nodiscard]] HWY_INLINE std::uint16_t weight(std::uint32_t n) const {
    return (at(n) >> (kFractionBits - kWeightBits - 1)) & weight_mask;
  }

  std::uint32_t first;
  std::uint32_t step;
  std::int32_t limit;
  std::uint32_t rounding;
  std::uint32_t weight_mask;
};

// A tile's pixels, which are a rectangle.
struct Rectangle {
  Rectangle(const AlignedTile& tile, Scratch<std::uint32_t>& rows) {
    const Plane& plane = tile.plane;
    const Spans& spans = tile.spans;
    while (spans.begin[top] == spans.end[top]) ++top;
    width = spans.end[top] - spans.begin[top];
    height = spans.pixels / width;
    axes[0] = plane.u[0] != 0 ? 0 : 1;
    axes[1] = plane.v[1] != 0 ? 1 : 2;
    axes[2] = 3 - axes[0] - axes[1];
    const Fixed origin = plane.origin_of(tile.k);
    const bool nearest = plane.interp == Interp::nearest;
    for (std::size_t role = 0; role < 3; ++role) {
      const std::size_t axis = axes[role];
      const std::int64_t corner = std::int64_t{tile.cell[axis]} * kExtentStep;
      const std::int64_t last = std::min<std::int64_t>(kExtentStep, plane.grid.dims[axis] - 1 - corner);
      const std::int64_t first =
          origin[axis] + (spans.begin[top] * plane.u[axis]) + ((spans.top + top) * plane.v[axis]);
      ramps[role] = {static_cast<std::uint32_t>(first - (corner * kOne)),
                     static_cast<std::uint32_t>(plane.u[axis] + plane.v[axis]),
                     static_cast<std::int32_t>(last * kOne), nearest ? std::uint32_t{kHalf} : 0,
                     nearest ? 0 : 0x7FFEU};
    }
    const Ramp down = ramps[1];
    const std::uint32_t count = (height + 31) / 32 * 32;  // Whole vectors.
    row_lines = rows.reserve(std::size_t{2} * count);
    row_weights = row_lines + count;
    for (std::uint32_t first = 0; first < count; first += 32) {
      for (std::size_t row = first; row < first + std::size_t{32}; ++row) row_lines[row] = down.voxel(row);
      for (std::size_t row = first; row < first + std::size_t{32}; ++row)
        row_weights[row] = down.weight(row) * 0x10001U;
    }
  }

  std::int32_t top = 0;  // Within the spans.
  std::uint32_t width;
  std::uint32_t height;
  std::array<std::size_t, 3> axes;  // These two are along a row, down a column, and across the plane.
  std::array<Ramp, 3> ramps;
  std::uint32_t* row_lines;    // The line of voxels before each row.
  std::uint32_t* row_weights;  // In both halves.
};

// Eight voxels along x lie in three lanes, and a block of each has two rows.
template <std::size_t kRows>
HWY_INLINE void copy_along_x(const std::byte* in, std::uint16_t* out) {
  alignas(64) static constexpr auto kPicks = [] {
    std::array<std::array<std::array<std::uint8_t, kLineBytes>, 3>, kRows> picks{};
    for (std::size_t row = 0; row < kRows; ++row) {
      for (auto& lane : picks[row]) lane.fill(0x80);
      for (std::size_t byte = 0; byte < kLineBytes; ++byte) {
        const std::size_t x = (byte / 2) - (byte / 16 * 8 / Sheet::kLaneStep * Sheet::kLaneStep);
        const std::size_t lane = std::min<std::size_t>(x / Sheet::kLaneStep, 2);
        picks[row][lane][byte] = (row * Sheet::kRow) + (2 * (x - (lane * Sheet::kLaneStep))) + (byte % 2);
      }
    }
    return picks;
  }();
  HWY_UNROLL(4)
  for (std::size_t x = 0; x < kExtentSide; x += kWordLanes) {
    std::array<U8, 3> lanes;
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      lanes[lane] = load_pieces<16>([&](std::size_t block) {
        return in + ((((x + (8 * block)) / Sheet::kLaneStep) + lane) * Sheet::kLane);
      });
    }
    for (std::size_t row = 0; row < kRows; ++row) {
      U8 line = hn::Zero(kU8);
      for (std::size_t lane = 0; lane < lanes.size(); ++lane)
        line |= hn::TableLookupBytesOr0(lanes[lane], hn::Load(kU8, &kPicks[row][lane][2 * x]));
      hn::Store(hn::BitCast(kU16, line), kU16, out + (row * kExtentSide) + x);
    }
  }
}

// One channel's voxels on each side of the plane, in lines that run as the rows do.
struct Lines {
  static constexpr std::size_t kCount = kExtentSide + 1;  // The last is never given any weight.

  HWY_INLINE void copy(const std::byte* sheet, const Rectangle& tile, std::size_t side, Range lines,
                       Prefetches& prefetches) {
    const auto offset = [](std::size_t axis, std::size_t n) {
      if (axis == 0) return (n / Sheet::kLaneStep * Sheet::kLane) + (n % Sheet::kLaneStep * 2);
      return n * (axis == 1 ? Sheet::kRow : Sheet::kLayer);
    };
    const std::size_t pitch = offset(tile.axes[1], 1);
    const std::byte* in = sheet + offset(tile.axes[2], tile.ramps[2].voxel(0) + side) + (lines.begin * pitch);
    const bool along_x = tile.axes[0] == 0;
    Prefetches ahead = prefetches;
    const std::int32_t at_once = pitch == Sheet::kRow ? 2 : 1;
    for (std::int32_t line = lines.begin; line < lines.end; line += at_once, in += at_once * pitch) {
      ahead.issue<2>();
      std::uint16_t* const out = &words[side][std::size_t{kExtentSide} * line];
      if (along_x) {
        at_once == 2 ? copy_along_x<2>(in, out) : copy_along_x<1>(in, out);
      } else {
        for (std::size_t y = 0; y < kExtentSide; y += kWordLanes) {
          const auto rows = [&](std::size_t part) HWY_ATTR {
            return hn::BitCast(kU16, hn::LoadU(kU8, as_u8(in + (y * Sheet::kRow) + (part * kVectorBytes))));
          };
          hn::Store(hn::ConcatEven(kU16, hn::ConcatEven(kU16, rows(3), rows(2)),
                                   hn::ConcatEven(kU16, rows(1), rows(0))),
                    kU16, out + y);
        }
      }
    }
    hn::Store(hn::Zero(kU16), kU16, &words[side][std::size_t{kExtentSide} * lines.end]);
    prefetches.lines = ahead.lines;
  }

  alignas(64) std::array<std::array<std::uint16_t, (kCount + 1) * kExtentSide>, 2> words;
};

// Where a vector's worth of columns lie in any line. Eight of them span at most eight voxels.
class Columns {
 public:
  HWY_INLINE Columns(const Ramp& ramp, std::uint32_t first) {
    alignas(64) std::array<std::uint16_t, kWordLanes> voxels;
    alignas(64) std::array<std::uint16_t, kWordLanes> weights;
    for (std::uint32_t lane = 0; lane < kWordLanes; ++lane) {
      voxels[lane] = ramp.voxel(first + lane);
      weights[lane] = ramp.weight(first + lane);
    }
    const U16 all = hn::Load(kU16, voxels.data());
#if HWY_TARGET <= HWY_AVX3
    order_ = all;
#else
    const std::size_t least = static_cast<std::int32_t>(ramp.step) < 0 ? 7 : 0;
    for (std::size_t block = 0; block < kBlocks; ++block) starts_[block] = voxels[(8 * block) + least];
    order_ = all - pick(all, hn::Set(kU16, least));
#endif
    weights_ = hn::Load(kU16, weights.data());
  }

  [[nodiscard]] HWY_INLINE U16 weights() const { return weights_; }
  // The voxels before them, or with a `next` of 1 those after.
  [[nodiscard]] HWY_INLINE U16 from(const std::uint16_t* line, std::size_t next) const {
#if HWY_TARGET <= HWY_AVX3
    return U16{_mm512_permutexvar_epi16((order_ + hn::Set(kU16, next)).raw, hn::Load(kU16, line).raw)};
#else
    return pick(
        hn::BitCast(kU16, load_pieces<16>([&](std::size_t block) { return line + starts_[block] + next; })),
        order_);
#endif
  }

 private:
  // Within each block.
  static HWY_INLINE U16 pick(U16 words, U16 order) {
    const U16 bytes = (order * hn::Set(kU16, 0x0202)) + hn::Set(kU16, 0x0100);
    return hn::BitCast(kU16, hn::TableLookupBytes(hn::BitCast(kU8, words), hn::BitCast(kU8, bytes)));
  }

  U16 order_;
  U16 weights_;
  [[maybe_unused]] std::array<std::size_t, kBlocks> starts_;
};

// A vector's worth of values of one channel.
template <VoxelType kType, bool kCareful>
struct Words {
  static constexpr std::size_t kChannels = 1;

  static HWY_INLINE Words load(const auto& channel) { return {channel(0)}; }
  [[nodiscard]] HWY_INLINE Words blend(const Words& other, U16 weights) const {
    return {blend_words<kType, kCareful>(words, other.words, weights)};
  }
  HWY_INLINE void store(std::uint16_t* out, std::uint16_t* /*unused*/) const { hn::StoreU(words, kU16, out); }

  U16 words;
};

// The same of the two channels of a 32-bit type.
template <VoxelType kType, bool kCareful>
struct Wide {
  static constexpr std::size_t kChannels = 2;

  static HWY_INLINE Wide load(const auto& channel) {
    const U16 lows = channel(0);
    const U16 highs = channel(1);
    return {join_halves(lows, highs, false), join_halves(lows, highs, true)};
  }
  [[nodiscard]] HWY_INLINE Wide blend(const Wide& other, U16 weights) const {
    return {blend_wide<kType, kCareful>(lower, other.lower, weights, false),
            blend_wide<kType, kCareful>(upper, other.upper, weights, true)};
  }
  HWY_INLINE void store(std::uint16_t* lows, std::uint16_t* highs) const {
    store_halves<kType>(lower, upper, lows, highs);
  }

  U32 lower;
  U32 upper;
};

// Writes the values in raster order. Each blend rounds, so they go along x, then y, then z.
template <class Value>
void resample(const Rectangle& tile, const std::byte* sheet, Prefetches& prefetches, std::uint16_t* first_out,
              std::uint16_t* second_out) {
  const std::size_t width = tile.width;
  const std::uint32_t height = tile.height;
  const std::uint32_t* const row_lines = tile.row_lines;
  const std::uint32_t* const row_weights = tile.row_weights;
  const auto [low, high] = std::minmax({row_lines[0], row_lines[height - 1]});
  const Range range{static_cast<std::int32_t>(low), static_cast<std::int32_t>(high) + 2};
  const U16 across = hn::Set(kU16, tile.ramps[2].weight(0));
  constexpr std::size_t kNone = 3;
  const std::size_t across_axis = tile.ramps[2].weight(0) == 0 ? kNone : tile.axes[2];
  std::array<Lines, Value::kChannels> lines;
  for (std::size_t channel = 0; channel < lines.size(); ++channel) {
    for (std::size_t side = 0; side < (across_axis == kNone ? 1 : 2); ++side)
      lines[channel].copy(sheet + (channel * Sheet::kChannel), tile, side, range, prefetches);
  }
  std::array<std::array<Value, Lines::kCount>, 2> resampled;
  // The last columns go first, since their stores run over into the next row.
  for (std::size_t part = (width + kWordLanes - 1) / kWordLanes; part-- > 0;) {
    const Columns columns(tile.ramps[0], part * kWordLanes);
    for (std::size_t line = low; line < high + 2; ++line) {
      const auto voxels = [&](std::size_t side, std::size_t next) HWY_ATTR __attribute__((always_inline)) {
        return Value::load([&](std::size_t channel) HWY_ATTR __attribute__((always_inline)) {
          return columns.from(&lines[channel].words[side][line * kExtentSide], next);
        });
      };
      const auto along = [&](std::size_t side) HWY_ATTR __attribute__((always_inline)) {
        return voxels(side, 0).blend(voxels(side, 1), columns.weights());
      };
      Value& value = resampled[0][line];
      if (across_axis == 0) {
        value = voxels(0, 0)
                    .blend(voxels(1, 0), across)
                    .blend(voxels(0, 1).blend(voxels(1, 1), across), columns.weights());
        continue;
      }
      value = along(0);
      if (across_axis == 1) value = value.blend(along(1), across);
      if (across_axis == 2) resampled[1][line] = along(1);
    }
    std::size_t at = part * kWordLanes;
    for (std::uint32_t row = 0; row < height; ++row, at += width) {
      const std::size_t line = row_lines[row];
      const U16 weight = hn::BitCast(kU16, hn::Set(kU32, row_weights[row]));
      Value value = resampled[0][line].blend(resampled[0][line + 1], weight);
      if (across_axis == 2)
        value = value.blend(resampled[1][line].blend(resampled[1][line + 1], weight), across);
      value.store(first_out + at, second_out + at);
    }
  }
}

// Both are in a Scratch.
void wind(const Rectangle& tile, const std::uint16_t* raster, std::uint16_t* snake) {
  const std::size_t width = tile.width;
  for (std::size_t row = tile.top, end = row + tile.height; row < end;
       ++row, raster += width, snake += width) {
    for (std::size_t done = 0; done < width; done += kWordLanes) {
      hn::StoreU(row % 2 == 0 ? hn::LoadU(kU16, raster + done)
                              : hn::Reverse(kU16, hn::LoadU(kU16, raster + width - done - kWordLanes)),
                 kU16, snake + done);
    }
  }
}

void sample_rectangle(const AlignedTile& asked, const Sheet& sheet, Prefetches& prefetches,
                      AlignedScratch& scratch, const Channels& values) {
  using enum VoxelType;
  const Rectangle tile(asked, scratch.rows);
  const VoxelType type = asked.plane.type;
  const Interp interp = asked.plane.interp;
  if (voxel_bytes(type) == 4 && interp != Interp::nearest) {
    auto* kernel =
        interp == Interp::automatic ? resample<Wide<float32, true>> : resample<Wide<float32, false>>;
    if (type == uint32) kernel = resample<Wide<uint32, false>>;
    return kernel(tile, sheet.data(), prefetches, values[0], values[1]);
  }
  auto* kernel = resample<Words<uint16, false>>;
  if (sheet.steep() && interp != Interp::nearest)
    kernel = type == int16 ? resample<Words<int16, true>> : resample<Words<uint16, true>>;
  const bool snake = asked.order == Order::snake;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    std::uint16_t* const out = snake ? scratch.raster.reserve(asked.spans.pixels) : values[channel];
    kernel(tile, sheet.data() + (channel * Sheet::kChannel), prefetches, out, out);
    if (snake) wind(tile, out, values[channel]);
  }
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(sample_rectangle);

void sample_aligned(const AlignedTile& tile, const Sheet& sheet, Prefetches& prefetches,
                    AlignedScratch& scratch, const Channels& values) {
  HWY_DYNAMIC_DISPATCH(sample_rectangle)(tile, sheet, prefetches, scratch, values);
}

}  // namespace microtome::geometry
#endif
