// Reading voxels back out:  split into blocks ─ fetch blobs ─ decode ─ sink
// A sink that takes only whole planes in order gets a ring of planes in front of it.
#include "client/blob_batch.h"
#include "client/parts.h"
#include "client/plane_ring.h"
#include "client/voxel_summary.h"
#include "flow/pipeline.h"

namespace microtome {
namespace {

using client::Blocks;
using client::box_bytes;
using client::end_of;
using geometry::kExtentStep;

constexpr std::size_t kMostThreads = 12;
constexpr std::size_t kMostBlockBytes = 8 * kMiB;
constexpr Dims kExtentUnit{kExtentStep, kExtentStep, kExtentStep};

struct Block {
  Bytes blobs;
  Bytes voxels;
};

// Reads boxes of one version, following it from layout to layout. Thread-safe.
class BoxReader {
 public:
  BoxReader(Client::Parts& parts, catalog::ScanRecord record)
      : parts_(parts), shape_(geometry::shape_of(record.info)), record_(std::move(record)) {}

  [[nodiscard]] const geometry::Shape& shape() const { return shape_; }

  // Blobs are decoded here, and not as they arrive, so that the engine's one thread only copies.
  Result<> read(std::uint32_t level, const Box& box, Bytes& blobs, std::span<std::byte> voxels,
                const std::stop_token& stop) {
    const geometry::Grid grid = geometry::grid_of(shape_, level);
    Box cells;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const auto cell = [&](std::uint32_t voxel) {
        return std::min(voxel / kExtentStep, grid.counts[axis] - 1);
      };
      cells.start[axis] = cell(box.start[axis]);
      cells.size[axis] = cell(end_of(box, axis) - 1) + 1 - cells.start[axis];
    }
    std::vector<ExtentId> extents;
    client::for_each_point(cells, [&](const Dims& cell) { extents.push_back(grid.id(cell)); });
    MT_TRY(fetch(extents, blobs, stop));
    blobs.spare(64);  // The decoder may read past a blob's end.
    return client::for_each_blob(blobs.view(), [&](ExtentId extent, ByteView blob) {
      return geometry::copy_extent(shape_.type, blob, grid.box(grid.cell(extent)), voxels, box);
    });
  }

 private:
  Result<> fetch(const std::vector<ExtentId>& extents, Bytes& blobs, const std::stop_token& stop) {
    const auto keep = [&](ExtentId extent, ByteView blob) {
      client::append_blob(blobs, extent, blob);
      return Result<>();
    };
    for (;;) {
      const catalog::ScanRecord used = (std::scoped_lock(mutex_), record_);
      blobs.clear();
      Result<> fetched = parts_.engine->fetch(used, extents, keep, stop);
      if (fetched || fetched.error().code != Code::unavailable) return fetched;

      // The client follows the scan by itself. Asking the catalog now would delay the error.
      const Result<catalog::ScanRecord> now = parts_.current(used.info.name);
      if (!now) return now.error().code == Code::not_found ? std::unexpected(now.error()) : fetched;
      if (now->id() != used.id())
        return fail(Code::conflict, "{} was replaced while it was being read", used.info.name);
      if (now->layout_epoch <= used.layout_epoch) return fetched;
      const std::scoped_lock lock(mutex_);
      record_ = *now;
    }
  }

  Client::Parts& parts_;
  const geometry::Shape shape_;
  std::mutex mutex_;
  catalog::ScanRecord record_;
};

using Deliver = std::function<Result<>(const Box&, ByteView voxels)>;

// Delivers the blocks in any order, from several threads. Uses at most about `memory_bytes`.
void start_reading(flow::Group& group, BoxReader& reader, std::uint32_t level, const Blocks& blocks,
                   std::size_t memory_bytes, const Deliver& deliver) {
  const VoxelType type = reader.shape().type;
  const std::size_t token_bytes =
      4 * box_bytes(type, {{}, blocks.step()});  // Voxels, and room for their blobs.
  const auto leaf = [=, &reader, stop = group.stop()](std::size_t number, Block& block) -> Result<> {
    block.voxels.resize(box_bytes(type, blocks[number]));
    MT_TRY(reader.read(level, blocks[number], block.blobs, block.voxels.span(), stop));
    return deliver(blocks[number], block.voxels.view());
  };
  flow::start<Block>(
      group,
      {.count = blocks.size(), .window = std::min(memory_bytes / token_bytes, kMostThreads), .leaf = leaf});
}

Result<> check_box(const Box& box, const Dims& dims) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (box.size[axis] == 0 || std::uint64_t{box.start[axis]} + box.size[axis] > dims[axis]) {
      return fail(Code::invalid, "the box is empty or reaches outside the {} x {} x {} voxels", dims[0],
                  dims[1], dims[2]);
    }
  }
  return {};
}

class ExportGraph {
 public:
  ExportGraph(BoxReader& reader, Sink& sink, const Volume& volume, const ExportOptions& options)
      : reader_(reader), sink_(sink), options_(options), type_(volume.type), crc_(volume) {}

  // Writes one box for each level. Returns the checksum of the first, which means something if it is the
  // whole scan.
  Result<std::uint32_t> run(const std::vector<Box>& levels) {
    for (const Box& box : levels) total_bytes_ += box_bytes(type_, box);
    for (std::uint32_t level = 0; level < levels.size(); ++level) MT_TRY(write_level(level, levels[level]));
    return crc_.value();
  }

 private:
  Result<> write_level(std::uint32_t level, const Box& whole) {
    std::vector<std::unique_ptr<client::PlaneRing>> rings;
    flow::Group group(options_.stop);
    if (sink_.access() == Access::planes_in_order) {
      const std::size_t plane_bytes = box_bytes(type_, whole) / whole.size[2];
      const std::uint32_t planes = std::clamp<std::size_t>(kMostBlockBytes / plane_bytes, 1, kExtentStep);
      rings = MT_TRY(client::PlaneRing::make({{whole.size, type_, kExtentStep + planes - 1}},
                                             options_.memory_bytes / 3));
      flow::start(group, plane_pipeline(level, *rings[0], whole.size, planes, group.stop()));
    }
    start_reading(
        group, reader_, level, blocks_of(whole), options_.memory_bytes / 3, [&](Box box, ByteView voxels) {
          for (std::size_t axis = 0; axis < 3; ++axis) box.start[axis] -= whole.start[axis];
          if (level == 0) crc_.add(voxels, box, box);
          return rings.empty() ? write(level, box, voxels) : rings[0]->write(box, voxels, group.stop());
        });
    return group.wait([this] {
      if (options_.progress) options_.progress(done_bytes_, total_bytes_);
    });
  }

  // Blocks follow the extents if the sink allows. If not, they are made thick, because an extent that
  // lies across two of them is fetched twice.
  [[nodiscard]] Blocks blocks_of(const Box& whole) const {
    const std::size_t most = std::min(kMostBlockBytes, options_.memory_bytes / 64) / voxel_bytes(type_);
    Dims unit = sink_.alignment();
    if (sink_.access() == Access::planes_in_order || unit == Dims{1, 1, 1})
      return {whole, {}, kExtentUnit, most};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      while (unit[axis] < 4 * kExtentStep && 2 * Box{{}, unit}.voxels() <= most) unit[axis] *= 2;
    }
    return {whole, whole.start, unit, most};
  }

  flow::Pipeline<Bytes> plane_pipeline(std::uint32_t level, client::PlaneRing& ring, const Dims& dims,
                                       std::uint32_t planes, const std::stop_token& stop) {
    const Blocks runs({{}, dims}, {}, {dims[0], dims[1], planes}, 0);
    return {.count = runs.size(), .merge = [=, this, &ring](std::size_t number, Bytes& voxels) -> Result<> {
              voxels.resize(box_bytes(type_, runs[number]));
              MT_TRY(ring.read(runs[number], voxels.span(), stop));
              ring.release(runs[number]);
              return write(level, runs[number], voxels.view());
            }};
  }

  Result<> write(std::uint32_t level, const Box& box, ByteView voxels) {
    done_bytes_ += voxels.size();
    return sink_.write(level, box, voxels);
  }

  BoxReader& reader_;
  Sink& sink_;
  const ExportOptions& options_;
  const VoxelType type_;
  client::VolumeCrc crc_;
  std::uint64_t total_bytes_ = 0;
  std::atomic<std::uint64_t> done_bytes_ = 0;
};

}  // namespace

Result<ScanInfo> Client::export_scan(const std::string& name, const SinkMaker& make_sink,
                                     const ExportOptions& options) {
  const catalog::ScanRecord record = MT_TRY(parts_->open(name));
  const Dims& dims = record.info.volume.dims;
  std::vector<Box> levels{options.box.value_or(Box{{}, dims})};
  MT_TRY(check_box(levels[0], dims));
  const std::unique_ptr<Sink> sink = MT_TRY(make_sink(record.info));

  BoxReader reader(*parts_, record);
  const bool whole = levels[0].size == dims;  // The stored levels are not aligned with a smaller box.
  while (whole && levels.size() < std::min(sink->levels(), record.info.levels)) {
    levels.push_back({{}, geometry::grid_of(reader.shape(), levels.size()).dims});
  }
  const std::uint32_t crc = MT_TRY(ExportGraph(reader, *sink, record.info.volume, options).run(levels));
  if (whole && crc != record.info.voxels_crc32) {
    return fail(Code::damaged, "the voxels of {} do not match the checksum taken at ingest", name);
  }
  MT_TRY(sink->finish());
  return record.info;
}

Result<> Client::read_box(const ScanInfo& scan, std::uint32_t level, const Box& box,
                          std::span<std::byte> voxels, const std::stop_token& stop) {
  const auto same_version = [&]() -> Result<catalog::ScanRecord> {
    catalog::ScanRecord record = MT_TRY(parts_->current(scan.name));
    if (record.info.version < scan.version) record = MT_TRY(parts_->open(scan.name));
    if (record.info.version == scan.version) return record;
    return fail(Code::conflict, "{} is now at version {}, not {}; open it again", scan.name,
                record.info.version, scan.version);
  };
  BoxReader reader(*parts_, MT_TRY(same_version()));
  const VoxelType type = reader.shape().type;
  if (level >= reader.shape().levels) {
    return fail(Code::invalid, "{} has levels 0 to {}", scan.name, reader.shape().levels - 1);
  }
  MT_TRY(check_box(box, geometry::grid_of(reader.shape(), level).dims));
  if (voxels.size() != box_bytes(type, box)) {
    return fail(Code::invalid, "the box needs {} bytes, not {}", box_bytes(type, box), voxels.size());
  }

  flow::Group group(stop);
  const Blocks blocks(box, {}, kExtentUnit, kMostBlockBytes / 2 / voxel_bytes(type));
  start_reading(group, reader, level, blocks, 128 * kMiB, [&](const Box& block, ByteView from) {
    client::for_each_stretch(type, box, block,
                             [&](std::size_t in_box, std::size_t in_block, std::size_t length) {
                               std::memcpy(&voxels[in_box], &from[in_block], length);
                             });
    return Result<>();
  });
  MT_TRY(group.wait());
  MT_TRY(same_version());
  return {};
}

}  // namespace microtome
