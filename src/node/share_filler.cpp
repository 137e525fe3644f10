#include "node/share_filler.h"

#include <random>
#include <thread>

#include "client/blob_batch.h"
#include "node/ingest_writers.h"

namespace microtome::node {
namespace {

constexpr Duration kFillTime = 2s;
constexpr std::size_t kChunkBytes = 8 * kMiB;

}  // namespace

Result<Share> Share::parse(const Json& fields) {
  Share share{fields.at("record"), fields.at("target")};
  const geometry::Shape shape = geometry::shape_of(share.record.info);
  MT_TRY(geometry::check_shape(shape));
  const ExtentId count = geometry::extent_count(shape);
  share.ranges = fields.value("ranges", decltype(share.ranges){{0, count}});
  ExtentId last = 0;
  for (const auto& [first, end] : share.ranges) {
    if (first < last || end < first || end > count)
      return fail(Code::invalid, "ranges of extents must rise within the scan");
    last = end;
  }
  return share;
}

std::vector<ExtentId> ShareFiller::missing(const Share& share) {
  const VersionId id = share.record.id();
  const auto placement = catalog::Placement::of(share.target);
  const std::vector<ExtentId> held = store_.extents(id);
  std::vector<ExtentId> missing;
  for (const auto& [first, end] : share.ranges) {
    for (ExtentId extent = first; extent < end; ++extent) {
      const auto holders = placement->holders(id, extent);
      if ((holders[0] == self_ || holders[1] == self_) && !std::ranges::binary_search(held, extent)) {
        missing.push_back(extent);
      }
    }
  }
  return missing;
}

Result<client::Engine*> ShareFiller::engine(const catalog::Layout& sources) {
  const catalog::Roster roster = MT_TRY(directory_.roster_for(sources));
  const std::scoped_lock lock(mutex_);
  if (!engine_) engine_ = MT_TRY(client::Engine::start(credentials_, {.window_bytes = kChunkBytes}));
  engine_->set_roster(roster);
  return engine_.get();
}

Result<ShareFiller::Progress> ShareFiller::fill(const Share& share) {
  const Time deadline = Clock::now() + kFillTime;
  std::vector<ExtentId> wanted = missing(share);
  if (wanted.empty()) return Progress{};
  // Start anywhere, so that extents which are out of reach cannot hold up the same others at every call.
  std::ranges::rotate(wanted,
                      wanted.begin() + static_cast<std::ptrdiff_t>(std::random_device()() % wanted.size()));

  const auto turn = fills_.take(1);
  client::Engine& puller = *MT_TRY(engine(share.record.layout));
  const std::unique_ptr<store::Writer> writer =
      MT_TRY(store_.write(share.record.id(), share.target.members.size()));
  Progress progress;
  Bytes batch;
  const auto keep = [&](ExtentId extent, ByteView blob) {
    client::append_blob(batch, extent, blob);
    ++progress.copied;
    return Result<>();
  };
  const std::size_t chunk_extents = kChunkBytes / geometry::extent_bytes(share.record.info.volume.type);
  std::span<const ExtentId> rest = wanted;
  do {
    const auto chunk = rest.first(std::min(rest.size(), chunk_extents));
    rest = rest.subspan(chunk.size());
    batch.clear();
    const Time start = Clock::now();
    if (const Result<> fetched =
            puller.fetch(share.record, {chunk.begin(), chunk.end()}, keep, {.salvage = true});
        !fetched) {
      progress.stuck = fetched.error();
    }
    MT_TRY(append_batch(*writer, batch.view()));
    const Time end = Clock::now();
    if (!rest.empty())
      std::this_thread::sleep_until(std::min(deadline, end + courtesy_.after_repair(end - start, end)));
  } while (!rest.empty() && Clock::now() < deadline);

  if (progress.copied > 0) MT_TRY(writer->seal());
  if (progress.copied > 0 && !rest.empty()) progress.stuck.reset();
  progress.missing = wanted.size() - progress.copied;
  return progress;
}

}  // namespace microtome::node
