#include "node/renderer.h"

#include <pthread.h>

#include "base/priority.h"
#include "base/runtime.h"
#include "wire/loop.h"

namespace microtome::node {
namespace {

constexpr std::size_t kLeastSummaryBytes = 64 * kMiB;
constexpr std::size_t kMostDepth = 64;

}  // namespace

Renderer::Renderer(std::size_t cache_bytes, std::size_t most_threads)
    : threads(most_threads),
      summaries(std::max(cache_bytes / 8, kLeastSummaryBytes)),
      cache_bytes_(cache_bytes),
      next_piece_(Runtime::real().random()) {}

const RayHost& Renderer::host_for(wire::Loop& loop, Extents& extents) {
  // A thread inherits the name of the serving thread that starts it.
  const auto offload = [this, &loop](Task work, Task then) {
    pool_.submit([&loop, work = std::move(work), then = std::move(then)]() mutable {
      [[maybe_unused]] thread_local const bool lowered =
          (lower_priority(Priority::repair), ::pthread_setname_np(::pthread_self(), "mt-render") == 0);
      work();
      loop.post(std::move(then));
    });
  };
  const std::scoped_lock lock(mutex_);
  const auto [host, added] = hosts_.try_emplace(&loop, extents, *this, offload);
  if (added) loop.at_stop([this] { std::call_once(stopped_, [this] { pool_.stop(); }); });
  return host->second;
}

std::unique_ptr<Renderer::Lease> Renderer::lease(std::size_t bytes) {
  std::size_t leased = leased_;
  while (leased == 0 || leased + bytes <= kWorkingBytes) {
    if (leased_.compare_exchange_weak(leased, leased + bytes)) return std::make_unique<Lease>(*this, bytes);
  }
  return nullptr;
}

std::size_t Renderer::depth(VoxelType type) const {
  const std::size_t share = cache_bytes_ / 4 / std::max<std::size_t>(casts, 1);
  return std::clamp<std::size_t>(share / geometry::extent_bytes(type), 1, kMostDepth);
}

}  // namespace microtome::node
