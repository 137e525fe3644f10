// A segment's page table, which lets a reader find and check one part of the segment's index without reading
// the rest. docs/stored-formats.md describes its bytes. No I/O. The parsers accept any bytes.
#pragma once

#include "store/format.h"

namespace microtome::store {

struct PageTable {
  static constexpr std::uint32_t kPageEntries = 256;
  static constexpr std::uint32_t kPageBytes = kPageEntries * sizeof(IndexEntry);
  static constexpr std::size_t kMaxRangesInPage = 16;

  // The extents from `first` to `last` may have entries in the page. No extent outside its ranges has one.
  struct Range {
    ExtentId first = 0;
    ExtentId last = 0;
    std::uint32_t page = 0;
    bool operator==(const Range&) const = default;
  };

  static PageTable of(std::span<const IndexEntry> index, std::size_t max_ranges_in_page = kMaxRangesInPage);
  // `bytes` are those that follow the footer. None if they hold no intact table of this segment.
  static std::optional<PageTable> parse(const SegmentName& name, ByteView bytes);
  // 0 for a segment so small that it stores no table.
  static std::uint64_t max_stored_bytes(const SegmentName& name);

  // Replaces `entries` by those of the page, which `bytes` begin with. False if the page is damaged.
  [[nodiscard]] bool parse_page(const SegmentName& name, std::uint32_t page, ByteView bytes,
                                std::vector<PlacedEntry>& entries) const;
  [[nodiscard]] std::size_t memory_bytes() const;
  bool operator==(const PageTable&) const = default;

  std::vector<std::uint64_t> offsets;    // Of each page's first record.
  std::vector<std::uint32_t> checksums;  // Of each page.
  std::vector<Range> ranges;
};

// What follows a new segment's footer. It is empty for a small segment.
Bytes encode_page_table(const SegmentName& name, std::span<const IndexEntry> index);

}  // namespace microtome::store
