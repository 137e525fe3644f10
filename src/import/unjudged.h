// Which files in a folder might be half-written slices: those that a survey did not read whole.
#pragma once

#include <mutex>

#include "import/archive.h"

namespace microtome::import {

// A flat folder may hold thousands of series, so it is listed again only when it has changed. Thread-safe.
class Unjudged {
 public:
  explicit Unjudged(std::shared_ptr<const Files> surveyed) : surveyed_(std::move(surveyed)) {}

  Result<std::vector<Path>> in(const Path& folder);

 private:
  struct Listing {
    std::filesystem::file_time_type changed;
    std::vector<Path> files;
  };

  const std::shared_ptr<const Files> surveyed_;
  std::mutex mutex_;
  std::map<Path, Listing> listings_;
};

}  // namespace microtome::import
