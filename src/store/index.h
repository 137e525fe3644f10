// Where the extents of one version, or of a range of it, lie on this node, with the files open. Immutable
// once loaded.
#pragma once

#include <memory>
#include <vector>

#include "store/disk.h"

namespace microtome::store {

// Whether what was loaded from a version's segments still tells all that they hold.
struct Freshness {
  [[nodiscard]] bool current(std::uint64_t inventory_revision) const {
    return revision == inventory_revision && (!retry_at || Clock::now() < *retry_at);
  }

  std::uint64_t revision = 0;    // The inventory's.
  std::optional<Time> retry_at;  // Set if a segment's index could not be read whole.
};

struct Index {
  struct Source {
    SegmentPtr segment;
    std::shared_ptr<File> file;
    bool salvaged = false;         // Its entries are guesses from a damaged index, or incomplete.
    std::uint64_t file_stamp = 0;  // The segment's, from before the file was opened.
    bool searched = false;         // Some entries were worked out from checksums, which so confirm nothing.

    [[nodiscard]] bool outdated() const { return !segment->usable() || file_stamp != segment->file_stamp(); }
  };
  struct Entry {
    ExtentId extent;
    std::uint32_t blob_bytes;
    std::uint64_t offset : 40;  // Of the record.
    std::uint64_t source : 24;

    [[nodiscard]] Part part() const { return {std::uint64_t{offset}, extent}; }
  };

  // Blocks. Reads, side by side, the indexes of the segments that `earlier` lacks or has doubts of. The
  // inventory is told of one that is damaged or cannot be read, and its segment gives what it still can.
  static std::shared_ptr<const Index> load(Context& context, Disks& disks, const Inventory::Version& version,
                                           const Index* earlier);

  // Puts the entries in their order. It is the last step of a load. A damaged record of a searched segment
  // may pass for any extent. So such entries come after all others, and go if two claim the same extent.
  void sort();

  // The extent's entries, newest first but for those of searched segments.
  [[nodiscard]] std::span<const Entry> copies_of(ExtentId extent) const;
  // The newest of the copies that are in the best condition, or null if that is worse than `worst`.
  [[nodiscard]] const Entry* find(ExtentId extent, Condition worst) const;
  [[nodiscard]] Condition condition(const Entry& entry) const {
    return sources[entry.source].segment->condition(entry.part());
  }
  // Whether the copy is sound, and would also be found after a power cut, as far as is known.
  [[nodiscard]] bool dependable(const Entry& entry, const Disks& disks) const;
  // The read of an entry's record, without a priority or an owner.
  [[nodiscard]] Operation read_of(const Entry& entry) const;

  Freshness freshness;
  std::vector<Source> sources;
  std::vector<Entry> entries;  // By extent, then as in `copies_of`.
};

// The blob from a finished `read_of`. Tells the inventory if it is damaged or could not be read.
std::optional<ByteView> take_blob(Context& context, Disk& disk, const SegmentPtr& segment,
                                  const Index::Entry& entry, Operation& read);

// Blocks. Reads the entries as bulk work, a few at a time, and shows `visit` the intact ones until it fails.
Result<> for_each_blob(Context& context, Disks& disks, const Index& index,
                       std::span<const Index::Entry> entries,
                       const std::function<Result<>(std::span<const Blob>)>& visit);

}  // namespace microtome::store
