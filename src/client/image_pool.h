// Recycles slices' memory: faulting in a fresh image costs more than merging into it.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/pages.h"

namespace microtome::client {

// Thread-safe. Images may outlive it.
class ImagePool : public std::enable_shared_from_this<ImagePool> {
 public:
  // A process's clients share one, since they seldom all fall behind at once. It ends with the last of them.
  static std::shared_ptr<ImagePool> join() {
    static std::mutex mutex;
    static std::weak_ptr<ImagePool> current;
    const std::scoped_lock lock(mutex);
    auto pool = current.lock();
    if (!pool) current = pool = std::make_shared<ImagePool>();
    return pool;
  }

  Result<std::shared_ptr<std::byte>> take(std::size_t bytes) {
    Pages pages = reuse(bytes);
    if (!pages) pages = MT_TRY(map_pages(bytes));
    std::byte* start = pages.get();
    return std::shared_ptr<std::byte>(
        start, [pool = weak_from_this(), pages = std::move(pages)](std::byte*) mutable {
          if (const auto alive = pool.lock()) alive->keep(std::move(pages));
          pages.reset();
        });
  }

 private:
  // For each client.
  static constexpr std::size_t kMaxIdleBytes = 64 * kMiB;
  static constexpr std::size_t kMaxIdleImages = 16;

  static std::size_t size(const Pages& pages) { return pages.get_deleter().bytes; }

  Pages reuse(std::size_t bytes) {
    const std::scoped_lock lock(mutex_);
    const auto found =
        std::ranges::find_if(idle_, [&](const Pages& p) { return size(p) >= bytes && size(p) / 2 <= bytes; });
    if (found == idle_.end()) return {};
    Pages pages = std::move(*found);
    idle_.erase(found);
    idle_bytes_ -= size(pages);
    return pages;
  }

  void keep(Pages pages) {
    const std::scoped_lock lock(mutex_);
    idle_bytes_ += size(pages);
    idle_.insert(idle_.begin(), std::move(pages));
    const std::size_t clients = weak_from_this().use_count() - 1;  // The caller holds it too.
    for (; idle_bytes_ > clients * kMaxIdleBytes || idle_.size() > clients * kMaxIdleImages; idle_.pop_back())
      idle_bytes_ -= size(idle_.back());
  }

  std::mutex mutex_;
  std::vector<Pages> idle_;  // The last used first.
  std::size_t idle_bytes_ = 0;
};

}  // namespace microtome::client
