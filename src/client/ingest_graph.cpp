// Each level is one pipeline, and a ring of planes joins it to the next:
//
//   source ─ split into blocks ─┬─ encode extents ─ route
//                               └─ halve ─ ring ─ split into blocks ─┬─ encode extents ─ route
//                                                                    └─ halve ─ ring ─ …
//
// A source that can only give whole planes in order gets a ring of its own, in front of level 0.
#include "client/ingest_graph.h"

#include "client/plane_ring.h"
#include "client/voxel_summary.h"
#include "flow/pipeline.h"
#include "geometry/extent.h"
#include "geometry/levels.h"

namespace microtome::client {
namespace {

using geometry::kExtentSide;

constexpr std::size_t kMostThreads = 8;  // For level 0. Each further level has half as many.
constexpr std::size_t kCachedBlockBytes = 768 * kKiB;
constexpr std::size_t kMostBlockBytes = 8 * kMiB;

struct Block {
  Box cells;  // Its extents.
  Box box;    // The voxels that they hold. Neighbouring blocks overlap by one.
  Box own;    // The part that no other block owns. It starts on even coordinates, so it can be halved alone.
  Bytes voxels;
  Bytes extent;
  Bytes scratch;
  Bytes halved;
};

void place(Block& block, const geometry::Grid& grid, const Box& cells) {
  block.cells = cells;
  const Box last = grid.box({end_of(cells, 0) - 1, end_of(cells, 1) - 1, end_of(cells, 2) - 1});
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t start = cells.start[axis] * geometry::kExtentStep;
    const std::uint32_t end = end_of(last, axis);
    block.box.start[axis] = start;
    block.box.size[axis] = end - start;
    block.own.start[axis] = start + (start % 2);
    block.own.size[axis] = (end == grid.dims[axis] ? end : end - (end % 2)) - block.own.start[axis];
  }
}

class IngestGraph {
 public:
  IngestGraph(Source& source, ScanInfo info, const BlobRoute& route, const IngestOptions& options)
      : source_(source),
        info_(std::move(info)),
        shape_(geometry::shape_of(info_)),
        route_(route),
        options_(options),
        crc_(info_.volume),
        window_(info_.volume),
        group_(options.stop, options.background) {}

  Result<ScanInfo> run() {
    MT_TRY(make_rings());
    if (rings_[0]) flow::start(group_, plane_pipeline());
    for (std::uint32_t level = 0; level < shape_.levels; ++level) flow::start(group_, level_pipeline(level));
    MT_TRY(group_.wait([this] {
      if (options_.progress) options_.progress(done_bytes_, box_bytes(shape_.type, {{}, shape_.dims}));
    }));
    info_.voxels_crc32 = crc_.value();
    info_.voxels_hash = hash_.value();
    if (!info_.volume.window) info_.volume.window = window_.value();
    return info_;
  }

 private:
  // Half of the memory is for whole planes: the rings, and those on their way from the source.
  Result<> make_rings() {
    std::size_t memory_bytes = options_.memory_bytes / 2;
    std::vector<PlaneRing::Plan> plans;
    if (source_.access() == Access::planes_in_order) {
      const std::size_t plane_bytes = box_bytes(shape_.type, {{}, {shape_.dims[0], shape_.dims[1], 1}});
      if (plane_bytes > memory_bytes) {
        return fail(Code::invalid,
                    "this source is read in planes of {} MiB, and the memory budget must be twice that",
                    (plane_bytes / kMiB) + 1);
      }
      planes_per_read_ = std::clamp<std::size_t>(memory_bytes / 12 / plane_bytes, 1, kExtentSide);
      reads_in_flight_ = 2 * plane_bytes <= memory_bytes ? 2 : 1;
      memory_bytes -= reads_in_flight_ * planes_per_read_ * plane_bytes;
      plans.push_back({shape_.dims, shape_.type, kExtentSide + planes_per_read_ - 1});
    }
    for (std::uint32_t level = 1; level < shape_.levels; ++level) {
      const std::uint32_t written =
          kExtentSide >> shape_.step_to(level)[2];  // By one layer of the level before.
      plans.push_back({geometry::grid_of(shape_, level).dims, shape_.type, kExtentSide + written - 1});
    }
    rings_ = MT_TRY(PlaneRing::make(plans, memory_bytes));
    if (rings_.size() < shape_.levels) rings_.insert(rings_.begin(), nullptr);
    return {};
  }

  flow::Pipeline<Bytes> plane_pipeline() {
    const Blocks runs({{}, shape_.dims}, {}, {shape_.dims[0], shape_.dims[1], planes_per_read_}, 0);
    return {
        .count = runs.size(),
        .window = reads_in_flight_,
        .split =
            [=, this](std::size_t number, Bytes& planes) {
              planes.resize(box_bytes(shape_.type, runs[number]));
              return source_.read(runs[number], planes.span());
            },
        .leaf = [=, this](
                    std::size_t number,
                    Bytes& planes) { return rings_[0]->write(runs[number], planes.view(), group_.stop()); },
    };
  }

  // A block is as wide as the scan if it can be, so that files are read in long runs. It is no larger than
  // that needs, so that it may stay in a core's cache from the read to the last encoding.
  flow::Pipeline<Block> level_pipeline(std::uint32_t level) {
    const geometry::Grid grid = geometry::grid_of(shape_, level);
    const std::size_t extent_bytes = geometry::extent_bytes(shape_.type);
    const std::size_t memory_bytes = options_.memory_bytes / 16 >> level;
    const std::size_t row_bytes = grid.counts[0] * extent_bytes;
    const std::size_t block_bytes =
        std::min(std::clamp(row_bytes, kCachedBlockBytes, kMostBlockBytes), memory_bytes / 4);
    const Blocks blocks({{}, grid.counts}, {}, {1, 1, 1}, block_bytes / extent_bytes);
    const std::size_t cores = std::clamp<std::size_t>(std::thread::hardware_concurrency(), 2, kMostThreads);
    return {
        .count = blocks.size(),
        .window = std::min(cores >> level, memory_bytes / (Box{{}, blocks.step()}.voxels() * extent_bytes)),
        .leaf = [=, this](std::size_t number, Block& block) -> Result<> {
          place(block, grid, blocks[number]);
          MT_TRY(read(level, block));
          if (level == 0) summarise(block);
          if (level + 1 < shape_.levels) MT_TRY(halve_into(level + 1, block));
          return encode(level, grid, block);
        }};
  }

  Result<> read(std::uint32_t level, Block& block) {
    block.voxels.resize(box_bytes(shape_.type, block.box));
    if (!rings_[level]) return source_.read(block.box, block.voxels.span());
    MT_TRY(rings_[level]->read(block.box, block.voxels.span(), group_.stop()));
    Box done = block.own;  // The next layer needs this one's last plane.
    done.start[2] = block.box.start[2];
    done.size[2] = block.box.size[2] - 1;
    rings_[level]->release(done);
    return {};
  }

  void summarise(const Block& block) {
    crc_.add(block.voxels.view(), block.box, block.own);
    if (!info_.volume.window) window_.add(block.voxels.view(), block.box, block.own);
    done_bytes_ += box_bytes(shape_.type, block.own);
  }

  Result<> halve_into(std::uint32_t level, Block& block) {
    const geometry::Halvings step = shape_.step_to(level);
    const Box half{geometry::halved(block.own.start, step), geometry::halved(block.own.size, step)};
    block.halved.resize(box_bytes(shape_.type, half));
    geometry::halve(shape_.type, info_.volume.labels, block.voxels.view(), block.box, block.own,
                    block.halved.span(), step);
    return rings_[level]->write(half, block.halved.view(), group_.stop());
  }

  Result<> encode(std::uint32_t level, const geometry::Grid& grid, Block& block) {
    Result<> routed;
    for_each_point(block.cells, [&](const Dims& cell) {
      if (!routed) return;
      block.scratch.clear();
      const Box box = grid.box(cell);
      geometry::encode_extent(shape_.type, block.voxels.view(), block.box, box, block.scratch);
      if (level == 0) hash_.add(grid.id(cell), geometry::last_encoded(shape_.type, box.size, block.extent));
      routed = route_(grid.id(cell), block.scratch.view(), group_.stop());
    });
    return routed;
  }

  Source& source_;
  ScanInfo info_;
  const geometry::Shape shape_;
  const BlobRoute& route_;
  const IngestOptions& options_;

  std::uint32_t planes_per_read_ = 1;
  std::size_t reads_in_flight_ = 1;
  std::vector<std::unique_ptr<PlaneRing>> rings_;  // What each level reads. Null where it reads the source.
  VolumeCrc crc_;
  VolumeHash hash_;
  WindowFinder window_;
  std::atomic<std::uint64_t> done_bytes_ = 0;
  flow::Group group_;
};

}  // namespace

Result<ScanInfo> encode_scan(Source& source, ScanInfo info, const BlobRoute& route,
                             const IngestOptions& options) {
  return IngestGraph(source, std::move(info), route, options).run();
}

}  // namespace microtome::client
