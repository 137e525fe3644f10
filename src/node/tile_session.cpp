#include "node/tile_session.h"

#include <atomic>
#include <ranges>

#include "base/metrics.h"
#include "catalog/record.h"
#include "flow/window.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

using Kind = Arrival::Kind;

constexpr std::size_t kTurnSamples = 320'000;  // Under a millisecond, and a small cluster's share of a slice.
constexpr std::size_t kTurnBytes = 256 * kKiB;
constexpr std::int64_t kMuchUnsent = 32 * kMiB;
constexpr std::size_t kFrameSamples = 48'000;
constexpr std::size_t kLeastTileSamples = 256;  // What a tile costs however small it is.
constexpr std::size_t kMaxReading = 768;
constexpr std::size_t kMaxFetching = 12;
constexpr std::size_t kMaxTasks = 512;
constexpr std::size_t kMaxQueuedExtents = 1 << 16;
constexpr std::size_t kShortReplyBytes = 48 * kKiB;
constexpr Duration kLinger = 4ms;        // How long a finished read, or a short reply, may wait for others.
constexpr Duration kRest = 1ms;          // A session that has rested this long need not queue for its turn.
constexpr Duration kParcelLife = 250ms;  // How long a fetched blob may wait for the socket.
constexpr Duration kSlowSpell = 2s;

// Bounds the blobs of all sessions' fetches, beyond the one that each may always have.
flow::Window& fetch_window() {
  static flow::Window window(32 * kMiB);
  return window;
}

struct Meters {
  metrics::Number& tasks = metrics::number("asks_queued");
  metrics::Number& unsent = metrics::number("tile_bytes_unsent");
  metrics::Number& tiles = metrics::number("tiles_total");
  metrics::Number& bounced = metrics::number("tiles_bounced_total");
  metrics::Number& bytes = metrics::number("tile_bytes_total");
  metrics::Histogram& turn = metrics::histogram("cut_turn_seconds");
  metrics::Histogram& ask = metrics::histogram("ask_seconds");
};

Meters& meters() {
  static Meters all;
  return all;
}

// A stalled client keeps its last turn's bytes, so turns and frames shrink once many have stalled.
std::size_t shrunk(std::size_t amount) { return meters().unsent > kMuchUnsent ? amount / 4 : amount; }

std::uint64_t next_client() {
  static std::atomic<std::uint64_t> count = 0;
  return ++count;
}

std::size_t tile_cost(const geometry::Cut& cut) {
  return std::max<std::size_t>(cut.tile_samples(), kLeastTileSamples);
}

float trace_us(Time asked_at, Time at = Clock::now()) {
  return static_cast<float>(to_ms(at - asked_at) * 1000);
}

void add_span(Bytes& out, std::uint32_t job, const wire::Span& span) {
  const wire::Frame frame(out, wire::Kind::spans);
  out.put(job);
  out.put(span);
}

}  // namespace

std::int64_t tiles_cut() { return meters().tiles; }

TileSession::TileSession(wire::Connection& connection, wire::Principal principal, ExtentCache& cache,
                         store::Store& store)
    : connection_(connection),
      principal_(std::move(principal)),
      cache_(cache),
      store_(store),
      client_(next_client()),
      turn_(connection.loop(), [this] { take_turn(); }),
      linger_(connection.loop(), [this] { take_turn(); }),
      inbox_(std::make_shared<Inbox>(cache, connection.loop(), [this] { turn_.after(0s); })) {}

TileSession::~TileSession() {
  inbox_->close();
  meters().tasks -= std::ssize(tasks_);
  meters().unsent -= unsent_;
}

Result<> TileSession::on_frame(wire::Kind kind, ByteView body) {
  if (kind == wire::Kind::cancel) {
    withdraw(ByteReader(body).get<std::uint32_t>());
    return {};
  }
  if (kind != wire::Kind::ask) return fail(Code::damaged, "unexpected frame");
  wire::Ask ask = MT_TRY(wire::Ask::parse(body));
  const std::uint32_t job = ask.job;
  if (const Result<> admitted = admit(std::move(ask)); !admitted) {
    Bytes frame;
    wire::Failure{job, admitted.error()}.append_to(frame);
    connection_.send(frame.view());
  }
  return {};
}

Result<> TileSession::admit(wire::Ask ask) {
  const wire::Order& order = ask.order;
  MT_TRY(principal_.may_touch(order.scan));
  if (order.nonce != last_version_.nonce || order.scan != last_version_.scan) {
    last_version_ = {order.scan, order.nonce, catalog::version_id(order.scan, order.nonce)};
  }
  const ExtentCache::Demand demand{last_version_.id, order.shape.type, ask.insist,
                                   client_,          next_task_++,     inbox_};
  if (order.leaf == wire::Leaf::prefetch) {
    if (connection_.backlog() == 0) cache_.prefetch(demand, ask.extents);
    return {};
  }
  std::size_t queued = ask.extents.size();
  for (auto& [id, task] : tasks_) {
    if (task.todo.capacity() > 2 * task.todo.size()) task.todo.shrink_to_fit();
    queued += task.todo.size();
  }
  if (tasks_.size() >= kMaxTasks || queued > kMaxQueuedExtents) {
    return fail(Code::overloaded, "a node has too much work queued for this client");
  }
  const Time now = Clock::now();
  Task task{.job = ask.job,
            .demand = demand,
            .missing = {ask.job, false},
            .late = {ask.job, true},
            .trace = order.trace,
            .asked_at = now};
  if (order.leaf == wire::Leaf::cut) task.cut = MT_TRY(geometry::Cut::make(order.shape, order.request));
  if (order.trace && std::exchange(traced_job_, ask.job) != ask.job) traced_from_ = task.asked_at;
  if (order.trace) task.asked_at = traced_from_;
  task.todo = std::move(ask.extents);
  std::ranges::reverse(task.todo);
  tasks_.emplace(demand.task, std::move(task));
  ++meters().tasks;
  if (turn_.pending()) return {};
  now - turn_ended_ > kRest ? take_turn() : turn_.after(0s);
  return {};
}

void TileSession::withdraw(std::uint32_t job) {
  meters().tasks -= static_cast<std::int64_t>(
      std::erase_if(tasks_, [&](const auto& entry) { return entry.second.job == job; }));
}

void TileSession::take_turn() {
  thread_local Bytes out;
  out.clear();
  out.append(std::exchange(held_, {}).view());
  const Time start = Clock::now();
  const bool blocked = connection_.backlog() > 0;
  collect(out);
  send_parcels(blocked, out);
  std::size_t samples = blocked ? 0 : kTurnSamples;
  bool more = !parcels_.empty();
  bool may_hold = tasks_.size() == 1;
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    Task& task = entry->second;
    if (task.cut) {
      samples -= std::min(samples, cut(task, samples, out));
    } else if (!blocked) {
      start_fetches(task);
    }
    meters().bounced += std::ssize(task.late.extents);
    for (wire::Declined* declined : {&task.missing, &task.late}) {
      if (declined->extents.empty()) continue;
      declined->append_to(out);
      declined->extents.clear();
      may_hold = false;
    }
    may_hold = may_hold && task.cut && task.reading > 0 && start - task.asked_at < kLinger / 2;
    if (task.todo.empty() && task.reading == 0) {
      meters().ask.record(Clock::now() - task.asked_at);
      --meters().tasks;
      entry = tasks_.erase(entry);
    } else {
      more = more || (task.cut && !task.todo.empty() && room_to_read(task) > 0);
      ++entry;
    }
  }
  // In a large cluster a reply is so short that a second message would cost both ends more than its tiles.
  if (may_hold && out.size() < kShortReplyBytes) {
    held_ = Bytes(out.view());
  } else if (!out.empty()) {
    connection_.send(out.view());
    meters().bytes += static_cast<std::int64_t>(out.size());
  }
  turn_ended_ = Clock::now();
  if (!out.empty()) meters().turn.record(turn_ended_ - start);
  if (const auto unsent = static_cast<std::int64_t>(connection_.backlog()); unsent != unsent_)
    meters().unsent += unsent - std::exchange(unsent_, unsent);
  if (more && connection_.backlog() == 0) turn_.after(0s);
  reading_ > 0 ? linger_.after(kLinger) : linger_.enable(false);
}

// Hands finished reads to their tasks.
void TileSession::collect(Bytes& out) {
  for (Arrival& arrival : inbox_->take()) {
    if (arrival.kind == Kind::ready && arrival.extent.voxels == nullptr) {
      parcels_.push_back({std::move(arrival), Clock::now()});
      continue;
    }
    --reading_;
    const auto found = tasks_.find(arrival.task);
    if (found == tasks_.end()) {
      inbox_->release(arrival);
      continue;
    }
    Task& task = found->second;
    const ExtentId extent = arrival.extent.id;
    --task.reading;
    if (arrival.kind == Kind::missing) {
      task.missing.extents.push_back(extent);
    } else if (arrival.kind == Kind::late && !task.demand.insist) {
      task.late.extents.push_back(extent);
    } else if (arrival.kind == Kind::late) {
      wire::Failure{task.job, {Code::overloaded, "a node's disks have too many reads queued"}}.append_to(out);
      task.todo.clear();
    } else if (arrival.kind == Kind::retry) {
      task.todo.push_back(extent);
    } else {
      task.pinned.push_back(arrival.extent);
    }
  }
}

// Blobs that the client is too slow to take are dropped, and read again when it is ready.
void TileSession::send_parcels(bool blocked, Bytes& out) {
  const bool stale = blocked && !parcels_.empty() && Clock::now() - parcels_.front().since > kParcelLife;
  if (stale) slow_until_ = Clock::now() + kSlowSpell;
  for (; !parcels_.empty() && (stale || (!blocked && out.size() < shrunk(kTurnBytes)));
       parcels_.pop_front()) {
    const Arrival& arrival = parcels_.front().arrival;
    --reading_;
    const auto found = tasks_.find(arrival.task);
    if (found == tasks_.end()) continue;
    Task& task = found->second;
    --task.reading;
    if (stale) {
      task.todo.push_back(arrival.extent.id);
      continue;
    }
    const wire::Frame frame(out, wire::Kind::tiles);
    out.put(task.job);
    out.put(geometry::TileHeader{arrival.extent.id, static_cast<std::uint32_t>(arrival.blob.size())});
    out.append(arrival.blob.view());
  }
}

std::size_t TileSession::room_to_read(const Task& task) const {
  const std::size_t limit = task.cut ? kMaxReading : kMaxFetching;
  return limit - std::min(limit, task.cut ? reading_ : std::max(task.reading, reading_ / 4));
}

void TileSession::start_fetches(Task& task) {
  std::vector<store::Read> reads;
  for (std::size_t room = room_to_read(task); room > 0 && !task.todo.empty(); --room, task.todo.pop_back()) {
    std::shared_ptr<void> credit;
    if (reading_ + reads.size() > 0) {
      if (Clock::now() >= slow_until_)
        credit = fetch_window().try_take(geometry::extent_bytes(task.demand.type));
      if (!credit) break;
    }
    reads.push_back(
        {task.demand.version, task.todo.back(), store::Priority::bulk, false, client_,
         [inbox = inbox_, id = task.demand.task, extent = task.todo.back(), credit](store::Outcome outcome,
                                                                                    ByteView blob) {
           const Kind failed = outcome == store::Outcome::late ? Kind::retry : Kind::missing;
           inbox->arrive(
               {id, outcome == store::Outcome::ok ? Kind::ready : failed, {extent}, Bytes(blob), credit});
         }});
  }
  if (reads.empty()) return;
  task.reading += reads.size();
  reading_ += reads.size();
  inbox_->expect(std::ssize(reads));
  store_.read(std::move(reads));
}

// Pins the next extents that are resident, and starts the reads of the others.
void TileSession::look_up(Task& task, std::size_t count) {
  count = std::min({count, task.todo.size(), room_to_read(task)});
  if (count == 0) return;
  const std::span next = std::span(task.todo).last(count);
  std::ranges::reverse(next);
  const std::size_t before = task.pinned.size();
  inbox_->expect(std::ssize(next));
  cache_.get(task.demand, next, task.pinned);
  const std::size_t hits = task.pinned.size() - before;
  inbox_->expect(-static_cast<std::ptrdiff_t>(hits));
  if (task.reading == 0) task.read_at = Clock::now();
  task.reading += count - hits;
  reading_ += count - hits;
  task.todo.resize(task.todo.size() - count);
}

// Cuts about `samples` of the task, and returns how many it did. Leaves nothing pinned.
std::size_t TileSession::cut(Task& task, std::size_t samples, Bytes& out) {
  const geometry::Cut& plane = task.cut.value();
  const std::size_t cost = tile_cost(plane);
  const std::size_t most_bytes = shrunk(kTurnBytes);
  const std::size_t tiles = out.size() < most_bytes ? (samples + cost - 1) / cost : 0;
  if (task.trace && !task.pinned.empty()) {
    add_span(out, task.job,
             {1, static_cast<std::uint32_t>(task.pinned.size()), trace_us(task.asked_at, task.read_at),
              trace_us(task.asked_at)});
  }
  look_up(task, tiles - std::min(tiles, task.pinned.size()));
  std::span<const geometry::ExtentView> rest = task.pinned;
  std::size_t done = 0;
  while (!rest.empty() && done < tiles && out.size() < most_bytes) {
    const auto batch = rest.first(std::min(rest.size(), (shrunk(kFrameSamples) + cost - 1) / cost));
    if (task.trace)
      add_span(out, task.job, {0, static_cast<std::uint32_t>(batch.size()), trace_us(task.asked_at)});
    const std::size_t span_end = out.size();
    {
      const wire::Frame frame(out, wire::Kind::tiles);
      out.put(task.job);
      plane.cut_tiles(batch, out);
    }
    if (task.trace) out.patch(span_end - sizeof(wire::Span::end_us), trace_us(task.asked_at));
    rest = rest.subspan(batch.size());
    done += batch.size();
  }
  for (const auto& extent : rest | std::views::reverse) task.todo.push_back(extent.id);
  cache_.unpin(task.pinned);
  task.pinned.clear();
  meters().tiles += static_cast<std::int64_t>(done);
  return done * cost;
}

}  // namespace microtome::node
