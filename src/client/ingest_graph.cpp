// Each level is one pipeline, and a ring of planes joins it to the next:
//
//   source ─ split into blocks ─┬─ encode extents ─ route
//                               └─ halve ─ ring ─ split into blocks ─┬─ encode extents ─ route
//                                                                    └─ halve ─ ring ─ …
//
// A source that can only give whole planes in order gets a ring of its own, in front of the first.
#include "client/ingest_graph.h"

#include <map>

#include "base/reads_ahead.h"
#include "client/plane_ring.h"
#include "client/voxel_summary.h"
#include "flow/pipeline.h"
#include "geometry/extent.h"
#include "geometry/levels.h"

namespace microtome::client {
namespace {

using geometry::kExtentSide;

constexpr std::size_t kMostThreads = 8;  // For a pass's first level. Each further level has half as many.
constexpr std::size_t kCachedBlockBytes = 768 * kKiB;
constexpr std::size_t kMostBlockBytes = 8 * kMiB;

struct Block {
  Box cells;  // Its extents.
  Box box;    // The voxels that they hold, within the pass's planes. Neighbouring blocks overlap by one.
  // The part of the extents that no other block owns. It starts on even coordinates, so it can be halved
  // alone.
  Box own;
  bool whole = true;  // The pass has all of its planes.
  Bytes voxels;
  Bytes extent;
  Bytes scratch;
  Bytes halved;
};

void place(Block& block, const geometry::Grid& grid, const Planes& planes, const Box& cells) {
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
  const std::uint32_t first = std::max(block.box.start[2], planes.first);
  const std::uint32_t depth = std::min(end_of(block.box, 2), planes.end) - first;
  block.whole = std::exchange(block.box.size[2], depth) == depth;
  block.box.start[2] = first;
}

// The fewest layers of extents that cover the planes.
Box cells_of(const geometry::Grid& grid, const Planes& planes) {
  const std::uint32_t first = std::min(planes.first / geometry::kExtentStep, grid.counts[2] - 1);
  const std::uint32_t last = std::max((std::max(planes.end, 2U) - 2) / geometry::kExtentStep, first);
  return {{0, 0, first}, {grid.counts[0], grid.counts[1], last + 1 - first}};
}

// A ring counts its planes from the first of its pass.
Box in_ring(Box box, const Planes& planes) {
  box.start[2] -= planes.first;
  return box;
}

// A stage is one level of the pass. They are numbered from 0, whichever level is read.
class IngestGraph {
 public:
  IngestGraph(Source& source, const ScanInfo& info, const Planes& read, const PassOutput& output,
              const IngestOptions& options)
      : source_(source),
        volume_(info.volume),
        shape_(geometry::shape_of(info).at_frame(read.frame)),
        stages_(levels_of_pass(shape_, read)),
        output_(output),
        options_(options),
        group_(options.stop, options.background) {}

  Result<> run() {
    MT_TRY(make_rings());
    if (rings_[0]) flow::start(group_, plane_pipeline());
    for (std::size_t stage = 0; stage < stages_.size(); ++stage) flow::start(group_, level_pipeline(stage));
    return group_.wait([this] {
      if (output_.on_progress) output_.on_progress(done_bytes_);
    });
  }

 private:
  struct OpenLayer {
    catalog::VoxelSummary summary;
    std::uint64_t extents = 0;  // That it covers so far.
  };

  [[nodiscard]] Dims dims_of(const Planes& planes) const {
    const Dims dims = geometry::grid_of(shape_, planes.level).dims;
    return {dims[0], dims[1], planes.end - planes.first};
  }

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
      plans.push_back({dims_of(stages_[0]), shape_.type, kExtentSide + planes_per_read_ - 1});
    }
    for (const Planes& planes : std::span(stages_).subspan(1)) {
      // By one layer of the level before.
      const std::uint32_t written = kExtentSide >> shape_.step_to(planes.level)[2];
      plans.push_back({dims_of(planes), shape_.type, kExtentSide + written - 1});
    }
    rings_ = MT_TRY(PlaneRing::make(plans, memory_bytes));
    if (rings_.size() < stages_.size()) rings_.insert(rings_.begin(), nullptr);
    return {};
  }

  flow::Pipeline<Bytes> plane_pipeline() {
    const Dims start{0, 0, stages_[0].first};
    const Blocks runs({start, dims_of(stages_[0])}, start, {shape_.dims[0], shape_.dims[1], planes_per_read_},
                      0);
    return {
        .count = runs.size(),
        .window = reads_in_flight_,
        .split =
            [=, this](std::size_t number, Bytes& planes) {
              planes.resize(box_bytes(shape_.type, runs[number]));
              return source_.read(runs[number], planes.span());
            },
        .leaf =
            [=, this](std::size_t number, Bytes& planes) {
              return rings_[0]->write(in_ring(runs[number], stages_[0]), planes.view(), group_.stop());
            },
    };
  }

  // A block is as wide as the scan if it can be, so that files are read in long runs. It is no larger than
  // that needs, so that it may stay in a core's cache from the read to the last encoding.
  flow::Pipeline<Block> level_pipeline(std::size_t stage) {
    const geometry::Grid grid = geometry::grid_of(shape_, stages_[stage].level);
    const std::size_t extent_bytes = geometry::extent_bytes(shape_.type);
    const std::size_t memory_bytes = options_.memory_bytes / 16 >> stage;
    const std::size_t row_bytes = grid.counts[0] * extent_bytes;
    const std::size_t block_bytes =
        std::min(std::clamp(row_bytes, kCachedBlockBytes, kMostBlockBytes), memory_bytes / 4);
    const Blocks blocks(cells_of(grid, stages_[stage]), {}, {1, 1, 1}, block_bytes / extent_bytes);
    const std::size_t cores = std::clamp<std::size_t>(std::thread::hardware_concurrency(), 2, kMostThreads);
    return {
        .count = blocks.size(),
        .window = std::min(cores >> stage, memory_bytes / (Box{{}, blocks.step()}.voxels() * extent_bytes)),
        .leaf = [=, this](std::size_t number, Block& block) -> Result<> {
          place(block, grid, stages_[stage], blocks[number]);
          MT_TRY(read(stage, block));
          if (stage + 1 < stages_.size()) MT_TRY(halve_into(stage + 1, block));
          return block.whole ? encode(grid, block) : Result<>();
        }};
  }

  Result<> read(std::size_t stage, Block& block) {
    block.voxels.resize(box_bytes(shape_.type, block.box));
    if (!rings_[stage]) return source_.read(block.box, block.voxels.span());
    MT_TRY(rings_[stage]->read(in_ring(block.box, stages_[stage]), block.voxels.span(), group_.stop()));
    Box done = block.own;  // The next layer needs this one's last plane.
    done.start[2] = block.box.start[2];
    done.size[2] = block.box.size[2] - 1;
    rings_[stage]->release(in_ring(done, stages_[stage]));
    return {};
  }

  Result<> halve_into(std::size_t stage, Block& block) {
    const Planes& finer = stages_[stage - 1];
    const Planes& planes = stages_[stage];
    const geometry::Halvings step = shape_.step_to(planes.level);
    // The pass's first and last layers have no neighbour to leave their outer planes to.
    const std::uint32_t low = planes.first << step[2];
    const std::uint32_t high = std::min(planes.end << step[2], finer.end);
    const std::uint32_t first = block.box.start[2] == finer.first ? low : block.own.start[2];
    const std::uint32_t end = end_of(block.box, 2) == finer.end ? high : end_of(block.own, 2);
    if (first >= end) return {};
    Box part = block.own;
    part.start[2] = first;
    part.size[2] = end - first;
    const Box half{geometry::halved(part.start, step), geometry::halved(part.size, step)};
    block.halved.resize(box_bytes(shape_.type, half));
    geometry::halve(shape_.type, volume_.labels, block.voxels.view(), block.box, part, block.halved.span(),
                    step);
    return rings_[stage]->write(in_ring(half, planes), block.halved.view(), group_.stop());
  }

  Result<> encode(const geometry::Grid& grid, Block& block) {
    const bool summarises = grid.first == geometry::grid_of(shape_, 0).first && output_.on_layer;
    catalog::VoxelSummary summary;
    if (summarises) summary = summarise(volume_, block.voxels.view(), block.box, block.own, shape_.frame);
    Result<> routed;
    for_each_point(block.cells, [&](const Dims& cell) {
      const ExtentId extent = grid.id(cell);
      const bool stored = output_.stored.contains(extent);
      if (!routed || (stored && !summarises)) return;
      block.scratch.clear();
      const Box box = grid.box(cell);
      geometry::encode_extent(shape_.type, block.voxels.view(), block.box, box, block.scratch,
                              output_.formats);
      if (summarises)
        add_extent(summary, extent, geometry::last_encoded(shape_.type, box.size, block.extent));
      if (!stored) routed = output_.route(extent, block.scratch.view(), group_.stop());
    });
    if (routed && summarises) add_to_layer(grid, block.cells, summary);
    return routed;
  }

  void add_to_layer(const geometry::Grid& grid, const Box& cells, const catalog::VoxelSummary& summary) {
    done_bytes_ += summary.bytes;
    const std::uint32_t number = cells.start[2];
    std::unique_lock lock(mutex_);
    OpenLayer& layer = open_layers_[number];
    add_summary(layer.summary, summary);
    layer.extents += cells.voxels();
    if (layer.extents < std::uint64_t{grid.counts[0]} * grid.counts[1]) return;
    auto whole = open_layers_.extract(number);
    lock.unlock();
    output_.on_layer((shape_.frame * grid.counts[2]) + number, std::move(whole.mapped().summary));
  }

  Source& source_;
  const Volume& volume_;
  const geometry::Shape shape_;
  const std::vector<Planes> stages_;
  const PassOutput& output_;
  const IngestOptions& options_;

  std::uint32_t planes_per_read_ = 1;
  std::size_t reads_in_flight_ = 1;
  std::vector<std::unique_ptr<PlaneRing>> rings_;  // What each stage reads. Null where it reads the source.
  std::mutex mutex_;
  std::map<std::uint32_t, OpenLayer> open_layers_;
  std::atomic<std::uint64_t> done_bytes_ = 0;
  flow::Group group_;
};

}  // namespace

Result<> encode_pass(Source& source, const ScanInfo& info, const Planes& read, const PassOutput& output,
                     const IngestOptions& options) {
  if (auto* ahead = dynamic_cast<ReadsAhead*>(&source)) ahead->reads_end_before(read.end);
  return IngestGraph(source, info, read, output, options).run();
}

}  // namespace microtome::client
