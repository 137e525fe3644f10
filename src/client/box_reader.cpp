#include "client/box_reader.h"

#include <fmt/ranges.h>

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

bool among(const Holders& holders, const std::vector<NodeId>& sorted) {
  return std::ranges::all_of(holders, [&](NodeId node) { return std::ranges::binary_search(sorted, node); });
}

}  // namespace

BoxReader::BoxReader(Client::Parts& parts, catalog::ScanRecord record, Time asked_at, std::uint32_t frame)
    : parts_(parts),
      shape_(geometry::shape_of(record.info).at_frame(frame)),
      deadline_{asked_at},
      record_(std::move(record)) {}

BoxReader::Pass& BoxReader::plan(std::uint32_t level, const Blocks& blocks) {
  return passes_.emplace_back(level, blocks, std::vector<std::atomic<bool>>(blocks.size()));
}

// Blobs are decoded here, and not as they arrive, so that the engine's one thread only copies.
void BoxReader::start(flow::Group& group, Pass& pass, std::size_t memory_bytes, const Deliver& deliver) {
  const auto leaf = [=, this, &pass, stop = group.stop()](std::size_t number, Block& block) -> Result<> {
    const Box box = pass.blocks[number];
    MT_TRY(note_outage(read(pass.level, box, pass.rebuilds, block.blobs, block.voxels, stop)));
    pass.fetched[number] = true;
    return deliver(box, block.voxels);
  };
  // Voxels, and room for their blobs.
  const std::size_t block_bytes = 4 * box_bytes(shape_.type, {{}, pass.blocks.step()});
  flow::start<Block>(group, {.count = pass.blocks.size(),
                             .window = std::min(memory_bytes / block_bytes, kMostThreads),
                             .leaf = leaf});
}

Result<> BoxReader::wait(flow::Group& group, const std::function<void()>& tick) {
  return group.wait([&] {
    if (const Result<> whole = note_outage(watch()); !whole) group.abort(whole.error());
    if (tick) tick();
  });
}

Result<> BoxReader::note_outage(Result<> outcome) {
  if (!outcome && outcome.error().code == Code::unavailable) outage_.request_stop();
  return outcome;
}

catalog::ScanRecord BoxReader::record() {
  const std::scoped_lock lock(mutex_);
  return record_;
}

std::vector<ExtentId> BoxReader::extents_of(std::uint32_t level, const Box& box) const {
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  Box cells;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto cell = [&](std::uint32_t voxel) {
      return std::min(voxel / geometry::kExtentStep, grid.counts[axis] - 1);
    };
    cells.start[axis] = cell(box.start[axis]);
    cells.size[axis] = cell(end_of(box, axis) - 1) + 1 - cells.start[axis];
  }
  std::vector<ExtentId> extents;
  for_each_point(cells, [&](const Dims& cell) { extents.push_back(grid.id(cell)); });
  return extents;
}

Result<> BoxReader::read(std::uint32_t level, const Box& box, bool rebuilds, Bytes& blobs, Bytes& voxels,
                         const std::stop_token& stop) {
  voxels.resize(box_bytes(shape_.type, box));
  if (Result<> fetched = fetch(extents_of(level, box), blobs, stop); !fetched) {
    const bool lost = fetched.error().code == Code::unavailable;
    return lost && rebuilds && level > 0 ? rebuild(level, box, voxels, stop) : fetched;
  }
  blobs.spare(64);  // The decoder may read past a blob's end.
  const geometry::Grid grid = geometry::grid_of(shape_, level);
  return ops::for_each_blob(blobs.view(), [&](ExtentId extent, ByteView blob) {
    return geometry::copy_extent(shape_.type, blob, grid.box(grid.cell(extent)), voxels.span(), box);
  });
}

// Reads the box one extent at a time, so that only those which are lost are made again.
Result<> BoxReader::rebuild(std::uint32_t level, const Box& box, Bytes& voxels, const std::stop_token& stop) {
  constexpr std::uint32_t kStep = geometry::kExtentStep;
  const Blocks parts(box, {}, {kStep, kStep, kStep}, 0);
  Bytes blobs;
  Bytes part;
  if (parts.size() == 1) {
    const Dims dims = geometry::grid_of(shape_, level - 1).dims;
    const geometry::Halvings step = shape_.step_to(level);
    Box finer;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      finer.start[axis] = box.start[axis] << step[axis];
      finer.size[axis] = std::min(end_of(box, axis) << step[axis], dims[axis]) - finer.start[axis];
    }
    MT_TRY(read(level - 1, finer, true, blobs, part, stop));
    geometry::halve(shape_.type, record().info.volume.labels, part.view(), finer, finer, voxels.span(), step);
    return {};
  }
  for (std::size_t number = 0; number < parts.size(); ++number) {
    MT_TRY(read(level, parts[number], true, blobs, part, stop));
    for_each_stretch(shape_.type, box, parts[number],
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
    const catalog::ScanRecord used = record();
    blobs.clear();
    Result<> fetched = parts_.engine->fetch(used, extents, keep, {.stop = stop, .deadline = deadline_});
    if (fetched || fetched.error().code != Code::unavailable) return fetched;
    const std::vector<NodeId> gone = silent_nodes(used);
    const ops::OpenVersion version(used);
    const bool outage =
        std::ranges::any_of(extents, [&](ExtentId extent) { return among(version.holders(extent), gone); });
    MT_TRY(follow(used, fetched.error(), outage));
  }
}

// Moves to a newer layout than the one that was `used`, or says why the read cannot go on. An old version
// stays for a while, so its replacement is the cause only if its holders answer, and not in an `outage`.
Result<> BoxReader::follow(const catalog::ScanRecord& used, const Error& unavailable, bool outage) {
  // The client follows the scan by itself. Asking the catalog now would delay the error.
  const ops::Version now = parts_.engine->loop().run([&] { return parts_.viewer->newest(used.info.name); });
  if (!now) return fail(Code::not_found, "{} was removed while it was being read", used.info.name);
  const bool replaced = now->record.id() != used.id();
  if (replaced && !outage)
    return fail(Code::conflict, "{} was replaced while it was being read", used.info.name);
  if (replaced || now->record.layout_epoch <= used.layout_epoch) return std::unexpected(unavailable);
  const std::scoped_lock lock(mutex_);
  record_ = now->record;
  return {};
}

// In rising order.
std::vector<NodeId> BoxReader::silent_nodes(const catalog::ScanRecord& used) {
  const ops::OpenVersion version(used);
  return parts_.engine->loop().run([&] { return parts_.engine->watch(version.nodes, deadline_); });
}

// A fetch by an outdated layout does not fail, since it searches, but it costs much more.
void BoxReader::catch_up() {
  const catalog::ScanRecord used = record();
  const ops::Version now = parts_.engine->loop().run([&] { return parts_.viewer->newest(used.info.name); });
  if (!now || now->record.layout_epoch <= used.layout_epoch || now->record.id() != used.id()) return;
  harmless_.clear();
  const std::scoped_lock lock(mutex_);
  record_ = now->record;
}

Result<> BoxReader::watch() {
  catch_up();
  const catalog::ScanRecord used = record();
  const std::vector<NodeId> gone = silent_nodes(used);
  if (gone.size() < 2 || gone == harmless_) return {};
  const std::optional<Holders> pair = find_pair(used, gone);
  harmless_ = pair ? std::vector<NodeId>() : gone;
  if (!pair) return {};
  return follow(
      used,
      {Code::unavailable, fmt::format("extents of {} are unavailable: nodes {} hold them, and do not answer",
                                      dump(used.info.name), fmt::join(*pair, " and "))},
      true);
}

// Those of the `nodes`, which are in rising order, that are the holders of an extent yet to be fetched.
std::optional<Holders> BoxReader::find_pair(const catalog::ScanRecord& record,
                                            const std::vector<NodeId>& nodes) const {
  const ops::OpenVersion version(record);
  for (const Pass& pass : passes_) {
    if (pass.rebuilds) continue;
    for (std::size_t number = 0; number < pass.blocks.size(); ++number) {
      if (pass.fetched[number]) continue;
      for (const ExtentId extent : extents_of(pass.level, pass.blocks[number])) {
        if (const Holders holders = version.holders(extent); among(holders, nodes)) return holders;
      }
    }
  }
  return std::nullopt;
}

}  // namespace microtome::client
