// What a node's 3-D views share: threads, memory and summaries.
//
// Rays are cast on threads of a lower priority, which the kernel stops as soon as a serving thread wakes. So
// a slice waits for no step of a view, however long, and one client's view can use every idle core.
#pragma once

#include <atomic>
#include <functional>

#include "base/pool.h"
#include "node/extents.h"
#include "node/summaries.h"

namespace microtome::wire {
class Loop;
}

namespace microtome::node {

class Renderer;

// One serving thread's access. It outlives that thread's sessions.
struct RayHost {
  Extents& extents;
  Renderer& renderer;
  // Runs `work` on another thread, and afterwards `then` on this one. Neither runs once the node stops.
  std::function<void(Task work, Task then)> offload;
};

// Thread-safe.
class Renderer {
 public:
  static constexpr std::size_t kWorkingBytes = 256 * kMiB;

  // Working memory, which returns itself when destroyed.
  class Lease {
   public:
    Lease(Renderer& renderer, std::size_t bytes) : renderer_(renderer), bytes_(bytes) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { resize(0); }
    void resize(std::size_t bytes) { renderer_.leased_ += bytes - std::exchange(bytes_, bytes); }

   private:
    Renderer& renderer_;
    std::size_t bytes_;
  };

  Renderer(std::size_t cache_bytes, std::size_t most_threads);

  // Call it on the loop's thread. The threads stop with the first loop that does.
  const RayHost& host_for(wire::Loop& loop, Extents& extents);

  // Null if there is no room now. Any amount is granted while no other is out.
  std::unique_ptr<Lease> lease(std::size_t bytes);
  [[nodiscard]] std::size_t leased() const { return leased_; }
  // How many extents one cube may have pinned or being read. Together they pin a quarter of the cache at
  // most.
  [[nodiscard]] std::size_t depth(VoxelType type) const;
  // For ops::Fragment.
  std::uint64_t number_piece() { return next_piece_++; }

  const std::size_t threads;
  Summaries summaries;
  std::atomic<std::size_t> casts = 0;  // Cubes in progress.

 private:
  const std::size_t cache_bytes_;
  std::atomic<std::size_t> leased_ = 0;
  std::atomic<std::uint64_t> next_piece_;
  std::mutex mutex_;
  std::map<wire::Loop*, RayHost> hosts_;
  std::once_flag stopped_;
  Pool pool_{threads};
};

}  // namespace microtome::node
