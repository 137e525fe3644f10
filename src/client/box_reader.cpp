#include "client/box_reader.h"

#include "flow/pipeline.h"
#include "geometry/levels.h"
#include "ops/blob_batch.h"

namespace microtome::client {
namespace {

constexpr std::size_t kMostThreads = 12;

struct Block {
  Bytes blobs;
  Bytes voxels;
};

}  // namespace

// The client follows a held scan by itself, so it never needs to wait.
Newest followed_by(Client::Parts& parts) {
  return [&parts](const ops::Version& used, bool /*may_wait*/) -> Result<ops::Version> {
    const std::string& name = used->record.info.name;
    if (auto now = parts.engine->loop().run([&] { return parts.viewer->newest(name); })) return now;
    return fail(Code::not_found, "{} was removed while it was being read", name);
  };
}

BoxReader::BoxReader(Client::Parts& parts, const catalog::ScanRecord& record, Time asked_at)
    : BoxReader({*parts.engine, *parts.rpc, followed_by(parts)},
                std::make_shared<const ops::OpenVersion>(record), asked_at) {}

// Blobs are decoded here, and not as they arrive, so that the engine's one thread only copies.
void BoxReader::start(flow::Group& group, Pass& pass, std::size_t memory_bytes, const Deliver& deliver) {
  const auto leaf = [=, this, &pass, stop = group.stop()](std::size_t number, Block& block) -> Result<> {
    const Box box = pass.blocks[number];
    MT_TRY(note_outage(read(pass.frame, pass.level, box, pass.rebuilds, block.blobs, block.voxels, stop)));
    pass.fetched[number] = true;
    return deliver(box, block.voxels);
  };
  // Voxels, and room for their blobs.
  const std::size_t block_bytes = 4 * box_bytes(shape().type, {{}, pass.blocks.step()});
  flow::start<Block>(group, {.count = pass.blocks.size(),
                             .window = std::min(memory_bytes / block_bytes, kMostThreads),
                             .leaf = leaf});
}

Result<> BoxReader::wait(flow::Group& group, const std::function<void()>& tick) {
  // The last look comes after the group has ended. What it finds fails the next pass, if there is one.
  if (!outlook_) group.abort(outlook_.error());
  const Result<> ended = group.wait([&] {
    if (outlook_) outlook_ = note_outage(watch_.look_ahead());
    if (!outlook_) group.abort(outlook_.error());
    if (tick) tick();
  });
  return ended || outlook_ ? ended : outlook_;
}

Result<> BoxReader::note_outage(Result<> outcome) {
  if (!outcome && outcome.error().code == Code::unavailable) outage_.request_stop();
  return outcome;
}

Result<> BoxReader::read(std::uint32_t frame, std::uint32_t level, const Box& box, bool rebuilds,
                         Bytes& blobs, Bytes& voxels, const std::stop_token& stop) {
  voxels.resize(box_bytes(shape().type, box));
  if (Result<> fetched = fetch(watch_.extents_of(frame, level, box), blobs, stop); !fetched) {
    const bool lost = fetched.error().code == Code::unavailable;
    return lost && rebuilds && level > 0 ? rebuild(frame, level, box, voxels, stop) : fetched;
  }
  blobs.spare(64);  // The decoder may read past a blob's end.
  const geometry::Grid grid = geometry::grid_of(shape().at_frame(frame), level);
  return ops::for_each_blob(blobs.view(), [&](ExtentId extent, ByteView blob) {
    return geometry::copy_extent(shape().type, blob, grid.box(grid.cell(extent)), voxels.span(), box);
  });
}

// Reads the box one extent at a time, so that only those which are lost are made again.
Result<> BoxReader::rebuild(std::uint32_t frame, std::uint32_t level, const Box& box, Bytes& voxels,
                            const std::stop_token& stop) {
  constexpr std::uint32_t kStep = geometry::kExtentStep;
  const Blocks parts(box, {}, {kStep, kStep, kStep}, 0);
  Bytes blobs;
  Bytes part;
  if (parts.size() == 1) {
    const Box finer = watch_.source_of(level, box);
    MT_TRY(read(frame, level - 1, finer, true, blobs, part, stop));
    geometry::halve(shape().type, watch_.version()->record.info.volume.labels, part.view(), finer, finer,
                    voxels.span(), shape().step_to(level));
    return {};
  }
  for (std::size_t number = 0; number < parts.size(); ++number) {
    MT_TRY(read(frame, level, parts[number], true, blobs, part, stop));
    for_each_stretch(shape().type, box, parts[number],
                     [&](std::size_t to, std::size_t from, std::size_t length) {
                       std::memcpy(voxels.data() + to, part.data() + from, length);
                     });
  }
  return {};
}

Result<> BoxReader::fetch(const std::vector<ExtentId>& extents, Bytes& blobs, const std::stop_token& stop) {
  const auto keep = [&](ExtentId extent, ByteView blob) {
    ops::append_blob(blobs, extent, blob);
    return Result<>();
  };
  for (;;) {
    const ops::Version used = watch_.version();
    blobs.clear();
    Result<> fetched = watch_.await<ops::FetchJob>(stop, used, extents, keep);
    if (fetched || !ReadWatch::may_recover(fetched.error())) return fetched;
    MT_TRY(watch_.recover(used, extents, fetched.error()));
  }
}

}  // namespace microtome::client
