// The ranges of a segment's records that have been freed, and the lists at the end of its file that store
// them. docs/stored-formats.md describes the bytes. No I/O.
#pragma once

#include <span>
#include <vector>

#include "store/file_system.h"
#include "store/format.h"

namespace microtome::store {

// Ranges in rising order, of which no two touch.
class FreedRanges {
 public:
  void add(std::span<const ByteRange> ranges);

  [[nodiscard]] bool contains(std::uint64_t offset) const;
  [[nodiscard]] const std::vector<ByteRange>& ranges() const { return ranges_; }
  // The whole blocks within the ranges, which is what a file system can take back.
  [[nodiscard]] std::vector<ByteRange> holes() const;
  [[nodiscard]] std::uint64_t hole_bytes() const;

 private:
  std::vector<ByteRange> ranges_;
};

// One list, padded to whole blocks.
Bytes encode_freed_list(const SegmentName& name, std::span<const ByteRange> ranges);
// `lists` are the file's bytes from SegmentName::freed_offset on. Fails as `damaged` unless all are intact.
Result<FreedRanges> parse_freed_lists(const SegmentName& name, ByteView lists);

}  // namespace microtome::store
