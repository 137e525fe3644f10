#include "store/port.h"

namespace microtome::store {
namespace {

constexpr std::size_t kAnswersAtOnce = 64;  // With their decoding, under a millisecond of the owner's time.
constexpr Duration kShortestSleep = 200us;
constexpr Duration kWatchEvery = 2ms;

metrics::Histogram& latency_of(Priority priority) {
  static const std::array<metrics::Histogram*, 3> histograms{
      &metrics::histogram("disk_slice_seconds", "The time of a read for a slice, with its wait."),
      &metrics::histogram("disk_prefetch_seconds", "The time of a read ahead, with its wait."),
      &metrics::histogram("disk_bulk_seconds", "The time of other disk work, with its wait.")};
  return *histograms.at(static_cast<std::size_t>(priority));
}

bool in_memory(const Operation& operation) { return operation.file->descriptor() < 0; }

}  // namespace

Port::Port(DiskQueue& queue, Fd timer, const PortOptions& options)
    : queue_(queue), options_(options), mailbox_(std::move(timer)), watches_(queue.disks()) {}

void Port::submit(std::vector<OperationPtr> operations) {
  if (operations.empty()) return;
  exchange_.submitted = std::move(operations);
  const Time now = Clock::now();
  advance(now);
  if (!answering_) mailbox_.alarm.set(next_visit(now), now);
}

void Port::complete() {
  const Time now = Clock::now();
  advance(now);  // The disks get their next work before the callbacks take this thread's time.
  answering_ = true;
  for (std::size_t count = 0; count < kAnswersAtOnce && !ready_.empty(); ++count) {
    OperationPtr operation = std::move(ready_.front());
    ready_.pop_front();
    answer(std::move(operation), now);
  }
  answering_ = false;
  mailbox_.alarm.set(next_visit(now), Clock::now());
}

void Port::drain() {
  MT_CHECK(mailbox_.closed());
  // A callback may post again, which rings the alarm.
  for (complete(); !running_.empty() || !ready_.empty() || mailbox_.alarm.rung(); complete())
    mailbox_.alarm.wait();
}

void Port::advance(Time now) {
  mailbox_.alarm.acknowledge();
  collect(now);
  look_for_hangs(now);
  queue_.exchange(mailbox_, exchange_, now);
  std::ranges::move(exchange_.to_answer, std::back_inserter(ready_));
  for (OperationPtr& operation : exchange_.to_start) start(std::move(operation), now);
  exchange_.to_answer.clear();
  exchange_.to_start.clear();
  if (backend_) backend_->flush();
  last_visit_ = now;
}

void Port::start(OperationPtr operation, Time now) {
  last_progress_ = now;
  // `answer` copies a file in memory, just before its bytes are used.
  operation->returned = in_memory(*operation);
  if (!operation->returned) {
    if (!backend_) backend_ = Backend::make(queue_, options_.method);
    // Only a viewer's reads are worth huge pages, and their buffers do not outlive their callbacks.
    const bool for_viewer = operation->refusable && operation->priority != Priority::bulk;
    if (!operation->is_write)
      operation->buffer = for_viewer ? arena_.take(operation->bytes) : Blocks(operation->bytes);
    operation->in_backend = true;
    ++watches_[operation->disk].in_backend;
    backend_->start(*operation);
  }
  running_.push_back(std::move(operation));
}

void Port::collect(Time now) {
  if (backend_) backend_->collect();
  // An operation returned at some time since the last visit. Taking an early time keeps this thread's other
  // work from counting as the disk's slowness.
  const Time returned_at = last_visit_ + std::min((now - last_visit_) / 2, Scheduler::kTick / 2);
  for (OperationPtr& operation : running_) {
    if (!operation->returned) continue;
    if (std::exchange(operation->in_backend, false)) {
      Watch& watch = watches_[operation->disk];
      --watch.in_backend;
      watch.silent_looks = 0;
      if (operation->given_up && operation->result < 0) queue_.report_slow_failure(*operation, now);
      if (std::exchange(watch.hung, false)) queue_.report_hang(operation->disk, false);
      operation->due = std::max(operation->due, std::min(operation->returned_at.value_or(returned_at), now));
      last_progress_ = now;
    }
    if (operation->due > now) continue;
    exchange_.finished.push_back(operation.get());
    ready_.push_back(std::move(operation));
  }
  std::erase(running_, nullptr);
  std::ranges::sort(exchange_.finished, [](const Operation* a, const Operation* b) {
    return std::tie(a->due, a->turn) < std::tie(b->due, b->turn);
  });
}

void Port::look_for_hangs(Time now) {
  if (now < next_look_) return;
  next_look_ = now + options_.hung_after / kLooksBeforeHung;
  for (std::uint32_t disk = 0; disk < watches_.size(); ++disk) {
    Watch& watch = watches_[disk];
    if (watch.in_backend == 0 || watch.hung || ++watch.silent_looks <= kLooksBeforeHung) continue;
    watch.hung = true;
    queue_.report_hang(disk, true);
    // The kernel still has their buffers, so they stay here.
    for (const OperationPtr& operation : running_) {
      if (operation->disk != disk || !operation->in_backend) continue;
      operation->given_up = true;
      ready_.push_back(operation->stand_in());
      ready_.back()->result = -ETIMEDOUT;
    }
  }
}

void Port::answer(OperationPtr operation, Time now) {
  if (operation->returned) {
    latency_of(operation->priority).record(now - operation->queued);
    if (in_memory(*operation)) {
      if (!operation->is_write) operation->buffer = Blocks(operation->bytes);
      operation->perform();
    }
  }
  std::exchange(operation->done, nullptr)(*operation);
}

std::optional<Time> Port::next_visit(Time now) const {
  if (!ready_.empty()) return now;
  std::optional<Time> visit;
  if (exchange_.watching) visit = now + kWatchEvery;
  if (running_.empty()) return visit;
  // The longer the disks have been silent, the less often they are asked.
  const Time poll = std::min(now + std::max(kShortestSleep, (now - last_progress_) / 4), next_look_);
  Time first = Time::max();
  Time last = Time::min();
  for (const OperationPtr& operation : running_) {
    const Time expected = operation->in_backend && operation->due < poll ? poll : operation->due;
    first = std::min(first, expected);
    last = std::max(last, expected);
  }
  // The scheduler gives each disk a tick of work in hand, so all that finishes within one is taken together.
  return std::min(visit.value_or(Time::max()), std::max(first, std::min(last, now + Scheduler::kTick)));
}

}  // namespace microtome::store
