#include "node/share_filler.h"

#include <random>
#include <set>
#include <thread>

#include "node/ingest_writers.h"
#include "ops/blob_batch.h"

namespace microtome::node {
namespace {

constexpr Duration kFillTime = 2s;
constexpr Duration kLongAgo = 1min;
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
  const auto placement = share.record.placement(share.target);
  if (!std::ranges::binary_search(placement->nodes(), self_)) return {};
  std::vector<ExtentId> missing;
  for (const auto& [first, end] : share.ranges) {
    std::ranges::set_difference(placement->share({&self_, 1}, first, end),
                                store_.held(id, {first, end}).extents, std::back_inserter(missing));
  }
  return missing;
}

Result<ops::Engine*> ShareFiller::engine(const catalog::Layout& sources) {
  const catalog::Roster roster = MT_TRY(directory_.roster_for(sources));
  const std::scoped_lock lock(mutex_);
  if (!engine_) engine_ = MT_TRY(ops::Engine::start(credentials_, {.window_bytes = kChunkBytes}, /*yields=*/true));
  engine_->set_roster(roster);
  return engine_.get();
}

Result<ShareFiller::Progress> ShareFiller::fill(const Share& share) {
  Source source{share.record, missing(share)};
  std::vector<ExtentId>& wanted = source.extents;
  if (wanted.empty()) return Progress{};
  // Start anywhere, so that extents which are out of reach cannot hold up the same others at every call.
  std::ranges::rotate(wanted,
                      wanted.begin() + static_cast<std::ptrdiff_t>(std::random_device()() % wanted.size()));
  StalledSources afresh;  // An ingest has no third node to turn to, so an earlier stall must not fail it.
  const auto [reply, unread] = MT_TRY(copy({&source, 1}, share.target.members.size(), afresh));
  if (reply.unwritable) return fail(Code::internal, "{}", *reply.unwritable);
  const bool advancing = reply.copied > 0 && reply.tried < wanted.size();
  return Progress{wanted.size() - reply.copied, reply.copied, advancing ? std::nullopt : unread};
}

Result<catalog::FillReply> ShareFiller::fill(const catalog::FillOrder& order) {
  const geometry::Shape shape = order.record.shape();
  MT_TRY(geometry::check_shape(shape));
  std::vector<Source> sources;
  for (const auto& [node, extents] : order.pulls) {
    if (node == self_ || extents.ids.empty() || extents.ids.back() >= geometry::extent_count(shape))
      return fail(Code::invalid, "a pull needs another node as its source, and extents within the scan");
    Source& source = sources.emplace_back(order.record, extents.ids);
    // A holder that has long been out of reach is not waited for at every chunk. The controller asks again.
    source.deadline = {Clock::now() - kLongAgo};
    // In a layout of two nodes both hold every extent, and this one is known to lack them.
    if (node != kAnyNode) source.record.layout = {{{std::min(node, self_)}, {std::max(node, self_)}}};
  }
  if (sources.empty()) return catalog::FillReply{};
  return MT_TRY(copy(sources, order.nodes, stalled_)).reply;
}

Result<ShareFiller::Copied> ShareFiller::copy(std::span<const Source> sources, std::size_t nodes,
                                              StalledSources& stalled) {
  const Time deadline = Clock::now() + kFillTime;
  const auto turn = fills_.take(1);
  const auto unwritable = [](const Error& error) { return Copied{{.unwritable = error.message}}; };
  const catalog::ScanRecord& record = sources.front().record;
  const auto writer = store_.write(record.id(), nodes);
  if (!writer) return unwritable(writer.error());
  Copied copied;
  Bytes batch;
  std::set<ExtentId> arrived;
  const auto keep = [&](ExtentId extent, ByteView blob) {
    arrived.insert(extent);
    ops::append_blob(batch, extent, blob);
    ++copied.reply.copied;
    return Result<>();
  };
  const std::size_t chunk_extents = kChunkBytes / geometry::extent_bytes(record.info.volume.type);
  Time resume = Clock::now();
  const auto may_go_on = [&] { return copied.reply.tried == 0 || std::max(resume, Clock::now()) < deadline; };
  for (const Source& source : sources) {
    if (!may_go_on()) break;
    ops::Engine& puller = *MT_TRY(engine(source.record.layout));
    const auto holders_of = [placement = source.record.placement()](ExtentId extent) {
      return placement->holders(extent);
    };
    const auto fetch = [&](std::vector<ExtentId>& extents) {
      arrived.clear();
      auto outcome =
          puller.fetch(source.record, extents, keep, {.salvage = true, .deadline = source.deadline});
      std::erase_if(extents, [&](ExtentId extent) { return arrived.contains(extent); });
      return outcome;
    };
    for (std::span<const ExtentId> rest = source.extents; !rest.empty() && may_go_on();) {
      std::this_thread::sleep_until(resume);
      const auto chunk = rest.first(std::min(rest.size(), chunk_extents));
      rest = rest.subspan(chunk.size());
      batch.clear();
      const Time start = Clock::now();
      const Result<> fetched = stalled.fetch(chunk, holders_of, fetch);
      if (!fetched) copied.unread = fetched.error();
      if (const auto stored = append_batch(**writer, batch.view()); !stored) {
        // Otherwise a node with less room than one call copies would never gain anything.
        return Copied{{.copied = (*writer)->seal_what_fitted(), .unwritable = stored.error().message}};
      }
      copied.reply.tried += chunk.size();
      const Time end = Clock::now();
      resume = end + courtesy_.after_repair(end - start, end);
    }
  }
  if (resume >= deadline) std::this_thread::sleep_until(deadline);
  if (copied.reply.copied == 0) return copied;
  const auto sealed = (*writer)->seal();
  return sealed ? copied : unwritable(sealed.error());
}

}  // namespace microtome::node
