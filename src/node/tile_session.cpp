#include "node/tile_session.h"

#include <ranges>

#include "base/metrics.h"
#include "geometry/extent.h"
#include "node/load.h"

namespace microtome::node {
namespace {

using geometry::Work;
using Kind = Arrival::Kind;

constexpr Work kTurnWork = 320'000;  // Under a millisecond, and a small cluster's share of a slice.
constexpr std::size_t kTurnBytes = 256 * kKiB;
constexpr std::int64_t kMuchUnsent = 32 * kMiB;
constexpr Work kFrameWork = 48'000;
constexpr std::size_t kFrameExtents = 56;
constexpr Work kLeastWork = 256;          // What an extent costs however small its answer is.
constexpr std::size_t kBytesPerWork = 2;  // Of an answer that is only encrypted and sent.
constexpr std::size_t kMaxReading = 768;
constexpr std::size_t kMaxBlobDepth = 128;  // A hard disk needs many reads in its queue, to join them.
constexpr std::int64_t kMaxNodeBlobs = 1024;
// An export that keeps up may have more while the node has few. Its longest read must fit in its backlog.
constexpr std::int64_t kFewNodeBlobs = 512;
constexpr std::size_t kExportBacklog = 4 * kMiB;
constexpr std::size_t kMaxTasks = 512;
constexpr std::size_t kMaxQueuedExtents = 1 << 16;
constexpr std::uint64_t kBackgroundEvery = 4;  // Of a session's turns, its background work goes first in one.
constexpr Duration kLinger = 3ms;              // How long part of a reply may wait for the reads of the rest.
constexpr Duration kLoanLinger = 100ms;        // The same for loans, which come one by one.

// No frame is too long for a connection, since a leaf stops with the answer that passes the room to send.
static_assert(kTurnBytes + geometry::kMaxBlobBytes + (kFrameExtents * sizeof(wire::Answer)) <
              wire::kMaxMessageBytes);

struct Meters {
  metrics::Number& tasks = metrics::number("asks_queued", "Clients' asks in progress.");
  metrics::Number& unsent =
      metrics::number("tile_bytes_unsent", "Bytes of tiles that wait for their sockets.");
  metrics::Number& blobs = metrics::number("blobs_being_read", "Blobs being read, to be sent whole.");
  metrics::Number& tiles = metrics::number("tiles_total", "Extents cut, as tiles or into pieces.");
  metrics::Number& pieces = metrics::number("pieces_total", "Pieces sent, each of a cube or of part of one.");
  metrics::Number& bounced =
      metrics::number("tiles_bounced_total", "Tiles declined, for the other holder to send.");
  metrics::Number& bytes = metrics::number("tile_bytes_total", "Bytes of tiles sent.");
  metrics::Histogram& turn =
      metrics::histogram("cut_turn_seconds", "The length of one client's turn on a core.");
  metrics::Histogram& ask = metrics::histogram("ask_seconds", "From an ask to its last tile.");
};

Meters& meters() {
  static Meters all;
  return all;
}

// A stalled client keeps its last turn's bytes, so turns, frames and pieces shrink once many have stalled.
bool many_have_stalled() { return meters().unsent > kMuchUnsent; }
std::size_t shrunk(std::size_t amount) { return many_have_stalled() ? amount / 4 : amount; }

// A session has a buffer only while it builds a reply, so the few that there are stay in the CPU's cache.
constexpr std::size_t kMostSpareBuffers = 8;
thread_local std::vector<Bytes> spare_buffers;

// A read can outlast its task, so the task's number tells whether it was background work.
std::uint64_t task_number(std::uint64_t serial, bool background) {
  return (2 * serial) + (background ? 1 : 0);
}
bool is_background(std::uint64_t task) { return task % 2 == 1; }

bool only_copies(const ops::Leaf& leaf, bool background) { return background && leaf.work == 0; }

std::uint32_t micros(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(duration / 1us, 0, UINT32_MAX));
}

}  // namespace

std::int64_t tiles_cut() { return meters().tiles; }

TileSession::TileSession(SessionHost& host, wire::Principal principal, Extents& extents,
                         const ops::Operations& operations, std::string pass_key)
    : host_(host),
      extents_(extents),
      intake_(host, std::move(principal), extents, operations, std::move(pass_key)),
      blob_depth_(kMaxBlobDepth) {}

TileSession::~TileSession() {
  while (!tasks_.empty()) drop(tasks_.begin());
  meters().unsent -= unsent_;
  meters().blobs -= static_cast<std::int64_t>(blobs_);
}

Result<> TileSession::on_frame(wire::Kind kind, ByteView body) {
  if (kind == wire::Kind::cancel) {
    const auto ask = ByteReader(body).get<std::uint32_t>();
    const auto found = std::ranges::find(tasks_, ask, [](const auto& entry) { return entry.second.ask; });
    if (found == tasks_.end()) return {};
    Task& task = found->second;
    if (task.unanswered > 0) answer(task, [&] { return task.unanswered; });
    if (!task.background && task.decodes() && reading_for_viewers_ > 0) {
      const std::size_t withdrawn = extents_.withdraw(task.demand);
      reading_ -= withdrawn;
      reading_for_viewers_ -= withdrawn;
    }
    drop(found);
  } else if (kind == wire::Kind::ask) {
    wire::Ask ask = MT_TRY(wire::Ask::parse(body));
    const std::uint32_t id = ask.id;
    if (const Result<> admitted = add_task(std::move(ask)); !admitted) {
      Bytes frame;
      wire::Failure{id, admitted.error()}.append_to(frame);
      host_.send(frame.view());
    }
  } else {
    return fail(Code::damaged, "unexpected frame");
  }
  want_turn();
  return {};
}

bool TileSession::has_room(std::size_t extents) {
  for (auto& [id, task] : tasks_) {
    if (task.todo.capacity() > 2 * task.todo.size()) task.todo.shrink_to_fit();
    extents += task.rays ? task.unanswered : task.to_look_up();
  }
  return tasks_.size() < kMaxTasks && extents <= kMaxQueuedExtents;
}

Result<> TileSession::add_task(wire::Ask ask) {
  auto admitted = MT_TRY(intake_.admit(ask, [&](std::size_t extents) { return has_room(extents); }));
  if (!admitted) return {};
  const bool background = ask.order.background;
  Demand& demand = admitted->demand;
  demand.task = task_number(next_task_++, background);
  demand.waiter = weak_from_this();
  const Work work = std::max(admitted->leaf.work, kLeastWork);
  if (!background) ++viewer_tasks_;
  host_.yield_link(viewer_tasks_ == 0);
  tasks_.emplace(demand.task, Task{.ask = ask.id,
                                   .demand = demand,
                                   .leaf = std::move(admitted->leaf),
                                   .work = work,
                                   .unanswered = ask.extents.size(),
                                   .asked_at = host_.now() - host_.unread_for(),
                                   .queued = host_.unread_for(),
                                   .background = background});
  ++meters().tasks;
  Task& task = tasks_.rbegin()->second;
  task.popularity = admitted->popularity;
  if (admitted->declined) {
    decline_all(task, ask.extents);
  } else if (admitted->rays) {
    task.rays = std::move(admitted->rays);
    task.rays->start(demand, [this] { want_turn(); });
  } else if (admitted->cubes) {
    task.cubes = std::move(admitted->cubes);
  } else {
    std::ranges::reverse(task.todo = std::move(ask.extents));
  }
  return {};
}

// It waits for no turn, since the client has other nodes to ask.
void TileSession::decline_all(Task& task, std::span<const ExtentId> names) {
  answer(task, [&] {
    for (const ExtentId name : names) out_.put(wire::Answer{name, wire::Answer::kLate});
    return names.size();
  });
  flush();
}

void TileSession::drop(Tasks::iterator task) {
  extents_.unpin(task->second.pinned);
  waiting_blobs_ -= task->second.blobs.size();
  meters().blobs -= std::ssize(task->second.blobs);
  if (!task->second.background) --viewer_tasks_;
  tasks_.erase(task);
  MT_CHECK(viewer_tasks_ <= tasks_.size());
  --meters().tasks;
}

// Adds a frame to the reply. `fill` appends answers to it, and returns how many.
template <class Fill>
void TileSession::answer(Task& task, Fill fill) {
  const Time start = host_.now();
  if (out_.empty()) out_since_ = start;
  if (out_.capacity() == 0 && !spare_buffers.empty()) {
    out_ = std::move(spare_buffers.back());
    spare_buffers.pop_back();
  }
  const wire::Frame frame(out_, wire::Kind::answers);
  const std::size_t head = out_.size();
  out_.put(wire::Answers{});
  const std::size_t answered = fill();
  MT_CHECK(answered <= task.unanswered);
  task.unanswered -= answered;
  const Time end = host_.now();
  urgent_ = urgent_ || task.unanswered == 0;
  const flow::Poll poll = host_.poll();
  out_.patch(head,
             wire::Answers{.ask = task.ask,
                           .last = task.unanswered == 0,
                           .busy_percent = static_cast<std::uint16_t>(100 * host_.load()),
                           .held_us = micros(end - task.asked_at),
                           .work_us = micros(end - start),
                           .read_us = micros(task.read_at - task.asked_at),
                           .queued_us = micros(task.queued + start -
                                               std::max(task.asked_at, turn_due_since_.value_or(start))),
                           .popularity = task.popularity,
                           .mean_lag_percent = host_.mean_lag_percent(),
                           .disks_busy_percent = poll.disks_busy_percent,
                           .strain = poll.strain, .stolen_percent = host_.stolen_percent()});
}

void TileSession::arrive(const Arrival& arrival) {
  MT_CHECK(reading_ > 0 && (blobs_ > 0 || !arrival.stored));
  --reading_;
  if (!is_background(arrival.task)) --reading_for_viewers_;
  if (arrival.stored) {
    --blobs_;
    if (!is_background(arrival.task)) --urgent_blobs_;
    --meters().blobs;
  }
  want_turn();
  const auto found = tasks_.find(arrival.task);
  if (found == tasks_.end()) {
    if (arrival.extent.voxels != nullptr) extents_.unpin({&arrival.extent, 1});
    return;
  }
  Task& task = found->second;
  const ExtentId extent = arrival.extent.id;
  task.read_at = host_.now();
  const auto decline = [&](std::uint32_t reason) {
    answer(task, [&] {
      out_.put(wire::Answer{extent, reason});
      return 1;
    });
    urgent_ = true;  // The client has another node to ask.
  };
  if (arrival.kind == Kind::late && task.demand.insist) {
    wire::Failure{task.ask, {Code::overloaded, "a node's disks have too many reads queued"}}.append_to(out_);
    urgent_ = true;
    return drop(found);
  }
  if (arrival.kind == Kind::late) ++meters().bounced;
  if (task.cubes) return task.cubes->arrive(arrival, task.read_at);
  if (arrival.kind == Kind::missing) return decline(wire::Answer::kMissing);
  if (arrival.kind == Kind::late) return decline(wire::Answer::kLate);
  if (arrival.kind == Kind::retry) return task.todo.push_back(extent);
  if (task.leaf.on_voxels) return task.pinned.push_back(arrival.extent);
  if (task.leaf.work == 0) return answer_blob(task, extent, arrival.blob);  // It only copies.
  task.blobs.emplace_back(extent, Bytes()).second.append(arrival.blob);
  ++waiting_blobs_;
  ++meters().blobs;
}

// Works on the blobs that wait until the allowance is spent, and returns how much it did. A stalled client
// keeps none.
Work TileSession::run_blob_leaf(Task& task, Work allowance) {
  Work done = 0;
  for (; !task.blobs.empty() && (done < allowance || host_.backlog() > 0); task.blobs.pop_back()) {
    const auto& [extent, blob] = task.blobs.back();
    done < allowance ? answer_blob(task, extent, blob.view()) : task.todo.push_back(extent);
    done += task.work;
    --waiting_blobs_;
    --meters().blobs;
  }
  if (host_.backlog() == 0) look_up(task, task.todo, task.pinned, task.todo.size());
  return done;
}

void TileSession::answer_blob(Task& task, ExtentId extent, ByteView blob) {
  if (out_.size() >= shrunk(kTurnBytes)) flush();
  // A blob that the client is too slow to take is dropped, and read again when it is ready.
  const bool fits =
      host_.backlog() < (only_copies(task.leaf, task.background) && meters().unsent < kMuchUnsent / 2
                             ? kExportBacklog
                             : shrunk(kTurnBytes));
  blob_depth_ = std::clamp<std::size_t>(fits ? blob_depth_ + 1 : blob_depth_ / 2, 1, kMaxBlobDepth);
  if (!fits) return task.todo.push_back(extent);
  answer(task, [&] {
    task.leaf.on_blob(extent, blob, out_);
    return 1;
  });
}

void TileSession::want_turn() {
  if (turn_due_since_ && (!in_background_ || viewer_tasks_ == 0)) return;
  turn_due_since_ = host_.now();
  in_background_ = viewer_tasks_ == 0;
  host_.schedule_turn(0s);
}

// Returns whether those tasks have more that can be done at once.
bool TileSession::work_on(bool background, Work& allowance) {
  bool more = false;
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    const auto current = entry++;
    Task& task = current->second;
    if (task.background != background) continue;
    const auto run = task.cubes       ? &TileSession::run_cubes
                     : task.rays      ? &TileSession::run_rays
                     : task.decodes() ? &TileSession::run_leaf
                                      : &TileSession::run_blob_leaf;
    allowance -= std::min(allowance, (this->*run)(task, allowance));
    more = more || !task.blobs.empty() || (task.to_look_up() > 0 && room_to_read(task) > 0) ||
           (task.cubes && task.cubes->has_answer(host_.now())) || (task.rays && task.rays->has_answer());
    if (task.unanswered > 0) continue;
    meters().ask.record(host_.now() - task.asked_at);
    drop(current);
  }
  return more;
}

void TileSession::take_turn() {
  const Time start = host_.now();
  // Earlier waits fade, so that a long ask reports the queue that it meets and not its own length.
  if (const auto since = std::exchange(turn_due_since_, {})) {
    for (auto& [id, task] : tasks_)
      task.queued = std::min((task.queued * 7 / 8) + start - *since, start - task.asked_at);
  }
  Work allowance = kTurnWork;
  const bool background_first = ++turns_ % kBackgroundEvery == 0;
  bool more = work_on(background_first, allowance);
  more = work_on(!background_first, allowance) || more;
  // A second message would cost both ends more than a short wait for the disks does.
  const bool borrows = !tasks_.empty() && tasks_.begin()->second.demand.lenders;
  const Duration linger = out_since_ + (borrows ? kLoanLinger : kLinger) - host_.now();
  if (urgent_ || more || reading_ == 0 || linger <= 0s || room_to_send() == 0) flush();
  if (allowance < kTurnWork) meters().turn.record(host_.now() - start);
  count_unsent();
  const std::optional<Time> due_at = settle_pins();
  if (more && host_.backlog() == 0) {
    want_turn();
  } else if (due_at || !out_.empty()) {
    const Duration until_due = due_at ? std::max<Duration>(*due_at - host_.now(), 0s) : linger;
    host_.schedule_turn(out_.empty() ? until_due : std::min(until_due, linger));
  }
}

// Cubes that wait for reads keep their pins, unless the client has stalled. Returns when the first is due.
std::optional<Time> TileSession::settle_pins() {
  std::optional<Time> first;
  for (auto& [id, task] : tasks_) {
    if (!task.cubes && !task.rays) continue;
    if (task.cubes && host_.backlog() > 0) task.cubes->let_go();
    if (const auto due_at = task.cubes ? task.cubes->due_at() : task.rays->due_at())
      first = std::min(first.value_or(*due_at), *due_at);
  }
  return first;
}

void TileSession::count_unsent() {
  if (const auto unsent = static_cast<std::int64_t>(host_.backlog()); unsent != unsent_)
    meters().unsent += unsent - std::exchange(unsent_, unsent);
}

void TileSession::flush() {
  urgent_ = false;
  if (out_.empty()) return;
  host_.send(out_.view());
  count_unsent();
  meters().bytes += static_cast<std::int64_t>(out_.size());
  intake_.account().sent_bytes += static_cast<std::int64_t>(out_.size());
  Bytes used = std::exchange(out_, {});
  used.clear();
  if (spare_buffers.size() < kMostSpareBuffers && used.capacity() <= 4 * kTurnBytes)
    spare_buffers.push_back(std::move(used));
}

std::size_t TileSession::room_to_read(const Task& task) const {
  if (task.decodes())
    return kMaxReading - std::min(kMaxReading, task.background ? reading_ : reading_for_viewers_);
  // A session may always read one blob, whatever the others are reading.
  const auto node_room = static_cast<std::size_t>(std::max<std::int64_t>(kMaxNodeBlobs - meters().blobs, 0));
  const std::size_t held = task.background ? blobs_ + waiting_blobs_ : urgent_blobs_ + task.blobs.size();
  if (only_copies(task.leaf, task.background) && blob_depth_ == kMaxBlobDepth &&
      meters().blobs < kFewNodeBlobs)
    return kFewNodeBlobs - meters().blobs;
  return held == 0 && node_room == 0 ? 1 : std::min(node_room, blob_depth_ - std::min(blob_depth_, held));
}

std::size_t TileSession::room_to_send() const {
  const std::size_t most = host_.backlog() > 0 ? 0 : shrunk(kTurnBytes);
  return most - std::min(most, out_.size());
}

// Pins the next extents that are cached, and starts the reads of the others. Returns how many those are.
std::size_t TileSession::look_up(const Task& task, std::vector<ExtentId>& todo,
                                 std::vector<geometry::ExtentView>& pinned, std::size_t count) {
  count = std::min({count, todo.size(), room_to_read(task)});
  if (count == 0) return 0;
  const std::span next = std::span(todo).last(count);
  std::ranges::reverse(next);
  const std::size_t before = pinned.size();
  task.decodes() ? extents_.get(task.demand, next, pinned) : extents_.get_stored(task.demand, next);
  const std::size_t reads = count - (pinned.size() - before);
  reading_ += reads;
  if (!task.background) reading_for_viewers_ += reads;
  if (!task.decodes()) {
    blobs_ += reads;
    if (!task.background) urgent_blobs_ += reads;
    meters().blobs += static_cast<std::int64_t>(reads);
  }
  todo.resize(todo.size() - count);
  return reads;
}

// The rays are cast on other threads, so a turn only sends what is ready.
Work TileSession::run_rays(Task& task, Work allowance) {
  task.rays->advance();
  const std::size_t room = std::min(room_to_send(), allowance * kBytesPerWork);
  if (room == 0 || !task.rays->has_answer()) return 0;
  const std::size_t before = out_.size();
  answer(task, [&] { return task.rays->answer(room, out_); });
  return (out_.size() - before) / kBytesPerWork;
}

// As run_leaf, but cubes that wait keep their pins.
Work TileSession::run_cubes(Task& task, Work allowance) {
  const Time now = host_.now();
  if (room_to_send() == 0) return 0;
  task.cubes->look_up((allowance + task.work - 1) / task.work, now,
                      [&](auto& todo, auto& pinned) { return look_up(task, todo, pinned, todo.size()); });
  const std::size_t most = many_have_stalled() ? (kFrameWork + task.work - 1) / task.work : SIZE_MAX;
  Work done = 0;
  while (done < allowance && room_to_send() > 0 && task.cubes->has_answer(now)) {
    CubeWork::Made made;
    const geometry::Allowance left{std::min(allowance - done, shrunk(kFrameWork)), room_to_send()};
    answer(task, [&] { return (made = task.cubes->answer(now, left, most, out_)).ended; });
    urgent_ = urgent_ || made.declined;
    done += std::max(made.progress.work, std::max(made.progress.tiles, made.ended) * kLeastWork);
    meters().tiles += static_cast<std::int64_t>(made.progress.tiles);
    meters().pieces += static_cast<std::int64_t>(made.pieces);
  }
  return done;
}

// Works on the task until the allowance or the room to send is spent, and returns how much it did. Leaves
// nothing pinned.
Work TileSession::run_leaf(Task& task, Work allowance) {
  const auto extents_in = [&](Work work) { return (work + task.work - 1) / task.work; };
  const std::size_t wanted = room_to_send() > 0 ? extents_in(allowance) : 0;
  look_up(task, task.todo, task.pinned, wanted - std::min(wanted, task.pinned.size()));
  std::span<geometry::ExtentView> rest = task.pinned;
  Work done = 0;
  while (!rest.empty() && done < allowance && room_to_send() > 0) {
    const auto batch = rest.first(std::min({rest.size(), extents_in(shrunk(kFrameWork)), kFrameExtents}));
    const geometry::Allowance left{allowance - done, room_to_send()};
    geometry::Progress made;
    answer(task, [&] { return (made = task.leaf.on_voxels(batch, left, out_)).tiles; });
    task.work = std::max(task.work, made.work / made.tiles / 2);
    rest = rest.subspan(made.tiles);
    done += std::max(made.work, made.tiles * kLeastWork);
    meters().tiles += static_cast<std::int64_t>(made.tiles);
  }
  for (const auto& extent : rest | std::views::reverse) task.todo.push_back(extent.id);
  extents_.unpin(task.pinned);
  task.pinned.clear();
  return done;
}

}  // namespace microtome::node
