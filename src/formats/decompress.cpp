#include "formats/decompress.h"

#include <blosc.h>
#include <bzlib.h>
#include <isa-l/igzip_lib.h>
#include <lz4.h>
#include <lzma.h>
#include <zstd.h>

#include <array>

#include "base/types.h"
#include "formats/byte_stream.h"

namespace microtome::formats {
namespace {

constexpr std::uint64_t kMaxDictionaryBytes = 128 * kMiB;

std::optional<std::size_t> unless_negative(int count) {
  return count < 0 ? std::nullopt : std::optional<std::size_t>(count);
}

// Blosc takes an aligned buffer for each chunk. glibc 2.36 cuts a scrap from either end of it, and
// keeps those in the thread's cache. The freed buffer then cannot join them, and is too small for the next,
// so each chunk may leave a hole of its own size (glibc's bug 30723). A cache that is full takes no scraps.
void fill_cache_of_scraps() {
  constexpr std::size_t kCachedOfEachSize = 7;
  for (const std::size_t bytes : {24, 40, 56, 72, 88}) {
    std::array<void* volatile, kCachedOfEachSize> blocks{};
    for (auto& block : blocks) block = ::operator new(bytes);
    for (const auto& block : blocks) ::operator delete(block);
  }
}

std::optional<std::size_t> inflate(std::span<std::byte> in, std::span<std::byte> out) {
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  // Some writers say gzip and mean zlib.
  state->crc_flag = is_gzip(text_of(in)) ? ISAL_GZIP : ISAL_ZLIB;
  state->next_in = reinterpret_cast<std::uint8_t*>(in.data());
  state->avail_in = in.size();
  state->next_out = reinterpret_cast<std::uint8_t*>(out.data());
  state->avail_out = out.size();
  const bool ok = isal_inflate(state.get()) == ISAL_DECOMP_OK && state->block_state == ISAL_BLOCK_FINISH;
  return ok ? std::optional(state->total_out) : std::nullopt;
}

std::optional<std::size_t> decode_xz(ByteView in, std::span<std::byte> out) {
  std::uint64_t limit = kMaxDictionaryBytes;
  std::size_t consumed = 0;
  std::size_t made = 0;
  const lzma_ret status = lzma_stream_buffer_decode(
      &limit, 0, nullptr, reinterpret_cast<const std::uint8_t*>(in.data()), &consumed, in.size(),
      reinterpret_cast<std::uint8_t*>(out.data()), &made, out.size());
  return status == LZMA_OK ? std::optional(made) : std::nullopt;
}

std::optional<std::size_t> decode_bzip2(std::span<std::byte> in, std::span<std::byte> out) {
  unsigned made = out.size();
  const int status = BZ2_bzBuffToBuffDecompress(reinterpret_cast<char*>(out.data()), &made,
                                                reinterpret_cast<char*>(in.data()), in.size(), 0, 0);
  return status == BZ_OK ? std::optional(made) : std::nullopt;
}

}  // namespace

std::optional<std::size_t> decompress(Compression method, std::span<std::byte> in, std::span<std::byte> out) {
  std::size_t size = 0;
  switch (method) {
    case Compression::deflate:
      return inflate(in, out);
    case Compression::xz:
      return decode_xz(in, out);
    case Compression::bzip2:
      return decode_bzip2(in, out);
    case Compression::zstd:
      size = ZSTD_decompress(out.data(), out.size(), in.data(), in.size());
      return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
    case Compression::blosc:
      if (blosc_cbuffer_validate(in.data(), in.size(), &size) != 0) return std::nullopt;
      fill_cache_of_scraps();
      return unless_negative(blosc_decompress_ctx(in.data(), out.data(), out.size(), 1));
    case Compression::lz4:
      if (in.size() < 4) return std::nullopt;
      return unless_negative(LZ4_decompress_safe(
          reinterpret_cast<const char*>(in.data()) + 4, reinterpret_cast<char*>(out.data()),
          static_cast<int>(in.size() - 4), static_cast<int>(out.size())));
  }
  return std::nullopt;
}

bool decompress_exactly(std::optional<Compression> method, std::span<std::byte> in,
                        std::span<std::byte> out) {
  if (method) return decompress(*method, in, out) == out.size();
  if (in.size() == out.size()) std::ranges::copy(in, out.begin());
  return in.size() == out.size();
}

}  // namespace microtome::formats
