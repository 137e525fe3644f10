// Reading a box into the caller's memory. Most are one job of the box graph. A large, dense one is read as an
// export is, so that several threads decode it and the client's slices pass between its blocks.
#include <future>

#include "client/box_reader.h"

namespace microtome {
namespace {

constexpr std::size_t kMostBlockBytes = 4 * kMiB;

Result<> read_in_one_job(Client::Parts& parts, const std::string& name, const ops::BoxOrder& order,
                         const std::stop_token& stop) {
  const auto promise = std::make_shared<std::promise<Result<Slice>>>();
  auto outcome = promise->get_future();
  parts.engine->loop().post([&] {
    parts.viewer->read(name, order, {.stop = stop},
                       [promise](Result<Slice> read) { promise->set_value(std::move(read)); });
  });
  (void)MT_TRY(outcome.get());
  return {};
}

Result<> read_in_blocks(Client::Parts& parts, const ScanInfo& scan, FrameIndex frame, std::uint32_t level,
                        const Box& box, std::span<std::byte> voxels, const std::stop_token& stop) {
  const Time asked_at = Clock::now();
  const client::Hold hold(parts, scan.name);
  client::BoxReader reader(parts, MT_TRY(parts.find(scan, {stop, asked_at})), asked_at);
  const VoxelType type = scan.volume.type;
  if (reader.shape().type != type || reader.shape().dims != scan.volume.dims ||
      reader.shape().kept != geometry::shape_of(scan).kept || level >= reader.shape().levels ||
      reader.shape().time_points != scan.volume.time_points ||
      reader.shape().channels != scan.volume.channels)
    return fail(Code::invalid, "the description is not that of {} in this cluster", scan.name);

  flow::Group group(stop);
  constexpr std::uint32_t kStep = geometry::kExtentStep;
  const client::Blocks blocks(box, {}, {kStep, kStep, kStep}, kMostBlockBytes / voxel_bytes(type));
  reader.start(group, reader.plan(scan.volume.number_of(frame), level, blocks), 128 * kMiB,
               [&](const Box& block, const Bytes& from) {
                 client::for_each_stretch(type, box, block,
                                          [&](std::size_t in_box, std::size_t in_block, std::size_t length) {
                                            std::memcpy(&voxels[in_box], from.data() + in_block, length);
                                          });
                 return Result<>();
               });
  MT_TRY(reader.wait(group));
  return parts.check_floor(scan);
}

}  // namespace

Result<> Client::read_box(const ScanInfo& scan, std::uint32_t level, const Box& box,
                          std::span<std::byte> voxels, const std::stop_token& stop, const Dims& step,
                          FrameIndex frame) {
  const geometry::Selection selection{level, box.start, box.size, step, frame};
  const auto crop = MT_TRY(geometry::Crop::make(geometry::shape_of(scan), selection));
  if (step == Dims{1, 1, 1} && ops::is_bulk(crop) && crop.bytes() > kMostBlockBytes &&
      voxels.size() == crop.bytes())
    return read_in_blocks(*parts_, scan, frame, level, box, voxels, stop);
  const auto select = [selection](const ScanInfo&) { return selection; };
  return read_in_one_job(*parts_, scan.name, {.version = scan.version, .select = select, .voxels = voxels},
                         stop);
}

}  // namespace microtome
