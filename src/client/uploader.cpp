#include "client/uploader.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/checksum.h"
#include "base/shared_state.h"
#include "base/sleep.h"
#include "flow/group.h"
#include "flow/window.h"
#include "ops/blob_batch.h"

namespace microtome::client {
namespace {

// Neighbouring extents go to the same few nodes, so a node may have far more than its even share of the
// memory in flight: enough for the rows of two cubes, and no more, since a failure waits for all of it to be
// written.
constexpr std::size_t kMostNodeBytes = 8 * kMiB;
constexpr std::size_t kMostCredits = 64;  // Batches in flight to one node.
constexpr Duration kCallTimeout = 120s;   // For a slow disk. A dead or frozen node is found much sooner.
constexpr Duration kCourtesyTimeout = 500ms;
// Nodes that share a machine would stop its slices by all sealing together.
constexpr std::size_t kSealsAtOnce = 16;
constexpr int kMostFruitlessFills = 3;
constexpr int kMostReturns = 3;  // A node that answers but keeps failing, as with full disks, stays dropped.
constexpr Duration kRestartPatience = 60s;  // For a node without which the ingest cannot go on.
constexpr Duration kRedialPatience = 5s;    // For the other nodes to reach it, once it is back.
constexpr std::size_t kMostBatchBytes = 512 * kKiB;
constexpr Duration kQueuePoll = 100ms;
constexpr std::uint32_t kFewExtents = 64;

// glibc gives free memory back to the kernel once there is twice as much as the largest mapped block that
// has been freed (mallopt(3)). If that is a batch, most batches are faulted in anew, which halves the rate.
// Unlike mallopt, freeing one large block leaves a program's own settings in force.
void keep_freed_batches() {
  void* volatile block = ::operator new(16 * kMiB);
  ::operator delete(block);
}

// Whether the error would be the same at any node.
bool ends_ingest(const Error& error) {
  return error.code == Code::conflict || error.code == Code::denied || error.code == Code::invalid;
}

// The nodes that have a share, in rising order. A placement names more than a scan of a few extents needs.
std::vector<NodeId> holders_in(const catalog::ScanRecord& record, const catalog::Layout& layout) {
  const auto placement = record.placement(layout);
  const ExtentId extents = geometry::extent_count(record.shape());
  if (extents > kFewExtents) return placement->nodes();
  std::set<NodeId> nodes;
  for (ExtentId extent = 0; extent < extents; ++extent) {
    for (const NodeId holder : placement->holders(extent)) nodes.insert(holder);
  }
  return {nodes.begin(), nodes.end()};
}

std::size_t width(const catalog::PendingIngest& ingest, const ScanInfo& info) {
  return holders_in({info, ingest.nonce, {}}, ingest.layout).size();
}

// A call's credit with its node, and with a window that all nodes share. It may outlive the caller, so it
// keeps that window.
struct Turn {
  std::shared_ptr<flow::Window> turns;
  flow::Window::Credit of_link;
  flow::Window::Credit of_turns;
};

}  // namespace

// Shared with the calls in flight, which may outlive the uploader.
struct Uploader::Link {
  explicit Link(std::size_t credits) : window(credits) {}

  wire::Rpc* sender = nullptr;
  wire::Peer peer;
  flow::Window window;
  std::mutex batch_mutex;
  Bytes batch;

  std::atomic<bool> failed = false;
  Error error;  // Written on the Rpc's thread, before `failed`.
  Json reply;   // The last one. Read only while no call is in flight.

  std::atomic<bool> used = false;     // It has been called. A small scan never needs most nodes.
  std::atomic<bool> writing = false;  // It has been asked to open a writer, and not yet to seal it.
  std::atomic<bool> pinged = false;   // A keep-alive is in flight.
  std::atomic<bool> answers = false;  // It has answered a keep-alive since it last failed.
  std::atomic<bool> has_sealed = false;
  std::atomic<int> returns = 0;  // Since its last checkpoint.
};

struct Uploader::Shared {
  explicit Shared(std::size_t bytes) : in_flight(bytes) {}

  flow::Window in_flight;              // The bytes of all nodes' batches.
  std::atomic<bool> troubled = false;  // A node of the layout has failed.
  // Rises by one when the writers are open, and again before they seal.
  std::atomic<std::uint32_t> phase = 0;

  // On the thread of the link's Rpc.
  void drop(Link& link, Error why) {
    if (link.failed) return;
    link.error = std::move(why);
    link.answers = false;
    link.failed = true;
    troubled = true;
  }
};

// The nodes' answers to one round of fills.
struct Uploader::Round {
  bool all_answered = true;
  bool copied = false;
  std::map<NodeId, std::string> short_nodes;  // Those that still lack extents, with their reasons.
  Ranges lacked;                              // At least what the nodes that copied nothing lack.
  Ranges lacked_twice;                        // The part of that which two or more of them reported.
};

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
    link->peer.id = member.node;
  }
  for (const catalog::NodeAddress& node : roster) {
    if (const auto link = links_.find(node.id); link != links_.end())
      link->second->peer.address = node.address;
  }
}

template <wire::Request R>
void Uploader::post(const std::shared_ptr<Link>& link, const R& request, Bytes data,
                    std::shared_ptr<void> credit) const {
  link->sender->call_async(
      link->peer, R::kMethod, wire::message_of(request, std::move(data)), kCallTimeout,
      [link, shared = shared_, credit = std::move(credit)](Result<wire::Message> reply) mutable {
        if (reply) {
          link->reply = std::move(reply->fields);
        } else {
          shared->drop(*link, std::move(reply).error());
        }
        credit.reset();
      });
}

// For calls whose outcome changes nothing here. They take none of the links' credit, which a slow node may be
// holding.
template <wire::Request R>
void Uploader::tell(std::span<const NodeId> nodes, const R& request, Duration timeout,
                    const std::stop_token& stop) {
  const auto calls = std::make_shared<flow::Window>(nodes.size());
  for (const NodeId node : nodes) {
    const Link& link = *links_.at(node);
    link.sender->call_async(link.peer, R::kMethod, wire::message_of(request), timeout,
                            [turn = Turn{calls, nullptr, calls->take(1)}](
                                const Result<wire::Message>&) mutable { turn.of_turns.reset(); });
  }
  calls->take(nodes.size(), stop);
}

// Returns the replies of the nodes that have not failed.
template <wire::Request R>
Result<std::map<NodeId, typename R::Reply>> Uploader::ask_all(std::span<const NodeId> nodes, const R& request,
                                                              std::size_t at_once,
                                                              const std::stop_token& stop) {
  MT_TRY(drain(stop));
  const auto turns = std::make_shared<flow::Window>(at_once);
  for (const NodeId node : nodes) {
    const auto& link = links_.at(node);
    if (link->failed) continue;
    link->used = true;
    auto turn = turns->take(1, stop);
    if (!turn) return flow::cancelled();
    post(link, request, {}, std::make_shared<Turn>(turns, link->window.take(1), std::move(turn)));
  }
  MT_TRY(drain(stop));
  std::map<NodeId, typename R::Reply> replies;
  for (const NodeId node : nodes) {
    if (const Link& link = *links_.at(node); !link.failed)
      replies.emplace(node, MT_TRY(wire::reply_to<R>(link.reply)));
  }
  return replies;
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
  const ops::PutBatch put(writer_, crc32(link->batch.view()));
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

// An empty batch, outside the locks and the credit, which one slow node may be holding.
void Uploader::keep_alive() {
  const std::uint32_t phase = shared_->phase;
  for (const auto& [node, link] : links_) {
    if (!link->used || link->pinged.exchange(true)) continue;
    link->sender->call_async(
        link->peer, ops::PutBatch::kMethod, wire::message_of(ops::PutBatch(writer_, crc32({}))), kCallTimeout,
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
  mender_ = start_thread([this](const std::stop_token& ending) {
    const std::scoped_lock alone(layout_mutex_);
    std::stop_source either;
    const auto stop = [&] { either.request_stop(); };
    const std::stop_callback on_ending(ending, stop);
    const std::stop_callback on_cancel(stop_, stop);
    std::ignore = mend(either.get_token());
    mending_ = false;
  });
}

// Mending at once, and not at the end, lets the ingest outlive one failure after another.
Result<> Uploader::mend(const std::stop_token& stop) {
  if (stop.stop_requested()) return flow::cancelled();
  if (!health_ || !shared_->troubled || !writing_ || !placement_) return health_;
  health_ = seal_writers(stop);
  if (health_) health_ = top_up({}, stop);
  if (health_) health_ = open_writers(stop);
  if (health_) ++shared_->phase;
  return health_;
}

// A node that returns keeps what it had sealed, and the top-up brings it the rest of its share.
Result<> Uploader::take_back(const std::stop_token& stop) {
  std::vector<NodeId> returned;
  for (const auto& [node, link] : links_) {
    if (!link->failed || !link->answers || link->returns == kMostReturns || ends_ingest(link->error))
      continue;
    if (!link->window.take(credits_, stop)) return flow::cancelled();
    ++link->returns;
    link->batch.clear();
    link->failed = false;
    left_surplus_ = true;
    returned.push_back(node);
  }
  // If only the connection had broken, as while this client slept, the node still has its writer.
  tell(returned, ops::SealWriter(writer_, false), kCallTimeout, stop);
  return {};
}

// That a node answers the client again does not show that it reaches the others. If it cannot fetch its
// share, it has failed after all. Returns whether any has.
bool Uploader::give_up_on(const Round& round) {
  bool any = false;
  for (const auto& [node, reason] : round.short_nodes) {
    Link& link = *links_.at(node);
    if (link.returns == 0) continue;
    link.returns = kMostReturns;
    link.error = {Code::unavailable, reason.empty() ? "it cannot fetch its share" : reason};
    link.failed = any = true;
  }
  return any;
}

// Leaves the extents for the caller to send again, if it can. Returns whether there were any.
bool Uploader::write_off(const Ranges& lacked, std::vector<Placed>& placed) {
  if (!resends_) return false;
  const Ranges extents = lacked.coarsened(ops::kMostLackingRuns);
  Ranges lost;
  for (Placed& some : placed) {
    lost.add(some.extents.within(extents));
    some.extents = some.extents.without(extents);
  }
  const std::scoped_lock lock(sent_mutex_);
  lost_.add(lost);
  return !lost.empty();
}

Result<> Uploader::adopt(std::span<const catalog::Sealed> sealed, const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  MT_CHECK(!writing_);
  std::vector<Placed> placed;
  for (const catalog::Sealed& some : sealed) {
    if (some.extents.empty()) continue;
    placed.push_back({some.layout(begun_with_), some.extents});
    for (const NodeId node : placed.back().layout.nodes()) {
      if (links_.contains(node)) links_.at(node)->has_sealed = true;
    }
  }
  if (placed.empty()) return {};
  health_ = top_up(placed, stop);
  left_surplus_ |=
      std::ranges::any_of(placed, [&](const Placed& some) { return some.layout != record_.layout; });
  return health_;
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

Result<catalog::Layout> Uploader::survivors() const {
  catalog::Layout layout = granted_;
  layout.members.clear();
  std::optional<Error> last;
  for (const auto& member : granted_.members) {
    const Link& link = *links_.at(member.node);
    if (!link.failed) {
      layout.members.push_back(member);
      continue;
    }
    if (ends_ingest(link.error)) return std::unexpected(link.error);
    last = {link.error.code == Code::overloaded ? Code::overloaded : Code::unavailable,
            fmt::format("node {}: {}", member.node, link.error.message)};
    const SharedStateUse logging;
    spdlog::debug("ingest drops {}", last->message);
  }
  if (last && layout.members.size() < layout.copies()) {
    return fail(last->code, "fewer than {} nodes can store the scan; {}",
                layout.copies() == 3 ? "three" : "two", last->message);
  }
  return layout;
}

// While it waits at a node, it holds no writer at a later one. So ingests cannot wait for each other in a
// ring.
Result<> Uploader::open_writers(const std::stop_token& stop) {
  writing_ = true;
  const ops::OpenWriter request(writer_, record_.layout.members.size());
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

Result<Uploader::Round> Uploader::fill(std::span<const Placed> placed, const catalog::Layout& target,
                                       const std::stop_token& stop) {
  const std::vector<NodeId> nodes = holders_in(record_, target);
  Round round;
  for (const auto& [layout, extents] : placed) {
    if (extents.empty()) continue;
    const ops::TopUp request({record_.info, record_.nonce, layout}, target, extents);
    const auto replies = MT_TRY(ask_all(nodes, request, links_.size(), stop));
    round.all_answered &= replies.size() == nodes.size();
    for (const auto& [node, reply] : replies) {
      round.copied |= reply.copied > 0;
      if (reply.missing > 0) round.short_nodes[node] = reply.stuck;
      round.lacked_twice.add(reply.lacking.within(round.lacked).within(extents));
      round.lacked.add(reply.lacking.within(extents));
    }
  }
  return round;
}

// Afterwards `placed` and all that was sent before are sealed on all of their holders in a layout without the
// failed nodes, or else have been written off.
Result<> Uploader::top_up(std::vector<Placed> placed, const std::stop_token& stop) {
  placed.push_back({record_.layout, sent()});
  Time progressed = Clock::now();
  Time hope_ends{};
  for (int fruitless = 0;;) {
    if (fruitless > 0 && !sleep_for(100ms, stop)) return flow::cancelled();
    if (shared_->troubled) MT_TRY(take_back(stop));
    const Result<catalog::Layout> target = survivors();
    if (!target && ends_ingest(target.error())) return std::unexpected(target.error());
    // A node that is restarting may have the only copy of what it sealed, or be needed as the second node.
    const auto awaited = [&](const auto& item) {
      const Link& link = *item.second;
      return link.failed && !link.answers && (link.has_sealed || !target);
    };
    if (std::ranges::any_of(links_, awaited))
      hope_ends = std::min(Clock::now() + kRedialPatience, progressed + kRestartPatience);
    const Round round = target ? MT_TRY(fill(placed, *target, stop)) : Round{};
    if (!round.all_answered) continue;  // Another node has failed.
    if (target && round.short_nodes.empty()) {
      record_.layout = *target;
      break;
    }
    fruitless = round.copied ? 0 : fruitless + 1;
    if (fruitless >= kMostFruitlessFills && Clock::now() >= hope_ends) {
      if (!target) return std::unexpected(target.error());
      // What one node alone lacks is more likely that node's failure than a loss.
      if (!write_off(round.lacked_twice, placed) && !give_up_on(round) && !write_off(round.lacked, placed))
        return copies_lost();
      fruitless = 0;
    }
    if (round.copied) progressed = Clock::now();
  }
  placement_ = record_.placement();
  shared_->troubled = false;
  const std::scoped_lock lock(sent_mutex_);
  sent_ = {};
  for (const Placed& some : placed) sent_.add(some.extents);
  return {};
}

std::unexpected<Error> Uploader::copies_lost() const {
  std::string nodes;
  for (const auto& member : record_.layout.members) {
    const Link& link = *links_.at(member.node);
    if (link.failed || link.returns > 0) nodes += fmt::format(" {}", member.node);
  }
  return fail(Code::unavailable, "both copies of some extents were lost during the ingest; failed nodes:{}",
              nodes.empty() ? " none" : nodes);
}

}  // namespace microtome::client
