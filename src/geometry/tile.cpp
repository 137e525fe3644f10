#include "geometry/tile.h"

#include <algorithm>
#include <cstring>

#include "geometry/partials.h"
#include "geometry/plan.h"
#include "geometry/words.h"

namespace microtome::geometry {

void TileShape::find(const Plane& plane, ExtentId extent) {
  form = TileForm::empty;
  samples = 0;
  work = kVisitWork;
  if (!plane.grid.holds(extent)) return;
  cell = plane.grid.cell(extent);
  region = plane.owned_region(cell);
  if (plane.slab != SlabMode::none) {
    form = find_layers(plane);
    return;
  }
  spans.find(plane, region, 0);
  work += spans.rows * row_work(plane);
  samples = spans.pixels;
  form = form_of_samples(samples);
}

TileForm TileShape::find_layers(const Plane& plane) {
  planes = plane.planes_in(region);
  if (planes.empty()) return TileForm::empty;
  layers.resize(std::max<std::size_t>(layers.size(), planes.end - planes.begin));
  Range rows{plane.height, 0};
  for (std::int32_t k = planes.begin; k < planes.end; ++k) {
    const Range window = plane.rows_in(region, k);
    // The plan of several planes is exact, so their extents need no search for a sample.
    if (window.size() > kMaxLayerRows)
      return plane.planes > 1 || owns_sample(plane, cell, work) ? TileForm::extent : TileForm::empty;
    work += rows_work(plane, window);
    Spans& layer = layers[k - planes.begin];
    layer.find(plane, region, k, window);
    if (layer.pixels == 0) continue;
    samples += layer.pixels;
    if (samples > kMaxSlabTileSamples) return TileForm::extent;
    rows = {std::min(rows.begin, window.begin), std::max(rows.end, window.end)};
  }
  if (samples == 0) return TileForm::empty;
  work += rows.size();
  spans.cover(std::span(layers).first(planes.end - planes.begin), rows);
  return spans.pixels * Partials::bytes_each(plane) > extent_bytes(plane.type) ? TileForm::extent
                                                                               : TileForm::partials;
}

Bytes copy_tile(ByteView tile) {
  Bytes copy;
  copy.spare(tile.size() + kTileSlackBytes);
  copy.append(tile);
  return copy;
}

void encode_values(VoxelType type, const Channels& values, std::size_t count, Bytes& out) {
  for (std::size_t channel = 0; channel < channel_count(type); ++channel)
    encode_words(values[channel], count, Predictor::left, is_narrow(type), out);
}

std::size_t decode_values(VoxelType type, ByteView code, std::size_t count, Channels& values) {
  values.reserve(type, count);
  std::size_t used = 0;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel)
    used = decode_words(code, used, count, Predictor::left, values[channel]);
  return used;
}

std::size_t paste_values(VoxelType type, const Channels& values, std::span<const Spans> pieces,
                         Scratch<std::byte>& packed, const Image& image) {
  std::size_t count = 0;
  for (const Spans& spans : pieces) count += spans.pixels;
  const auto* pixels = reinterpret_cast<const std::byte*>(values[0]);
  if (tile_order(type) == Order::raster) {
    join_voxels(type, values, count, packed.reserve(count * image.pixel_bytes));
    pixels = packed.data();
  }
  for (const Spans& spans : pieces) {
    image.paste(spans, tile_order(type), pixels);
    pixels += spans.pixels * image.pixel_bytes;
  }
  return count;
}

Filler::Filler(const Image& image, std::uint64_t value) : image_(image), row_(image.row_bytes) {
  std::memcpy(row_.data(), &value, image.pixel_bytes);
  for (std::size_t done = image.pixel_bytes; done < row_.size(); done *= 2)
    std::memcpy(row_.data() + done, row_.data(), std::min(done, row_.size() - done));
}

void Filler::run(std::size_t j, std::size_t begin, std::size_t end) const {
  if (begin < end) std::memcpy(image_.at(begin, j), row_.data(), (end - begin) * image_.pixel_bytes);
}

void Filler::outside(const Spans& inside) const {
  const std::size_t width = image_.row_bytes / image_.pixel_bytes;
  for (std::int32_t r = 0; r < inside.rows; ++r) {
    run(inside.top + r, 0, inside.begin[r]);
    run(inside.top + r, inside.end[r], width);
  }
}

}  // namespace microtome::geometry
