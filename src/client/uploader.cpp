#include "client/uploader.h"

#include "base/checksum.h"
#include "base/sleep.h"
#include "base/threads.h"
#include "client/uploader_links.h"
#include "ops/blob_batch.h"

namespace microtome::client {
namespace {

// Neighbouring extents go to the same few nodes, so a node may have far more than its even share of the
// memory in flight: enough for the rows of two cubes, and no more, since a failure waits for all of it to be
// written.
constexpr std::size_t kMostNodeBytes = 8 * kMiB;
constexpr std::size_t kMostCredits = 64;  // Batches in flight to one node.
constexpr Duration kCourtesyTimeout = 500ms;
// Nodes that share a machine would stop its slices by all sealing together.
constexpr std::size_t kSealsAtOnce = 16;
constexpr std::size_t kMostBatchBytes = 512 * kKiB;
constexpr Duration kQueuePoll = 100ms;

// glibc gives free memory back to the kernel once there is twice as much as the largest mapped block that
// has been freed (mallopt(3)). If that is a batch, most batches are faulted in anew, which halves the rate.
// Unlike mallopt, freeing one large block leaves a program's own settings in force.
void keep_freed_batches() {
  void* volatile block = ::operator new(16 * kMiB);
  ::operator delete(block);
}

std::size_t width(const catalog::PendingIngest& ingest, const ScanInfo& info) {
  return holders_in({info, ingest.nonce, {}}, ingest.layout).size();
}

}  // namespace

Uploader::Uploader(std::span<wire::Rpc* const> senders, const catalog::PendingIngest& ingest,
                   const ScanInfo& info, const catalog::Roster& roster, std::size_t memory_bytes,
                   bool resends)
    : writer_{ingest.name, ingest.nonce, Runtime::real().random()},
      resends_(resends),
      batch_bytes_(std::clamp(memory_bytes / 3 / width(ingest, info), kKiB, kMostBatchBytes)),
      credits_(std::min(kMostNodeBytes / batch_bytes_, kMostCredits)),
      granted_(catalog::Sealed{ingest.unfit, {}}.layout(ingest.layout)),
      begun_with_(ingest.layout),
      shared_(std::make_shared<Shared>(memory_bytes - (memory_bytes / 3))),
      record_{info, ingest.nonce, granted_} {
  keep_freed_batches();
  for (const auto& member : granted_.members) {
    auto& link = links_[member.node] = std::make_shared<Link>(credits_);
    link->sender = senders[links_.size() % senders.size()];
    link->node = member.node;
  }
  set_roster(roster);
}

Uploader::~Uploader() {
  mender_ = {};
  if (!writing_) return;
  std::vector<NodeId> used;
  for (const auto& [node, link] : links_) {
    if (link->used) used.push_back(node);
  }
  tell(used, ops::DiscardWriter(writer_), kCourtesyTimeout, {});
}

Result<> Uploader::flush(const std::shared_ptr<Link>& link, const std::stop_token& stop) const {
  auto credit = link->window.take(1, stop);
  auto room = credit ? shared_->in_flight.take(link->batch.capacity(), stop) : nullptr;
  if (!room) return flow::cancelled();
  const ops::PutBatch put(writer_, crc32(link->batch.view()), false);
  post(link, put, std::move(link->batch),
       std::make_shared<Turn>(std::shared_ptr<flow::Window>(shared_, &shared_->in_flight), std::move(credit),
                              std::move(room)));
  return {};
}

Result<> Uploader::route(const std::shared_ptr<Link>& link, ExtentId extent, ByteView blob,
                         const std::stop_token& stop) {
  const std::scoped_lock lock(link->batch_mutex);
  if (link->failed) return {};
  if (!link->batch.empty() && link->batch.size() + ops::kBlobHeaderBytes + blob.size() > batch_bytes_)
    MT_TRY(flush(link, stop));
  if (link->batch.empty()) link->batch.spare(batch_bytes_);
  ops::append_blob(link->batch, extent, blob);
  return {};
}

Result<> Uploader::send(ExtentId extent, ByteView blob, const std::stop_token& stop) {
  if (shared_->troubled) {
    const std::scoped_lock alone(layout_mutex_);
    MT_TRY(mend(stop));
  }
  const std::shared_lock routing(layout_mutex_);
  MT_TRY(Result<>(health_));
  for (const NodeId holder : placement_->holders(extent))
    MT_TRY(route(links_.at(holder), extent, blob, stop));
  const std::scoped_lock lock(sent_mutex_);
  sent_.add(extent, extent + 1);
  return {};
}

bool Uploader::misses_a_node() const {
  return std::ranges::any_of(links_,
                             [](const auto& one) { return one.second->failed && !one.second->answers; });
}

void Uploader::set_roster(const catalog::Roster& roster) {
  for (const catalog::NodeAddress& node : roster) {
    const auto link = links_.find(node.id);
    if (link == links_.end()) continue;
    const std::scoped_lock lock(link->second->address_mutex);
    link->second->address = node.address;
  }
}

// Whether the nodes that have a call to answer could be dropped, with no extent lost and enough nodes left.
// If none has answered, they share a cause, such as a catalog without a quorum, and other nodes are no
// better.
bool Uploader::can_spare_the_awaited() {
  std::size_t awaited = 0;
  std::size_t answered = 0;
  std::size_t unused = 0;
  for (const auto& [node, link] : links_) {
    if (link->failed) continue;
    ++(link->calls > 0 ? awaited : link->used ? answered : unused);
  }
  const std::size_t copies = granted_.copies();
  if (awaited > answered || answered + unused < copies) return false;
  const std::scoped_lock lock(sent_mutex_);
  return sent_.empty() || (awaited < copies && !shared_->troubled);
}

// An empty batch, outside the locks and the credit, which one slow node may be holding.
void Uploader::keep_alive() {
  const std::uint32_t phase = shared_->phase;
  const ops::PutBatch sign(writer_, crc32({}), can_spare_the_awaited());
  for (const auto& [node, link] : links_) {
    if (!link->used || link->pinged.exchange(true)) continue;
    link->sender->call_async(
        link->peer(), ops::PutBatch::kMethod, wire::message_of(sign), kCallTimeout,
        [link, shared = shared_, phase](const Result<wire::Message>& reply) {
          const bool away = !reply && reply.error().code == Code::unavailable;
          const bool restarted = !reply && reply.error().code == Code::not_found;
          if ((away || restarted) && phase % 2 == 1 && shared->phase == phase && link->writing)
            shared->drop(*link, reply.error());
          link->answers = !away;
          link->pinged = false;
        });
  }
  if (!shared_->troubled || mending_.exchange(true)) return;
  auto mender = try_start_thread([this](const std::stop_token& ending) {
    const std::scoped_lock alone(layout_mutex_);
    std::stop_source either;
    const auto stop = [&] { either.request_stop(); };
    const std::stop_callback on_ending(ending, stop);
    const std::stop_callback on_cancel(stop_, stop);
    std::ignore = mend(either.get_token());
    mending_ = false;
  });
  if (mender) {
    mender_ = *std::move(mender);
  } else {
    mending_ = false;  // The next call tries again.
  }
}

Result<> Uploader::open(const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  if (writing_ || !health_) return health_;
  stop_ = stop;
  MT_TRY(open_writers(stop));
  // While nothing has been sent, a node is dropped with no copying. Its share may pass to one that had none.
  while (shared_->troubled && sent().empty()) {
    shared_->troubled = false;
    record_.layout = MT_TRY(survivors());
    MT_TRY(open_writers(stop));
  }
  placement_ = record_.placement();
  ++shared_->phase;
  return {};
}

Result<catalog::Sealed> Uploader::checkpoint(const std::stop_token& stop) {
  const std::shared_lock routing(layout_mutex_);
  MT_TRY(Result<>(health_));
  catalog::Sealed sealed{{}, sent()};
  std::ranges::set_difference(begun_with_.nodes(), record_.layout.nodes(), std::back_inserter(sealed.absent));
  const auto turns = std::make_shared<flow::Window>(kSealsAtOnce);
  for (const auto& [node, link] : links_) {
    if (!link->writing || shared_->troubled || link->failed) continue;
    auto turn = turns->take(1, stop);
    if (!turn) return flow::cancelled();
    // A node takes calls in any order, so the seal waits until every batch before it has been answered.
    const std::scoped_lock lock(link->batch_mutex);
    if (!link->batch.empty()) MT_TRY(flush(link, stop));
    if (!link->window.take(credits_, stop)) return flow::cancelled();
    link->has_sealed = true;
    post(link, ops::SealWriter(writer_, true), {},
         std::make_shared<Turn>(turns, link->window.take(1), std::move(turn)));
  }
  if (!turns->take(kSealsAtOnce, stop)) return flow::cancelled();
  if (shared_->troubled) return fail(Code::unavailable, "a node failed during a checkpoint");
  for (const auto& member : record_.layout.members) links_.at(member.node)->returns = 0;
  return sealed;
}

Result<> Uploader::seal(const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  if (health_) health_ = seal_writers(stop);
  if (health_ && shared_->troubled) health_ = top_up({}, stop);
  return health_;
}

Result<> Uploader::confirm(const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  if (health_) health_ = seal_writers(stop);
  if (health_) health_ = top_up({}, stop);
  return health_;
}

Ranges Uploader::sent() {
  const std::scoped_lock lock(sent_mutex_);
  return sent_;
}

Ranges Uploader::lost() {
  const std::scoped_lock lock(sent_mutex_);
  return lost_;
}

catalog::ScanRecord Uploader::record() {
  const std::shared_lock routing(layout_mutex_);
  return record_;
}

Result<> Uploader::drain(const std::stop_token& stop) {
  for (const auto& [node, link] : links_) {
    if (link->used && !link->failed && !link->window.take(credits_, stop)) return flow::cancelled();
  }
  return {};
}

// While it waits at a node, it holds no writer at a later one. So ingests cannot wait for each other in a
// ring.
Result<> Uploader::open_writers(const std::stop_token& stop) {
  writing_ = true;
  const ops::OpenWriter request(writer_, record_.layout.members.size(), catalog::Placed::of(record_));
  const std::vector<NodeId> holders = holders_in(record_, record_.layout);
  const auto first_queued = [&](std::span<const NodeId> nodes) -> Result<std::optional<NodeId>> {
    for (const auto& [node, admission] : MT_TRY(ask_all(nodes, request, links_.size(), stop))) {
      if (admission.queued) return node;
    }
    return std::nullopt;
  };
  for (;;) {
    std::vector<NodeId> nodes = holders;
    std::erase_if(nodes, [&](NodeId node) { return links_.at(node)->writing.exchange(true); });
    const std::optional<NodeId> busy = MT_TRY(first_queued(nodes));
    if (!busy) return {};
    std::vector<NodeId> later;
    for (const auto& [node, link] : links_) {
      if (node > *busy && link->writing.exchange(false) && !link->failed) later.push_back(node);
    }
    std::ignore = MT_TRY(ask_all(later, ops::DiscardWriter(writer_), links_.size(), stop));
    do {
      if (!sleep_for(kQueuePoll, stop)) return flow::cancelled();
    } while (MT_TRY(first_queued({&*busy, 1})));
  }
}

Result<> Uploader::seal_writers(const std::stop_token& stop) {
  if (!writing_) return {};
  for (const auto& [node, link] : links_) {
    if (!link->failed && !link->batch.empty()) MT_TRY(flush(link, stop));
  }
  ++shared_->phase;
  std::vector<NodeId> writers;
  for (const auto& [node, link] : links_) {
    if (link->writing.exchange(false)) writers.push_back(node);
  }
  for (const auto& [node, done] :
       MT_TRY(ask_all(writers, ops::SealWriter(writer_, false), kSealsAtOnce, stop)))
    links_.at(node)->has_sealed = true;
  writing_ = false;
  return {};
}

}  // namespace microtome::client
