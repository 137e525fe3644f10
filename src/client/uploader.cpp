#include "client/uploader.h"

#include <spdlog/spdlog.h>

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
constexpr std::size_t kMostCredits = 64;      // Batches in flight to one node.
constexpr Duration kCallTimeout = 120s;       // For a slow disk. A dead or frozen node is found much sooner.
constexpr Duration kCourtesyTimeout = 500ms;  // For calls whose outcome changes nothing here.
// Nodes that share a machine would stop its slices by all sealing together.
constexpr std::size_t kSealsAtOnce = 16;
constexpr int kMostFruitlessFills = 3;
constexpr int kMostReturns = 3;  // A node that answers but keeps failing, as with full disks, stays dropped.
constexpr Duration kRestartPatience = 60s;  // For a node without which the ingest cannot go on.
constexpr Duration kRedialPatience = 5s;    // For the other nodes to reach it, once it is back.
constexpr std::size_t kMostBatchBytes = 512 * kKiB;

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

// How many nodes have a share.
std::size_t width(const catalog::PendingIngest& ingest, const ScanInfo& info) {
  const VersionId id = catalog::version_id(ingest.name, ingest.nonce);
  return catalog::Placement::of(ingest.layout, id, geometry::shape_of(info))->nodes().size();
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
  bool has_sealed = false;
  int returns = 0;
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

Uploader::Uploader(std::span<const std::unique_ptr<wire::Rpc>> senders, const catalog::PendingIngest& ingest,
                   const ScanInfo& info, const catalog::Roster& roster, std::size_t memory_bytes)
    : batch_bytes_(std::clamp(memory_bytes / 3 / width(ingest, info), kKiB, kMostBatchBytes)),
      credits_(std::min(kMostNodeBytes / batch_bytes_, kMostCredits)),
      granted_(ingest.layout),
      shared_(std::make_shared<Shared>(memory_bytes - (memory_bytes / 3))),
      record_{info, ingest.nonce, ingest.layout},
      sent_(geometry::extent_count(geometry::shape_of(info))) {
  keep_freed_batches();
  for (const auto& member : ingest.layout.members) {
    auto& link = links_[member.node] = std::make_shared<Link>(credits_);
    link->sender = senders[links_.size() % senders.size()].get();
    const auto known = std::ranges::find(roster, member.node, &catalog::NodeAddress::id);
    link->peer = {member.node, known == roster.end() ? "" : known->address};
  }
}

Uploader::~Uploader() {
  mender_ = {};
  if (!writing_) return;
  // Not against the links' credit, which a slow node may be holding.
  flow::Window calls(links_.size());
  for (const auto& [node, link] : links_) {
    if (!link->used) continue;
    link->sender->call_async(
        link->peer, "ingest.discard", request(), kCourtesyTimeout,
        [credit = calls.take(1)](const Result<wire::Message>&) mutable { credit.reset(); });
  }
  calls.take(links_.size());
}

wire::Message Uploader::request() const { return {{{"name", record_.info.name}, {"nonce", record_.nonce}}}; }

void Uploader::post(const std::shared_ptr<Link>& link, const std::string& method, wire::Message message,
                    std::shared_ptr<void> credit) const {
  link->sender->call_async(
      link->peer, method, std::move(message), kCallTimeout,
      [link, shared = shared_, credit = std::move(credit)](Result<wire::Message> reply) mutable {
        if (reply) {
          link->reply = std::move(reply->fields);
        } else {
          shared->drop(*link, std::move(reply).error());
        }
        credit.reset();
      });
}

Result<> Uploader::flush(const std::shared_ptr<Link>& link, const std::stop_token& stop) const {
  auto credit = link->window.take(1, stop);
  auto room = credit ? shared_->in_flight.take(link->batch.capacity(), stop) : nullptr;
  if (!room) return flow::cancelled();
  wire::Message put = request();
  put.data = std::move(link->batch);
  put.fields["crc32"] = crc32(put.data.view());
  post(link, "ingest.put", std::move(put),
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
  sent_[extent] = true;
  return {};
}

// An empty batch, outside the locks and the credit, which one slow node may be holding.
void Uploader::keep_alive() {
  const std::uint32_t phase = shared_->phase;
  for (const auto& [node, link] : links_) {
    if (!link->used || link->pinged.exchange(true)) continue;
    wire::Message put = request();
    put.fields["crc32"] = crc32({});
    link->sender->call_async(
        link->peer, "ingest.put", std::move(put), kCallTimeout,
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
  health_ = settle(stop);
  if (health_) health_ = open_writers(stop);
  if (health_) ++shared_->phase;
  return health_;
}

// A node that returns keeps what it had sealed, and the top-up brings it the rest of its share.
Result<> Uploader::take_back(const std::stop_token& stop) {
  for (const auto& [node, link] : links_) {
    if (!link->failed || !link->answers || link->returns == kMostReturns || ends_ingest(link->error))
      continue;
    if (!link->window.take(credits_, stop)) return flow::cancelled();
    ++link->returns;
    link->batch.clear();
    link->failed = false;
    left_surplus_ = true;
  }
  return {};
}

// That a node answers the client again does not show that it reaches the others. If it cannot fetch its
// share, it has failed after all. Returns whether any has.
bool Uploader::give_up_on(std::span<const NodeId> nodes, const Replies& fills) {
  bool any = false;
  for (std::size_t at = 0; at < nodes.size(); ++at) {
    Link& link = *links_.at(nodes[at]);
    const Json& fill = fills[at];
    if (link.returns == 0 || fill.at("missing") == 0) continue;
    link.returns = kMostReturns;
    link.error = {Code::unavailable, fill.value("stuck", "it cannot fetch its share")};
    link.failed = any = true;
  }
  return any;
}

Result<> Uploader::open(const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  stop_ = stop;
  // A node that is dropped may pass its share to one that had none.
  for (std::size_t members = 0; members != record_.layout.members.size();) {
    members = record_.layout.members.size();
    MT_TRY(open_writers(stop));
    shared_->troubled = false;
    record_.layout = MT_TRY(survivors());
  }
  placement_ = record_.placement();
  ++shared_->phase;
  return {};
}

Result<catalog::Layout> Uploader::finish(const std::stop_token& stop) {
  const std::scoped_lock alone(layout_mutex_);
  MT_CHECK(std::ranges::all_of(sent_, [](const auto& sent) { return sent.load(); }));
  MT_TRY(Result<>(health_));
  MT_TRY(settle(stop));
  return record_.layout;
}

Result<> Uploader::drain(const std::stop_token& stop) {
  for (const auto& [node, link] : links_) {
    if (!link->failed && !link->window.take(credits_, stop)) return flow::cancelled();
  }
  return {};
}

// Returns the replies of the nodes that have not failed.
Result<Uploader::Replies> Uploader::ask_all(std::span<const NodeId> nodes, const std::string& method,
                                            const Json& fields, std::size_t at_once,
                                            const std::stop_token& stop) {
  MT_TRY(drain(stop));
  const auto turns = std::make_shared<flow::Window>(at_once);
  for (const NodeId node : nodes) {
    const auto& link = links_.at(node);
    if (link->failed) continue;
    link->used = true;
    auto turn = turns->take(1, stop);
    if (!turn) return flow::cancelled();
    post(link, method, {fields}, std::make_shared<Turn>(turns, link->window.take(1), std::move(turn)));
  }
  MT_TRY(drain(stop));
  Replies replies;
  for (const NodeId node : nodes) {
    if (const Link& link = *links_.at(node); !link.failed) replies.push_back(link.reply);
  }
  return replies;
}

Result<catalog::Layout> Uploader::survivors() const {
  catalog::Layout layout{{}, record_.layout.initial_nodes};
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
  if (last && layout.members.size() < 2) {
    return fail(last->code, "fewer than two nodes can store the scan; {}", last->message);
  }
  return layout;
}

Result<> Uploader::open_writers(const std::stop_token& stop) {
  writing_ = true;
  Json fields = request().fields;
  fields["layout"] = record_.layout;
  std::vector<NodeId> nodes = record_.placement()->nodes();
  std::erase_if(nodes, [&](NodeId node) { return links_.at(node)->writing.exchange(true); });
  MT_TRY(ask_all(nodes, "ingest.open", fields, links_.size(), stop));
  return {};
}

// Afterwards everything sent so far is sealed on both of its holders in a layout without the failed nodes.
Result<> Uploader::settle(const std::stop_token& stop) {
  for (const auto& [node, link] : links_) {
    if (!link->failed && !link->batch.empty()) MT_TRY(flush(link, stop));
  }
  ++shared_->phase;
  std::vector<NodeId> writers;
  for (const auto& [node, link] : links_) {
    if (link->writing.exchange(false)) writers.push_back(node);
  }
  MT_TRY(ask_all(writers, "ingest.seal", request().fields, kSealsAtOnce, stop));
  writing_ = false;
  for (const auto& [node, link] : links_) link->has_sealed |= link->used && !link->failed;
  return top_up(stop);
}

Result<> Uploader::top_up(const std::stop_token& stop) {
  const Json ranges = sent_ranges();
  Time progressed = Clock::now();
  Time hope_ends{};
  for (int fruitless = 0; fruitless < kMostFruitlessFills || Clock::now() < hope_ends;) {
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
    if (!target) {
      ++fruitless;
      continue;
    }
    const auto placement = record_.placement(*target);
    const Replies replies =
        MT_TRY(ask_all(placement->nodes(), "ingest.fill",
                       {{"record", record_}, {"target", *target}, {"ranges", ranges}}, links_.size(), stop));
    if (replies.size() != placement->nodes().size()) continue;  // Another node has failed.
    const auto any = [&](const char* field) {
      return std::ranges::any_of(replies, [&](const Json& reply) { return reply.at(field) != 0; });
    };
    if (!any("missing")) {
      record_.layout = *target;
      placement_ = placement;
      shared_->troubled = false;
      return {};
    }
    fruitless = any("copied") ? 0 : fruitless + 1;
    if (fruitless >= kMostFruitlessFills && Clock::now() >= hope_ends &&
        give_up_on(placement->nodes(), replies))
      fruitless = 0;
    if (fruitless == 0) progressed = Clock::now();
  }
  std::ignore = MT_TRY(survivors());
  std::string lost;
  for (const auto& member : record_.layout.members) {
    const Link& link = *links_.at(member.node);
    if (link.failed || link.returns > 0) lost += fmt::format(" {}", member.node);
  }
  return fail(Code::unavailable, "both copies of some extents were lost during the ingest; failed nodes:{}",
              lost.empty() ? " none" : lost);
}

// Pairs of a first extent and one past the last. Blocks go out in order, so there are few.
Json Uploader::sent_ranges() const {
  Json ranges = Json::array();
  for (std::size_t end = 0; end < sent_.size(); ++end) {
    const std::size_t first = end;
    while (end < sent_.size() && sent_[end]) ++end;
    if (end > first) ranges.push_back({first, end});
  }
  return ranges;
}

}  // namespace microtome::client
