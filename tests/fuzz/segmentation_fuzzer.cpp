// Decodes any bytes as compressed_segmentation. The first eight choose the chunk, its blocks and its ids.
#include "formats/precomputed/encoding.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace microtome;
  ByteReader in(std::as_bytes(std::span(data, size)));
  const auto up_to = [&](std::uint64_t most) { return 1 + (in.get<std::uint8_t>() % most); };
  const formats::chunks::Shape chunk{up_to(12), up_to(12), up_to(12), up_to(3)};
  const formats::chunks::Shape block{up_to(16), up_to(16), up_to(16)};
  Bytes ids(chunk[0] * chunk[1] * chunk[2] * chunk[3] * 4 * up_to(2));
  formats::precomputed::decode_segmentation(in.rest(), chunk, block, ids.span());
  return 0;
}
