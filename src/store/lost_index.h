// Finds the records of a segment whose index has an unreadable sector. journal/records-without-an-index.md
// has the reasons.
#pragma once

#include "store/index.h"

namespace microtome::store {

struct RecoveredIndex {
  std::uint64_t file_stamp = 0;  // The segment's.
  std::vector<PlacedEntry> entries;
  ByteRange unsearched{};  // The records that no readable entry places, and that have yet to be looked at.
};

// The records in `bytes`, which lie at `offset` of a segment. A blob tells its length, and the checksum
// then tells the extent. `at_record` says that the bytes begin with a record. No I/O.
std::vector<PlacedEntry> find_records(VersionId version, ByteView bytes, std::uint64_t offset,
                                      bool at_record);

// Blocks. Guesses, as those of `salvage_tail` are. It reads a bounded amount, and the next call goes on from
// there.
std::vector<PlacedEntry> recover_index(Context& context, Disks& disks, const Index::Source& source);

}  // namespace microtome::store
