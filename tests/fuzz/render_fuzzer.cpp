// Feeds a 3-D view's client any bytes as a piece, and its node any bytes as a request. Random bytes are
// seldom nearly right, so they are laid over a sound piece or request. The first byte picks which.
#include "render/stage.h"
#include "render/view.h"

namespace microtome::render {
namespace {

// Long enough that a cube has two extents.
const ScanInfo kScan{.volume = {.dims = {3000, 4, 4}, .type = VoxelType::uint8}, .levels = 2};

Stage& stage() {
  static Stage stage = [] {
    Bytes voxels;
    while (voxels.size() < Box{.size = kScan.volume.dims}.voxels())
      voxels.put<std::uint8_t>(voxels.size() * 37);
    return Stage(geometry::shape_of(kScan), std::move(voxels));
  }();
  return stage;
}

RenderRequest sound_request(std::uint32_t kind) {
  const View view{.look = {.curve = {{0}, {255, 0.5}}, .maximum = kind % 2 == 1},
                  .from = {0.3, -1, 0.2},
                  .width = 24,
                  .height = 2,
                  .centre = Vec3{31, 2, 2},
                  .pixel = kind / 2 % 2 == 0 ? 0.4 : 1.0};
  return resolve(kScan, view).value();
}

void overwrite(ByteReader& changes, std::span<std::byte> bytes) {
  while (!changes.done()) {
    const std::size_t at = changes.get<std::uint16_t>() % bytes.size();
    bytes[at] = changes.get<std::byte>();
  }
}

void add(const Scene& scene, const Cells& first, ByteView piece) {
  const std::vector<std::byte> exact(piece.begin(), piece.end());
  Picture picture(scene);
  const Cells owed = picture.owed(0);
  if (!picture.add(0, exact)) return MT_CHECK(picture.owed(0) == owed && picture.awaited() == 0);
  // The rest of the cube makes it fold what it took.
  if (!(owed - first).empty())
    MT_CHECK(picture.add(0, stage().piece(scene, picture.cubes()[0], owed - first).view()));
  if (!picture.whole()) return;
  std::vector<std::byte> image(scene.image_bytes());
  picture.finish(image);
}

void fuzz_piece(std::uint32_t kind, ByteReader& input) {
  const Scene scene = Scene::make(stage().shape, sound_request(kind)).value();
  const Box cube = scene.cubes()[0];
  const Cells cells = kind / 4 == 0 ? Cells::all(cube) : Cells({.size = {1, 1, 1}});
  add(scene, cells, input.rest());
  static std::array<Bytes, 8> sound;
  if (sound[kind].empty()) sound[kind] = stage().piece(scene, cube, cells);
  Bytes piece(sound[kind].view());
  for (int more = input.get<std::uint8_t>() / 64; more > 0; --more) piece.put(input.get<std::uint8_t>());
  overwrite(input, piece.span());
  add(scene, cells, piece.view());
}

void fuzz_request(std::uint32_t kind, ByteReader& input) {
  RenderRequest request = sound_request(kind);
  overwrite(input, std::as_writable_bytes(std::span(&request, 1)));
  const Result<Scene> scene = Scene::make(stage().shape, request);
  if (scene && scene->image_bytes() < 4096 && scene->cubes().size() < 3) stage().image(*scene);
}

}  // namespace
}  // namespace microtome::render

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  microtome::ByteReader input(std::as_bytes(std::span(data, size)));
  const std::uint32_t kind = input.get<std::uint8_t>();
  (kind < 240 ? microtome::render::fuzz_piece : microtome::render::fuzz_request)(kind % 8, input);
  return 0;
}
