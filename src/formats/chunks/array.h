// An array that is stored in chunks, as by Zarr, N5 and Neuroglancer, or in the tiles of a stack of slices.
#pragma once

#include <functional>
#include <vector>

#include "base/json.h"
#include "formats/input.h"
#include "formats/sample.h"

namespace microtome::formats::chunks {

using Shape = std::vector<std::uint64_t>;
using ChunkVisitor = std::function<Result<>(const Shape& position)>;

// A chunk's position is in the grid of chunks. The functions are thread-safe.
struct Array {
  Path folder;
  Shape shape;
  Shape chunk;  // The unit of decoding.
  Shape chunk_strides;
  Sample sample = Sample::uint8;
  long double fill = 0;                 // Unlike a double, it holds every 64-bit integer.
  std::vector<std::string> axis_names;  // Empty if not given.
  std::size_t scratch_bytes = 0;        // What decoding a chunk takes, beyond twice its size.

  // The chunk at its full size and little-endian, in the memory of `room` if it can. Empty if it is absent.
  std::function<Result<Bytes>(const Shape& position, Bytes room)> read_chunk;
  // Starts to fetch it from a server, with InputFile::will_read. It may be unset.
  std::function<Result<>(const Shape& position)> fetch_chunk;
  // These two are needed only to judge absent chunks.
  std::function<Result<bool>(const Shape& position)> has_chunk;
  // Visits each chunk that exists once, in any order, and takes time only for those.
  std::function<Result<>(const ChunkVisitor&)> for_each_chunk;

  [[nodiscard]] double values() const;
  [[nodiscard]] std::size_t chunk_bytes() const;
  // The part of a chunk that lies within the array.
  [[nodiscard]] Shape size_at(const Shape& position) const;

  // Checks the chunks' size, and sets their strides. `order` lists the axes, slowest first.
  Result<> set_order(const Shape& order);
  // Gives its full size to a chunk that was stored with only `stored` values along each axis, the first
  // fastest.
  [[nodiscard]] Bytes padded(const Shape& stored, Bytes values) const;
};

double product(const Shape& shape);
Shape c_order(std::size_t axes);
Shape fortran_order(std::size_t axes);

// The errors of these two do not name the file.
Result<Shape> shape_of(const Json& list);
Result<Sample> sample_named(const std::string& type);  // Such as "uint16".

// Fails as `not_found` if there is no such file.
Result<Json> read_metadata(const Path& file);

// Visits the files at any depth, by their paths from the folder. Refuses a link to nothing.
Result<> for_each_file(const Path& folder, const std::function<Result<>(std::string_view name)>& visit);

// False only if it is known not to be there. For optional metadata, a server's denial counts as that, and
// gives the volume a doubt.
bool may_exist(const Path& file);
// The same for a file of chunks, whose absence reads as blank. Here a denial is an error.
Result<bool> may_hold_chunks(const Path& file);
// Nothing if that is false.
Result<std::optional<InputFile>> open_chunks(const Path& file);
// Whether there is such a folder. On a server, only one of the `markers` in it shows that.
bool may_be_group(const Path& folder, std::initializer_list<const char*> markers);

}  // namespace microtome::formats::chunks
