// Renders a raw int16 scan in one thread, as nodes and a client would. peers.py drives it.
//
//   render_bench FILE.raw NX NY NZ SX SY SZ [best|avx2|sse4]
//
// Each line of its input is: PRESET FROM_X FROM_Y FROM_Z SIDE PIXEL STEP LEVEL PARTS OUT.rgba
// It answers with a line of JSON. PARTS is 0 to ask for one cube at a time and skip the hidden ones, 1 to ask
// for all at once, and more to divide each cube's cells among that many nodes.
#include <fmt/ranges.h>

#include <fstream>
#include <iostream>

#include "../geometry/common.h"
#include "geometry/bricks.h"
#include "geometry/extent.h"
#include "render/caster.h"
#include "render/picture.h"
#include "render/view.h"

namespace microtome::render {
namespace {

using benchmarks::add_time;

struct Counts {
  double node_ns = 0;
  double fold_ns = 0;
  double warp_ns = 0;
  double peaks_ns = 0;
  std::size_t cubes = 0;
  std::size_t extents = 0;
  std::size_t samples = 0;
  std::size_t bytes = 0;
};

// Level 0, as it would be in the nodes' caches.
class Scan {
 public:
  Scan(const std::string& path, const Volume& volume)
      : info{.volume = volume, .levels = 4},
        grid_(geometry::grid_of(geometry::shape_of(info), 0)),
        memory_(grid_.size() * geometry::kMaxPackedLines * geometry::kLineBytes / 2) {
    Bytes dense(2 * Box{.size = volume.dims}.voxels());
    MT_CHECK(std::ifstream(path).read(reinterpret_cast<char*>(dense.data()), dense.size()).good());
    std::byte* next = memory_.span().data();
    for (ExtentId id = 0; id < grid_.size(); ++id) {
      const Box box = grid_.box(grid_.cell(id));
      Bytes blob;
      geometry::encode_extent(volume.type, dense.view(), {.size = volume.dims}, box, blob);
      const ByteView packed = geometry::decode_extent(volume.type, blob.view()).value();
      add_time(bounds_ns, [&] { bounds_.push_back(bounds_of(volume.type, packed.data(), box.size)); });
      geometry::store_extent(packed, next);
      extents_.push_back(std::exchange(next, next + packed.size()));
    }
    bounds_ns /= grid_.size();
  }

  void cast(const Scene& scene, const Box& cube, const Cells& cells, Counts& counts, Bytes& piece) {
    if (scene.needs_peaks()) {
      const Peaks& peaks = peaks_of(scene, cube, counts);
      return add_time(counts.node_ns, [&] { MT_CHECK(cast_peaks(scene, cube, peaks, piece)); });
    }
    MT_CHECK(scene.request().level == 0);
    add_time(counts.node_ns, [&] {
      Caster caster(scene, cube, cells);
      while (const auto extent = caster.next()) {
        if (caster.skip(bounds_[*extent])) continue;
        counts.samples += caster.cast(extents_[*extent]);
        ++counts.extents;
      }
      caster.finish(piece);
    });
  }

  const ScanInfo info;
  double bounds_ns = 0;

 private:
  const Peaks& peaks_of(const Scene& scene, const Box& cube, Counts& counts) {
    Peaks& peaks = peaks_[{scene.request().level, cube.start}];
    if (!peaks.parts.empty()) return peaks;
    add_time(counts.peaks_ns, [&] {
      PeakFinder finder(scene, cube);
      for (std::uint32_t index = 0; index < cube.voxels(); ++index) {
        const ExtentId id = grid_.id(cube.start) + grid_.id(geometry::Grid{.counts = cube.size}.cell(index));
        finder.add(id, extents_[id]);
      }
      peaks = finder.finish();
    });
    return peaks;
  }

  geometry::Grid grid_;
  benchmarks::HugePages memory_;
  std::vector<const std::byte*> extents_;
  std::vector<Bounds> bounds_;
  std::map<std::pair<std::uint32_t, Dims>, Peaks> peaks_;
};

std::vector<Cells> divide(const Box& cube, std::size_t parts) {
  if (parts <= 1) return {Cells::all(cube)};
  std::vector<Cells> sets(parts);
  std::mt19937 random(cube.voxels());
  for (std::uint32_t index = 0; index < cube.voxels(); ++index)
    sets[random() % parts] |= Cells({geometry::Grid{.counts = cube.size}.cell(index), {1, 1, 1}});
  std::erase(sets, Cells());
  return sets;
}

void draw(Scan& scan, const View& view, std::size_t parts, const std::string& path) {
  const RenderRequest request = resolve(scan.info, view).value();
  const Scene scene = Scene::make(geometry::shape_of(scan.info), request).value();
  std::vector<std::byte> image(scene.image_bytes());
  Counts counts;
  std::optional<Picture> picture;
  add_time(counts.fold_ns, [&] { picture.emplace(scene); });
  Bytes piece;
  for (std::size_t cube = 0; cube < picture->cubes().size(); ++cube) {
    if (parts == 0 && picture->owed(cube).empty()) continue;
    ++counts.cubes;
    for (const Cells& cells : divide(picture->cubes()[cube], parts)) {
      piece.clear();
      scan.cast(scene, picture->cubes()[cube], cells, counts, piece);
      counts.bytes += piece.size();
      add_time(counts.fold_ns, [&] { MT_CHECK(picture->add(cube, piece.view())); });
    }
  }
  add_time(counts.warp_ns, [&] { picture->finish(image); });
  std::ofstream(path).write(reinterpret_cast<const char*>(image.data()), image.size());

  const double rays_a_pixel =
      std::abs(static_cast<double>((request.u[0] * request.v[1]) - (request.u[1] * request.v[0]))) / 0x1p32;
  std::vector<std::array<double, 5>> curve;
  for (const auto& [value, opacity, colour] : view.look.curve)
    curve.push_back({value, opacity, colour[0], colour[1], colour[2]});
  fmt::print(
      R"({{"node_ms": {:.1f}, "fold_ms": {:.1f}, "warp_ms": {:.1f}, "peaks_ms": {:.1f}, "bounds_us": {:.1f}, )"
      R"("cubes": {}, "extents": {}, "samples": {}, "bytes": {}, "rays_a_pixel": {:.2f}, "step": {}, )"
      R"("nearest": {}, "curve": {}}})"
      "\n",
      counts.node_ns / 1e6, counts.fold_ns / 1e6, counts.warp_ns / 1e6, counts.peaks_ns / 1e6,
      scan.bounds_ns / 1e3, counts.cubes, counts.extents, counts.samples, counts.bytes, rays_a_pixel,
      request.step, scene.nearest(), curve);
  std::fflush(stdout);
}

}  // namespace
}  // namespace microtome::render

int main(int count, char** words) {
  using namespace microtome;
  MT_CHECK(count == 8 || count == 9);
  if (count == 9) hwy::SetSupportedTargetsForTest(benchmarks::kTargets.at(words[8]));
  Volume volume{.type = VoxelType::int16, .spacing_mm = Vec3{}, .unit = "HU"};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    volume.dims[axis] = std::stoul(words[2 + axis]);
    (*volume.spacing_mm)[axis] = std::stod(words[5 + axis]);
  }
  render::Scan scan(words[1], volume);
  render::View view{.pixel = 1, .level = 0};
  std::string preset;
  std::string path;
  std::size_t parts = 0;
  while (std::cin >> preset >> view.from[0] >> view.from[1] >> view.from[2] >> view.width >> *view.pixel >>
         view.step >> *view.level >> parts >> path) {
    view.height = view.width;
    view.look = render::preset(preset, volume).value();
    render::draw(scan, view, parts, path);
  }
}
