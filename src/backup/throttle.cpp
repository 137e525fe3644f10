#include "backup/throttle.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/sleep.h"
#include "flow/group.h"
#include "wire/calls.h"

namespace microtome::backup {
namespace {

constexpr Duration kSamplePeriod = 200ms;
constexpr Duration kLongestPause = 5s;  // A viewer who has not moved for this long has stopped.
constexpr int kNiceness = 15;
constexpr double kBytesASecondForEachNode = 8e6;

}  // namespace

// Viewers are assumed until there have been two samples.
Throttle::Throttle(wire::Rpc& rpc, catalog::Roster nodes)
    : nodes_(std::move(nodes)),
      turns_{Clock::now() + (2 * kSamplePeriod)},
      watcher_([this, &rpc](const std::stop_token& done) { watch(rpc, done); }) {}

void Throttle::watch(wire::Rpc& rpc, const std::stop_token& done) {
  std::map<NodeId, Json> counts;
  Time next = Clock::now();
  while (sleep_until(next, done)) {
    next = Clock::now() + kSamplePeriod;
    wire::Calls calls(rpc, Runtime::real());
    for (const auto& node : nodes_) calls.start({node.id, node.address}, "tiles.count", Json::object(), 1s);
    while (const auto answer = calls.next(next)) {
      if (!answer->fields) continue;
      const Json before = std::exchange(counts[answer->peer.id], *answer->fields);
      if (before.is_null() || before == *answer->fields) continue;
      const std::scoped_lock lock(mutex_);
      turns_.viewed_until = Clock::now() + kLongestPause;
    }
  }
}

Result<> Throttle::wait(double bytes, const std::stop_token& stop) {
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness);  // On Linux each thread has its own.
  const double rate = kBytesASecondForEachNode * static_cast<double>(nodes_.size());
  std::unique_lock lock(mutex_);
  const Time turn = turns_.book(Clock::now(), std::chrono::duration_cast<Duration>(1.0s * bytes / rate));
  for (Time until; (until = turns_.due(turn)) > Clock::now(); lock.lock()) {
    lock.unlock();
    if (!sleep_until(until, stop)) return flow::cancelled();
  }
  return stop.stop_requested() ? flow::cancelled() : Result<>();
}

}  // namespace microtome::backup
