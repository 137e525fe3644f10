#include "store/disk_queue.h"

#include "base/metrics.h"

namespace microtome::store {
namespace {

constexpr Duration kLongestFirstBar = 10min;
constexpr Duration kLongestBar = 30 * 24h;  // One that has ended is remembered for as long.

}  // namespace

bool DiskQueue::Device::refuses(const Operation& read, Time now) const {
  if (model.throttle().unreadable) return true;
  if (bars.empty() || !read.file) return false;
  if (read.of_index) {
    // An index that has failed is read again in parts, and one of those would hang as the whole did.
    return std::ranges::any_of(bars, [&](const auto& bar) {
      const auto [stamp, offset, bytes] = bar.first;
      return stamp == read.file->stamp_when_opened() && offset <= read.offset &&
             read.offset + read.bytes <= offset + bytes && (bar.second.ends_index || now < bar.second.until);
    });
  }
  const auto bar = bars.find(range_of(read));
  return bar != bars.end() && now < bar->second.until;
}

DiskQueue::DiskQueue(std::size_t disks, const Throttle& throttle) : scheduler_(disks), devices_(disks) {
  for (Device& device : devices_) device.model.set(throttle);
}

void DiskQueue::post(Mailbox& port, std::span<Operation* const> operations) {
  if (operations.empty()) return;
  const std::lock_guard lock(mutex_);
  add(port, operations, Clock::now());
  port.alarm.ring();
}

void DiskQueue::exchange(Mailbox& port, Exchange& exchange, Time now) {
  const std::lock_guard lock(mutex_);
  for (const Transfer* transfer : exchange.finished) {
    scheduler_.finished(*transfer, transfer->due);
    if (transfer->is_write || transfer->result <= 0) continue;
    Device& device = devices_[transfer->disk];
    ++device.good_reads;
    if (!device.bars.empty()) device.bars.erase(range_of(*transfer));
  }
  exchange.finished.clear();
  add(port, exchange.submitted, now);
  exchange.submitted.clear();
  decide(&port, now);
  std::swap(exchange.to_start, port.to_start_);
  std::swap(exchange.to_answer, port.to_answer_);
  exchange.watching = port.queued_ > 0 && scheduler_.watching();
}

void DiskQueue::add(Mailbox& port, std::span<Operation* const> operations, Time now) {
  for (Operation* operation : operations) {
    operation->port = &port;
    operation->queued = now;
    const Device& device = devices_[operation->disk];
    // A joined read could pass over a sector that has hung the disk.
    operation->kin = {operation->joinable && device.bars.empty() ? operation->file.get() : nullptr, &port};
    if (!operation->is_write && device.refuses(*operation, now)) {
      operation->result = -EIO;
      port.to_answer_.push_back(operation);
    } else if (!operation->file || port.closed_ || !scheduler_.add(*operation)) {
      operation->late = operation->file != nullptr;
      port.to_answer_.push_back(operation);
    } else {
      ++port.queued_;
    }
  }
}

// The job has left the scheduler, and is about to go into its port's mailbox.
Operation& DiskQueue::take(Job* job, const Mailbox* caller) {
  Operation& operation = *operation_of(job);
  --operation.port->queued_;
  if (operation.port != caller) operation.port->alarm.ring();
  return operation;
}

Transfer& DiskQueue::start(const Run& run, const Mailbox* caller, Time now) {
  Operation& first = take(run.jobs, caller);
  for (const Job* job = first.next; job != nullptr; job = job->next) --first.port->queued_;
  Device& device = devices_[run.disk];
  device.reads += first.is_write ? 0 : 1;
  device.read_bytes += first.is_write ? 0 : run.bytes;
  return first.port->to_start_.emplace_back(run, first.file, first.is_write, first.of_index,
                                            device.model.admit(now, run.bytes));
}

void DiskQueue::decide(const Mailbox* caller, Time now) {
  static auto& late_reads =
      metrics::number("disk_late_reads_total", "Reads declined because their disk was behind.");
  for (std::size_t disk = 0; disk < devices_.size(); ++disk) {
    if (devices_[disk].hang_reports > 0) scheduler_.abandon(disk, actions_.late);
  }
  const std::size_t failed = actions_.late.size();
  scheduler_.decide(now, actions_);
  for (std::size_t i = 0; i < actions_.late.size(); ++i) {
    Operation& operation = take(actions_.late[i], caller);
    operation.late = i >= failed;
    operation.result = -ETIMEDOUT;
    late_reads += operation.late ? 1 : 0;
    operation.port->to_answer_.push_back(&operation);
  }
  for (const Run& run : actions_.start) start(run, caller, now);
  for (const Run& run : actions_.sample) {
    Operation& operation = *operation_of(std::exchange(start(run, caller, now).jobs, nullptr));
    operation.late = true;
    ++late_reads;
    operation.port->to_answer_.push_back(&operation);
  }
  actions_.start.clear();
  actions_.late.clear();
  actions_.sample.clear();
}

void DiskQueue::close(Mailbox& port) {
  const std::lock_guard lock(mutex_);
  port.closed_ = true;
  std::vector<Job*> jobs;
  for (std::size_t disk = 0; disk < devices_.size() && port.queued_ > 0; ++disk)
    scheduler_.abandon(disk, jobs);
  for (Job* job : jobs) {
    if (operation_of(job)->port == &port) {
      port.to_answer_.push_back(&take(job, nullptr));
      port.to_answer_.back()->late = true;
    } else {
      job->refusable = false;  // It had its place.
      MT_CHECK(scheduler_.add(*job));
    }
  }
  port.alarm.ring();
}

void DiskQueue::report_hang(std::size_t disk, bool hung) {
  const std::lock_guard lock(mutex_);
  devices_.at(disk).hang_reports += hung ? 1 : -1;
}

void DiskQueue::report_slow_failure(const Transfer& transfer, Time now) {
  if (transfer.is_write) return;
  const std::lock_guard lock(mutex_);
  Device& device = devices_.at(transfer.disk);
  std::erase_if(device.bars, [&](const auto& bar) {
    return !bar.second.ends_index && bar.second.until + kLongestBar <= now;
  });
  Bar& bar = device.bars[range_of(transfer)];
  if (transfer.started < bar.until) return;  // It was under way beside the read that set the bar.
  // A disk that has read nothing in between may be cut off as a whole.
  const Duration grown = device.good_reads > bar.good_reads ? 2 * bar.length : 0s;
  const Duration length =
      std::clamp(grown, std::min(10 * (now - transfer.started), kLongestFirstBar), kLongestBar);
  bar = {now + length, length, device.good_reads, transfer.of_index && grown > 0s};
}

// A queued read means a busy disk, whose next completion brings the next decision.
void DiskQueue::hurry(std::span<const std::uint64_t> tags) {
  const std::lock_guard lock(mutex_);
  scheduler_.hurry(tags);
}

void DiskQueue::withdraw(std::span<const std::uint64_t> tags) {
  const std::lock_guard lock(mutex_);
  std::vector<Job*> jobs;
  scheduler_.withdraw(tags, jobs);
  for (Job* job : jobs) {
    Operation& operation = take(job, nullptr);
    operation.late = true;
    operation.port->to_answer_.push_back(&operation);
  }
}

void DiskQueue::set_throttle(std::size_t disk, const Throttle& throttle) {
  const std::lock_guard lock(mutex_);
  devices_.at(disk).model.set(throttle);
}

Throttle DiskQueue::throttle(std::size_t disk) {
  const std::lock_guard lock(mutex_);
  return devices_.at(disk).model.throttle();
}

DiskActivity DiskQueue::activity(std::size_t disk) {
  const std::lock_guard lock(mutex_);
  const Device& device = devices_.at(disk);
  return {scheduler_.load(disk), device.reads, device.read_bytes, device.hang_reports > 0};
}

}  // namespace microtome::store
