// Residuals are coded in groups of eight. A group is one 128-bit block: transposing its bits leaves
// one byte for each bit plane, and the planes above the group's width are dropped.
#include "geometry/words.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/words.cpp"
#include <hwy/foreach_target.h>

#include "geometry/blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

constexpr std::size_t kRun = WordReader::kRun;
constexpr std::size_t kRunBytes = 2 * kRun;
constexpr std::size_t kGroupsInRun = kRunBytes / sizeof(Block);

alignas(16) constexpr Block kJoinBytes{0, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15};

// A width of 15 is stored as 16, so that a code fits four bits.
constexpr Block kWidthOfCode{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 16};

// In each eight bytes, bit b of byte n trades places with bit n of byte b.
HWY_INLINE U8 transpose_bits(U8 bytes) {
#if HWY_TARGET == HWY_AVX3_DL
  alignas(16) static constexpr Block kReverse{7, 6, 5, 4, 3, 2, 1, 0, 15, 14, 13, 12, 11, 10, 9, 8};
  return U8{
      _mm512_gf2p8affine_epi64_epi8(hn::Set(kU64, 0x8040201008040201).raw, shuffle(bytes, kReverse).raw, 0)};
#else
  auto x = hn::BitCast(kU64, bytes);
  auto swap = (x ^ hn::ShiftRight<7>(x)) & hn::Set(kU64, 0x00AA00AA00AA00AA);
  x = x ^ swap ^ hn::ShiftLeft<7>(swap);
  swap = (x ^ hn::ShiftRight<14>(x)) & hn::Set(kU64, 0x0000CCCC0000CCCC);
  x = x ^ swap ^ hn::ShiftLeft<14>(swap);
  swap = (x ^ hn::ShiftRight<28>(x)) & hn::Set(kU64, 0x00000000F0F0F0F0);
  return hn::BitCast(kU8, x ^ swap ^ hn::ShiftLeft<28>(swap));
#endif
}

// One run's groups.
using Groups = std::array<U8, kRun / kWordLanes>;

// The same for a run. The high bytes of most runs are all zero, and then the low ones of two vectors are
// transposed as one.
HWY_INLINE void transpose_bits(Groups& groups) {
  if constexpr (kWordLanes == kRun) groups[0] = transpose_bits(groups[0]);
  for (std::size_t at = 0; at + 1 < groups.size(); at += 2) {
    const U64 first = hn::BitCast(kU64, groups[at]);
    const U64 second = hn::BitCast(kU64, groups[at + 1]);
    const U64 lows =
        hn::BitCast(kU64, transpose_bits(hn::BitCast(kU8, hn::InterleaveLower(kU64, first, second))));
    U8 highs = hn::BitCast(kU8, hn::InterleaveUpper(kU64, first, second));
    if (!hn::AllTrue(kU8, highs == hn::Zero(kU8))) highs = transpose_bits(highs);
    groups[at] = hn::BitCast(kU8, hn::InterleaveLower(kU64, lows, hn::BitCast(kU64, highs)));
    groups[at + 1] = hn::BitCast(kU8, hn::InterleaveUpper(kU64, lows, hn::BitCast(kU64, highs)));
  }
}

// Replaces each of `count` words by the sum of `first` and all words up to it. Returns the last.
HWY_INLINE std::uint16_t accumulate(std::uint16_t* words, std::size_t count, std::uint16_t first) {
  alignas(16) static constexpr Block kFourthWordOnward{128, 128, 128, 128, 128, 128, 128, 128,
                                                       6,   7,   6,   7,   6,   7,   6,   7};
  const auto last_of_blocks = [](U16 sums) HWY_ATTR {
    return hn::BitCast(kU16,
                       hn::TableLookupBytes(hn::BitCast(kU8, sums), hn::BitCast(kU8, hn::Set(kU16, 0x0F0E))));
  };
  U16 carry = hn::Set(kU16, first);
  for (std::size_t at = 0; at < count; at += kWordLanes) {
    U16 sums = hn::LoadU(kU16, words + at);
    sums += hn::BitCast(kU16, hn::ShiftLeft<16>(hn::BitCast(kU64, sums)));
    sums += hn::BitCast(kU16, hn::ShiftLeft<32>(hn::BitCast(kU64, sums)));
    sums += hn::BitCast(
        kU16, hn::TableLookupBytesOr0(hn::BitCast(kU8, sums), hn::LoadDup128(kU8, kFourthWordOnward.data())));
    const U16 blocks = last_of_blocks(sums);
#if HWY_TARGET <= HWY_AVX3
    const __m512i zero = _mm512_setzero_si512();
    sums = (sums + U16{_mm512_alignr_epi64(blocks.raw, zero, 6)}) +
           (U16{_mm512_alignr_epi64(blocks.raw, zero, 4)} + U16{_mm512_alignr_epi64(blocks.raw, zero, 2)});
    const U16 total{_mm512_permutexvar_epi16(_mm512_set1_epi16(kWordLanes - 1), sums.raw)};
#elif HWY_TARGET == HWY_AVX2
    sums += hn::ConcatLowerLower(kU16, blocks, hn::Zero(kU16));
    const U16 total = blocks + hn::SwapAdjacentBlocks(blocks);
#else
    static_assert(kBlocks == 1);
    const U16 total = blocks;
#endif
    hn::StoreU(sums + carry, kU16, words + at);
    carry += total;
  }
  return hn::GetLane(carry);
}

template <Predictor kPredictor>
HWY_INLINE U16 residual(const std::uint16_t* words) {
  const auto back = [&](std::ptrdiff_t count) HWY_ATTR { return hn::LoadU(kU16, words - count); };
  if constexpr (kPredictor == Predictor::none) return back(0);
  if constexpr (kPredictor == Predictor::left) return back(0) - back(1);
  if constexpr (kPredictor == Predictor::above) return back(0) - back(kRun);
  return back(0) - back(1) - back(kRun) + back(kRun + 1);
}

template <Predictor kPredictor, bool kNarrow>
HWY_INLINE Groups planes_at(const std::uint16_t* words) {
  Groups groups;
  for (std::size_t at = 0; at < groups.size(); ++at) {
    auto delta = hn::BitCast(kI16, residual<kPredictor>(words + (at * kWordLanes)));
    if constexpr (kNarrow) delta = hn::ShiftRight<8>(hn::ShiftLeft<8>(delta));
    groups[at] = shuffle(hn::BitCast(kU8, (delta + delta) ^ hn::ShiftRight<15>(delta)), kSplitBytes);
  }
  transpose_bits(groups);
  return groups;
}

#if HWY_TARGET == HWY_AVX3_DL

// For each byte of two width codes, the planes that the two groups keep.
constexpr auto kPlanesOfCodes = [] {
  std::array<std::uint32_t, 256> planes{};
  for (std::size_t codes = 0; codes < 256; ++codes) {
    planes[codes] = ((1U << kWidthOfCode[codes % 16]) - 1) | (((1U << kWidthOfCode[codes / 16]) - 1) << 16);
  }
  return planes;
}();

HWY_INLINE std::uint64_t planes_of(std::uint32_t codes) {
  return kPlanesOfCodes[codes & 255] | (std::uint64_t{kPlanesOfCodes[codes >> 8]} << 32);
}

// `kept` has 16 flags of planes for each group, and `widths` counts them.
HWY_INLINE void pack_planes(const Groups& planes, std::uint64_t kept, const std::uint16_t* /*widths*/,
                            std::uint8_t*& out) {
  _mm512_storeu_si512(out, _mm512_mask_compress_epi8(planes[0].raw, kept, planes[0].raw));
  out += std::popcount(kept);
}

HWY_INLINE U8 unpack_planes(std::uint32_t codes, const std::uint8_t*& in) {
  const std::uint64_t kept = planes_of(codes);
  const U8 packed = hn::LoadU(kU8, std::exchange(in, in + std::popcount(kept)));
  // The zeroing form of the instruction waits for its last result on AMD's CPUs.
  return U8{_mm512_mask_expand_epi8(packed.raw, kept, packed.raw)} & U8{_mm512_movm_epi8(kept)};
}

#else

HWY_INLINE void pack_planes(const Groups& planes, std::uint64_t /*kept*/, const std::uint16_t* widths,
                            std::uint8_t*& out) {
  HWY_UNROLL(4)
  for (std::size_t group = 0; group < kGroupsInRun; ++group)
    std::memcpy(std::exchange(out, out + widths[group]), as_u8(&planes) + (group * sizeof(Block)),
                sizeof(Block));
}

HWY_INLINE U8 unpack_planes(std::uint32_t codes, const std::uint8_t*& in) {
  // A vector of several groups takes their masks two at a time.
  constexpr std::size_t kAtOnce = std::min<std::size_t>(kBlocks, 2);
  constexpr std::size_t kCodes = 1U << (4 * kAtOnce);
  alignas(32) static constexpr auto kMasks = [] {
    std::array<std::array<Block, kAtOnce>, kCodes> masks{};
    for (std::size_t code = 0; code < kCodes; ++code) {
      for (std::size_t block = 0; block < kAtOnce; ++block)
        std::fill_n(masks[code][block].begin(), kWidthOfCode[(code >> (4 * block)) % 16], 0xFF);
    }
    return masks;
  }();
  std::array<const std::uint8_t*, kBlocks> starts{};
  for (std::size_t block = 0; block < kBlocks; ++block)
    starts[block] = std::exchange(in, in + kWidthOfCode[(codes >> (4 * block)) % 16]);
  return load_pieces<16>([&](std::size_t block) { return starts[block]; }) &
         load_pieces<16 * kAtOnce>(
             [&](std::size_t piece) { return &kMasks[(codes >> (8 * piece)) % kCodes]; });
}

#endif

// Three short loops are quicker than one long one, whose steps would wait for each other.
template <Predictor kPredictor, bool kNarrow>
std::uint8_t* encode_runs(const std::uint16_t* words, std::size_t runs, std::uint8_t* codes) {
  constexpr std::size_t kChunk = 32;
  constexpr std::size_t kRunsInVector = kWordLanes / kGroupsInRun;
  std::uint8_t* out = codes + (2 * runs);
  std::array<Groups, kChunk> planes;
  alignas(64) std::array<std::uint64_t, kChunk + 1> kept{};  // For each group, 16 flags of planes.
  alignas(64) std::array<std::uint16_t, kChunk * kGroupsInRun> widths;
  alignas(64) std::array<std::uint8_t, 2 * kChunk> chunk_codes;
  for (std::size_t first = 0; first < runs; first += kChunk) {
    const std::size_t count = std::min(kChunk, runs - first);
    for (std::size_t run = 0; run < count; ++run) {
      const Groups groups = planes_at<kPredictor, kNarrow>(words + ((first + run) * kRun));
      for (std::size_t at = 0; at < groups.size(); ++at) {
        planes[run][at] = groups[at];
        hn::StoreMaskBits(kU8, groups[at] == hn::Zero(kU8), as_u8(&kept[run]) + (at * kVectorBytes / 8));
      }
    }
    for (std::size_t run = 0; run < count; run += kRunsInVector) {
      U16 flags = hn::Not(hn::BitCast(kU16, hn::Load(kU64, &kept[run])));
      flags |= hn::ShiftRight<1>(flags);
      flags |= hn::ShiftRight<2>(flags);
      flags |= hn::ShiftRight<4>(flags);
      flags |= hn::ShiftRight<8>(flags);
      const U16 code = hn::PopulationCount(flags & hn::Set(kU16, 0x7FFF));
      flags |= hn::ShiftLeft<1>(flags) & hn::Set(kU16, 0x8000);
      hn::Store(hn::BitCast(kU64, flags), kU64, &kept[run]);
      hn::Store(code + hn::ShiftRight<15>(flags), kU16, &widths[run * kGroupsInRun]);
      const U32 pairs = hn::BitCast(kU32, code);
      const hn::Rebind<std::uint8_t, hn::ScalableTag<std::uint32_t>> bytes;
      hn::Store(hn::U8FromU32((pairs | hn::ShiftRight<12>(pairs)) & hn::Set(kU32, 255)), bytes,
                &chunk_codes[2 * run]);
    }
    for (std::size_t run = 0; run < count; ++run)
      pack_planes(planes[run], kept[run], &widths[run * kGroupsInRun], out);
    std::memcpy(codes + (2 * first), chunk_codes.data(), 2 * count);
  }
  return out;
}

using Run = std::array<U16, kRun / kWordLanes>;

// Reads up to kRunBytes from `in`, and returns how many of them were the run's. It undoes only the
// prediction from above.
template <Predictor kPredictor>
HWY_INLINE std::size_t decode_run(std::uint32_t codes, const std::uint8_t* in, Run& above,
                                  std::uint16_t* words) {
  const std::uint8_t* next = in;
  Groups groups;
  HWY_UNROLL(4)
  for (std::size_t at = 0; at < kRun; at += kWordLanes)
    groups[at / kWordLanes] = unpack_planes(codes >> (at / 2), next);
  transpose_bits(groups);
  HWY_UNROLL(4)
  for (std::size_t at = 0; at < kRun; at += kWordLanes) {
    const U16 zigzag = hn::BitCast(kU16, shuffle(groups[at / kWordLanes], kJoinBytes));
    U16 value = hn::ShiftRight<1>(zigzag) ^ (hn::Zero(kU16) - (zigzag & hn::Set(kU16, 1)));
    if constexpr (kPredictor >= Predictor::above) value = above[at / kWordLanes] += value;
    hn::StoreU(value, kU16, words + at);
  }
  return next - in;
}

template <Predictor kPredictor>
void decode_runs(WordReader::State& state, std::size_t runs, std::uint16_t* words) {
  constexpr std::size_t kAboveVectors = kPredictor < Predictor::above ? 0 : kRun / kWordLanes;
  Run above;
  for (std::size_t at = 0; at != kAboveVectors; ++at)
    above[at] = hn::LoadU(kU16, &state.above[at * kWordLanes]);
  const ByteView code = state.code;
  const std::size_t widths_at = std::exchange(state.widths_at, state.widths_at + (2 * runs));
  std::size_t used = state.planes_at;
  const auto decode_from = [&](std::size_t run, const void* in) HWY_ATTR __attribute__((always_inline)) {
    std::uint16_t codes = 0;
    std::memcpy(&codes, &code[widths_at + (2 * run)], 2);
    used += decode_run<kPredictor>(codes, as_u8(in), above, words + (run * kRun));
  };
  std::size_t run = 0;
  for (; run < runs && used + kRunBytes <= code.size(); ++run) decode_from(run, code.data() + used);
  if (run < runs && used <= code.size()) {
    std::array<std::byte, 2 * kRunBytes> tail{};
    const std::size_t tail_start = used;
    std::ranges::copy(code.subspan(used), tail.begin());
    for (; run < runs && used <= code.size(); ++run) decode_from(run, &tail[used - tail_start]);
  }
  state.planes_at = used;
  for (std::size_t at = 0; at != kAboveVectors; ++at)
    hn::StoreU(above[at], kU16, &state.above[at * kWordLanes]);
}

// Calls work.operator()<predictor>().
template <class Work>
auto specialise(Predictor predictor, const Work& work) {
  if (predictor == Predictor::none) return work.template operator()<Predictor::none>();
  if (predictor == Predictor::left) return work.template operator()<Predictor::left>();
  if (predictor == Predictor::above) return work.template operator()<Predictor::above>();
  return work.template operator()<Predictor::both>();
}

void encode(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out) {
  const std::size_t runs = (count + kRun - 1) / kRun;
  std::fill_n(words - kRunBytes, kRunBytes, words[0]);
  std::fill_n(words + count, kRun, predictor == Predictor::none ? 0 : words[count - 1]);
  std::uint8_t* const start = as_u8(out.spare(2 + (runs * (2 + kRunBytes))));
  std::memcpy(start, words, 2);
  const std::uint8_t* const end = specialise(predictor, [&]<Predictor kPredictor> {
    return (narrow ? encode_runs<kPredictor, true> : encode_runs<kPredictor, false>)(words, runs, start + 2);
  });
  out.resize(out.size() + (end - start));
}

void decode(WordReader::State& state, std::size_t runs, std::uint16_t* words) {
  specialise(state.predictor, [&]<Predictor kPredictor> { decode_runs<kPredictor>(state, runs, words); });
  if (state.predictor == Predictor::none || state.predictor == Predictor::above) return;
  // The two predictions can be undone in either order, and this one is quicker in a loop of its own.
  state.left = accumulate(words, runs * kRun, state.left);
}

std::size_t sum_widths(ByteView codes) {
  const U8 widths = hn::LoadDup128(kU8, kWidthOfCode.data());
  const U8 nibble = hn::Set(kU8, 15);
  U64 sums = hn::Zero(kU64);
  std::size_t at = 0;
  for (; at + kVectorBytes <= codes.size(); at += kVectorBytes) {
    const U8 both = hn::LoadU(kU8, as_u8(&codes[at]));
    sums += hn::SumsOf8(hn::TableLookupBytes(widths, both & nibble) +
                        hn::TableLookupBytes(widths, hn::ShiftRight<4>(both)));
  }
  std::size_t sum = hn::GetLane(hn::SumOfLanes(kU64, sums));
  for (const std::byte byte : codes.subspan(at)) {
    const auto both = static_cast<std::uint8_t>(byte);
    sum += kWidthOfCode[both % 16] + kWidthOfCode[both / 16];
  }
  return sum;
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(encode);
HWY_EXPORT(decode);
HWY_EXPORT(sum_widths);

void encode_words(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out) {
  HWY_DYNAMIC_DISPATCH(encode)(words, count, predictor, narrow, out);
}

WordReader::WordReader(ByteView code, std::size_t start, std::size_t count, Predictor predictor)
    : state_{code, start + 2, start + 2 + (2 * ((count + kRun - 1) / kRun)), predictor} {
  if (state_.widths_at <= code.size()) std::memcpy(&state_.left, &code[start], 2);
  if (predictor == Predictor::above) state_.above.fill(state_.left);
}

void WordReader::read(std::size_t count, std::uint16_t* words) {
  HWY_DYNAMIC_DISPATCH(decode)(state_, (count + kRun - 1) / kRun, words);
}

std::size_t skip_words(ByteView code, std::size_t start, std::size_t count) {
  const std::size_t widths = 2 * ((count + WordReader::kRun - 1) / WordReader::kRun);
  const std::size_t planes_at = start + 2 + widths;
  if (planes_at > code.size()) return planes_at;
  return planes_at + HWY_DYNAMIC_DISPATCH(sum_widths)(code.subspan(start + 2, widths));
}

std::size_t decode_words(ByteView code, std::size_t start, std::size_t count, Predictor predictor,
                         std::uint16_t* words) {
  WordReader reader(code, start, count, predictor);
  reader.read(count, words);
  return reader.end();
}

}  // namespace microtome::geometry
#endif
