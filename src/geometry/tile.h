// What a tile holds. Its form and its pixels follow from the request, so its bytes are only values.
#pragma once

#include <cstdint>
#include <vector>

#include "geometry/channels.h"
#include "geometry/spans.h"

namespace microtome::geometry {

inline constexpr std::size_t kMaxSlabTileSamples = 8 * kExtentVoxels;
// A slab's extent is sent whole if one of its planes crosses it in more rows.
inline constexpr std::size_t kMaxLayerRows = 256;

enum class TileForm : std::uint8_t {
  empty,     // No bytes: the extent owns no sample.
  values,    // A slice's pixels: the code of each channel.
  partials,  // A slab's partial results.
  extent,    // The extent's blob, which the client cuts. This bounds a tile's size, and a node's work on it.
};

// Of a slice's or a reformat's tile.
constexpr TileForm form_of_samples(std::size_t samples) {
  if (samples == 0) return TileForm::empty;
  return samples > kExtentVoxels ? TileForm::extent : TileForm::values;
}

class TileShape {
 public:
  // Becomes the shape of the extent's tile. Safe for any number.
  void find(const Plane& plane, ExtentId extent);

  TileForm form = TileForm::empty;
  Dims cell{};
  Region region;
  Work work = 0;  // What finding it took.
  // In `values` and `partials` tiles: how many samples the extent owns, and in each row the run from the
  // first pixel that has one to the last.
  std::uint32_t samples = 0;
  Spans spans;

  // In a `partials` tile: the planes that cut the extent, and the pixels of each.
  Range planes;
  std::vector<Spans> layers;

 private:
  TileForm find_layers(const Plane& plane);
};

constexpr Order tile_order(VoxelType type) { return voxel_bytes(type) == 2 ? Order::snake : Order::raster; }

// The decoder is quicker if it may read this many bytes past a tile.
inline constexpr std::size_t kTileSlackBytes = 64;

// A copy that has that slack.
Bytes copy_tile(ByteView tile);

// A `values` tile. Decoding returns how many bytes it needed, as decode_words does.
void encode_values(VoxelType type, const Channels& values, std::size_t count, Bytes& out);
std::size_t decode_values(VoxelType type, ByteView code, std::size_t count, Channels& values);

// Pastes the values of each piece in turn, and returns how many there were. `packed` is working memory.
std::size_t paste_values(VoxelType type, const Channels& values, std::span<const Spans> pieces,
                         Scratch<std::byte>& packed, const Image& image);

// Writes one value to the pixels that no tile has.
class Filler {
 public:
  Filler(const Image& image, std::uint64_t value);

  void run(std::size_t j, std::size_t begin, std::size_t end) const;
  // In the rows that `inside` has.
  void outside(const Spans& inside) const;

 private:
  Image image_;
  Bytes row_;
};

}  // namespace microtome::geometry
