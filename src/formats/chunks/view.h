// Three axes of an array of chunks, read as a volume.
#pragma once

#include "formats/chunks/array.h"
#include "formats/reader.h"

namespace microtome::formats::chunks {

struct View {
  Array array;
  // The array's axes for x, y, z and the three colours of rgb8. Absent if it has no such axis.
  std::array<std::optional<std::size_t>, 4> axes;
  Shape corner;  // The first value to read: the chosen time point and channel, and zero elsewhere.

  // The grid coordinates of the first and last chunks that hold part of the box.
  [[nodiscard]] std::pair<Shape, Shape> chunks_of(const Box& box) const;
  // A chunk's size in a volume of `dims`.
  [[nodiscard]] Dims chunk_dims(const Dims& dims) const;
};

// Reads any box, and keeps decoded chunks for the next within `memory_bytes`. The function is thread-safe.
Result<ReadBox> box_reader(const Opening& opening, View view, std::size_t memory_bytes);

// Whether the planes that one of ingest's boxes spans do not fit in memory, and blocks of so many rows let
// it be read without them.
bool is_wide_plane(const Opening& opening, const Reader& reader, std::uint32_t block_rows);

// Sets the reader's `access` and `read`, so that no chunk is decoded more than a few times.
Result<> read_view(const Opening& opening, View view, Reader& reader);

}  // namespace microtome::formats::chunks
