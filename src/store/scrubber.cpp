#include "store/scrubber.h"

#include "base/json.h"
#include "base/sleep.h"

namespace microtome::store {
namespace {

// Opening a segment and reading its index count as this much, or many small scans would keep a node busy.
constexpr std::size_t kSegmentCostBytes = 256 * kKiB;
constexpr std::size_t kSmallFileCostBytes = 128 * kKiB;  // It takes a seek, and half the calls of a segment.
constexpr std::size_t kSmallFilesPerVersion = 4;         // A record and a note, on two disks each.
constexpr int kRestsInAPeriod = 7;
constexpr int kRestsBetweenSaves = 10;
constexpr Duration kReturnTime = 2min;  // For a drive to give up on a sector.

}  // namespace

Scrubber::Scrubber(Context& context, Disks& disks, Notes& notes, DiskRecords& records,
                   const StoreOptions& options)
    : context_(context),
      disks_(disks),
      notes_(notes),
      records_(records),
      mb_per_s_(options.scrub_mb_per_s),
      rest_(options.scrub_rest),
      place_file_(options.mounts_file.empty() ? Path() : options.mounts_file.parent_path() / "scrub.json"),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Scrubber::run(const std::stop_token& stop) {
  static auto& passes = metrics::number("scrub_passes_total", "Finished checks of all blobs.");
  // Every pass goes round in one order, from where the last process stopped. So two reads of a segment are no
  // further apart than the starts of two passes.
  const Json saved = parse_json(read_file(place_file_).value_or("")).value_or(Json());
  const Place start = decode<Place>(saved).value_or(Place());
  for (bool due = sleep_for(rest_, stop); due;) {
    const Time began = paced_until_ = progress_noted_ = Clock::now();
    pass_bytes_ = estimate_pass_bytes();
    for (Disk& disk : disks_) scrub_small_files(disk, stop);
    scrub_between(start, {~VersionId{0}, ~std::uint64_t{0}}, stop);
    scrub_between({}, start, stop);
    if (stop.stop_requested()) return;
    ++passes;
    due = rest_after(began, stop);
  }
}

void Scrubber::scrub_between(Place first, Place end, const std::stop_token& stop) {
  const auto place_of = [](const SegmentPtr& segment) {
    return Place(segment->name.version, segment->name.serial);
  };
  const Inventory& inventory = context_.inventory;
  for (auto id = inventory.first_version_from(first.first); id; id = inventory.first_version_from(*id + 1)) {
    // A trim may replace segments meanwhile, but it reads all that it copies.
    std::vector<SegmentPtr> segments = inventory.version(*id).segments;
    std::ranges::sort(segments, {}, place_of);
    for (const SegmentPtr& segment : segments) {
      if (stop.stop_requested() || place_of(segment) >= end) return;
      if (place_of(segment) < first || !segment->usable()) continue;
      note_progress(place_of(segment));
      scrub(segment, stop);
    }
    if (*id >= end.first) return;
  }
}

void Scrubber::note_progress(Place place) {
  if (Clock::now() - progress_noted_ < kRestsBetweenSaves * rest_) return;
  progress_noted_ = Clock::now();
  pass_bytes_ = estimate_pass_bytes();
  // If this fails, the next process reads some segments early.
  if (!place_file_.empty()) std::ignore = write_file_durably(place_file_, dump(place));
}

bool Scrubber::rest_after(Time began, const std::stop_token& stop) const {
  const Time ended = Clock::now();
  const Time rested = ended + std::max<Duration>(rest_, 10 * (ended - began));
  while (true) {
    const Duration period = period_;
    const Duration left =
        std::min<Time>({rested, ended + (period / kRestsInAPeriod), began + period}) - Clock::now();
    if (left <= 0s) return true;
    if (!sleep_for(std::min(left, rest_), stop)) return false;
  }
}

std::uint64_t Scrubber::estimate_pass_bytes() const {
  std::uint64_t bytes = 0;
  for (const VersionId version : context_.inventory.versions()) {
    bytes += kSmallFilesPerVersion * kSmallFileCostBytes;
    for (const SegmentPtr& segment : context_.inventory.version(version).segments)
      bytes += kSegmentCostBytes + segment->name.record_bytes + (segment->name.blobs * kBlockBytes);
  }
  return bytes;
}

// The time that the reads took counts towards the wait.
bool Scrubber::pace(std::size_t bytes, const std::stop_token& stop) {
  const double pass_us = 1000 * to_ms(period_) * (kRestsInAPeriod - 1) / kRestsInAPeriod;
  const double mb_per_s = std::max(mb_per_s_, static_cast<double>(pass_bytes_) / pass_us);
  const Time now = Clock::now();
  paced_until_ = std::max<Time>(
      now, paced_until_ + (1us * static_cast<std::int64_t>(static_cast<double>(bytes) / mb_per_s)));
  return sleep_for(paced_until_ - now, stop);
}

// The index is read from the disk, not taken from the cache, so that it is checked too.
void Scrubber::scrub(const SegmentPtr& segment, const std::stop_token& stop) {
  static auto& scrubbed_bytes = metrics::number("scrub_bytes_total", "Bytes checked.");
  if (!pace(kSegmentCostBytes, stop)) return;
  const auto index = Index::load(context_, disks_, {{segment}}, nullptr);
  std::vector<Index::Entry> entries = index->entries;
  std::erase_if(entries,
                [&](const Index::Entry& entry) { return index->condition(entry) == Condition::lost; });
  const Result<> finished =
      for_each_blob(context_, disks_, *index, entries, [&](std::span<const Blob> blobs) -> Result<> {
        std::size_t bytes = kBlockBytes;
        for (const Blob& blob : blobs) bytes += std::max(blob.bytes.size(), kBlockBytes);
        scrubbed_bytes += static_cast<std::int64_t>(bytes);
        // Holding the file of a removed segment would keep its space from being freed.
        if (!pace(bytes, stop) || !segment->usable()) return fail(Code::superseded, "it need not go on");
        return {};
      });
  if (finished && !entries.empty()) context_.inventory.note_scrubbed(*segment);
}

void Scrubber::scrub_small_files(Disk& disk, const std::stop_token& stop) {
  if (!disk.mounted()) return;
  disk.recheck();
  const auto failed = [&] { return disk.state() == Disk::State::failed || disk.hung(); };
  // Returns false if the scrub is to stop.
  const auto visit = [&](const auto& scrub_file) {
    if (!pace(kSmallFileCostBytes, stop)) return false;
    const bool was_in_use = !failed();
    const Result<> outcome = scrub_file();
    if (!was_in_use || outcome || outcome.error().code != Code::unavailable) return true;
    // If this read hung the disk, it now fails at once, and the file can be written again.
    for (const Time end = Clock::now() + kReturnTime; failed() && Clock::now() < end;) {
      if (!sleep_for(250ms, stop)) return false;
    }
    std::ignore = scrub_file();
    return true;
  };
  const std::vector<std::string> none;
  for (const std::string& name : disk.files().list(disk.notes_folder()).value_or(none)) {
    // A disk that fails takes with it what was read from it.
    if (!visit([&, known = notes_.last_read(disk, name)] { return notes_.scrub(disk, name, known); })) return;
  }
  for (const std::string& name : DiskRecords::files_of(disk).value_or(none)) {
    if (!visit([&] { return records_.scrub(disk, name); })) return;
  }
}

}  // namespace microtome::store
