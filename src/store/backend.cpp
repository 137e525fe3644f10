#include "store/backend.h"

#include <liburing.h>
#include <linux/aio_abi.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <bit>

namespace microtome::store {
namespace {

class ThreadBackend final : public Backend {
 public:
  explicit ThreadBackend(DiskQueue& queue) : queue_(queue) {}

  void start(Transfer& transfer) override {
    queue_.threads_of(transfer.disk).submit([finished = finished_, &transfer] {
      const Time began = Clock::now();
      transfer.perform();
      transfer.returned_at =
          transfer.started + (Clock::now() - began);  // The wait for a thread is not the disk's.
      const std::lock_guard lock(finished->mutex);
      finished->transfers.push_back(&transfer);
    });
  }

  void flush() override {}

  void collect() override {
    const std::lock_guard lock(finished_->mutex);
    for (Transfer* transfer : finished_->transfers) transfer->returned = true;
    finished_->transfers.clear();
  }

 private:
  struct Finished {
    std::mutex mutex;
    std::vector<Transfer*> transfers;
  };

  DiskQueue& queue_;
  const std::shared_ptr<Finished> finished_ = std::make_shared<Finished>();  // A worker may outlive this.
};

// Whether the kernel has only declined to wait or been interrupted. It may then also stop short, so a thread
// decides whether the file ends there.
bool is_unfinished(const Transfer& transfer, std::int64_t result) {
  return result == -EAGAIN || result == -EINTR || result == -EOPNOTSUPP || (result >= 0 && result < transfer.bytes);
}

class UringBackend final : public Backend {
 public:
  explicit UringBackend(DiskQueue& queue) : threads_(queue) {}
  ~UringBackend() override {
    if (ready_) io_uring_queue_exit(&ring_);
  }

  bool set_up() {
    // From Linux 6.1, completions can wait until this thread asks for them, and so never interrupt it.
    constexpr unsigned kDeferred =
        IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
    ready_ = io_uring_queue_init(kEntries, &ring_, kDeferred) == 0 ||
             io_uring_queue_init(kEntries, &ring_, 0) == 0;
    // A kernel with this feature, 5.11 or later, keeps completions that overflow the ring.
    // A sandbox may let a ring be made and not be entered.
    return ready_ && (ring_.features & IORING_FEAT_EXT_ARG) != 0 && io_uring_get_events(&ring_) == 0;
  }

  void start(Transfer& transfer) override { unsent_.push_back(&transfer); }

  void flush() override {
    while (!unsent_.empty() || io_uring_sq_ready(&ring_) > 0) {
      for (; !unsent_.empty() && io_uring_sq_space_left(&ring_) > 0; unsent_.pop_front()) {
        Transfer& transfer = *unsent_.front();
        io_uring_sqe* entry = io_uring_get_sqe(&ring_);
        io_uring_prep_rw(transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ, entry,
                         transfer.file->descriptor(), transfer.data().data(), transfer.bytes,
                         transfer.offset);
        // A write updates the file's times, and some kernels wait for the journal to do that even when
        // told not to wait. So it is left to the kernel's own threads.
        if (transfer.is_write) io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
        io_uring_sqe_set_data(entry, &transfer);
      }
      // The kernel takes no more while it is short of memory, or while completions overflow their ring.
      if (io_uring_submit(&ring_) <= 0) return;
    }
  }

  void collect() override {
    threads_.collect();
    io_uring_cqe* completion = nullptr;
    // This enters the kernel only if that has flagged completions that are not yet in the ring.
    while (io_uring_peek_batch_cqe(&ring_, &completion, 1) > 0) {
      auto& transfer = *static_cast<Transfer*>(io_uring_cqe_get_data(completion));
      if (is_unfinished(transfer, completion->res)) {
        threads_.start(transfer);
      } else {
        transfer.result = completion->res;
        transfer.returned = true;
      }
      io_uring_cqe_seen(&ring_, completion);
    }
  }

 private:
  static constexpr unsigned kEntries = 256;

  ThreadBackend threads_;
  io_uring ring_{};
  std::deque<Transfer*> unsent_;
  bool ready_ = false;
};

// It makes only reads, and tells the kernel to refuse one rather than wait, as for a file's map of blocks or
// a full device queue. Threads make the writes and those reads.
class AioBackend final : public Backend {
 public:
  explicit AioBackend(DiskQueue& queue) : threads_(queue) {}
  ~AioBackend() override {
    if (context_ != 0) ::syscall(SYS_io_destroy, context_);
  }

  bool set_up() { return ::syscall(SYS_io_setup, kEntries, &context_) == 0; }

  void start(Transfer& transfer) override {
    if (transfer.is_write || in_kernel_ + unsent_.size() >= kEntries) return threads_.start(transfer);
    iocb& request = unsent_.emplace_back();
    request.aio_data = reinterpret_cast<std::uintptr_t>(&transfer);
    request.aio_rw_flags = RWF_NOWAIT;
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = transfer.file->descriptor();
    request.aio_buf = reinterpret_cast<std::uintptr_t>(transfer.data().data());
    request.aio_nbytes = transfer.bytes;
    request.aio_offset = static_cast<std::int64_t>(transfer.offset);
  }

  void flush() override {
    std::array<iocb*, kEntries> requests{};
    std::ranges::transform(unsent_, requests.begin(), [](iocb& request) { return &request; });
    for (std::size_t next = 0; next < unsent_.size();) {
      const long taken = ::syscall(SYS_io_submit, context_, unsent_.size() - next, &requests.at(next));
      if (taken > 0) {
        next += taken;
        in_kernel_ += taken;
      } else {
        threads_.start(transfer_of(unsent_[next++].aio_data));
      }
    }
    unsent_.clear();
  }

  void collect() override {
    threads_.collect();
    if (in_kernel_ == 0) return;
    const timespec no_wait{};
    const long count = ::syscall(SYS_io_getevents, context_, 0, events_.size(), events_.data(), &no_wait);
    for (const io_event& event : std::span(events_).first(std::max(count, 0L))) {
      --in_kernel_;
      Transfer& transfer = transfer_of(event.data);
      if (is_unfinished(transfer, event.res)) {
        threads_.start(transfer);
      } else {
        transfer.result = event.res;
        transfer.returned = true;
      }
    }
  }

 private:
  static constexpr std::size_t kEntries = 128;

  static Transfer& transfer_of(std::uint64_t data) {
    return *std::bit_cast<Transfer*>(static_cast<std::uintptr_t>(data));
  }

  ThreadBackend threads_;
  aio_context_t context_ = 0;
  std::vector<iocb> unsent_;
  std::array<io_event, kEntries> events_{};
  std::size_t in_kernel_ = 0;
};

}  // namespace

std::unique_ptr<Backend> Backend::make(DiskQueue& queue, IoMethod best) {
  if (auto uring = std::make_unique<UringBackend>(queue); best == IoMethod::io_uring && uring->set_up())
    return uring;
  auto aio = std::make_unique<AioBackend>(queue);
  const bool has_aio = best != IoMethod::threads && aio->set_up();
  static std::atomic_flag told;
  if (best == IoMethod::io_uring && !told.test_and_set())
    spdlog::info("io_uring is not allowed here, so the disks are read through {}",
                 has_aio ? "io_submit" : "threads");
  if (has_aio) return aio;
  return std::make_unique<ThreadBackend>(queue);
}

}  // namespace microtome::store
