// Carries a node's cache over a restart. It saves a hot list from time to time and when it is destroyed, and
// at its start reads what the last one names. journal/reloading-what-was-hot.md has the measurements.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "flow/lag.h"
#include "node/extent_cache.h"
#include "node/hot_list.h"

namespace microtome::node {

class Reloader {
 public:
  static constexpr Duration kSavePeriod = 30s;

  // It raises `lag`, so that clients give the node its work only as the cache fills. With an empty path it
  // saves and reloads nothing.
  Reloader(Path file, ExtentCache& cache, store::Store& store, flow::MeanLag& lag,
           Duration save_period = kSavePeriod);

  // Call it once the cache has forgotten the version. On return, no saved list names that.
  void forget(VersionId version);
  // Ends the reloading, empties the cache and deletes the list.
  void clear();

 private:
  void run(const std::stop_token& stop);
  // False if it was cut short.
  bool reload(const std::stop_token& stop);
  void save();
  // These two need the mutex.
  void note_saved(const HotList& list);
  void remove_file();

  const Path file_;
  ExtentCache& cache_;
  store::Store& store_;
  flow::MeanLag& lag_;
  const Duration save_period_;
  const Time started_at_ = Clock::now();
  HotList list_;  // To reload.
  std::atomic<bool> cleared_ = false;
  std::mutex reloading_;          // Held while that goes on.
  std::mutex mutex_;              // Held from the look at the cache until the list is on the disk.
  std::set<VersionId> versions_;  // Those that the file names.
  std::jthread thread_;
};

}  // namespace microtome::node
