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

using I16 = hn::Vec<hn::ScalableTag<std::int16_t>>;

HWY_INLINE I16 all(std::ptrdiff_t column) { return hn::Set(kI16, static_cast<std::int16_t>(column)); }
HWY_INLINE I16 columns_from(std::ptrdiff_t first) { return hn::Iota(kI16, 0) + all(first); }
HWY_INLINE auto before(I16 columns, std::ptrdiff_t column) {
  return hn::RebindMask(kU16, columns < all(column));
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

  // `words` was loaded from those columns, which may be off the row.
  [[nodiscard]] HWY_INLINE U16 extend(U16 words, I16 columns) const {
    return hn::IfThenElse(before(columns, begin), first, hn::IfThenElse(before(columns, end), words, last));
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
      return hn::LoadU(kU16, in) - above.extend(hn::LoadU(kU16, in - pitch), columns_from(i));
    };
    const auto put = [&](U16 words) HWY_ATTR {
      hn::Store(words, kU16, out);
      in += kLanes;
      out += kLanes;
      i += kLanes;
    };
    put(hn::IfThenElse(before(columns_from(i), begin), hn::Load(kU16, out), at_edge()));
    while (i < std::min(above.begin, end)) put(at_edge());
    while (i + kLanes <= std::min(above.end, end)) put(hn::LoadU(kU16, in) - hn::LoadU(kU16, in - pitch));
    while (i < end) put(at_edge());
    count += end - begin;
  }
}

// Where a decoded row goes: only to the words that predict the next, or also to the image, as bytes, as
// words, or as words that pass the CPU's cache.
enum class Output : std::uint8_t { none, bytes, words, streamed };

constexpr std::ptrdiff_t pixel_bytes(Output output) { return output == Output::bytes ? 1 : 2; }

template <Output kOutput>
HWY_INLINE void put_pixels(U16 words, std::byte* out) {
  const hn::Rebind<std::uint8_t, hn::ScalableTag<std::uint16_t>> narrow;
  if (kOutput == Output::bytes) hn::StoreU(hn::TruncateTo(narrow, words), narrow, as_u8(out));
  if (kOutput == Output::words) hn::StoreU(hn::BitCast(kU8, words), kU8, as_u8(out));
  if (kOutput == Output::streamed) hn::Stream(hn::BitCast(kU8, words), kU8, as_u8(out));
}

// The same for only some lanes. The others may be off the image.
template <Output kOutput>
HWY_INLINE void put_some(U16 words, hn::Mask<hn::ScalableTag<std::uint16_t>> some, std::byte* out,
                         [[maybe_unused]] std::span<std::byte> image) {
#if HWY_TARGET <= HWY_AVX3
  if (kOutput == Output::bytes) return _mm512_mask_cvtepi16_storeu_epi8(out, some.raw, words.raw);
  _mm512_mask_storeu_epi16(out, some.raw, words.raw);
#else
  constexpr std::ptrdiff_t kBytes = pixel_bytes(kOutput);
  const std::ptrdiff_t at = out - image.data();
  if (HWY_LIKELY(at >= 0 && at + (kBytes * kLanes) <= std::ssize(image))) {
    const hn::Rebind<std::uint8_t, hn::ScalableTag<std::uint16_t>> narrow;
    const U16 old = kBytes == 1 ? hn::PromoteTo(kU16, hn::LoadU(narrow, as_u8(out)))
                                : hn::BitCast(kU16, hn::LoadU(kU8, as_u8(out)));
    return put_pixels<std::min(kOutput, Output::words)>(hn::IfThenElse(some, words, old), out);
  }
  alignas(64) std::array<std::array<std::uint16_t, kLanes>, 2> lanes;
  hn::Store(words, kU16, lanes[0].data());
  hn::Store(hn::VecFromMask(kU16, some), kU16, lanes[1].data());
  for (std::ptrdiff_t lane = 0; lane < kLanes; ++lane) {
    if (lanes[1][lane] != 0) std::memcpy(out + (kBytes * lane), &lanes[0][lane], kBytes);
  }
#endif
}

// Turns `words` from row r - 1 into row r, and with an Output also writes that to the image's `row`. Both are
// indexed by column. It goes by the image's lines if those have words.
template <Output kOutput>
HWY_INLINE void add_row(const Spans& spans, std::int32_t r, std::uint16_t seed,
                        const std::uint16_t* residuals, std::uint16_t* words, std::byte* row,
                        std::span<std::byte> image) {
  const std::int32_t begin = spans.begin[r];
  const std::int32_t end = spans.end[r];
  const Above above(spans, r, words, 0, seed);
  const auto start = reinterpret_cast<std::uintptr_t>(kOutput < Output::words ? as_u8(words) : as_u8(row));
  std::ptrdiff_t i = begin - static_cast<std::ptrdiff_t>(((start / 2) + begin) % kLineWords);
  const std::uint16_t* in = residuals + (i - begin);
  const auto add_edge = [&]() HWY_ATTR __attribute__((always_inline)) {
    const I16 first_columns = columns_from(i);
    HWY_UNROLL(4)
    for (std::int32_t at = 0; at < kLineWords; at += kLanes, i += kLanes, in += kLanes) {
      const I16 columns = first_columns + all(at);
      const U16 sum = above.extend(hn::LoadU(kU16, words + i), columns) + hn::LoadU(kU16, in);
      hn::StoreU(sum, kU16, words + i);
      if (kOutput != Output::none)
        put_some<kOutput>(sum, hn::AndNot(before(columns, begin), before(columns, end)),
                          row + (pixel_bytes(kOutput) * i), image);
    }
  };
  do add_edge();
  while (i < std::min(above.begin, end));
  for (const std::int32_t last = std::min(above.end, end) - kLineWords; i <= last;) {
    HWY_UNROLL(4)
    for (std::int32_t at = 0; at < kLineWords; at += kLanes, i += kLanes, in += kLanes) {
      const U16 sum = hn::LoadU(kU16, words + i) + hn::LoadU(kU16, in);
      hn::StoreU(sum, kU16, words + i);
      put_pixels<kOutput>(sum, row + (pixel_bytes(kOutput) * i));
    }
  }
  while (i < end) add_edge();  // NOLINT(bugprone-infinite-loop): it moves `i` on.
}

template <Output kOutput>
void add_rows_as(VoxelType type, const Spans& spans, Range rows,
                 const std::array<std::uint16_t, kMostChannels>& seeds, const Channels& residuals,
                 const Channels& above, const Image& image) {
  // The words have the image's phase, so that they are aligned too if its rows are whole lines.
  const std::size_t phase = reinterpret_cast<std::uintptr_t>(image.bytes.data()) / 2 % kLineWords;
  const std::size_t channels = kOutput == Output::none ? channel_count(type) : 1;
  std::size_t done = 0;
  for (std::int32_t r = rows.begin; r < rows.end; ++r) {
    const std::uint32_t count = spans.end[r] - spans.begin[r];
    if (count == 0) continue;
    for (std::size_t channel = 0; channel < channels; ++channel) {
      add_row<kOutput>(spans, r, seeds[channel], residuals[channel] + done, above[channel] + phase,
                       image.at(0, spans.top + r), image.bytes);
    }
    if (kOutput == Output::none)
      join_stack(type, above, phase + spans.begin[r], {.size = {count, 1, 1}},
                 image.at(spans.begin[r], spans.top + r));
    done += count;
  }
}

// A smaller image can stay in the CPU's cache until it is used.
bool streams(const Image& image) {
  constexpr std::size_t kLeastBytes = 4 << 20;
  return image.pixel_bytes == 2 && image.bytes.size() >= kLeastBytes &&
         reinterpret_cast<std::uintptr_t>(image.bytes.data()) % 2 == 0;
}

// Starts to fetch the image's lines that will be written through the CPU's cache.
void fetch_rows(const Spans& spans, Range rows, const Image& image) {
  const bool only_ends = streams(image);
  for (std::int32_t r = rows.begin; r < rows.end; ++r) {
    if (spans.begin[r] == spans.end[r]) continue;
    const std::byte* const first = image.at(spans.begin[r], spans.top + r);
    const std::byte* const last = image.at(spans.end[r], spans.top + r) - 1;
    __builtin_prefetch(first, 0, 2);
    for (std::ptrdiff_t at = kLineBytes; !only_ends && at < last - first; at += kLineBytes)
      __builtin_prefetch(first + at, 0, 2);
    __builtin_prefetch(last, 0, 2);
  }
}

void add_rows(VoxelType type, const Spans& spans, Range rows,
              const std::array<std::uint16_t, kMostChannels>& seeds, const Channels& residuals,
              const Channels& above, const Image& image) {
  auto* add = streams(image) ? add_rows_as<Output::streamed> : add_rows_as<Output::words>;
  if (image.pixel_bytes != 2)
    add = image.pixel_bytes == 1 ? add_rows_as<Output::bytes> : add_rows_as<Output::none>;
  add(type, spans, rows, seeds, residuals, above, image);
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(subtract_rows);
HWY_EXPORT(fetch_rows);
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

// Where a scan is smooth, neighbouring residuals are alike, and their differences take fewer bits. It
// compares the widths of some groups.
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
  const auto fetch = [&](const Patch& patch, const Patch::Block& block) {
    HWY_DYNAMIC_DISPATCH(fetch_rows)(patch.spans, block.rows, image);
  };
  const std::span all = patches.all();
  if (!all.empty()) fetch(all[0], all[0].blocks[0]);
  for (const Patch& patch : all) {
    for (const Patch::Block& block : patch.blocks) {
      if (&block != &patch.blocks.back()) {
        fetch(patch, (&block)[1]);
      } else if (&patch != &all.back()) {
        fetch((&patch)[1], (&patch)[1].blocks[0]);
      }
      residuals.reserve(type, block.pixels);
      std::array<std::uint16_t, kMostChannels> seeds{};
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
