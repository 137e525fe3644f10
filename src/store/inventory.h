// Which sealed segments a node has, without their indexes: about 200 bytes each. Thread-safe, and never
// blocks.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "store/freed.h"

namespace microtome::store {

// After a failed read of a copy, a client's read of it is refused for this long.
inline constexpr Duration kLeastBetweenReads = 500ms;

// What is known of a stored copy, from best to worst.
enum class Condition : std::uint8_t {
  sound,
  doubtful,    // Its last read failed, long enough ago for another try.
  unreadable,  // Its last read failed just now.
  lost,        // It has been freed, or its segment has left the inventory.
};

// A record of a segment: its offset, and its extent.
using Part = std::pair<std::uint64_t, ExtentId>;
inline constexpr Part kIndexPart{~std::uint64_t{0}, ~ExtentId{0}};

struct SegmentFlaws {
  std::vector<Part> parts;    // Those whose last read failed, or gave bytes that fail their checksum.
  std::uint32_t repairs = 0;  // See Segment::repairs_.
};
using Flaws = std::map<SegmentName, SegmentFlaws>;

struct RecoveredIndex;

class Segment {
 public:
  Segment(const SegmentName& segment_name, std::uint32_t disk_number)
      : name(segment_name), disk(disk_number) {}

  [[nodiscard]] Condition condition(Part part) const;
  [[nodiscard]] FreedRanges freed() const;
  // False once the segment has left the inventory.
  [[nodiscard]] bool usable() const { return usable_; }
  // Whether the last read of any of its parts failed.
  [[nodiscard]] bool flawed() const { return flawed_; }
  // Changes when the file of a flawed segment may have been replaced, so that it must be opened again.
  [[nodiscard]] std::uint64_t file_stamp() const { return file_stamp_; }
  // What has been found of its records without its index, or null. See lost_index.h.
  [[nodiscard]] std::shared_ptr<const RecoveredIndex> recovered() const;
  void keep_recovered(std::shared_ptr<const RecoveredIndex> index);

  const SegmentName name;
  const std::uint32_t disk;

 private:
  friend class Inventory;
  struct Flaw {
    Time first_failed{};
    Time last_failed{};
    Time retry_at{};  // In the background.
  };

  // How many repairs in a row it ends: 0 unless it was written beside a flawed segment of its version.
  std::uint32_t repairs_ = 0;
  std::uint64_t relapses_ = 0;  // Its part of Inventory::relapses_. Under the inventory's mutex.
  std::atomic<bool> usable_ = true;
  std::atomic<bool> flawed_ = false;
  std::atomic<bool> has_freed_ = false;
  std::atomic<std::uint64_t> file_stamp_ = 0;
  mutable std::mutex mutex_;
  FreedRanges freed_;  // Changed only under both mutexes, this one and the inventory's.
  std::map<Part, Flaw> flaws_;
  Time retry_at_{};  // No flaw's is earlier.
  std::shared_ptr<const RecoveredIndex> recovered_;
};

using SegmentPtr = std::shared_ptr<Segment>;

class Inventory {
 public:
  struct Version {
    std::vector<SegmentPtr> segments;
    std::uint64_t revision = 0;  // Changes with the list. 0 if there is no such version.
  };

  explicit Inventory(std::size_t disks);

  void add(const SegmentName& name, std::uint32_t disk);
  // For a segment that is removed on purpose.
  void retire(const SegmentPtr& segment);
  // Makes the disk's segments these. One that has vanished or appeared changes the loss stamp.
  void reconcile(std::uint32_t disk, std::vector<SegmentName> names);
  // Whether the disk's segments are just these, by a 64-bit digest. It holds the lock only for a moment.
  [[nodiscard]] bool matches(std::uint32_t disk, std::span<const SegmentName> names) const;
  [[nodiscard]] bool has_all(std::uint32_t disk, std::span<const SegmentName> names) const;
  // The records that begin within the ranges have been freed.
  void note_freed(Segment& segment, std::span<const ByteRange> ranges);

  // A bad read does not prove that a copy is gone for good. The copy counts as lost, so that repair writes
  // another, but only until a read of it succeeds. Returns whether its condition has changed.
  bool note_read(const SegmentPtr& segment, Part part, bool succeeded);
  [[nodiscard]] Flaws flaws(std::uint32_t disk) const;
  // Whether the copies that were written to make up for its flaws have gone bad too, so that writing more of
  // them there would never end. Damage to older data never counts, however wide it is.
  [[nodiscard]] bool loses_repairs(std::uint32_t disk) const { return relapses_[disk] >= kMostRelapses; }
  // Call it once all of the segment has been read. If it has no flaw, it counts as older data from then on.
  void note_scrubbed(Segment& segment);
  // Changes with the disk's flaws.
  [[nodiscard]] std::uint64_t flaws_revision(std::uint32_t disk) const;
  [[nodiscard]] std::vector<SegmentPtr> flawed(std::uint32_t disk) const;
  // If the stamp is new, the segment's flaws are due for another try.
  void note_file_stamp(Segment& segment, std::uint64_t stamp);
  // Takes in flaws that were seen earlier. Each is due for another try.
  void recall(std::uint32_t disk, const Flaws& flaws);
  // Some of the copies whose last read failed. Each is given again after as long as it has been failing.
  std::vector<std::pair<VersionId, ExtentId>> take_retries(std::size_t most);
  void note_loss() { ++loss_stamp_; }

  [[nodiscard]] Version version(VersionId version) const;
  [[nodiscard]] std::uint64_t revision(VersionId version) const;
  [[nodiscard]] std::vector<VersionId> versions() const;
  // The lowest that is at least `first`.
  [[nodiscard]] std::optional<VersionId> first_version_from(VersionId first) const;
  [[nodiscard]] std::uint64_t used_bytes(std::uint32_t disk) const;
  [[nodiscard]] std::uint64_t loss_stamp() const { return loss_stamp_; }
  // Higher than any that this process has seen.
  std::uint64_t next_serial();

 private:
  static constexpr std::uint64_t kMostRelapses = 8;

  void count_relapses_locked(Segment& segment, std::size_t flaws);
  void add_locked(const SegmentName& name, std::uint32_t disk);
  void retire_locked(const SegmentPtr& segment);
  [[nodiscard]] SegmentPtr find_locked(std::uint32_t disk, const SegmentName& name) const;

  mutable std::mutex mutex_;
  std::map<VersionId, Version> versions_;
  std::set<SegmentPtr> in_doubt_;  // Those in which a read has failed.
  std::vector<std::uint64_t> used_bytes_;
  std::vector<std::uint64_t> digests_;  // For each disk, the sum of its segments' names' hashes.
  std::vector<std::uint64_t> flaws_revisions_;
  // For each disk, its segments' flaws, each times its segment's `repairs_`.
  std::vector<std::atomic<std::uint64_t>> relapses_;
  std::uint64_t revision_ = 0;
  std::uint64_t serial_;
  std::atomic<std::uint64_t> loss_stamp_;
};

}  // namespace microtome::store
