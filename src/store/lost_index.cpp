#include "store/lost_index.h"

#include "geometry/blob_length.h"
#include "store/index_reads.h"

namespace microtome::store {
namespace {

constexpr std::uint64_t kReadBytes = kMiB;
constexpr std::uint64_t kSearchBytes = 64 * kMiB;  // In one call. A sector's entries seldom place more.
constexpr int kMostBadBlocks = 4;                  // In one stretch, or a dead disk would be read to its end.
// Any checksum fits some extent, so a damaged record gives a random number. Records are written in about the
// order of their extents, and a random number is this near to a given one once in 130,000 times.
constexpr ExtentId kNear = 1U << 14;

// The readable parts of a range of a file.
struct Stretch {
  struct Run {
    [[nodiscard]] std::uint64_t end() const { return offset + bytes.size(); }

    std::uint64_t offset = 0;
    Bytes bytes;
  };

  std::vector<Run> runs;  // No two touch.
  std::uint64_t end = 0;  // Of what was tried.
};

// A drive can take seconds over each failure, so a read that fails is repeated a block at a time.
Stretch read_around_bad_blocks(Context& context, Disks& disks, const Index::Source& source, ByteRange range) {
  Stretch stretch{.end = range.begin};
  std::uint64_t failed_until = 0;
  for (int bad_blocks = 0; stretch.end < range.end && bad_blocks < kMostBadBlocks;) {
    const std::uint64_t begin = stretch.end;
    const std::uint64_t end =
        std::min(range.end, block_floor(begin) + (begin < failed_until ? kBlockBytes : kReadBytes));
    IndexReads read;
    read.add(source, begin, end - begin);
    read.run(context, disks);
    if (!read[0].empty()) {
      if (stretch.runs.empty() || stretch.runs.back().end() != begin) stretch.runs.push_back({begin, {}});
      stretch.runs.back().bytes.append(read[0]);
    } else if (end - block_floor(begin) > kBlockBytes) {
      failed_until = end;
      continue;
    } else {
      ++bad_blocks;
    }
    stretch.end = end;
  }
  return stretch;
}

// On a dying disk, a search would keep the version's other reads waiting through one failure after another.
bool gives_any_data(Context& context, Disks& disks, const Index::Source& source) {
  IndexReads probes;
  probes.add(source, 0, 1);
  probes.add(source, source.segment->name.record_bytes / 2, 1);
  probes.run(context, disks);
  return !probes[0].empty() || !probes[1].empty();
}

std::uint64_t record_bytes(const IndexEntry& entry) { return kChecksumBytes + entry.blob_bytes; }

// The entries before the first bad block are placed from the file's start, and those after the last from the
// records' end.
RecoveredIndex read_entries(Context& context, Disks& disks, const Index::Source& source) {
  const SegmentName& name = source.segment->name;
  const ByteRange index{name.record_bytes, name.record_bytes + (name.blobs * sizeof(IndexEntry))};
  const Stretch stretch = read_around_bad_blocks(context, disks, source, index);
  RecoveredIndex found{source.file_stamp, {}, {0, name.record_bytes}};
  auto& [begin, end] = found.unsearched;
  const auto fits = [&](const IndexEntry& entry) {
    return entry.blob_bytes <= kMaxBlobBytes && record_bytes(entry) <= end - begin;
  };
  const bool start_is_readable = !stretch.runs.empty() && stretch.runs.front().offset == index.begin;
  for (ByteReader in(start_is_readable ? stretch.runs.front().bytes.view() : ByteView());;) {
    const auto entry = in.get<IndexEntry>();
    if (!in.ok() || !fits(entry)) break;
    found.entries.push_back({entry, begin});
    begin += record_bytes(entry);
  }
  if (!stretch.runs.empty() && stretch.runs.back().end() == index.end) {
    for (ByteView rest = stretch.runs.back().bytes.view(); rest.size() >= sizeof(IndexEntry);
         rest = rest.first(rest.size() - sizeof(IndexEntry))) {
      const auto entry = ByteReader(rest.last(sizeof(IndexEntry))).get<IndexEntry>();
      if (!fits(entry)) break;
      end -= record_bytes(entry);
      found.entries.push_back({entry, end});
    }
  }
  // The last records share the index's first block.
  if (!start_is_readable) end = std::clamp(block_floor(index.begin), begin, end);
  return found;
}

void search_records(Context& context, Disks& disks, const Index::Source& source, RecoveredIndex& found,
                    bool at_record) {
  auto& [begin, end] = found.unsearched;
  const std::uint64_t first = begin;
  const Stretch stretch =
      read_around_bad_blocks(context, disks, source, {first, std::min(end, first + kSearchBytes)});
  for (const auto& [offset, bytes] : stretch.runs) {
    for (const PlacedEntry& record :
         find_records(source.segment->name.version, bytes.view(), offset, at_record && offset == first)) {
      found.entries.push_back(record);
      begin = record.offset + record_bytes(record.entry);
    }
  }
  if (stretch.runs.empty()) return;  // The whole disk may be failing.
  // The next call looks again at a record that this one has cut.
  const bool cut = stretch.end < end && stretch.runs.back().end() == stretch.end;
  begin = std::max(begin, stretch.end - (cut ? kMaxBlobBytes : 0));
}

std::optional<IndexEntry> entry_of(VersionId version, ByteView record) {
  ByteReader in(record);
  const auto checksum = in.get<std::uint32_t>();
  const auto length = geometry::blob_length(in.rest());
  if (!length) return std::nullopt;
  return IndexEntry{extent_by_checksum(version, in.take(*length), checksum),
                    static_cast<std::uint32_t>(*length)};
}

// Equal bytes give equal numbers, so only different ones vouch for each other.
bool are_near(ExtentId one, ExtentId other) {
  return one != other && std::max(one, other) - std::min(one, other) <= kNear;
}

}  // namespace

// After a hole or a damaged record, every offset is tried until two records in a row vouch for each other.
std::vector<PlacedEntry> find_records(VersionId version, ByteView bytes, std::uint64_t offset,
                                      bool at_record) {
  std::vector<PlacedEntry> found;
  for (std::size_t at = 0; at < bytes.size();) {
    const auto entry = entry_of(version, bytes.subspan(at));
    const auto is_vouched_for = [&] {
      if (at_record && entry->extent <= kNear) return true;
      if (at_record && !found.empty() && are_near(found.back().entry.extent, entry->extent)) return true;
      const auto next = entry_of(version, bytes.subspan(at + record_bytes(*entry)));
      return next && are_near(entry->extent, next->extent);
    };
    at_record = entry && is_vouched_for();
    if (at_record) found.push_back({*entry, offset + at});
    at += at_record ? record_bytes(*entry) : 1;
  }
  return found;
}

std::vector<PlacedEntry> recover_index(Context& context, Disks& disks, const Index::Source& source) {
  const auto earlier = source.segment->recovered();
  const bool goes_on = earlier && earlier->file_stamp == source.file_stamp;
  if (goes_on && earlier->unsearched.begin == earlier->unsearched.end) return earlier->entries;
  if (!goes_on && !gives_any_data(context, disks, source)) return {};
  RecoveredIndex found = goes_on ? *earlier : read_entries(context, disks, source);
  search_records(context, disks, source, found, !goes_on);
  if (found.unsearched.begin > 0 || !found.entries.empty())
    source.segment->keep_recovered(std::make_shared<const RecoveredIndex>(found));
  return std::move(found.entries);
}

}  // namespace microtome::store
