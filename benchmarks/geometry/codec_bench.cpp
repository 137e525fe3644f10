// How well and how quickly blobs and tiles are coded, on the phantom or on a raw file.
#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>

#include "common.h"
#include "geometry/bricks.h"
#include "geometry/cut.h"
#include "geometry/extent.h"
#include "geometry/levels.h"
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

void size_tiles(const Shape& shape, ByteView pool) {
  std::mt19937 random(1);
  double raw = 0;
  Bytes tiles;
  for (int turn = 0; turn < 50; ++turn) {
    SliceRequest request{.width = 1024, .height = 1024};
    turn_at_random(request, random);
    centre_on(request, {shape.dims[0] / 2.0, shape.dims[1] / 2.0, shape.dims[2] / 2.0});
    const Cut cut = Cut::make(shape, request).value();
    std::vector<ExtentView> extents;
    for (const ExtentId id : cut.plan()) extents.push_back({id, &pool[id * kSlotBytes]});
    const std::size_t start = tiles.size();
    cut.cut_tiles(extents, tiles);
    tiles.spare(64);
    Bytes image(cut.image_bytes());
    Canvas canvas(cut, image.span());
    for (ByteReader reader(tiles.view().subspan(start)); !reader.done();) {
      const auto header = reader.get<TileHeader>();
      MT_CHECK(canvas.merge(header.extent, reader.take(header.bytes)));
    }
    MT_CHECK(canvas.finish());
    raw += static_cast<double>(canvas.inside_pixels() * voxel_bytes(shape.type));
  }
  fmt::print("oblique tiles, with headers, are {:.2f} times smaller than their pixels\n",
             raw / static_cast<double>(tiles.size()));
}

int run(int argc, char** argv) {
  std::string file;
  std::string type = "uint16";
  Dims dims{838, 838, 218};
  std::int64_t target = 0;
  CLI::App app("Times and sizes the blob and tile codes.");
  app.add_option("file", file, "Raw voxels; the phantom by default")->check(CLI::ExistingFile);
  app.add_option("--dims", dims)->delimiter(',');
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
  size_tiles(shape, pool.span());
  return 0;
}

}  // namespace
}  // namespace microtome::benchmarks

int main(int argc, char** argv) { return microtome::benchmarks::run(argc, argv); }
