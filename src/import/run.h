// Importing a whole archive, once or for as long as files arrive.
#pragma once

#include "base/types.h"
#include "import/importer.h"

namespace microtome::import {

// These are called one at a time.
struct Listener {
  std::function<void(const Outcome&)> outcome;
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> progress;  // Of the files.
};

// Goes on past a bad item. It ends early, with an error, if it is stopped or the cluster cannot be reached.
Result<> import_once(const Cluster& cluster, const Settings& settings, const Listener& listener);

// Each counts from when an item was last seen to change.
struct Waits {
  Duration quiet{};                      // Before it is stored.
  Duration incomplete{};                 // The same, if it says that it is incomplete.
  std::optional<Duration> remove_after;  // Before a stored DICOM series' files are deleted.
};

// Returns when it is stopped.
void watch(const Cluster& cluster, const Settings& settings, const Waits& waits, const Listener& listener);

}  // namespace microtome::import
