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

constexpr std::size_t kRun = 32;  // Words that share two bytes of width codes.
constexpr std::size_t kRunBytes = 2 * kRun;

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

// The running sum of the lanes, on top of `carry`, which becomes the last of them.
HWY_INLINE U16 running_sum(U16 words, U16& carry) {
  words += hn::ShiftLeftLanes<1>(kU16, words);
  words += hn::ShiftLeftLanes<2>(kU16, words);
  words += hn::ShiftLeftLanes<4>(kU16, words);
  const U16 block_sum = hn::BitCast(
      kU16, hn::TableLookupBytes(hn::BitCast(kU8, words), hn::BitCast(kU8, hn::Set(kU16, 0x0F0E))));
  const auto pick = [](U16 from, I32 lanes) HWY_ATTR {
    return hn::TableLookupLanes(hn::BitCast(kI32, from),
                                hn::IndicesFromVec(kI32, lanes & hn::Set(kI32, kIntLanes - 1)));
  };
  U16 total = block_sum;
  for (std::size_t back = 4; back < kIntLanes; back *= 2) {
    const I32 earlier = hn::Iota(kI32, 0) - hn::Set(kI32, static_cast<std::int32_t>(back));
    total += hn::BitCast(kU16, hn::AndNot(hn::ShiftRight<31>(earlier), pick(total, earlier)));
  }
  words += total - block_sum + carry;
  carry += hn::BitCast(kU16, pick(total, hn::Set(kI32, -1)));
  return words;
}

template <Predictor kPredictor>
HWY_INLINE U16 residual(const std::uint16_t* words) {
  const auto back = [&](std::ptrdiff_t count) HWY_ATTR { return hn::LoadU(kU16, words - count); };
  if constexpr (kPredictor == Predictor::left) return back(0) - back(1);
  if constexpr (kPredictor == Predictor::above) return back(0) - back(kRun);
  return back(0) - back(1) - back(kRun) + back(kRun + 1);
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

HWY_INLINE std::uint32_t pack_planes(U8 planes, std::uint8_t*& out) {
  // A group's code is the bit width of its 16 flags of planes in use.
  const __m128i used = _mm_cvtepu16_epi32(
      _mm_cvtsi64_si128(static_cast<std::int64_t>(_mm512_test_epi8_mask(planes.raw, planes.raw))));
  const __m128i widths =
      _mm_min_epu32(_mm_sub_epi32(_mm_set1_epi32(32), _mm_lzcnt_epi32(used)), _mm_set1_epi32(15));
  const std::uint32_t codes = _pext_u32(_mm_cvtsi128_si32(_mm_cvtepi32_epi8(widths)), 0x0F0F0F0F);
  const std::uint64_t kept = planes_of(codes);
  _mm512_storeu_si512(out, _mm512_mask_compress_epi8(planes.raw, kept, planes.raw));
  out += std::popcount(kept);
  return codes;
}

HWY_INLINE U8 unpack_planes(std::uint32_t codes, const std::uint8_t*& in) {
  const std::uint64_t kept = planes_of(codes);
  const U8 packed = hn::LoadU(kU8, std::exchange(in, in + std::popcount(kept)));
  // The zeroing form of the instruction waits for its last result on AMD's CPUs.
  return U8{_mm512_mask_expand_epi8(packed.raw, kept, packed.raw)} & U8{_mm512_movm_epi8(kept)};
}

#else

// Writes each block's planes up to its last that is not zero, and returns their width codes.
HWY_INLINE std::uint32_t pack_planes(U8 planes, std::uint8_t*& out) {
  std::uint64_t used = 0;
  hn::StoreMaskBits(kU8, planes != hn::Zero(kU8), as_u8(&used));
  alignas(64) std::array<Block, kBlocks> blocks;
  hn::Store(planes, kU8, as_u8(blocks.data()));
  std::uint32_t codes = 0;
  for (std::size_t block = 0; block < kBlocks; ++block) {
    const std::uint32_t flags = (used >> (16 * block)) & 0xFFFF;
    const auto code = std::min<std::uint32_t>(std::bit_width((2 * flags) + 1) - 1, 15);
    std::memcpy(out, &blocks[block], 16);
    out += kWidthOfCode[code];
    codes |= code << (4 * block);
  }
  return codes;
}

HWY_INLINE U8 unpack_planes(std::uint32_t codes, const std::uint8_t*& in) {
  alignas(16) static constexpr auto kMaskOfCode = [] {
    std::array<Block, 16> masks{};
    for (std::size_t code = 0; code < 16; ++code) std::fill_n(masks[code].begin(), kWidthOfCode[code], 0xFF);
    return masks;
  }();
  const auto code = [&](std::size_t block) { return (codes >> (4 * block)) & 15; };
  std::array<const std::uint8_t*, kBlocks> starts{};
  for (std::size_t block = 0; block < kBlocks; ++block)
    starts[block] = std::exchange(in, in + kWidthOfCode[code(block)]);
  return load_pieces<16>([&](std::size_t block) { return starts[block]; }) &
         load_pieces<16>([&](std::size_t block) { return &kMaskOfCode[code(block)]; });
}

#endif

template <Predictor kPredictor, bool kNarrow>
std::uint8_t* encode_runs(const std::uint16_t* words, std::size_t runs, std::uint8_t* codes) {
  std::uint8_t* out = codes + (2 * runs);
  for (std::size_t run = 0; run < runs; ++run) {
    std::uint32_t run_codes = 0;
    HWY_UNROLL(4)
    for (std::size_t at = 0; at < kRun; at += kWordLanes) {
      auto delta = hn::BitCast(kI16, residual<kPredictor>(words + (run * kRun) + at));
      if constexpr (kNarrow) delta = hn::ShiftRight<8>(hn::ShiftLeft<8>(delta));
      const U8 zigzag = hn::BitCast(kU8, (delta + delta) ^ hn::ShiftRight<15>(delta));
      run_codes |= pack_planes(transpose_bits(shuffle(zigzag, kSplitBytes)), out) << (at / 2);
    }
    std::memcpy(codes + (2 * run), &run_codes, 2);
  }
  return out;
}

// What the predictors remember.
struct History {
  U16 carry;
  std::array<U16, kRun / kWordLanes> above;
};

// Reads up to kRunBytes from `in`, and returns how many of them were the run's.
template <Predictor kPredictor>
HWY_INLINE std::size_t decode_run(std::uint32_t codes, const std::uint8_t* in, History& history,
                                  std::uint16_t* words) {
  const std::uint8_t* next = in;
  HWY_UNROLL(4)
  for (std::size_t at = 0; at < kRun; at += kWordLanes) {
    const U16 zigzag =
        hn::BitCast(kU16, shuffle(transpose_bits(unpack_planes(codes >> (at / 2), next)), kJoinBytes));
    U16 value = hn::ShiftRight<1>(zigzag) ^ (hn::Zero(kU16) - (zigzag & hn::Set(kU16, 1)));
    if constexpr (kPredictor != Predictor::above) value = running_sum(value, history.carry);
    if constexpr (kPredictor != Predictor::left) value = history.above[at / kWordLanes] += value;
    hn::StoreU(value, kU16, words + at);
  }
  return next - in;
}

// Returns how many bytes the runs take. If that is more than there are, the words are wrong.
template <Predictor kPredictor>
std::size_t decode_runs(ByteView code, std::size_t runs, std::uint16_t first, std::uint16_t* words) {
  History history{.carry = hn::Set(kU16, kPredictor == Predictor::left ? first : 0)};
  history.above.fill(hn::Set(kU16, first));
  std::size_t used = 2 * runs;
  const auto decode_from = [&](std::size_t run, const void* in) HWY_ATTR __attribute__((always_inline)) {
    std::uint16_t codes = 0;
    std::memcpy(&codes, &code[2 * run], 2);
    used += decode_run<kPredictor>(codes, as_u8(in), history, words + (run * kRun));
  };
  std::size_t run = 0;
  for (; run < runs && used + kRunBytes <= code.size(); ++run) decode_from(run, code.data() + used);
  if (run == runs || used > code.size()) return used;
  std::array<std::byte, 2 * kRunBytes> tail{};
  const std::size_t tail_start = used;
  std::ranges::copy(code.subspan(used), tail.begin());
  for (; run < runs && used <= code.size(); ++run) decode_from(run, &tail[used - tail_start]);
  return used;
}

// Calls work.operator()<predictor>().
template <class Work>
auto specialise(Predictor predictor, const Work& work) {
  if (predictor == Predictor::left) return work.template operator()<Predictor::left>();
  if (predictor == Predictor::above) return work.template operator()<Predictor::above>();
  return work.template operator()<Predictor::both>();
}

void encode(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out) {
  const std::size_t runs = (count + kRun - 1) / kRun;
  std::fill_n(words - kRunBytes, kRunBytes, words[0]);
  std::fill_n(words + count, kRun, words[count - 1]);
  std::uint8_t* const start = as_u8(out.spare(2 + (runs * (2 + kRunBytes))));
  std::memcpy(start, words, 2);
  const std::uint8_t* const end = specialise(predictor, [&]<Predictor kPredictor> {
    return (narrow ? encode_runs<kPredictor, true> : encode_runs<kPredictor, false>)(words, runs, start + 2);
  });
  out.resize(out.size() + (end - start));
}

std::size_t decode(ByteView code, std::size_t start, std::size_t count, Predictor predictor,
                   std::uint16_t* words) {
  start += 2;
  if (start > code.size()) return start;
  std::uint16_t first = 0;
  std::memcpy(&first, &code[start - 2], 2);

  return start + specialise(predictor, [&]<Predictor kPredictor> {
           return decode_runs<kPredictor>(code.subspan(start), (count + kRun - 1) / kRun, first, words);
         });
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(encode);
HWY_EXPORT(decode);

void encode_words(std::uint16_t* words, std::size_t count, Predictor predictor, bool narrow, Bytes& out) {
  HWY_DYNAMIC_DISPATCH(encode)(words, count, predictor, narrow, out);
}

std::size_t decode_words(ByteView code, std::size_t start, std::size_t count, Predictor predictor,
                         std::uint16_t* words) {
  return HWY_DYNAMIC_DISPATCH(decode)(code, start, count, predictor, words);
}

}  // namespace microtome::geometry
#endif
