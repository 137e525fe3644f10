#include "store/paged_index.h"

#include <unordered_map>

#include "store/index_reads.h"
#include "store/lost_index.h"
#include "store/radix_sort.h"

namespace microtome::store {
namespace {

constexpr std::uint64_t kMaxWholeEntries = 16384;
constexpr std::uint64_t kWindowEntries = 1400;  // At most, on average. At least half as many.
constexpr int kMinWindowBits = 8;
constexpr int kMaxWindowBits = 17;  // Bounds a window where a node has only a dense part of a version.
constexpr std::size_t kBlockRanges = 128;
// These bound the descriptors and the memory of a load.
constexpr std::size_t kSegmentsAtOnce = 128;
constexpr std::uint64_t kTailBytesAtOnce = 32 * kMiB;

std::uint64_t entries_of(const Inventory::Version& version) {
  std::uint64_t entries = 0;
  for (const SegmentPtr& segment : version.segments) entries += segment->name.blobs;
  return entries;
}

bool index_is_sound(const Segment& segment) { return segment.condition(kIndexPart) == Condition::sound; }

// For a segment that could not be read. If no fault was found with it, descriptors were lacking, and the next
// try need not wait.
void plan_retry(Freshness& freshness, const Segment& segment, Duration pause) {
  const Time due = index_is_sound(segment) ? Time{} : Clock::now() + pause;
  freshness.retry_at = std::min(freshness.retry_at.value_or(due), due);
}

std::span<const PlacedEntry> page_of(std::span<const PlacedEntry> guesses, std::size_t page) {
  const auto rest = guesses.subspan(page * PageTable::kPageEntries);
  return rest.first(std::min<std::size_t>(rest.size(), PageTable::kPageEntries));
}

}  // namespace

// Deals entries to the indexes of the ranges that they fall in.
class PagedIndex::Gatherer {
 public:
  Gatherer(std::span<const ExtentRange> ranges, const Freshness& freshness)
      : ranges_(ranges), indexes_(ranges.size(), Index{freshness}) {}

  // A source's entries must be added one after another.
  void add(const Index::Source& source, std::span<const PlacedEntry> entries) {
    ExtentRange around{0, 0};  // The range of the last entry, or the gap between two ranges.
    Index* index = nullptr;    // Null in a gap.
    for (const auto& [entry, offset] : entries) {
      if (!around.contains(entry.extent)) {
        std::tie(around, index) = locate(entry.extent);
        if (index != nullptr && (index->sources.empty() || index->sources.back().segment != source.segment))
          index->sources.push_back(source);
      }
      if (index != nullptr)
        index->entries.push_back({entry.extent, entry.blob_bytes, offset, index->sources.size() - 1});
    }
  }

  // Some of the segment's entries are missing, so nobody may conclude from these indexes what it holds.
  void give_up(const SegmentPtr& segment) { incomplete_.insert(segment); }

  std::vector<std::shared_ptr<const Index>> finish() && {
    std::vector<std::shared_ptr<const Index>> finished;
    for (Index& index : indexes_) {
      for (const SegmentPtr& segment : incomplete_) plan_retry(index.freshness, *segment, kLeastBetweenReads);
      for (Index::Source& source : index.sources) source.salvaged |= incomplete_.contains(source.segment);
      index.sort();
      finished.push_back(std::make_shared<const Index>(std::move(index)));
    }
    return finished;
  }

 private:
  std::pair<ExtentRange, Index*> locate(ExtentId extent) {
    const std::size_t next =
        std::ranges::upper_bound(ranges_, extent, {}, &ExtentRange::end) - ranges_.begin();
    if (next < ranges_.size() && ranges_[next].contains(extent)) {
      indexes_[next].entries.reserve(kWindowEntries);
      return {ranges_[next], &indexes_[next]};
    }
    ExtentRange gap;
    if (next > 0) gap.first = ranges_[next - 1].end;
    if (next < ranges_.size()) gap.end = ranges_[next].first;
    return {gap, nullptr};
  }

  std::span<const ExtentRange> ranges_;
  std::vector<Index> indexes_;
  std::set<SegmentPtr> incomplete_;
};

bool PagedIndex::suits(const Inventory::Version& version) { return entries_of(version) > kMaxWholeEntries; }

std::shared_ptr<const PagedIndex> PagedIndex::load(Context& context, Disks& disks,
                                                   const Inventory::Version& version,
                                                   const PagedIndex* earlier) {
  const Time began = Clock::now();
  auto index = std::make_shared<PagedIndex>();
  std::unordered_map<SegmentPtr, std::size_t> known;
  for (std::size_t k = 0; earlier != nullptr && k < earlier->listings_.size(); ++k)
    known[earlier->listings_[k].source.segment] = k;
  index->listings_.resize(version.segments.size());
  index->files_.resize(version.segments.size());

  std::vector<Listing*> batch;
  std::uint64_t batch_bytes = 0;
  for (std::size_t k = 0; k < version.segments.size(); ++k) {
    const SegmentPtr& segment = version.segments[k];
    Listing& listing = index->listings_[k] = {{segment}};
    if (const auto old = known.find(segment); old != known.end()) {
      listing = earlier->listings_[old->second];
      if (listing.sound()) {
        const std::lock_guard lock(earlier->mutex_);
        index->files_[k] = earlier->files_[old->second];
        continue;
      }
    }
    batch.push_back(&listing);
    batch_bytes += segment->name.tail_bytes();
    if (batch.size() < kSegmentsAtOnce && batch_bytes < kTailBytesAtOnce) continue;
    read_listings(context, disks, std::exchange(batch, {}));
    batch_bytes = 0;
  }
  read_listings(context, disks, batch);

  index->freshness_.revision = version.revision;
  // Reading a huge damaged index again and again must not take over a core.
  const Duration pause = std::clamp<Duration>(10 * (Clock::now() - began), kLeastBetweenReads, 10s);
  for (const Listing& listing : index->listings_) {
    if (!listing.sound()) plan_retry(index->freshness_, *listing.source.segment, pause);
  }
  index->sort_ranges();
  const std::uint64_t window_extents = (index->last_extent_ + std::uint64_t{1}) * kWindowEntries /
                                       std::max<std::uint64_t>(entries_of(version), 1);
  index->window_bits_ =
      std::clamp(static_cast<int>(std::bit_width(window_extents)) - 1, kMinWindowBits, kMaxWindowBits);
  return index;
}

bool PagedIndex::Listing::sound() const {
  return table && !source.outdated() && index_is_sound(*source.segment);
}

// A listing keeps what it had if its segment cannot be read.
void PagedIndex::read_listings(Context& context, Disks& disks, std::span<Listing* const> listings) {
  std::vector<SegmentPtr> segments;
  for (const Listing* listing : listings) segments.push_back(listing->source.segment);
  const auto sources = open_sources(context, disks, segments);
  const auto take_table = [&](std::size_t k, PageTable table) {
    *listings[k] = {{.segment = segments[k], .file_stamp = sources[k]->file_stamp},
                    std::make_shared<const PageTable>(std::move(table))};
  };

  IndexReads tables;
  std::vector<std::size_t> asked;
  for (std::size_t k = 0; k < listings.size(); ++k) {
    if (!sources[k]) continue;
    const SegmentName& name = segments[k]->name;
    const std::uint64_t offset = name.record_bytes + name.tail_bytes();
    const std::uint64_t bytes =
        std::min(PageTable::max_stored_bytes(name), sources[k]->file->size_when_opened() - offset);
    if (bytes == 0) continue;
    tables.add(*sources[k], offset, bytes);
    asked.push_back(k);
  }
  tables.run(context, disks);
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (auto table = PageTable::parse(segments[asked[i]]->name, tables[i]))
      take_table(asked[i], *std::move(table));
  }

  // Only a whole index can clear a doubt, or be salvaged.
  IndexReads tails;
  asked.clear();
  for (std::size_t k = 0; k < listings.size(); ++k) {
    if (!sources[k] || listings[k]->sound()) continue;
    tails.add_tail(*sources[k]);
    asked.push_back(k);
  }
  tails.run(context, disks);
  for (std::size_t i = 0; i < asked.size(); ++i) {
    const std::size_t k = asked[i];
    if (const auto entries = check_tail(context, disks, *sources[k], tails[i])) {
      take_table(k, PageTable::of(*entries));
    } else if (auto guesses = tails[i].empty() ? recover_index(context, disks, *sources[k])
                                               : salvage_tail(segments[k]->name, tails[i]);
               !guesses.empty()) {
      std::ranges::sort(guesses, {}, [](const PlacedEntry& guess) { return guess.entry.extent; });
      *listings[k] = {{.segment = segments[k],
                       .salvaged = true,
                       .file_stamp = sources[k]->file_stamp,
                       .searched = tails[i].empty()},
                      nullptr,
                      std::make_shared<const std::vector<PlacedEntry>>(std::move(guesses))};
    }
  }
}

void PagedIndex::sort_ranges() {
  for (std::uint32_t number = 0; number < listings_.size(); ++number) {
    const auto& [source, table, guesses] = listings_[number];
    if (table) {
      for (const auto& [first, last, page] : table->ranges) ranges_.push_back({first, last, number, page});
      memory_bytes_ += table->memory_bytes();
    }
    for (std::uint32_t page = 0; guesses && std::size_t{page} * PageTable::kPageEntries < guesses->size();
         ++page) {
      const auto entries = page_of(*guesses, page);
      ranges_.push_back({entries.front().entry.extent, entries.back().entry.extent, number, page});
      memory_bytes_ += entries.size_bytes();
    }
  }
  radix_sort(ranges_, &Range::first);
  ranges_.shrink_to_fit();
  furthest_.resize((ranges_.size() + kBlockRanges - 1) / kBlockRanges);
  for (std::size_t k = 0; k < ranges_.size(); ++k) {
    furthest_[k / kBlockRanges] = std::max(furthest_[k / kBlockRanges], ranges_[k].last);
    last_extent_ = std::max(last_extent_, ranges_[k].last);
  }
  memory_bytes_ +=
      (ranges_.size() * sizeof(Range)) + (listings_.size() * (sizeof(Listing) + sizeof(PageTable)));
}

std::vector<PagedIndex::Page> PagedIndex::pages_for(std::span<const ExtentRange> ranges) const {
  std::vector<Page> pages;
  auto wanted = ranges.begin();
  // `first` must not fall from one call to the next.
  const auto overlaps = [&](ExtentId first, ExtentId last) {
    while (wanted != ranges.end() && wanted->end <= first) ++wanted;
    return wanted != ranges.end() && wanted->first <= last;
  };
  for (std::size_t block = 0; block < furthest_.size() && wanted != ranges.end(); ++block) {
    if (furthest_[block] < wanted->first) continue;
    const auto rest = std::span(ranges_).subspan(block * kBlockRanges);
    for (const Range& range : rest.first(std::min(rest.size(), kBlockRanges))) {
      if (overlaps(range.first, range.last)) pages.emplace_back(range.listing, range.page);
    }
  }
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

std::map<std::uint32_t, Result<Index::Source>> PagedIndex::open(Context& context, Disks& disks,
                                                                std::span<const Page> pages) const {
  std::map<std::uint32_t, Result<Index::Source>> sources;
  std::vector<std::uint32_t> closed;
  std::vector<SegmentPtr> segments;
  std::unique_lock lock(mutex_);
  for (const auto& [listing, page] : pages) {
    const auto [place, first] = sources.try_emplace(listing, listings_[listing].source);
    if (!first) continue;
    place->second->file = files_[listing].lock();
    if (place->second->file) continue;
    closed.push_back(listing);
    segments.push_back(place->second->segment);
  }
  lock.unlock();
  auto opened = open_sources(context, disks, segments);
  lock.lock();
  for (std::size_t k = 0; k < closed.size(); ++k) {
    if (opened[k]) {
      opened[k]->salvaged |= listings_[closed[k]].source.salvaged;
      opened[k]->searched = listings_[closed[k]].source.searched;
      files_[closed[k]] = opened[k]->file;
    }
    sources.at(closed[k]) = std::move(opened[k]);
  }
  return sources;
}

std::vector<std::shared_ptr<const Index>> PagedIndex::read(Context& context, Disks& disks,
                                                           std::span<const ExtentRange> ranges) const {
  const std::vector<Page> pages = pages_for(ranges);
  const auto sources = open(context, disks, pages);
  Gatherer gatherer(ranges, freshness_);

  IndexReads reads;
  std::vector<std::span<const Page>> runs;  // Neighbouring pages, which share a read.
  for (std::span<const Page> rest = pages; !rest.empty();) {
    const auto [listing, first] = rest.front();
    std::uint32_t count = 1;
    const auto& source = sources.at(listing);
    if (!source) {
      gatherer.give_up(listings_[listing].source.segment);
    } else if (const auto& guesses = listings_[listing].guesses) {
      gatherer.add(*source, page_of(*guesses, first));
    } else {
      while (count < rest.size() && rest[count] == Page(listing, first + count)) ++count;
      const SegmentName& name = source->segment->name;
      const std::uint64_t skipped = std::uint64_t{first} * PageTable::kPageBytes;
      reads.add(*source, name.record_bytes + skipped,
                std::min(std::uint64_t{count} * PageTable::kPageBytes,
                         (name.blobs * sizeof(IndexEntry)) - skipped));
      runs.push_back(rest.first(count));
    }
    rest = rest.subspan(count);
  }
  reads.run(context, disks);

  std::vector<PlacedEntry> entries;
  for (std::size_t k = 0; k < runs.size(); ++k) {
    ByteView bytes = reads[k];
    for (const auto& [listing, page] : runs[k]) {
      const Index::Source& source = *sources.at(listing);
      if (listings_[listing].table->parse_page(source.segment->name, page, bytes, entries)) {
        gatherer.add(source, entries);
      } else {
        gatherer.give_up(source.segment);
        note_bad_index(context, disks, source.segment, "a page of its index is damaged or could not be read");
      }
      bytes = bytes.subspan(std::min<std::size_t>(bytes.size(), PageTable::kPageBytes));
    }
  }
  return std::move(gatherer).finish();
}

}  // namespace microtome::store
