// A tile's shape: one run of pixels in each of a range of rows. The node and the client both derive it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "geometry/plane.h"
#include "geometry/scratch.h"
#include "geometry/work.h"

namespace microtome::geometry {

// The order of a tile's values. In `snake`, every second row runs backwards, so that each value
// follows a neighbour and codes in fewer bits.
enum class Order : std::uint8_t { raster, snake };

struct Spans {
  // Becomes exactly the pixels of plane k, within `window`'s rows, whose samples lie in the region.
  void find(const Plane& plane, const Region& region, std::int32_t k, Range window);
  void find(const Plane& plane, const Region& region, std::int32_t k) {
    find(plane, region, k, plane.rows_in(region, k));
  }

  // Becomes, in each row, the run from the first pixel of any layer to the last. Their pixels lie in
  // `window`'s rows.
  void cover(std::span<const Spans> layers, Range window);

  // Moves the pixels right and down. Empty rows start at column 0.
  void move(std::int32_t right, std::int32_t down);

  // Copies some rows' words to `out`, which is where column 0 of the first would be, and returns where the next
  // row's begin. It may read kSpill words more, and write so many after each row, even an empty one.
  static constexpr std::int32_t kSpill = 32;
  const std::uint16_t* spill(Range some, const std::uint16_t* words, std::uint16_t* out,
                             std::ptrdiff_t pitch) const;

  // Each pixel as i + (j << 16). The last is repeated to fill two vectors.
  const std::uint32_t* list(Order order, Scratch<std::uint32_t>& out) const;

  // Row top + r holds the columns from begin[r] up to end[r], which is never less.
  std::int32_t top = 0;
  std::int32_t rows = 0;
  std::uint32_t pixels = 0;
  Scratch<std::int32_t> begin;
  Scratch<std::int32_t> end;
};

// Makes `rows` hold every row of plane k that has a sample in the region, as separate ranges from the top
// down, and returns the work. Where far fewer columns than rows cross the region, it lists no other row.
Work find_rows(const Plane& plane, const Region& region, std::int32_t k, std::vector<Range>& rows);

// An image that tiles are pasted into.
struct Image {
  std::span<std::byte> bytes;
  std::size_t pixel_bytes = 0;
  std::size_t row_bytes = 0;

  [[nodiscard]] std::byte* at(std::size_t i, std::size_t j) const {
    return bytes.data() + (j * row_bytes) + (i * pixel_bytes);
  }
  // Starts to fetch the cache lines that `paste` will write.
  void prefetch(const Spans& spans) const;
  // `values` is in a Scratch. Only 16-bit pixels may be in snake order.
  void paste(const Spans& spans, Order order, const void* values) const;
};

}  // namespace microtome::geometry
