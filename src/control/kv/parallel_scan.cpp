#include "control/kv/parallel_scan.h"

#include <mutex>

#include "catalog/paging.h"
#include "control/kv/table.h"

namespace microtome::control {
namespace {

const std::size_t kThreads = getenv("MT_LOADERS") ? atoi(getenv("MT_LOADERS")) : 16;
constexpr int kPageAttempts = 3;  // One slow answer among thousands must not waste all the others.
constexpr Duration kIdlePoll = 2ms;

class ParallelScan {
 public:
  ParallelScan(Runtime& runtime, catalog::Kv& kv, const PageVisitor& visit)
      : runtime_(runtime), kv_(kv), visit_(visit) {}

  Result<> run(catalog::Range range) {
    MT_TRY(read_page(catalog::Paging(std::move(range)), 1));
    std::vector<std::unique_ptr<Thread>> threads(parts_.empty() ? 0 : kThreads);
    for (auto& thread : threads) thread = runtime_.spawn([this] { work(); });
    threads.clear();
    return outcome_;
  }

 private:
  void work() {
    std::unique_lock lock(mutex_);
    while (outcome_ && (reading_ > 0 || !parts_.empty())) {
      if (parts_.empty()) {
        lock.unlock();
        runtime_.sleep(kIdlePoll);
        lock.lock();
        continue;
      }
      catalog::Paging part = std::move(parts_.back());
      parts_.pop_back();
      ++reading_;
      lock.unlock();
      const Result<> read = read_page(std::move(part), kPageAttempts);
      lock.lock();
      --reading_;
      if (!read) outcome_ = read;
    }
  }

  // The rest of the part is offered to the other threads before the page is visited.
  Result<> read_page(catalog::Paging part, int attempts) {
    auto answer = kv_.read(part.page());
    while (!answer && --attempts > 0) answer = kv_.read(part.page());
    const auto page = MT_TRY(std::move(answer));
    MT_TRY(check_entries(kv_, page));
    if (page.empty() ? part.advance(0, "", "")
                     : part.advance(page.size(), page.front().key, page.back().key)) {
      const std::scoped_lock lock(mutex_);
      if (auto rest = parts_.empty() ? part.split() : std::nullopt) parts_.push_back(*std::move(rest));
      parts_.push_back(std::move(part));
    }
    visit_(page);
    return {};
  }

  Runtime& runtime_;
  catalog::Kv& kv_;
  const PageVisitor& visit_;
  std::mutex mutex_;
  std::vector<catalog::Paging> parts_;  // Of the range, that no thread is reading.
  std::size_t reading_ = 0;
  Result<> outcome_;
};

}  // namespace

Result<> scan_in_parallel(Runtime& runtime, catalog::Kv& kv, catalog::Range range, const PageVisitor& visit) {
  return ParallelScan(runtime, kv, visit).run(std::move(range));
}

}  // namespace microtome::control
