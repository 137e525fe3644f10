#include "geometry/patch.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "geometry/footprint.h"
#include "geometry/targets.h"
#include "geometry/words.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/patch.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "geometry/blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

constexpr std::int32_t kLanes = kWordLanes;
constexpr std::int32_t kLineWords = kLineBytes / sizeof(std::uint16_t);

HWY_INLINE auto lanes_before(std::int32_t count) {
  return hn::RebindMask(kU16, hn::Iota(kI16, 0) < hn::Set(kI16, static_cast<std::int16_t>(count)));
}

// The row that predicts row r. Its first and last words stand for those beyond its ends, and the seed stands
// for all of an empty one.
struct Above {
  // `words` has it from column `left` on.
  HWY_INLINE Above(const Spans& spans, std::int32_t r, const std::uint16_t* words, std::int32_t left,
                   std::uint16_t seed)
      : first(hn::Set(kU16, seed)), last(first) {
    if (r == 0 || spans.begin[r - 1] == spans.end[r - 1]) return;
    begin = spans.begin[r - 1];
    end = spans.end[r - 1];
    first = hn::Set(kU16, words[begin - left]);
    last = hn::Set(kU16, words[end - 1 - left]);
  }

  // `words` was loaded from column i, which may be off the row.
  [[nodiscard]] HWY_INLINE U16 extend(U16 words, std::int32_t i) const {
    return hn::IfThenElse(lanes_before(begin - i), first, hn::IfThenElse(lanes_before(end - i), words, last));
  }

  U16 first;
  U16 last;
  std::int32_t begin = 0;
  std::int32_t end = 0;
};

// Writes the block's residuals one after another. Its stores are aligned, so a row's first vector also has
// the end of the row before.
void subtract_rows(const Spans& spans, Range rows, const Picture& picture, std::size_t channel,
                   std::uint16_t seed, std::uint16_t* residuals) {
  const std::ptrdiff_t pitch = picture.pitch;
  std::size_t count = 0;
  for (std::int32_t r = rows.begin; r < rows.end; ++r) {
    const std::int32_t begin = spans.begin[r];
    const std::int32_t end = spans.end[r];
    if (begin == end) continue;
    const std::uint16_t* in = picture.at(channel, begin, spans.top + r);
    const Above above(spans, r, in - pitch, begin, seed);
    const auto kept = static_cast<std::int32_t>(count % kLanes);
    std::uint16_t* out = residuals + (count - kept);
    std::int32_t i = begin - kept;
    in -= kept;
    const auto at_edge = [&]() HWY_ATTR {
      return hn::LoadU(kU16, in) - above.extend(hn::LoadU(kU16, in - pitch), i);
    };
    const auto put = [&](U16 words) HWY_ATTR {
      hn::Store(words, kU16, out);
      in += kLanes;
      out += kLanes;
      i += kLanes;
    };
    put(hn::IfThenElse(lanes_before(kept), hn::Load(kU16, out), at_edge()));
    while (i < std::min(above.begin, end)) put(at_edge());
    while (i + kLanes <= std::min(above.end, end))
      put(hn::LoadU(kU16, in) - hn::LoadU(kU16, in - pitch));
    while (i < end) put(at_edge());
    count += end - begin;
  }
}

// Copies the words of one line from `from` up to `to`.
HWY_INLINE void copy_part(const std::uint16_t* line, std::int32_t from, std::int32_t to, std::byte* out) {
#if HWY_TARGET <= HWY_AVX3
  _mm512_mask_storeu_epi16(out, _bzhi_u32(~0U << from, to), hn::LoadU(kU16, line).raw);
#else
  const auto copy = [&]<std::size_t kWords>(std::ptrdiff_t at) HWY_ATTR {
    std::memcpy(out + (2 * at), line + at, 2 * kWords);
  };
  if (to - from < 8) {
    for (; from < to; ++from) copy.template operator()<1>(from);
    return;
  }
  for (std::int32_t at = 0; at < kLineWords; at += 8) copy.template operator()<8>(std::min(from + at, to - 8));
#endif
}

enum class Output : std::uint8_t { none, cached, streamed };

// Turns `words` from row r - 1 into row r, and with an Output also writes that to the image's `row`. Both are
// indexed by column. It goes by the image's lines.
template <Output kOutput>
HWY_INLINE void add_row(const Spans& spans, std::int32_t r, std::uint16_t seed,
                        const std::uint16_t* residuals, std::uint16_t* words, std::byte* row) {
  const std::int32_t begin = spans.begin[r];
  const std::int32_t end = spans.end[r];
  const Above above(spans, r, words, 0, seed);
  const auto start = reinterpret_cast<std::uintptr_t>(kOutput == Output::none ? as_u8(words) : as_u8(row));
  std::ptrdiff_t i = begin - static_cast<std::ptrdiff_t>(((start / 2) + begin) % kLineWords);
  const std::uint16_t* in = residuals + (i - begin);
  const auto add_edge = [&]() HWY_ATTR __attribute__((always_inline)) {
    const auto column = static_cast<std::int32_t>(i);
    for (std::int32_t at = 0; at < kLineWords; at += kLanes) {
      const U16 predicted = above.extend(hn::LoadU(kU16, words + i + at), column + at);
      hn::StoreU(predicted + hn::LoadU(kU16, in + at), kU16, words + i + at);
    }
    if (kOutput != Output::none)
      copy_part(words + i, std::max(begin - column, 0), std::min(end - column, kLineWords), row + (2 * i));
    i += kLineWords;
    in += kLineWords;
  };
  do add_edge();
  while (i < std::min(above.begin, end));
  for (const std::int32_t last = std::min(above.end, end) - kLineWords; i <= last;) {
    HWY_UNROLL(4)
    for (std::int32_t at = 0; at < kLineWords; at += kLanes, i += kLanes, in += kLanes) {
      const U16 sum = hn::LoadU(kU16, words + i) + hn::LoadU(kU16, in);
      hn::StoreU(sum, kU16, words + i);
      if (kOutput == Output::cached) hn::StoreU(hn::BitCast(kU8, sum), kU8, as_u8(row + (2 * i)));
      if (kOutput == Output::streamed) hn::Stream(hn::BitCast(kU8, sum), kU8, as_u8(row + (2 * i)));
    }
  }
  while (i < end) add_edge();
}

// Fetches the lines of a later row that will be written through the CPU's cache.
template <Output kOutput>
HWY_INLINE void fetch_row(const Spans& spans, std::int32_t r, const Image& image) {
  if (r >= spans.rows || spans.begin[r] == spans.end[r]) return;
  const std::byte* const first = image.at(spans.begin[r], spans.top + r);
  const std::byte* const last = image.at(spans.end[r], spans.top + r) - 1;
  fetch_line(first);
  for (std::ptrdiff_t at = kLineBytes; kOutput != Output::streamed && at < last - first; at += kLineBytes)
    fetch_line(first + at);
  fetch_line(last);
}

template <Output kOutput>
void add_rows_as(VoxelType type, const Spans& spans, Range rows, const std::array<std::uint16_t, 3>& seeds,
                 const Channels& residuals, const Channels& above, const Image& image) {
  constexpr std::int32_t kRowsAhead = 8;
  // The words have the image's phase, so that they are aligned too if its rows are whole lines.
  const std::size_t phase = reinterpret_cast<std::uintptr_t>(image.bytes.data()) / 2 % kLineWords;
  const std::size_t channels = kOutput == Output::none ? channel_count(type) : 1;
  std::size_t done = 0;
  for (std::int32_t r = rows.begin; r < rows.end; ++r) {
    const std::uint32_t count = spans.end[r] - spans.begin[r];
    fetch_row<kOutput>(spans, r + kRowsAhead, image);
    if (count == 0) continue;
    for (std::size_t channel = 0; channel < channels; ++channel) {
      add_row<kOutput>(spans, r, seeds[channel], residuals[channel] + done, above[channel] + phase,
                       image.at(0, spans.top + r));
    }
    if (kOutput == Output::none)
      join_stack(type, above, phase + spans.begin[r], {.size = {count, 1, 1}},
                 image.at(spans.begin[r], spans.top + r));
    done += count;
  }
}

void add_rows(VoxelType type, const Spans& spans, Range rows, const std::array<std::uint16_t, 3>& seeds,
              const Channels& residuals, const Channels& above, const Image& image) {
  // A smaller image can stay in the CPU's cache until it is used.
  constexpr std::size_t kLeastStreamedBytes = 4 << 20;
  const bool streams = image.bytes.size() >= kLeastStreamedBytes &&
                       reinterpret_cast<std::uintptr_t>(image.bytes.data()) % 2 == 0;
  auto* const add = voxel_bytes(type) != 2 ? add_rows_as<Output::none>
                    : streams              ? add_rows_as<Output::streamed>
                                           : add_rows_as<Output::cached>;
  add(type, spans, rows, seeds, residuals, above, image);
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(subtract_rows);
HWY_EXPORT(add_rows);

// A block ends with the row that gives it this many.
constexpr std::uint32_t kBlockPixels = 4096;
// Before each channel's word code: its predictor and its seed.
constexpr std::size_t kBlockHeadBytes = 3;

Range hull(Range a, Range b) { return {std::min(a.begin, b.begin), std::max(a.end, b.end)}; }

void find_blocks(Patch& patch) {
  const Spans& spans = patch.spans;
  patch.blocks.clear();
  patch.columns = {INT32_MAX, 0};
  for (std::int32_t r = 0; r < spans.rows; ++r) {
    if (spans.begin[r] == spans.end[r]) continue;
    Patch::Block block{{r, r}, {INT32_MAX, 0}};
    for (; r < spans.rows && block.pixels < kBlockPixels; ++r) {
      if (spans.begin[r] == spans.end[r]) continue;
      block.rows.end = r + 1;
      block.columns = hull(block.columns, {spans.begin[r], spans.end[r]});
      block.pixels += spans.end[r] - spans.begin[r];
    }
    --r;
    patch.columns = hull(patch.columns, block.columns);
    patch.blocks.push_back(block);
  }
  patch.rows = {spans.top + patch.blocks.front().rows.begin, spans.top + patch.blocks.back().rows.end};
}

// Where a scan is smooth, neighbouring residuals are alike, and their differences take fewer bits. It compares
// the widths of some groups.
Predictor choose_predictor(const std::uint16_t* residuals, std::size_t count, bool narrow) {
  constexpr std::size_t kGroup = 8;
  constexpr std::size_t kSamples = 12;
  const auto folded = [narrow](std::uint32_t word) {
    const auto value = static_cast<std::int16_t>(narrow ? word << 8 : word);
    return static_cast<std::uint16_t>((2 * value) ^ (value >> 15));
  };
  const auto width = [narrow](std::uint32_t bits) { return std::bit_width(narrow ? bits >> 8 : bits); };
  const std::size_t step = std::max(count / kSamples, kGroup);
  int saved = 0;
  for (std::size_t first = step / 2; first + kGroup <= count; first += step) {
    std::uint16_t plain = 0;
    std::uint16_t differences = 0;
    for (std::size_t at = first; at < first + kGroup; ++at) {
      plain |= folded(residuals[at]);
      differences |= folded(residuals[at] - residuals[at - 1]);
    }
    saved += width(plain) - width(differences);
  }
  return saved > 0 ? Predictor::left : Predictor::none;
}

}  // namespace

std::uint32_t Patches::find(const Plane& plane, const Box& cube, std::span<const Box> boxes) {
  count_ = 0;
  std::uint32_t pixels = 0;
  for (const Box& box : boxes) {
    if (count_ == patches_.size()) patches_.emplace_back();
    Patch& patch = patches_[count_];
    patch.cells = box;
    for (std::size_t axis = 0; axis < 3; ++axis) patch.cells.start[axis] += cube.start[axis];
    patch.spans.find(plane, plane.owned_region(patch.cells), 0);
    if (patch.spans.pixels == 0) continue;
    find_blocks(patch);
    pixels += patch.spans.pixels;
    ++count_;
  }
  return pixels;
}

void encode_block(VoxelType type, const Patch& patch, const Patch::Block& block, const Picture& picture,
                  Bytes& out) {
  thread_local Scratch<std::uint16_t> scratch;
  std::uint16_t* const residuals = scratch.reserve(block.pixels);
  const Spans& spans = patch.spans;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    const std::uint16_t seed =
        *picture.at(channel, spans.begin[block.rows.begin], spans.top + block.rows.begin);
    HWY_DYNAMIC_DISPATCH(subtract_rows)(spans, block.rows, picture, channel, seed, residuals);
    const Predictor predictor = choose_predictor(residuals, block.pixels, is_narrow(type));
    out.put(predictor);
    out.put(seed);
    encode_words(residuals, block.pixels, predictor, is_narrow(type), out);
  }
}

bool is_code_of(VoxelType type, const Patches& patches, ByteView code) {
  std::size_t at = 0;
  for (const Patch& patch : patches.all()) {
    for (const Patch::Block& block : patch.blocks) {
      for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
        if (at >= code.size() || static_cast<Predictor>(code[at]) > Predictor::left) return false;
        at = skip_words(code, at + kBlockHeadBytes, block.pixels);
      }
    }
  }
  return at == code.size();
}

void decode_patches(VoxelType type, const Patches& patches, ByteView code, const Image& image) {
  thread_local Channels residuals;
  thread_local Channels above;
  above.reserve(type, (image.row_bytes / image.pixel_bytes) + kLineBytes);
  std::size_t at = 0;
  for (const Patch& patch : patches.all()) {
    for (const Patch::Block& block : patch.blocks) {
      residuals.reserve(type, block.pixels);
      std::array<std::uint16_t, 3> seeds{};
      for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
        const auto predictor = static_cast<Predictor>(code[at]);
        std::memcpy(&seeds[channel], &code[at + 1], sizeof seeds[channel]);
        at = decode_words(code, at + kBlockHeadBytes, block.pixels, predictor, residuals[channel]);
      }
      HWY_DYNAMIC_DISPATCH(add_rows)(type, patch.spans, block.rows, seeds, residuals, above, image);
    }
  }
  hwy::FlushStream();
}

}  // namespace microtome::geometry
#endif
