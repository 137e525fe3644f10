#include "store/page_table.h"

#include <algorithm>
#include <numeric>

namespace microtome::store {
namespace {

constexpr std::string_view kMagic = "MTPT";
constexpr std::size_t kRangesThatAlwaysFit = 4;        // In each page, within `max_stored_bytes`.
constexpr std::uint64_t kMaxBlobsWithoutTable = 4096;  // Such an index takes one short read.
constexpr ExtentId kLeastGap = 256;                    // Between two ranges of a page.

static_assert(sizeof(PageTable::Range) == 12);

std::uint64_t pages_for(std::uint64_t blobs) {
  return (blobs + PageTable::kPageEntries - 1) / PageTable::kPageEntries;
}

// An ingest writes several levels at once, each in nearly rising order. So a page's extents form a few
// clusters, which are found by cutting at every gap that is a large part of what the ranges still cover.
void add_ranges(std::span<const IndexEntry> entries, std::uint32_t page, std::size_t most,
                std::vector<PageTable::Range>& ranges) {
  std::array<ExtentId, PageTable::kPageEntries> storage{};
  const auto extents = std::span(storage).first(entries.size());
  std::ranges::transform(entries, extents.begin(), &IndexEntry::extent);
  if (!std::ranges::is_sorted(extents)) std::ranges::sort(extents);

  std::array<ExtentId, PageTable::kPageEntries> gaps{};  // Before each extent.
  std::adjacent_difference(extents.begin(), extents.end(), gaps.begin());
  gaps[0] = 0;
  std::vector<std::size_t> ends{extents.size()};
  for (ExtentId covered = extents.back() - extents.front(); ends.size() < most;) {
    const ExtentId widest = std::ranges::max(gaps);
    if (widest < std::max<ExtentId>(kLeastGap, covered / PageTable::kMaxRangesInPage)) break;
    ends.push_back(std::ranges::find(gaps, widest) - gaps.begin());
    covered -= std::exchange(gaps.at(ends.back()), 0);
  }
  std::ranges::sort(ends);
  std::size_t begin = 0;
  for (const std::size_t end : ends)
    ranges.push_back({extents[std::exchange(begin, end)], extents[end - 1], page});
}

Bytes encode(const SegmentName& name, const PageTable& table) {
  Bytes out(bytes_of(kMagic));
  out.put(name);
  out.put(static_cast<std::uint32_t>(table.ranges.size()));
  out.append(std::as_bytes(std::span(table.offsets)));
  out.append(std::as_bytes(std::span(table.checksums)));
  out.append(std::as_bytes(std::span(table.ranges)));
  out.put(crc32c(out.view()));
  return out;
}

template <class T>
std::vector<T> get_array(ByteReader& in, std::uint64_t count) {
  const ByteView bytes = in.take(count * sizeof(T));
  std::vector<T> items(bytes.size() / sizeof(T));
  std::ranges::copy(bytes.first(items.size() * sizeof(T)), std::as_writable_bytes(std::span(items)).begin());
  return items;
}

}  // namespace

PageTable PageTable::of(std::span<const IndexEntry> index, std::size_t max_ranges_in_page) {
  PageTable table;
  std::uint64_t offset = 0;
  for (std::uint32_t page = 0; !index.empty(); ++page) {
    const auto entries = index.first(std::min<std::size_t>(index.size(), kPageEntries));
    index = index.subspan(entries.size());
    table.offsets.push_back(offset);
    table.checksums.push_back(crc32c(std::as_bytes(entries)));
    add_ranges(entries, page, max_ranges_in_page, table.ranges);
    for (const IndexEntry& entry : entries) offset += kChecksumBytes + entry.blob_bytes;
  }
  table.ranges.shrink_to_fit();
  return table;
}

std::uint64_t PageTable::max_stored_bytes(const SegmentName& name) {
  return name.blobs <= kMaxBlobsWithoutTable ? 0 : (name.blobs / 4) + 256;
}

Bytes encode_page_table(const SegmentName& name, std::span<const IndexEntry> index) {
  const std::uint64_t room = PageTable::max_stored_bytes(name);
  if (room == 0) return {};
  Bytes bytes = encode(name, PageTable::of(index));
  if (bytes.size() > room) bytes = encode(name, PageTable::of(index, kRangesThatAlwaysFit));
  MT_CHECK(bytes.size() <= room);
  return bytes;
}

std::optional<PageTable> PageTable::parse(const SegmentName& name, ByteView bytes) {
  ByteReader in(bytes);
  if (text_of(in.take(kMagic.size())) != kMagic || in.get<SegmentName>() != name) return std::nullopt;
  if (name.blobs / kPageEntries > bytes.size()) return std::nullopt;
  const auto range_count = in.get<std::uint32_t>();
  const std::uint64_t pages = pages_for(name.blobs);
  PageTable table{get_array<std::uint64_t>(in, pages), get_array<std::uint32_t>(in, pages),
                  get_array<Range>(in, range_count)};
  const std::uint32_t checksum = crc32c(bytes.first(bytes.size() - in.rest().size()));
  const auto sound = [&](const Range& range) { return range.first <= range.last && range.page < pages; };
  const auto inside = [&](std::uint64_t offset) { return offset < name.record_bytes; };
  if (in.get<std::uint32_t>() != checksum || !in.ok() || !std::ranges::all_of(table.ranges, sound) ||
      !std::ranges::all_of(table.offsets, inside))
    return std::nullopt;
  return table;
}

bool PageTable::parse_page(const SegmentName& name, std::uint32_t page, ByteView bytes,
                           std::vector<PlacedEntry>& entries) const {
  entries.resize(std::min<std::uint64_t>(kPageEntries, name.blobs - (std::uint64_t{page} * kPageEntries)));
  const std::size_t size = entries.size() * sizeof(IndexEntry);
  if (bytes.size() < size || crc32c(bytes.first(size)) != checksums.at(page)) return false;
  ByteReader in(bytes);
  std::uint64_t offset = offsets.at(page);
  std::uint32_t longest = 0;
  for (PlacedEntry& placed : entries) {
    const auto entry = in.get<IndexEntry>();
    placed = {entry, offset};
    offset += kChecksumBytes + entry.blob_bytes;
    longest = std::max(longest, entry.blob_bytes);
  }
  return longest <= kMaxBlobBytes && offset <= name.record_bytes;
}

std::size_t PageTable::memory_bytes() const {
  return (offsets.capacity() * sizeof(std::uint64_t)) + (checksums.capacity() * kChecksumBytes) +
         (ranges.capacity() * sizeof(Range));
}

}  // namespace microtome::store
