// A patch is the pixels that a box of cells owns: one run in each row. A piece is one or more patches.
// Each pixel is coded less the one above it, so decoding needs no shuffles and writes whole lines.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "geometry/channels.h"
#include "geometry/spans.h"

namespace microtome::geometry {

struct Patch {
  // Rows that are coded together. They are few enough to stay in the CPU's first-level cache.
  struct Block {
    Range rows;  // Of `spans`. The first has a pixel.
    Range columns;
    std::uint32_t pixels = 0;
  };

  Box cells;  // Of the grid.
  Spans spans;
  Range rows;  // These two are of the image, and bound the pixels.
  Range columns;
  std::vector<Block> blocks;
};

// Keeps its memory from one piece to the next.
class Patches {
 public:
  // Becomes the patches of those boxes of a cube that have a pixel, and returns how many pixels there are.
  std::uint32_t find(const Plane& plane, const Box& cube, std::span<const Box> boxes);
  [[nodiscard]] std::span<const Patch> all() const { return std::span(patches_).first(count_); }

 private:
  std::vector<Patch> patches_;
  std::size_t count_ = 0;
};

// The words of some of the image's pixels. A Scratch's margin may be read round each row.
struct Picture {
  std::array<std::uint16_t*, kMostChannels> channels{};
  std::ptrdiff_t pitch = 0;
  std::int32_t left = 0;
  std::int32_t top = 0;

  [[nodiscard]] std::uint16_t* at(std::size_t channel, std::int32_t i, std::int32_t j) const {
    return channels[channel] + (((j - top) * pitch) + (i - left));
  }
};

// The picture has the block's pixels, and those of the row above it.
void encode_block(VoxelType type, const Patch& patch, const Patch::Block& block, const Picture& picture,
                  Bytes& out);

// Whether the bytes are exactly a code of each block in turn.
bool is_code_of(VoxelType type, const Patches& patches, ByteView code);
// Takes such bytes, and is quickest if 64 more follow them. It writes no pixel but the patches'.
void decode_patches(VoxelType type, const Patches& patches, ByteView code, const Image& image);

}  // namespace microtome::geometry
