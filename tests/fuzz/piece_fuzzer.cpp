// Feeds any bytes to the merge of pieces. The first byte picks the voxel type and the plane. Random bytes
// seldom have a piece's exact length, so they are also laid over a sound piece of that plane.
#include <algorithm>

#include "base/cube_name.h"
#include "geometry/extent.h"
#include "geometry/piece.h"

namespace microtome::geometry {
namespace {

Bytes sound_piece(const Plane& plane, const Box& cube, bool with_hole) {
  const Cells cells = Cells::all(cube) - (with_hole ? Cells({{1, 1, 0}, {1, 1, 1}}) : Cells());
  const Box voxel{.size = {1, 1, 1}};
  Bytes blob;
  encode_extent(plane.type, bytes_of("same").first(voxel_bytes(plane.type)), voxel, voxel, blob);
  const std::byte* const voxels = decode_extent(plane.type, blob.view())->data();
  std::vector<ExtentView> extents;
  for (const ExtentId id : crossed_extents(plane, cube, cells)) extents.push_back({id, voxels});
  Bytes piece;
  MT_CHECK(cut_piece(plane, cube, cells, extents, piece));
  return piece;
}

// Returns whether the piece was taken.
bool merge(const Cut& cut, ByteView piece) {
  std::vector<std::byte> padded(piece.size() + 64);
  std::ranges::copy(piece, padded.begin());
  std::vector<std::byte> image(cut.image_bytes());
  Canvas canvas(cut, image);
  if (canvas.merge(cube_from(0), ByteView(padded).first(piece.size()))) return true;
  MT_CHECK(image == std::vector<std::byte>(image.size()));
  return false;
}

void fuzz(ByteView input) {
  ByteReader reader(input);
  const std::uint32_t kind = reader.get<std::uint8_t>();
  const double tilt = (kind / 6 % 7) * 0.15;
  const Cut cut = Cut::make({{100, 70, 40}, static_cast<VoxelType>(kind % 6)}, {.origin = {9, -9, 3},
                                                                                .u = {0.9, tilt, 0.1},
                                                                                .v = {-tilt, 0.8, tilt},
                                                                                .width = 77 + (kind / 42),
                                                                                .height = 80})
                      ->divided({kMaxCubeSide});
  const Box cube = cut.division().cube_at(cut.plane().grid, {});
  merge(cut, reader.rest());
  static std::array<Bytes, 256> sound;
  if (sound[kind].empty()) {
    sound[kind] = sound_piece(cut.plane(), cube, kind >= 128);
    MT_CHECK(merge(cut, sound[kind].view()));
  }
  Bytes piece(sound[kind].view());
  const std::size_t length = piece.size() + reader.get<std::uint8_t>();
  while (piece.size() < length) piece.put(reader.get<std::uint8_t>());
  while (!reader.done()) {
    const std::size_t at = reader.get<std::uint16_t>() % length;
    piece.data()[at] = reader.get<std::byte>();
  }
  merge(cut, piece.view());
}

}  // namespace
}  // namespace microtome::geometry

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  microtome::geometry::fuzz(std::as_bytes(std::span(data, size)));
  return 0;
}
