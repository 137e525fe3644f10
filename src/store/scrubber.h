// Reads every file now and then, slowly, so that damage is found while the other replica is still good.
#pragma once

#include <thread>

#include "store/disk_records.h"
#include "store/index.h"
#include "store/notes.h"

namespace microtome::store {

class Scrubber {
 public:
  // Starts a thread, which destruction stops. It keeps its place in a file beside `options.mounts_file`.
  Scrubber(Context& context, Disks& disks, Notes& notes, DiskRecords& records, const StoreOptions& options);

  // Thread-safe. It applies to the pass or the rest that is under way too.
  void set_period(Duration period) { period_ = period; }

 private:
  using Place = std::pair<VersionId, std::uint64_t>;  // A segment's version and serial.

  void run(const std::stop_token& stop);
  // The segments from `first` to before `end`, in that order.
  void scrub_between(Place first, Place end, const std::stop_token& stop);
  // Now and then it saves the place, and sets the pace by what the node holds by now.
  void note_progress(Place place);
  // Waits until the next pass is due. False if the scrub is to stop.
  bool rest_after(Time began, const std::stop_token& stop) const;
  [[nodiscard]] std::uint64_t estimate_pass_bytes() const;
  void scrub(const SegmentPtr& segment, const std::stop_token& stop);
  void scrub_small_files(Disk& disk, const std::stop_token& stop);
  // Waits as long as so many bytes may take. False if the scrub is to stop.
  [[nodiscard]] bool pace(std::size_t bytes, const std::stop_token& stop);

  Context& context_;
  Disks& disks_;
  Notes& notes_;
  DiskRecords& records_;
  const double mb_per_s_;
  const Duration rest_;
  const Path place_file_;
  std::atomic<Duration> period_{7 * 24h};
  std::uint64_t pass_bytes_ = 0;
  Time paced_until_;
  Time progress_noted_;
  std::jthread thread_;
};

}  // namespace microtome::store
