// compressed_segmentation is made of 32-bit words. It starts with the place of each channel. A channel starts
// with a header for each block, which gives the places of a table of ids and of an index into it for each
// voxel, and the width of those indices.
#include "formats/precomputed/encoding.h"

namespace microtome::formats::precomputed {
namespace {

using chunks::Shape;
using Word = std::uint32_t;

struct Header {
  Word table_and_bits;  // The table's place is in the low 24 bits.
  Word indices;
};

// Empty if it is past the end.
ByteView from_word(ByteView bytes, std::uint64_t word) {
  return bytes.subspan(std::min<std::uint64_t>(word * sizeof(Word), bytes.size()));
}

// A block at the chunk's edge has indices for its full size, of which only those `within` mean anything.
template <class Id>
bool decode_block(ByteView channel, const Header& header, const Shape& block,
                  const std::array<std::uint64_t, 3>& within, const Shape& size, std::byte* corner) {
  const unsigned bits = header.table_and_bits >> 24;
  if (bits > 32 || std::popcount(bits) > 1) return false;
  const ByteView table = from_word(channel, header.table_and_bits & 0xFF'FFFF);
  const ByteView indices = from_word(channel, header.indices);
  if (block[0] * block[1] * block[2] * bits > indices.size() * 8) return false;
  const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
  const std::size_t ids = table.size() / sizeof(Id);
  for (std::uint64_t z = 0; z < within[2]; ++z) {
    for (std::uint64_t y = 0; y < within[1]; ++y) {
      std::byte* row = corner + (((z * size[1]) + y) * size[0] * sizeof(Id));
      std::uint64_t bit = ((z * block[1]) + y) * block[0] * bits;
      for (std::uint64_t x = 0; x < within[0]; ++x, bit += bits) {
        const std::uint64_t index = bits == 0 ? 0 : (load<Word>(indices.data(), bit / 32) >> bit % 32) & mask;
        if (index >= ids) return false;
        store(row, x, load<Id>(table.data(), index));
      }
    }
  }
  return true;
}

template <class Id>
bool decode_channel(ByteView channel, const Shape& size, const Shape& block, std::byte* ids) {
  ByteReader headers(channel);
  for (std::uint64_t z = 0; z < size[2]; z += block[2]) {
    for (std::uint64_t y = 0; y < size[1]; y += block[1]) {
      for (std::uint64_t x = 0; x < size[0]; x += block[0]) {
        const auto header = headers.get<Header>();
        // A writer that died may leave zeros, which would point at the headers themselves.
        const std::size_t headers_end = (channel.size() - headers.rest().size()) / sizeof(Word);
        if (!headers.ok() || (header.table_and_bits & 0xFF'FFFF) < headers_end) return false;
        const std::array within{std::min(block[0], size[0] - x), std::min(block[1], size[1] - y),
                                std::min(block[2], size[2] - z)};
        std::byte* corner = ids + (((((z * size[1]) + y) * size[0]) + x) * sizeof(Id));
        if (!decode_block<Id>(channel, header, block, within, size, corner)) return false;
      }
    }
  }
  return true;
}

}  // namespace

bool decode_segmentation(ByteView in, const Shape& size, const Shape& block, std::span<std::byte> ids) {
  const std::size_t channels = size[3];
  if (in.size() % sizeof(Word) != 0 || in.size() / sizeof(Word) < channels) return false;
  const std::size_t channel_bytes = ids.size() / channels;
  const auto decode = channel_bytes == size[0] * size[1] * size[2] * sizeof(std::uint64_t)
                          ? decode_channel<std::uint64_t>
                          : decode_channel<std::uint32_t>;
  for (std::size_t channel = 0; channel < channels; ++channel) {
    const Word start = load<Word>(in.data(), channel);
    if (start < channels || !decode(from_word(in, start), size, block, &ids[channel * channel_bytes]))
      return false;
  }
  return true;
}

}  // namespace microtome::formats::precomputed
