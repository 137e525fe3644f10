#include "store/port.h"

namespace microtome::store {
namespace {

constexpr std::size_t kAnswersAtOnce = 64;  // With their decoding, under a millisecond of the owner's time.
constexpr std::size_t kGroupBytes = 256 * kKiB;  // They stay in the CPU's cache from the check to the decoding.
constexpr Duration kShortestSleep = 200us;
constexpr Duration kWatchEvery = 2ms;

metrics::Histogram& latency_of(Priority priority) {
  static const std::array<metrics::Histogram*, 3> histograms{
      &metrics::histogram("disk_slice_seconds", "The time of a read for a slice, with its wait."),
      &metrics::histogram("disk_prefetch_seconds", "The time of a read ahead, with its wait."),
      &metrics::histogram("disk_bulk_seconds", "The time of other disk work, with its wait.")};
  return *histograms.at(static_cast<std::size_t>(priority));
}

bool in_memory(const Transfer& transfer) { return transfer.file->descriptor() < 0; }

}  // namespace

Port::Port(DiskQueue& queue, Fd timer, const PortOptions& options)
    : queue_(queue), options_(options), mailbox_(std::move(timer)), watches_(queue.disks()) {}

void Port::submit() {
  if (exchange_.submitted.empty()) return;
  const Time now = Clock::now();
  advance(now);
  if (!answering_) mailbox_.alarm.set(next_visit(now), now);
}

void Port::complete() {
  const Time now = Clock::now();
  advance(now);  // The disks get their next work before the callbacks take this thread's time.
  answering_ = true;
  std::size_t count = 0;
  for (; count < kAnswersAtOnce && !refused_.empty(); ++count) {
    Operation& operation = *refused_.front();
    refused_.pop_front();
    answer(operation);
  }
  while (count < kAnswersAtOnce && !ready_.empty()) {
    TransferPtr transfer = std::move(ready_.front());
    ready_.pop_front();
    count += hand_out(*transfer, now);
    spent_.push_back(std::move(transfer));
  }
  answer_group();
  if (!exchange_.submitted.empty()) advance(Clock::now());
  answering_ = false;
  mailbox_.alarm.set(next_visit(now), Clock::now());
}

void Port::drain() {
  MT_CHECK(mailbox_.closed());
  // A callback may post again, which rings the alarm.
  for (complete(); !running_.empty() || has_answers() || mailbox_.alarm.rung(); complete())
    mailbox_.alarm.wait();
}

void Port::advance(Time now) {
  mailbox_.alarm.acknowledge();
  collect(now);
  look_for_hangs(now);
  queue_.exchange(mailbox_, exchange_, now);
  std::ranges::copy(exchange_.to_answer, std::back_inserter(refused_));
  for (Transfer& transfer : exchange_.to_start) start(transfer, now);
  exchange_.to_answer.clear();
  exchange_.to_start.clear();
  if (backend_) backend_->flush();
  last_visit_ = now;
}

void Port::start(Transfer& given, Time now) {
  if (spare_.empty()) spare_.push_back(std::make_unique<Transfer>());
  Transfer& transfer = *running_.emplace_back(std::move(spare_.back())) = std::move(given);
  spare_.pop_back();
  last_progress_ = now;
  if (transfer.is_write) transfer.buffer = std::move(operation_of(transfer.jobs)->buffer);
  // `hand_out` copies a file in memory, just before its bytes are used.
  transfer.returned = in_memory(transfer);
  if (transfer.returned) return;
  if (!backend_) backend_ = Backend::make(queue_, options_.method);
  // Only a viewer's reads are worth huge pages, and their buffers do not outlive their answers.
  const bool for_viewer = transfer.jobs != nullptr && transfer.jobs->refusable && transfer.priority != Priority::bulk;
  if (!transfer.is_write) transfer.buffer = for_viewer ? arena_.take(transfer.bytes) : Blocks(transfer.bytes);
  transfer.in_backend = true;
  ++watches_[transfer.disk].in_backend;
  backend_->start(transfer);
}

void Port::collect(Time now) {
  if (backend_) backend_->collect();
  // An operation returned at some time since the last visit. Taking an early time keeps this thread's other
  // work from counting as the disk's slowness.
  const Time returned_at = last_visit_ + std::min((now - last_visit_) / 2, Scheduler::kTick / 2);
  for (TransferPtr& transfer : running_) {
    if (!transfer->returned) continue;
    if (std::exchange(transfer->in_backend, false)) {
      Watch& watch = watches_[transfer->disk];
      --watch.in_backend;
      watch.silent_looks = 0;
      if (transfer->given_up && transfer->result < 0) queue_.report_slow_failure(*transfer, now);
      if (std::exchange(watch.hung, false)) queue_.report_hang(transfer->disk, false);
      transfer->due = std::max(transfer->due, std::min(transfer->returned_at.value_or(returned_at), now));
      last_progress_ = now;
    }
    if (transfer->due > now) continue;
    exchange_.finished.push_back(transfer.get());
    ready_.push_back(std::move(transfer));
  }
  std::erase(running_, nullptr);
  std::ranges::sort(exchange_.finished, [](const Transfer* a, const Transfer* b) {
    return std::tie(a->due, a->number) < std::tie(b->due, b->number);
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
    for (const TransferPtr& transfer : running_) {
      if (transfer->disk != disk || !transfer->in_backend) continue;
      transfer->given_up = true;
      for (Job* job = std::exchange(transfer->jobs, nullptr); job != nullptr; job = job->next)
        refused_.emplace_back(operation_of(job))->result = -ETIMEDOUT;
    }
  }
}

// Gives each of the transfer's operations its part, and returns their number.
std::size_t Port::hand_out(Transfer& transfer, Time now) {
  if (transfer.jobs == nullptr) return 0;
  if (in_memory(transfer)) {
    if (!transfer.is_write) transfer.buffer = Blocks(transfer.bytes);
    transfer.perform();
  }
  transfer.file.reset();  // An owner that has been answered may count on closing it.
  const bool joined = transfer.jobs->next != nullptr;
  std::size_t count = 0;
  for (Job* job = transfer.jobs; job != nullptr; ++count) {
    Operation& operation = *operation_of(std::exchange(job, job->next));
    if (joined && transfer.result != transfer.bytes) {  // Only reading each alone tells which are at fault.
      operation.joinable = false;
      exchange_.submitted.push_back(&operation);
      continue;
    }
    latency_of(operation.priority).record(now - operation.queued);
    operation.result = joined ? operation.bytes : transfer.result;
    operation.buffer = joined ? transfer.buffer.part(operation.offset - transfer.offset, operation.bytes)
                              : std::move(transfer.buffer);
    answer(operation);
  }
  return count;
}

void Port::answer(Operation& operation) {
  if (!group_.empty() && (group_[0]->owner != operation.owner || group_bytes_ >= kGroupBytes)) answer_group();
  group_.push_back(&operation);
  group_bytes_ += operation.bytes;
}

void Port::answer_group() {
  if (!group_.empty()) group_[0]->owner->answer(group_);
  group_.clear();
  group_bytes_ = 0;
  for (TransferPtr& transfer : spent_) *spare_.emplace_back(std::move(transfer)) = {};
  spent_.clear();
}

std::optional<Time> Port::next_visit(Time now) const {
  if (has_answers()) return now;
  std::optional<Time> visit;
  if (exchange_.watching) visit = now + kWatchEvery;
  if (running_.empty()) return visit;
  // The longer the disks have been silent, the less often they are asked.
  const Time poll = std::min(now + std::max(kShortestSleep, (now - last_progress_) / 4), next_look_);
  Time first = Time::max();
  Time last = Time::min();
  for (const TransferPtr& transfer : running_) {
    const Time expected = transfer->in_backend && transfer->due < poll ? poll : transfer->due;
    first = std::min(first, expected);
    last = std::max(last, expected);
  }
  // The scheduler gives each disk a tick of work in hand, so all that finishes within one is taken together.
  return std::min(visit.value_or(Time::max()), std::max(first, std::min(last, now + Scheduler::kTick)));
}

}  // namespace microtome::store
