// How well and how quickly blobs, tiles and pieces are coded, on the phantom or on a raw file.
#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>

#include "base/cube_name.h"
#include "common.h"
#include "geometry/bricks.h"
#include "geometry/cut.h"
#include "geometry/extent.h"
#include "geometry/levels.h"
#include "geometry/piece.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::benchmarks {
namespace {

using namespace geometry;

constexpr int kTurns = 5;

// Prints the rate of `work`, which handles `bytes` of voxels, from its quickest turn.
template <class Work>
void report_rate(std::string_view name, std::size_t bytes, const Work& work) {
  double best_ns = 1e18;
  for (int turn = 0; turn < kTurns; ++turn) {
    double ns = 0;
    add_time(ns, work);
    best_ns = std::min(best_ns, ns);
  }
  fmt::print("{:28}{:7.2f} GB/s\n", name, static_cast<double>(bytes) / best_ns);
}

constexpr std::size_t kSlotBytes = kMaxPackedLines * kLineBytes;

// Leaves every extent decoded in `pool`.
void time_blobs(const Shape& shape, ByteView voxels, std::span<std::byte> pool) {
  const Grid grid = grid_of(shape, 0);
  std::vector<std::size_t> packed_bytes(grid.size());
  const Box whole{.size = shape.dims};
  std::vector<Bytes> blobs(grid.size());
  const auto for_each_extent = [&](const auto& work) {
    return [&] {
      for (ExtentId id = 0; id < grid.size(); ++id) work(id, grid.box(grid.cell(id)));
    };
  };
  report_rate("encode blobs", voxels.size(), for_each_extent([&](ExtentId id, const Box& box) {
                blobs[id].clear();
                encode_extent(shape.type, voxels, whole, box, blobs[id]);
              }));
  const std::size_t plain_bytes = grid.size() * extent_bytes(shape.type);
  report_rate("decode blobs for the kernel", plain_bytes, for_each_extent([&](ExtentId id, const Box&) {
                const ByteView packed = decode_extent(shape.type, blobs[id].view()).value();
                store_extent(packed, &pool[id * kSlotBytes]);
                packed_bytes[id] = packed.size();
              }));
  fmt::print(
      "in memory, extents are {:.2f} times smaller than their voxels\n",
      static_cast<double>(plain_bytes) / std::accumulate(packed_bytes.begin(), packed_bytes.end(), 0.0));
  Bytes copy(voxels.size());
  report_rate("decode blobs for export", voxels.size(), for_each_extent([&](ExtentId id, const Box& box) {
                MT_CHECK(copy_extent(shape.type, blobs[id].view(), box, copy.span(), whole));
              }));
  MT_CHECK(std::ranges::equal(copy.view(), voxels));
  report_rate("halve", voxels.size(), [&] {
    halve(shape.type, false, voxels, {.size = shape.dims}, {.size = shape.dims}, copy.span());
  });
  report_rate("halve labels", voxels.size(), [&] {
    halve(shape.type, true, voxels, {.size = shape.dims}, {.size = shape.dims}, copy.span());
  });
  double coded = 0;
  double held = 0;
  for_each_extent([&](ExtentId id, const Box& box) {
    coded += static_cast<double>(blobs[id].size());
    held += static_cast<double>(box.voxels() * voxel_bytes(shape.type));
  })();
  fmt::print("blobs are {:.2f} times smaller than their voxels, and {:.2f} than the scan\n", held / coded,
             static_cast<double>(voxels.size()) / coded);
}

struct Tally {
  double bytes = 0;
  double cut_ns = 0;
  double merge_ns = 0;
};

std::vector<ExtentView> views_of(std::span<const ExtentId> ids, ByteView pool) {
  std::vector<ExtentView> views;
  for (const ExtentId id : ids) views.push_back({id, &pool[id * kSlotBytes]});
  return views;
}

void add_tiles(const Cut& cut, ByteView pool, Canvas& canvas, Tally& tally) {
  static Bytes tiles;
  tiles.clear();
  add_time(tally.cut_ns, [&] { cut.cut_tiles(views_of(cut.plan(), pool), tiles); });
  tiles.spare(64);
  tally.bytes += static_cast<double>(tiles.size());
  add_time(tally.merge_ns, [&] { MT_CHECK(merge_tiles(canvas, tiles.view()) && canvas.finish()); });
}

void add_pieces(const Cut& cut, ByteView pool, Canvas& canvas, Tally& tally) {
  if (!has_pieces(cut.plane())) return add_tiles(cut, pool, canvas, tally);
  static Bytes pieces;
  pieces.clear();
  std::vector<std::pair<Box, std::size_t>> ends;
  add_time(tally.cut_ns, [&] {
    for (const CrossedCube& crossed : crossed_cubes(cut.plane(), cut.division())) {
      const Cells cells = Cells::all(crossed.cube);
      const auto views = views_of(crossed_extents(cut.plane(), crossed.cube, cells), pool);
      MT_CHECK(cut_piece(cut.plane(), crossed.cube, cells, views, pieces));
      ends.emplace_back(crossed.cube, pieces.size());
    }
  });
  pieces.spare(64);
  // A piece needs a header like a tile's.
  tally.bytes += static_cast<double>(pieces.size() + (ends.size() * sizeof(TileHeader)));
  add_time(tally.merge_ns, [&] {
    for (std::size_t start = 0; const auto& [cube, end] : ends) {
      const ExtentId name = cube_from(cut.plane().grid.id(cube.start));
      MT_CHECK(canvas.merge(name, pieces.view().subspan(start, end - start)));
      start = end;
    }
    MT_CHECK(canvas.finish());
  });
}

// Cuts square pixels of the finest spacing, as tiles and as pieces, and checks that both give one image.
// Without `turn`'s vectors, the planes have random orientations.
void compare_cuts(std::string_view view, const std::optional<std::array<Vec3, 2>>& turn, const Shape& shape,
                  const Vec3& spacing, ByteView pool) {
  constexpr std::array kSides = std::to_array<std::uint8_t>({1, 2, 4, kMaxCubeSide});
  std::mt19937 random(1);
  std::uniform_real_distribution<double> middle(0.3, 0.7);
  double raw = 0;
  Tally tiles;
  std::array<Tally, kSides.size()> pieces;
  for (int count = 0; count < 50; ++count) {
    SliceRequest request{.width = 1024, .height = 1024};
    turn_at_random(request, random);
    if (turn) std::tie(request.u, request.v) = std::pair((*turn)[0], (*turn)[1]);
    Vec3 centre{};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      request.u[axis] *= std::ranges::min(spacing) / spacing[axis];
      request.v[axis] *= std::ranges::min(spacing) / spacing[axis];
      centre[axis] = shape.dims[axis] * middle(random);
    }
    centre_on(request, centre);
    const Cut cut = Cut::make(shape, request).value();
    static std::array<std::vector<std::byte>, 2> images;
    for (auto& image : images) image.assign(cut.image_bytes(), std::byte{1});
    Canvas canvas(cut, images[0]);
    add_tiles(cut, pool, canvas, tiles);
    raw += static_cast<double>(canvas.inside_pixels() * voxel_bytes(shape.type));
    for (std::size_t index = 0; index < kSides.size(); ++index) {
      std::ranges::fill(images[1], std::byte{2});
      const Cut divided = cut.divided({kSides.at(index)});
      Canvas other(divided, images[1]);
      add_pieces(divided, pool, other, pieces.at(index));
      MT_CHECK(images[0] == images[1]);
    }
  }
  fmt::print("{:9}{:7.2f}", view, raw / tiles.bytes);
  for (const Tally& tally : pieces) {
    fmt::print("{:9.2f}{:5.2f}{:5.2f}", tally.bytes / tiles.bytes, tally.cut_ns / tiles.cut_ns,
               tally.merge_ns / tiles.merge_ns);
  }
  fmt::print("\n");
}

int run(int argc, char** argv) {
  std::string file;
  std::string type = "uint16";
  Dims dims{838, 838, 218};
  Vec3 spacing{1, 1, 1};
  std::int64_t target = 0;
  CLI::App app("Times and sizes the codes of blobs, tiles and pieces.");
  app.add_option("file", file, "Raw voxels; the phantom by default")->check(CLI::ExistingFile);
  app.add_option("--dims", dims)->delimiter(',');
  app.add_option("--spacing", spacing)->delimiter(',');
  app.add_option("--type", type)
      ->check(CLI::IsMember({"uint8", "int16", "uint16", "float32", "rgb8"}))
      ->needs("file");
  app.add_option("--target", target, "best, avx2 or sse4")->transform(CLI::CheckedTransformer(kTargets));
  CLI11_PARSE(app, argc, argv);
  hwy::SetSupportedTargetsForTest(target);

  const Shape shape{dims, parse_type(type).value()};
  MT_CHECK(check_shape(shape));
  Bytes voxels(Box{.size = dims}.voxels() * voxel_bytes(shape.type));
  if (file.empty()) {
    report_rate("make the phantom", voxels.size(),
                [&] { reference::fill_phantom(1, {.size = dims}, voxels.span()); });
    SliceRequest peak{.u = {0.8, 0.6, 0}, .v = {0, 0.28, 0.96}, .width = 2560, .height = 2048};
    report_rate("reference slice of it", 2 * std::size_t{peak.width} * peak.height,
                [&] { reference::phantom_slice_crc32(1, {4000, 4000, 4000}, peak); });
  } else if (!std::ifstream(file, std::ios::binary)
                  .read(reinterpret_cast<char*>(voxels.data()), std::ssize(voxels))) {
    fmt::print(stderr, "{} is shorter than --dims and --type say\n", file);
    return 2;
  }
  const HugePages pool(extent_count(shape) * kSlotBytes);
  time_blobs(shape, voxels.view(), pool.span());
  fmt::print(
      "pixels over tiles' bytes; then pieces' bytes, cut and merge over tiles', for cubes of 1, 2, 4 and "
      "12\n");
  compare_cuts("oblique", {}, shape, spacing, pool.span());
  compare_cuts("axial", {{{{1, 0, 0}, {0, 1, 0}}}}, shape, spacing, pool.span());
  compare_cuts("coronal", {{{{1, 0, 0}, {0, 0, -1}}}}, shape, spacing, pool.span());
  compare_cuts("sagittal", {{{{0, 1, 0}, {0, 0, -1}}}}, shape, spacing, pool.span());
  return 0;
}

}  // namespace
}  // namespace microtome::benchmarks

int main(int argc, char** argv) { return microtome::benchmarks::run(argc, argv); }
