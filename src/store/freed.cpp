#include "store/freed.h"

#include <algorithm>

namespace microtome::store {
namespace {

constexpr std::string_view kMagic = "MTFR";

static_assert(sizeof(ByteRange) == 16);

std::uint32_t checksum_of(const SegmentName& name, ByteView list) {
  return crc32c(list, crc32c(std::as_bytes(std::span(&name, 1))));
}

}  // namespace

void FreedRanges::add(std::span<const ByteRange> ranges) {
  std::vector<ByteRange> all = std::exchange(ranges_, {});
  all.insert(all.end(), ranges.begin(), ranges.end());
  std::ranges::sort(all, {}, &ByteRange::begin);
  for (const ByteRange& range : all) {
    if (ranges_.empty() || ranges_.back().end < range.begin) ranges_.push_back(range);
    ranges_.back().end = std::max(ranges_.back().end, range.end);
  }
  ranges_.shrink_to_fit();
}

bool FreedRanges::contains(std::uint64_t offset) const {
  const auto range = std::ranges::upper_bound(ranges_, offset, {}, &ByteRange::end);
  return range != ranges_.end() && range->begin <= offset;
}

std::vector<ByteRange> FreedRanges::holes() const {
  std::vector<ByteRange> holes;
  for (const auto [begin, end] : ranges_) {
    if (block_ceil(begin) < block_floor(end)) holes.push_back({block_ceil(begin), block_floor(end)});
  }
  return holes;
}

std::uint64_t FreedRanges::hole_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto [begin, end] : holes()) bytes += end - begin;
  return bytes;
}

Bytes encode_freed_list(const SegmentName& name, std::span<const ByteRange> ranges) {
  Bytes list(bytes_of(kMagic));
  list.put(static_cast<std::uint32_t>(ranges.size()));
  list.append(std::as_bytes(ranges));
  list.put(checksum_of(name, list.view()));
  list.append(std::vector<std::byte>(block_ceil(list.size()) - list.size()));
  return list;
}

Result<FreedRanges> parse_freed_lists(const SegmentName& name, ByteView lists) {
  const auto damaged = [] { return fail(Code::damaged, "its list of freed records is damaged"); };
  std::vector<ByteRange> ranges;
  while (!lists.empty()) {
    ByteReader in(lists);
    const std::string_view magic = text_of(in.take(kMagic.size()));
    ByteReader listed(in.take(in.get<std::uint32_t>() * sizeof(ByteRange)));
    const std::size_t bytes = lists.size() - in.rest().size();
    if (in.get<std::uint32_t>() != checksum_of(name, lists.first(bytes)) || !in.ok() || magic != kMagic)
      return damaged();
    while (!listed.done()) {
      const ByteRange range = ranges.emplace_back(listed.get<ByteRange>());
      if (range.begin >= range.end || range.end > name.record_bytes) return damaged();
    }
    lists = lists.subspan(std::min(lists.size(), block_ceil(bytes + kChecksumBytes)));
  }
  FreedRanges freed;
  freed.add(ranges);
  return freed;
}

}  // namespace microtome::store
