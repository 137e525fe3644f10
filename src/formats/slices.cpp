#include "formats/slices.h"

#include "formats/chunks/view.h"

namespace microtome::formats {
namespace {

// Each piece of a slice costs an opening of its file.
constexpr std::size_t kPieceBytes = 512 * kKiB;

}  // namespace

Result<> read_slices(const Opening& opening, Reader& reader, SliceDecoder slices) {
  const Dims& dims = reader.volume.dims;
  const Dims plane{dims[0], dims[1], 1};
  const std::size_t width = sample_bytes(reader.sample);
  const Dims block{std::min(slices.block[0], dims[0]), std::min(slices.block[1], dims[1]), 1};
  const Dims piece = grown(block, plane, kPieceBytes / width);
  const auto scratch_for = [&](const Dims& size) {
    return slices.scratch_bytes + (slices.pixel_scratch_bytes * Box{{}, size}.voxels());
  };
  if (!chunks::is_wide_plane(opening, reader, piece[1])) {
    return read_by_planes(opening, reader, scratch_for(plane),
                          [plane, decode = slices.decode](std::uint32_t z, std::span<std::byte> voxels) {
                            return decode({{0, 0, z}, plane}, voxels);
                          });
  }
  chunks::Array array{.folder = opening.path,
                      .shape = {dims.begin(), dims.end()},
                      .chunk = {piece.begin(), piece.end()},
                      .sample = reader.sample,
                      .scratch_bytes = scratch_for(piece)};
  MT_TRY(naming(opening.path, array.set_order(chunks::fortran_order(3))));
  array.read_chunk = [array, width, decode = std::move(slices.decode)](const chunks::Shape& position,
                                                                       Bytes room) -> Result<Bytes> {
    const chunks::Shape size = array.size_at(position);
    Box box;
    for (std::size_t i = 0; i < 3; ++i) {
      box.start[i] = position[i] * array.chunk[i];
      box.size[i] = size[i];
    }
    room.resize(box.voxels() * width);
    MT_TRY(decode(box, room.span()));
    return array.padded(size, std::move(room));
  };
  return chunks::read_view(opening, {std::move(array), {0, 1, 2}, chunks::Shape(3)}, reader);
}

}  // namespace microtome::formats
