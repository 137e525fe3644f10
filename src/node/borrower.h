// Gets the extents of hot versions from their holders into this node's cache. They never reach its store, so
// no audit, repair or export can take one for a replica.
#pragma once

#include <atomic>
#include <mutex>

#include "flow/deal.h"
#include "node/extent_cache.h"
#include "node/leases.h"
#include "node/neighbours.h"
#include "ops/engine.h"
#include "ops/loan.h"

namespace microtome::node {

// Thread-safe. Its connections, and so their handshakes, have a thread of their own once it has any.
class Borrower {
 public:
  Borrower(ExtentCache& cache, Neighbours neighbours);
  Borrower(const Borrower&) = delete;
  Borrower& operator=(const Borrower&) = delete;
  ~Borrower();

  // Takes out of `reads` those of extents that only other nodes hold. Each ends later on `loop`, as `late` if
  // it is not worth borrowing or cannot be had now.
  void take(const Demand& demand, store::Reads& reads, wire::Loop& loop);
  // Call it for each ask of a viewer. Now and then it greets the next node of its rounds.
  void prepare(Time now);

 private:
  bool connect(Time now);  // Needs the mutex.
  void expire();

  const Neighbours neighbours_;
  std::atomic<Time> prepares_at_;
  std::mutex mutex_;
  flow::Rounds rounds_;
  Leases leases_;
  std::vector<NodeId> members_;  // In rising order.
  Time listed_at_;
  std::unique_ptr<ops::Engine> engine_;
  // These two are for the engine's thread.
  std::optional<wire::Event> expiry_;
  std::deque<std::pair<flow::JobId, Time>> running_;  // Oldest first. Some have ended.
};

}  // namespace microtome::node
