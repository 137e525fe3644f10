// The CPU time to plan, cut and merge slices of many shapes, as tiles and as pieces, from extents in RAM and
// with no sockets. journal/runs/kernels.md has the method and the results.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <latch>
#include <thread>

#include "base/cube_name.h"
#include "common.h"
#include "geometry/bricks.h"
#include "geometry/cut.h"
#include "geometry/extent.h"
#include "geometry/lattice.h"
#include "geometry/piece.h"
#include "geometry/reformat.h"
#include "reference/phantom.h"

namespace microtome::benchmarks {
namespace {

using namespace geometry;

constexpr std::uint32_t kSide = 4600;  // Of the scan, so that a 4K slice is wholly inside.
constexpr std::size_t kNodes = 24;
constexpr std::size_t kBatch = 56;

// How a cube is divided among pieces.
enum class Parts : std::uint8_t {
  whole,
  late,     // One extent in 25 is still being read, so its column follows in a second piece.
  striped,  // Six holders of second copies have extents at random.
};

struct Case {
  std::string name;
  SliceRequest request{.width = 2560, .height = 2048};
  VoxelType type = VoxelType::uint16;
  bool noise = false;   // In place of the phantom. Types other than uint16 always have it.
  bool oblique = true;  // If not, the request's u and v stand.
  double step = 1;
  double offset = 0.37;      // Of the centre from an extent's corner, in voxels.
  std::uint32_t points = 0;  // If not 0, it is a curved reformat along a path of so many.
  Parts parts = Parts::whole;
};

std::vector<Case> all_cases() {
  const auto aligned = [](Vec3 u, Vec3 v) {
    return SliceRequest{.u = u, .v = v, .width = 2560, .height = 2048};
  };
  const auto slab = [](SlabMode mode) {
    return SliceRequest{.width = 1024, .height = 1024, .slab = mode, .samples = 32};
  };
  const SliceRequest axial_slab{
      .width = 1024, .height = 1024, .slab = SlabMode::max, .samples = 33, .w = {0, 0, 1}};
  return {{.name = "peak"},
          {.name = "late", .parts = Parts::late},
          {.name = "striped", .parts = Parts::striped},
          {.name = "axial", .oblique = false},
          {.name = "coronal", .request = aligned({1, 0, 0}, {0, 0, 1}), .oblique = false},
          {.name = "sagittal", .request = aligned({0, 1, 0}, {0, 0, 1}), .oblique = false},
          {.name = "seam", .oblique = false, .offset = 0},
          {.name = "lattice", .request = aligned({0, 1, 1}, {1, 0, 0}), .oblique = false, .offset = 0},
          {.name = "nearest", .request = {.width = 2560, .height = 2048, .interp = Interp::nearest}},
          {.name = "noise", .noise = true},
          {.name = "uint8", .type = VoxelType::uint8},
          {.name = "int16", .type = VoxelType::int16},
          {.name = "uint32", .type = VoxelType::uint32},
          {.name = "labels",
           .request = {.width = 2560, .height = 2048, .interp = Interp::nearest},
           .type = VoxelType::uint32},
          {.name = "rgb8", .type = VoxelType::rgb8},
          {.name = "float32", .type = VoxelType::float32},
          {.name = "512", .request = {.width = 512, .height = 512}},
          {.name = "1024", .request = {.width = 1024, .height = 1024}},
          {.name = "curve-512", .request = {.width = 512, .height = 512}, .points = 12},
          {.name = "curve-1024", .request = {.width = 1024, .height = 1024}, .points = 12},
          {.name = "curve-peak", .points = 12},
          {.name = "strip", .request = {.width = 128, .height = 2048}},
          {.name = "curve-strip", .request = {.width = 128, .height = 2048}, .points = 12},
          {.name = "curve-dense", .request = {.width = 128, .height = 2048}, .points = 1000},
          {.name = "curve-zoom-4", .step = 0.25, .points = 12},
          {.name = "4k", .request = {.width = 3840, .height = 2160}},
          {.name = "zoom-4", .step = 0.25},
          {.name = "zoom-100", .step = 0.01},
          {.name = "step-3", .request = {.width = 1024, .height = 1024}, .step = 3},
          {.name = "step-12", .request = {.width = 256, .height = 256}, .step = 12},
          {.name = "step-100", .request = {.width = 32, .height = 32}, .step = 100},
          {.name = "row", .request = {.width = 4096, .height = 1}},
          {.name = "column", .request = {.width = 1, .height = 4096}},
          {.name = "slab-max", .request = slab(SlabMode::max)},
          {.name = "slab-mean", .request = slab(SlabMode::mean)},
          {.name = "slab-axial",
           .request = {.width = 1024, .height = 1024, .slab = SlabMode::max, .samples = 32, .w = {0, 0, 1}},
           .oblique = false},
          {.name = "slab-voxels", .request = axial_slab, .oblique = false, .offset = 0},
          {.name = "window", .request = {.width = 1024, .height = 1024}, .oblique = false, .step = 0.45},
          {.name = "window-thick",
           .request = {.v = {0, 0, 0.2}, .width = 1024, .height = 1024},
           .oblique = false,
           .step = 0.5},
          {.name = "window-max", .request = axial_slab, .oblique = false, .step = 0.45, .offset = 0},
          {.name = "window-float-max",
           .request = axial_slab,
           .type = VoxelType::float32,
           .oblique = false,
           .step = 0.2,
           .offset = 0},
          {.name = "slab-float-mean", .request = slab(SlabMode::mean), .type = VoxelType::float32}};
}

struct Totals {
  double slices = 0;
  double extents = 0;
  double tile_bytes = 0;
  double plan_ns = 0;
  double cut_ns = 0;
  double merge_ns = 0;
};

constexpr std::uint32_t kDistinctExtents = 256;

std::vector<Bytes> made_up_blobs(VoxelType type, bool noise) {
  std::vector<Bytes> blobs(kDistinctExtents);
  Bytes voxels(extent_bytes(type));
  for (std::uint32_t index = 0; index < kDistinctExtents; ++index) {
    const Box box{{index * 31, index * 62, 0}, {32, 32, 32}};
    noise ? reference::fill_noise(type, 1, box, voxels.span())
          : reference::fill_phantom(1, box, voxels.span());
    encode_extent(type, voxels.view(), box, box, blobs[index]);
  }
  return blobs;
}

// Extents from random places in a file of raw voxels.
std::vector<Bytes> real_blobs(VoxelType type, const std::string& file, const Dims& dims) {
  Bytes voxels(Box{.size = dims}.voxels() * voxel_bytes(type));
  MT_CHECK(
      std::ifstream(file, std::ios::binary).read(reinterpret_cast<char*>(voxels.data()), std::ssize(voxels)));
  const Grid grid = grid_of({dims, type}, 0);
  std::vector<Bytes> blobs(kDistinctExtents);
  for (std::uint32_t index = 0; index < kDistinctExtents; ++index)
    encode_extent(type, voxels.view(), {.size = dims}, grid.box(grid.cell(mix64(index) % grid.size())),
                  blobs[index]);
  return blobs;
}

// Fills the pool with decoded extents, and returns where they start.
using Pool = std::vector<const std::byte*>;
Pool fill_pool(VoxelType type, std::span<const Bytes> blobs, std::span<std::byte> memory) {
  Pool pool;
  while (true) {
    const ByteView extent = decode_extent(type, blobs[pool.size() % blobs.size()].view()).value();
    if (extent.size() > memory.size()) return pool;
    store_extent(extent, memory.data());
    pool.push_back(memory.data());
    memory = memory.subspan(extent.size());
  }
}

SliceRequest draw_request(const Case& test, std::mt19937& random) {
  SliceRequest request = test.request;
  if (test.oblique) turn_at_random(request, random);
  for (Vec3* vector : {&request.u, &request.v}) {
    for (double& component : *vector) component *= test.step;
  }
  const double centre = (74 * kExtentStep) + test.offset;
  centre_on(request, {centre, centre, centre});
  if (test.points == 0) return request;
  // A helix round the plane's middle column, with one turn for each 1,000 rows or so.
  request.curve = Curve{.pixel = test.step, .angle = static_cast<double>(random() % 360)};
  for (std::uint32_t point = 0; point < test.points; ++point) {
    const double row = point * (request.height - 1.0) / (test.points - 1);
    request.curve->path.push_back(request.origin + request.v * row + request.w * (60 * std::sin(row / 160)) +
                                  request.u * ((request.width / 2.0) + (60 * std::cos(row / 160))));
  }
  return request;
}

template <class AnyCut>
AnyCut make_cut(const Shape& shape, const SliceRequest& request) {
  if constexpr (std::is_same_v<AnyCut, Cut>) {
    return Cut::make(shape, request).value();
  } else {
    return Reformat::decode(Reformat::encode({.volume = {shape.dims, shape.type}}, request).view()).value();
  }
}

// Deals cubes of extents among nodes, cuts a batch for each node in turn, and merges each batch as it is cut.
template <class AnyCut>
void run_tiles(const Case& test, const SliceRequest& request, const Pool& pool, std::span<std::byte> image,
               std::mt19937& random, Totals& totals) {
  const Shape shape{{kSide, kSide, kSide}, test.type};
  std::array<std::optional<AnyCut>, kNodes> cuts;  // Of the nodes that are asked.
  std::optional<AnyCut> own;
  std::vector<ExtentId> plan;
  add_time(totals.plan_ns, [&] { plan = own.emplace(make_cut<AnyCut>(shape, request)).plan(); });
  std::array<std::vector<ExtentView>, kNodes> shares;
  const Grid grid = grid_of(shape, 0);
  for (const ExtentId extent : plan) {
    Dims cube = grid.cell(extent);
    for (std::uint32_t& coordinate : cube) coordinate /= kMaxCubeSide;
    shares[mix64(grid.id(cube)) % kNodes].push_back({extent, pool[random() % pool.size()]});
  }

  std::optional<typename AnyCut::Canvas> canvas;
  add_time(totals.merge_ns, [&] { canvas.emplace(*own, image.first(own->image_bytes())); });
  thread_local Bytes tiles;
  for (std::size_t first = 0, left = plan.size(); left > 0; first += kBatch) {
    for (std::size_t node = 0; node < kNodes; ++node) {
      if (first >= shares[node].size()) continue;
      const auto batch =
          std::span(shares[node]).subspan(first, std::min(kBatch, shares[node].size() - first));
      left -= batch.size();
      tiles.clear();
      if (first == 0) add_time(totals.plan_ns, [&] { cuts[node] = make_cut<AnyCut>(shape, request); });
      add_time(totals.cut_ns, [&] { cuts[node]->cut_tiles(batch, tiles); });
      tiles.spare(64);
      totals.tile_bytes += static_cast<double>(tiles.size());
      add_time(totals.merge_ns, [&] { MT_CHECK(merge_tiles(*canvas, tiles.view()).has_value()); });
    }
  }
  add_time(totals.merge_ns, [&] {
    MT_CHECK(canvas->finish());
    canvas.reset();
  });
  totals.slices += 1;
  totals.extents += static_cast<double>(plan.size());
}

std::vector<Cells> divide(Parts parts, const Plane& plane, const Box& cube,
                          std::span<const ExtentId> extents) {
  if (parts == Parts::whole) return {Cells::all(cube)};
  std::vector<Cells> all(parts == Parts::late ? 2 : 6);
  for (const ExtentId extent : extents) {
    if (parts == Parts::striped) all[mix64(extent) % all.size()] |= cell_of(plane, cube, extent);
    if (parts == Parts::late && mix64(extent) % 25 == 0) all[1] |= column_of(plane, cube, extent);
  }
  if (parts == Parts::late) all[0] = Cells::all(cube) - all[1];
  return all;
}

// Each cube is listed, cut and merged in turn, as if on a node of its own.
void run_pieces(const Case& test, const SliceRequest& request, const Pool& pool, std::span<std::byte> image,
                std::mt19937& random, Totals& totals) {
  const Shape shape{{kSide, kSide, kSide}, test.type};
  const Cut own = Cut::make(shape, request).value();
  if (!has_pieces(own.plane())) return;
  std::vector<CrossedCube> cubes;
  add_time(totals.plan_ns, [&] { cubes = crossed_cubes(own.plane(), {kMaxCubeSide}); });
  std::optional<Canvas> canvas;
  add_time(totals.merge_ns,
           [&] { canvas.emplace(own.divided({kMaxCubeSide}), image.first(own.image_bytes())); });
  thread_local Bytes piece;
  for (const CrossedCube& crossed : cubes) {
    const ExtentId name = cube_from(own.plane().grid.id(crossed.cube.start));
    std::optional<Cut> cut;
    std::vector<ExtentId> extents;
    add_time(totals.plan_ns, [&] {
      cut = Cut::make(shape, request).value();
      extents = crossed_extents(cut->plane(), crossed.cube, Cells::all(crossed.cube));
    });
    std::vector<ExtentView> views;
    for (const ExtentId extent : extents) views.push_back({extent, pool[random() % pool.size()]});
    for (const Cells& cells : divide(test.parts, own.plane(), crossed.cube, extents)) {
      piece.clear();
      add_time(totals.cut_ns, [&] { MT_CHECK(cut_piece(cut->plane(), crossed.cube, cells, views, piece)); });
      piece.spare(64);
      totals.tile_bytes += static_cast<double>(piece.size());
      add_time(totals.merge_ns, [&] { MT_CHECK(canvas->merge(name, piece.view())); });
    }
    totals.extents += static_cast<double>(extents.size());
  }
  add_time(totals.merge_ns, [&] {
    MT_CHECK(canvas->finish());
    canvas.reset();
  });
  totals.slices += 1;
}

void report(const Case& test, std::string_view unit, std::span<const Totals> results) {
  const auto total = [&](double Totals::* field) {
    double sum = 0;
    for (const Totals& result : results) sum += result.*field;
    return sum;
  };
  if (total(&Totals::slices) == 0) return;
  const auto mean = [&](double Totals::* field) { return total(field) / total(&Totals::slices); };
  const double pixels = static_cast<double>(test.request.width) * test.request.height;
  const double samples = pixels * test.request.samples;
  const double node_ns = mean(&Totals::plan_ns) + mean(&Totals::cut_ns);
  fmt::print("{:17}{:7}{:8.0f}{:9.3f}{:9.3f}{:9.3f}{:9.3f}{:11.2f}{:9.2f}{:9.2f}\n", test.name, unit,
             mean(&Totals::extents), mean(&Totals::plan_ns) / 1e6, mean(&Totals::cut_ns) / 1e6,
             mean(&Totals::merge_ns) / 1e6, (node_ns + mean(&Totals::merge_ns)) / 1e6, node_ns / samples,
             mean(&Totals::merge_ns) / samples,
             pixels * static_cast<double>(voxel_bytes(test.type)) / mean(&Totals::tile_bytes));
}

// Tiles and pieces take turns, on the same planes.
void run_case(const Case& test, const Pool& pool, std::size_t threads, std::chrono::duration<double> time) {
  std::vector<Totals> tiles(threads);
  std::vector<Totals> pieces(threads);
  std::latch ready(static_cast<std::ptrdiff_t>(threads));
  std::vector<std::jthread> workers;
  for (std::size_t thread = 0; thread < threads; ++thread) {
    workers.emplace_back([&, thread] {
      std::mt19937 planes(thread);
      std::mt19937 random(thread);
      // Several images, so that the one being merged is not already in the CPU's cache.
      constexpr std::size_t kImages = 4;
      const std::size_t bytes = voxel_bytes(test.type) * test.request.width * test.request.height;
      const HugePages images(kImages * bytes);
      std::ranges::fill(images.span(), std::byte{1});
      std::size_t turn = 0;
      const auto run_both = [&] {
        const SliceRequest request = draw_request(test, planes);
        const auto image = [&] { return images.span().subspan(++turn % kImages * bytes); };
        if (test.points > 0) return run_tiles<Reformat>(test, request, pool, image(), random, tiles[thread]);
        run_tiles<Cut>(test, request, pool, image(), random, tiles[thread]);
        run_pieces(test, request, pool, image(), random, pieces[thread]);
      };
      run_both();
      tiles[thread] = pieces[thread] = {};
      ready.arrive_and_wait();
      for (const auto end = Clock::now() + time; Clock::now() < end;) run_both();
    });
  }
  workers.clear();
  report(test, "tiles", tiles);
  report(test, "pieces", pieces);
}

int run(int argc, char** argv) {
  std::vector<std::string> names;
  std::size_t threads = 1;
  std::size_t pool_mib = 4096;
  double seconds = 0.5;
  std::int64_t target = 0;
  std::string file;
  Dims dims{};
  CLI::App app("Times planning, cutting and merging.");
  app.add_option("cases", names, "The cases to run; all by default");
  app.add_option("--threads", threads)->check(CLI::Range(1, 1024));
  app.add_option("--pool-mib", pool_mib, "Memory for extents; 1 keeps them in the CPU's cache")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "For each case")->check(CLI::PositiveNumber);
  app.add_option("--target", target, "best, avx2 or sse4")->transform(CLI::CheckedTransformer(kTargets));
  app.add_option("--scan", file, "Raw voxels of the cases' type, in place of made-up ones")
      ->check(CLI::ExistingFile)
      ->needs(app.add_option("--dims", dims)->delimiter(','));
  CLI11_PARSE(app, argc, argv);
  hwy::SetSupportedTargetsForTest(target);
  // One heap stands in for every node's, and would otherwise shrink and grow again with each slice.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 1 << 24);

  const HugePages memory(pool_mib * kMiB);
  Pool pool;
  std::optional<std::pair<VoxelType, bool>> filled;
  fmt::print("{:17}{:7}{:>8}{:>9}{:>9}{:>9}{:>9}{:>11}{:>9}{:>9}\n", "case", "as", "extents", "plan ms",
             "cut ms", "merge ms", "all ms", "cut ns/smp", "merge ns", "ratio");
  for (const Case& test : all_cases()) {
    if (!names.empty() && std::ranges::find(names, test.name) == names.end()) continue;
    const std::pair content(test.type, test.noise || test.type != VoxelType::uint16);
    if (std::exchange(filled, content) != content) {
      pool = fill_pool(
          test.type,
          file.empty() ? made_up_blobs(test.type, content.second) : real_blobs(test.type, file, dims),
          memory.span());
    }
    run_case(test, pool, threads, std::chrono::duration<double>(seconds));
  }
  return 0;
}

}  // namespace
}  // namespace microtome::benchmarks

int main(int argc, char** argv) { return microtome::benchmarks::run(argc, argv); }
