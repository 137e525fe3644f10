// The bytes of segments, labels and notes, as docs/stored-formats.md describes them. No I/O. The parsers
// accept any bytes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"
#include "store/disk_list.h"

namespace microtome::store {

inline constexpr std::size_t kMaxBlobBytes = kMiB;
inline constexpr std::size_t kChecksumBytes = 4;  // A record is a checksum and then a blob.

// All that start-up needs to know of a segment is in its file's name.
struct SegmentName {
  VersionId version = 0;
  std::uint64_t serial = 0;  // Later segments have higher ones.
  std::uint64_t record_bytes = 0;
  std::uint64_t blobs = 0;

  static std::optional<SegmentName> parse(std::string_view text);
  [[nodiscard]] std::string text() const;
  // The tail follows the records. It is the index and a footer.
  [[nodiscard]] std::uint64_t tail_bytes() const;
  // Where the lists of freed ranges begin, if the file has any. See freed.h.
  [[nodiscard]] std::uint64_t freed_offset() const;
  auto operator<=>(const SegmentName&) const = default;
};

// The index lists the records in the order of the file.
struct IndexEntry {
  ExtentId extent = 0;
  std::uint32_t blob_bytes = 0;
  bool operator==(const IndexEntry&) const = default;
};

std::uint32_t crc32c(ByteView bytes, std::uint32_t crc = 0);
std::uint32_t blob_checksum(VersionId version, ExtentId extent, ByteView blob);
// The one extent for which the blob has this checksum. There always is one, so it confirms nothing.
ExtentId extent_by_checksum(VersionId version, ByteView blob, std::uint32_t checksum);
// The record's blob, if it is intact and is this extent's.
std::optional<ByteView> parse_record(VersionId version, ExtentId extent, ByteView record);

Bytes encode_tail(const SegmentName& name, std::span<const IndexEntry> index);
Result<std::vector<IndexEntry>> parse_tail(const SegmentName& name, ByteView tail);

struct PlacedEntry {
  IndexEntry entry;
  std::uint64_t offset = 0;  // Of the record.
};

std::vector<PlacedEntry> place_entries(std::span<const IndexEntry> index);
// Where the records may be, by a tail that fails its checksum. Only a record's own checksum can confirm one.
std::vector<PlacedEntry> salvage_tail(const SegmentName& name, ByteView tail);

struct Note {
  std::string cluster_id;
  std::string key;
  std::string value;
};

Bytes encode_note(const Note& note);
// Ignores padding. Fails as `damaged`, or as `invalid` for an intact note in a later format.
Result<Note> parse_note(ByteView bytes);

struct Label {
  std::string cluster_id;
  std::optional<NodeId> node;  // The last that wrote to the disk. Releases up to 0.2 did not say.
  std::uint64_t disk_id = 0;   // Random. 0 in format 1.
  DiskList disks{};            // Of that node.
  bool outdated = false;       // Its format is an earlier one.
};

// In format 3, which earlier releases refuse. So they leave alone what they would not understand.
Bytes encode_label(const std::string& cluster_id, NodeId node, std::uint64_t disk_id, const DiskList& disks);
// Reads every format, and fails as `parse_note` does.
Result<Label> parse_label(ByteView bytes);

}  // namespace microtome::store
