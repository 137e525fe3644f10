// The queue in front of a node's disks, which all of its ports share. It decides when each operation starts,
// and passes it to the port that it came from. It does no I/O and has no thread. Thread-safe, and never
// blocks.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/metrics.h"
#include "base/pool.h"
#include "store/alarm.h"
#include "store/device_model.h"
#include "store/operation.h"

namespace microtome::store {

struct DiskActivity : DiskLoad {
  std::uint64_t reads = 0;
  std::uint64_t read_bytes = 0;
  bool hung = false;
};

// What the queue keeps for one port. It must outlive the port's operations.
class Mailbox {
 public:
  explicit Mailbox(Fd timer) : alarm(std::move(timer)) {}

  [[nodiscard]] bool closed() const { return closed_; }

  Alarm alarm;  // Rung when another thread leaves something here.

 private:
  friend class DiskQueue;
  std::atomic<bool> closed_ = false;
  std::size_t queued_ = 0;  // In the scheduler.
  std::vector<Transfer> to_start_;
  std::vector<Operation*> to_answer_;
};

class DiskQueue {
 public:
  // One visit of a port's thread. The port keeps it, for its vectors' memory.
  struct Exchange {
    // From the port.
    std::vector<Operation*> submitted;
    std::vector<const Transfer*> finished;  // In order of `due`, which is when each finished.
    // To the port.
    std::vector<Transfer> to_start;     // With `due` set by the throttle.
    std::vector<Operation*> to_answer;  // With their outcomes.
    bool watching = false;              // Time alone could make one of its queued reads late.
  };

  DiskQueue(std::size_t disks, const Throttle& throttle);

  // From a thread that is not the port's.
  void post(Mailbox& port, std::span<Operation* const> operations);
  void exchange(Mailbox& port, Exchange& exchange, Time now);
  // The port's queued operations, and any that it is given later, are answered as late.
  void close(Mailbox& port);
  // While any port says that a disk is hung, its queued operations fail with ETIMEDOUT.
  void report_hang(std::size_t disk, bool hung);
  // For an operation that was given up as hung, and has then failed. A drive can take that long over a bad
  // sector, so the same read fails at once for ten times as long, and the disk stays in use. If that happens
  // again though the disk has read other data since, the bar is twice as long as the last. So a sector that
  // nothing may write over hangs its disk ever more rarely. Those bytes are then never again read as an
  // index.
  void report_slow_failure(const Transfer& transfer, Time now);

  void hurry(std::span<const std::uint64_t> tags);  // In rising order.
  // Answers the queued reads for slices with these tags, which are in rising order, as late.
  void withdraw(std::span<const std::uint64_t> tags);
  void set_throttle(std::size_t disk, const Throttle& throttle);
  Throttle throttle(std::size_t disk);
  DiskActivity activity(std::size_t disk);
  [[nodiscard]] std::size_t disks() const { return devices_.size(); }
  // For calls that block. Each disk has its own, so one that hangs keeps no other's.
  Pool& threads_of(std::size_t disk) { return devices_[disk].threads; }

 private:
  using Range =
      std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>;  // A file's stamp, an offset and bytes.
  static Range range_of(const auto& read) {
    return {read.file->stamp_when_opened(), read.offset, read.bytes};
  }

  struct Bar {
    Time until;
    Duration length{};
    std::uint64_t good_reads = 0;  // The device's, when it was set.
    bool ends_index = false;       // It bars the reads of an index for good.
  };

  struct Device {
    [[nodiscard]] bool refuses(const Operation& read, Time now) const;

    DeviceModel model;
    std::uint64_t reads = 0;
    std::uint64_t read_bytes = 0;
    int hang_reports = 0;
    std::uint64_t good_reads = 0;
    std::map<Range, Bar> bars;
    Pool threads{16};
  };

  // These need the mutex. `caller` is the port whose thread this is, which need not be woken.
  void add(Mailbox& port, std::span<Operation* const> operations, Time now);
  void decide(const Mailbox* caller, Time now);
  static Operation& take(Job* job, const Mailbox* caller);
  Transfer& start(const Run& run, const Mailbox* caller, Time now);

  std::mutex mutex_;
  Scheduler scheduler_;
  Actions actions_;
  std::deque<Device> devices_;
};

}  // namespace microtome::store
