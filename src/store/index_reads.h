// Opens segments and reads parts of their indexes, side by side. Everything here blocks.
#pragma once

#include "store/index.h"

namespace microtome::store {

// The read of the blocks that hold these bytes of the segment's file.
Operation read_range(const Index::Source& source, std::uint64_t offset, std::uint64_t bytes);
// The bytes that `read_range` asked for, or none.
ByteView range_of(Operation& read, std::uint64_t offset, std::uint64_t bytes);

// Tells the inventory, so that repair writes the segment's extents again.
void note_bad_index(Context& context, Disks& disks, const SegmentPtr& segment, std::string_view why);

// One result for each segment. The inventory is told of a file that is cut short or cannot be opened, unless
// that is for want of descriptors, which gives `overloaded`.
std::vector<Result<Index::Source>> open_sources(Context& context, Disks& disks,
                                                const std::vector<SegmentPtr>& segments);

class IndexReads {
 public:
  void add(const Index::Source& source, std::uint64_t offset, std::uint64_t bytes);
  void add_tail(const Index::Source& source);
  void run(Context& context, Disks& disks);
  // In the order of adding. Empty if the read failed.
  ByteView operator[](std::size_t number);

 private:
  // A read that is given up as hung comes back without these.
  struct Wanted {
    std::uint32_t disk;
    std::uint64_t offset;
    std::uint64_t bytes;
  };

  std::vector<Operation> reads_;
  std::vector<Wanted> wanted_;
};

// The entries in what `add_tail` read. Tells the inventory whether the index is intact.
std::optional<std::vector<IndexEntry>> check_tail(Context& context, Disks& disks, const Index::Source& source,
                                                  ByteView tail);

}  // namespace microtome::store
