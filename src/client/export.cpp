// Reading voxels back out:  split into blocks ─ fetch blobs ─ decode ─ sink
// A sink that takes only whole planes in order gets a ring of planes in front of it.
#include "base/catching.h"
#include "base/floating_point.h"
#include "base/frame_info.h"
#include "client/box_reader.h"
#include "client/plane_ring.h"
#include "client/sink_write.h"
#include "client/voxel_summary.h"
#include "flow/pipeline.h"

namespace microtome {
namespace {

using client::Blocks;
using client::box_bytes;
using client::BoxReader;
using client::end_of;
using geometry::kExtentStep;

constexpr std::size_t kMostBlockBytes = 8 * kMiB;
constexpr Dims kExtentUnit{kExtentStep, kExtentStep, kExtentStep};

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
  // `volume` has only the frames that the options pick.
  ExportGraph(BoxReader& reader, std::shared_ptr<Sink> sink, const Volume& volume,
              const ExportOptions& options)
      : reader_(reader), sink_(std::move(sink)), options_(options), volume_(volume), type_(volume.type) {}

  // Writes one box for each level of each frame. Returns the checksum of the first level, which means
  // something if it is the whole scan.
  Result<std::uint32_t> run(const std::vector<Box>& levels) {
    const auto frame_at = [&](std::uint32_t nth) {
      return nth_frame(volume_, nth, sink_->time_runs_fastest());
    };
    std::vector<BoxReader::Pass*> passes;
    for (std::uint32_t nth = 0; nth < volume_.frames(); ++nth) {
      const FrameIndex stored = options_.frames.in_scan(frame_at(nth));
      const std::uint32_t frame = MT_TRY(geometry::select_frame(reader_.shape(), stored)).frame;
      for (std::uint32_t level = options_.level; const Box& box : levels) {
        total_bytes_ += box_bytes(type_, box);
        passes.push_back(&reader_.plan(frame, level++, blocks_of(box)));
        passes.back()->rebuilds = passes.back()->level > 0;
      }
    }
    std::uint32_t whole_crc = 0;
    for (std::uint32_t nth = 0; nth < volume_.frames(); ++nth) {
      if (volume_.frames() > 1) MT_TRY(sink_->select_frame(frame_at(nth)));
      client::VolumeCrc crc(volume_);
      for (std::size_t i = 0; i < levels.size(); ++i)
        MT_TRY(write_level(*passes[(nth * levels.size()) + i], levels[i], crc));
      whole_crc ^= client::crc_in_frame(volume_, volume_.number_of(frame_at(nth)), crc.value());
    }
    return whole_crc;
  }

 private:
  Result<> write_level(BoxReader::Pass& pass, const Box& whole, client::VolumeCrc& crc) {
    const std::uint32_t level = pass.level - options_.level;
    std::vector<std::unique_ptr<client::PlaneRing>> rings;
    flow::Group group(options_.stop);
    const std::stop_callback on_failure(group.stop(), [this] {
      std::ignore = catching([&]() -> Result<> {  // The export already has its error.
        sink_->interrupt();
        return {};
      });
    });
    if (sink_->access() == Access::planes_in_order) {
      const std::size_t plane_bytes = box_bytes(type_, whole) / whole.size[2];
      if (plane_bytes > options_.memory_bytes / 2) {
        return fail(Code::invalid,
                    "this output is written in planes of {} MiB, and the memory budget must be twice that",
                    (plane_bytes / kMiB) + 1);
      }
      const std::uint32_t planes = std::clamp<std::size_t>(kMostBlockBytes / plane_bytes, 1, kExtentStep);
      rings = MT_TRY(client::PlaneRing::make({{whole.size, type_, kExtentStep + planes - 1}},
                                             options_.memory_bytes / 3));
      flow::start(group, plane_pipeline(level, *rings[0], whole.size, planes, group.stop()));
    }
    reader_.start(group, pass, options_.memory_bytes / 3, [&](Box box, Bytes& voxels) {
      for (std::size_t axis = 0; axis < 3; ++axis) box.start[axis] -= whole.start[axis];
      if (pass.level == 0) crc.add(voxels.view(), box, box);
      return rings.empty() ? write(level, box, voxels) : rings[0]->write(box, voxels.view(), group.stop());
    });
    return reader_.wait(group, [this] {
      if (options_.progress) options_.progress(done_bytes_, total_bytes_);
    });
  }

  // Blocks follow the extents if the sink allows. If not, they are made thick, because an extent that
  // lies across two of them is fetched twice.
  [[nodiscard]] Blocks blocks_of(const Box& whole) const {
    const std::size_t most = std::min(kMostBlockBytes, options_.memory_bytes / 64) / voxel_bytes(type_);
    Dims unit = sink_->alignment();
    if (sink_->access() == Access::planes_in_order || unit == Dims{1, 1, 1}) {
      // Blocks as wide as the box are written in long runs, three times as fast as row by row.
      const std::size_t row = Box{{}, {whole.size[0] + (2 * kExtentStep), kExtentStep, kExtentStep}}.voxels();
      const bool affordable = row * voxel_bytes(type_) <= options_.memory_bytes / 24;
      return {whole, {}, kExtentUnit, affordable ? std::max(most, row) : most};
    }
    Dims anchor = whole.start;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (sink_->backwards()[axis]) anchor[axis] = end_of(whole, axis);
      while (unit[axis] < 4 * kExtentStep && 2 * Box{{}, unit}.voxels() <= most) unit[axis] *= 2;
    }
    return {whole, anchor, unit, most};
  }

  flow::Pipeline<Bytes> plane_pipeline(std::uint32_t level, client::PlaneRing& ring, const Dims& dims,
                                       std::uint32_t planes, const std::stop_token& stop) {
    const Blocks runs({{}, dims}, {}, {dims[0], dims[1], planes}, 0);
    return {.count = runs.size(), .merge = [=, this, &ring](std::size_t number, Bytes& voxels) -> Result<> {
              voxels.resize(box_bytes(type_, runs[number]));
              MT_TRY(ring.read(runs[number], voxels.span(), stop));
              ring.release(runs[number]);
              return write(level, runs[number], voxels);
            }};
  }

  Result<> write(std::uint32_t level, const Box& box, Bytes& voxels) {
    done_bytes_ += voxels.size();
    return client::write_to_sink(sink_, level, box, voxels, reader_.outage(), options_.stop);
  }

  BoxReader& reader_;
  const std::shared_ptr<Sink> sink_;
  const ExportOptions& options_;
  const Volume& volume_;
  const VoxelType type_;
  std::uint64_t total_bytes_ = 0;
  std::atomic<std::uint64_t> done_bytes_ = 0;
};

Result<ScanInfo> export_into(Client::Parts& parts, const std::string& name,
                             const Client::SinkMaker& make_sink, const ExportOptions& options) {
  const DefaultFloatingPoint modes;  // A lost extent is made again with float arithmetic.
  const Time asked_at = options.asked_at.value_or(Clock::now());
  const client::Hold hold(parts, name);
  const catalog::ScanRecord record = MT_TRY(parts.open(name, {options.stop, asked_at}));
  MT_TRY(check_version(record.info, options.expected_version));
  if (options.level >= record.info.levels)
    return fail(Code::invalid, "{} has levels 0 to {}", name, record.info.levels - 1);
  const Dims dims = level_volume(record.info, options.level).dims;
  std::vector<Box> levels{options.box.value_or(Box{{}, dims})};
  MT_TRY(check_box(levels[0], dims));
  ScanInfo picked = record.info;
  picked.volume = MT_TRY(picked_volume(record.info.volume, options.frames));
  const bool all_frames = picked.volume.frames() == record.info.volume.frames();
  if (!all_frames) picked.voxels_crc32 = 0;
  const std::shared_ptr<Sink> sink = MT_TRY(make_sink(picked));
  if (!sink) return fail(Code::invalid, "make_sink gave no sink");
  if (sink->access() == Access::any_box && std::ranges::min(sink->alignment()) == 0)
    return fail(Code::invalid, "a sink's alignment must be at least 1 on each axis");

  BoxReader reader(parts, record, asked_at);
  // The stored levels are not aligned with a smaller box.
  const bool whole = options.level == 0 && levels[0].size == dims;
  while (whole && levels.size() < std::min(sink->levels(), record.info.levels)) {
    levels.push_back({{}, geometry::grid_of(reader.shape(), levels.size()).dims});
  }
  const std::uint32_t crc = MT_TRY(ExportGraph(reader, sink, picked.volume, options).run(levels));
  if (whole && all_frames && crc != record.info.voxels_crc32) {
    return fail(Code::damaged, "the voxels of {} do not match the checksum taken at ingest", name);
  }
  MT_TRY(parts.check_floor(record.info));
  if (options.stop.stop_requested()) return flow::cancelled();
  MT_TRY(sink->finish());
  return record.info;
}

}  // namespace

Result<ScanInfo> Client::export_scan(const std::string& name, const SinkMaker& make_sink,
                                     const ExportOptions& options) {
  return catching([&] { return export_into(*parts_, name, make_sink, options); });
}

}  // namespace microtome
