#include "store/index.h"

#include <spdlog/spdlog.h>

#include <unordered_map>
#include <unordered_set>

#include "store/index_reads.h"
#include "store/lost_index.h"
#include "store/radix_sort.h"

namespace microtome::store {
namespace {

constexpr std::size_t kBulkBatch = 32;

// Copies the entries of those of the segments that `earlier` has, and takes those out of `segments`.
void carry_over(const Index& earlier, Index& index, std::vector<SegmentPtr>& segments, bool doubts_too) {
  const std::unordered_set<SegmentPtr> wanted(segments.begin(), segments.end());
  std::unordered_map<const Segment*, std::size_t> places;
  for (const Index::Source& source : earlier.sources) {
    const bool sound =
        !source.salvaged && !source.outdated() && source.segment->condition(kIndexPart) == Condition::sound;
    if (!wanted.contains(source.segment) || (!sound && !doubts_too)) continue;
    places[source.segment.get()] = index.sources.size();
    index.sources.push_back(source);
  }
  for (Index::Entry entry : earlier.entries) {
    const auto place = places.find(earlier.sources[entry.source].segment.get());
    if (place == places.end()) continue;
    entry.source = place->second;
    index.entries.push_back(entry);
  }
  std::erase_if(segments, [&](const SegmentPtr& segment) { return places.contains(segment.get()); });
}

void add_entries(Index& index, Index::Source source, std::span<const PlacedEntry> entries) {
  for (const auto& [entry, offset] : entries)
    index.entries.push_back({entry.extent, entry.blob_bytes, offset, index.sources.size()});
  index.sources.push_back(std::move(source));
}

bool lists_all_of(const Index* index, const SegmentPtr& segment) {
  return index != nullptr && std::ranges::any_of(index->sources, [&](const Index::Source& source) {
           return source.segment == segment && !source.salvaged;
         });
}

// Adds the segments to the index. Returns those of which it has learnt nothing, or less than `earlier` has.
std::vector<SegmentPtr> read_indexes(Context& context, Disks& disks, const std::vector<SegmentPtr>& segments,
                                     const Index* earlier, Index& index) {
  std::vector<SegmentPtr> unread;
  std::vector<Index::Source> opened;
  IndexReads tails;
  std::size_t blobs = 0;
  auto sources = open_sources(context, disks, segments);
  for (std::size_t i = 0; i < segments.size(); ++i) {
    if (sources[i]) {
      tails.add_tail(opened.emplace_back(*std::move(sources[i])));
      blobs += segments[i]->name.blobs;
    } else {
      unread.push_back(segments[i]);
      if (sources[i].error().code == Code::overloaded) index.freshness.retry_at = Time{};
    }
  }
  tails.run(context, disks);

  index.entries.reserve(index.entries.size() + blobs);
  for (std::size_t i = 0; i < opened.size(); ++i) {
    Index::Source& source = opened[i];
    if (const auto entries = check_tail(context, disks, source, tails[i])) {
      add_entries(index, source, place_entries(*entries));
      continue;
    }
    std::vector<PlacedEntry> guesses = salvage_tail(source.segment->name, tails[i]);
    source.searched = tails[i].empty() && !lists_all_of(earlier, source.segment);
    if (source.searched) guesses = recover_index(context, disks, source);
    source.salvaged = true;
    if (guesses.empty()) {
      unread.push_back(source.segment);
    } else {
      add_entries(index, source, guesses);
    }
  }
  return unread;
}

}  // namespace

std::shared_ptr<const Index> Index::load(Context& context, Disks& disks, const Inventory::Version& version,
                                         const Index* earlier) {
  auto index = std::make_shared<Index>(Index{{version.revision}});
  std::vector<SegmentPtr> wanted = version.segments;
  if (earlier != nullptr) carry_over(*earlier, *index, wanted, false);
  std::vector<SegmentPtr> unread = read_indexes(context, disks, wanted, earlier, *index);
  std::optional<Time>& retry_at = index->freshness.retry_at;
  if (!retry_at && (!unread.empty() || std::ranges::any_of(index->sources, &Source::salvaged)))
    retry_at = Clock::now() + kLeastBetweenReads;
  if (earlier != nullptr && !unread.empty()) carry_over(*earlier, *index, unread, true);
  index->sort();
  return index;
}

void Index::sort() {
  radix_sort(entries, &Entry::extent);
  entries.shrink_to_fit();
  const auto searched = [&](const Entry& entry) { return sources[entry.source].searched; };
  const auto rank = [&](const Entry& entry) {
    const Segment& segment = *sources[entry.source].segment;
    return std::tuple(!searched(entry), segment.name.serial, segment.disk, std::uint64_t{entry.offset});
  };
  std::unordered_set<ExtentId> disputed;
  for (auto next = entries.begin();;) {
    const auto first = std::ranges::adjacent_find(next, entries.end(), {}, &Entry::extent);
    if (first == entries.end()) break;
    next =
        std::find_if(first, entries.end(), [&](const Entry& entry) { return entry.extent != first->extent; });
    std::ranges::sort(first, next, std::greater(), rank);
    if (std::count_if(first, next, searched) > 1) disputed.insert(first->extent);
  }
  if (disputed.empty()) return;
  std::erase_if(entries,
                [&](const Entry& entry) { return searched(entry) && disputed.contains(entry.extent); });
}

const Index::Entry* Index::find(ExtentId extent, Condition worst) const {
  const Entry* best = nullptr;
  for (auto entry = std::ranges::lower_bound(entries, extent, {}, &Entry::extent);
       entry != entries.end() && entry->extent == extent; ++entry) {
    const Condition found = condition(*entry);
    if (found == Condition::sound) return &*entry;
    if (found <= worst && (best == nullptr || found < condition(*best))) best = &*entry;
  }
  return best;
}

std::span<const Index::Entry> Index::copies_of(ExtentId extent) const {
  return std::ranges::equal_range(entries, extent, {}, &Entry::extent);
}

bool Index::dependable(const Entry& entry, const Disks& disks) const {
  const Source& source = sources[entry.source];
  return !source.salvaged && disks[source.segment->disk].dependable() &&
         source.segment->condition(kIndexPart) == Condition::sound && condition(entry) == Condition::sound;
}

Operation Index::read_of(const Entry& entry) const {
  return read_range(sources[entry.source], entry.offset, kChecksumBytes + entry.blob_bytes);
}

std::optional<ByteView> take_blob(Context& context, Disk& disk, const SegmentPtr& segment,
                                  const Index::Entry& entry, Operation& read) {
  static auto& damaged_blobs =
      metrics::number("disk_damaged_blobs_total", "Blobs found with a bad checksum.");
  static auto& failed_reads = metrics::number("disk_failed_reads_total", "Reads that a disk failed.");
  disk.observe(read);
  const ByteView record = range_of(read, entry.offset, kChecksumBytes + entry.blob_bytes);
  const auto blob = parse_record(segment->name.version, entry.extent, record);
  const bool failed = record.empty();  // A short read says no more of the stored bytes than an error does.
  const bool news = context.inventory.note_read(segment, entry.part(), blob.has_value());
  // A dying disk would flood the log.
  if (!blob && news &&
      std::has_single_bit(static_cast<std::uint64_t>(++(failed ? failed_reads : damaged_blobs)))) {
    spdlog::error("extent {} in {} {}", entry.extent, disk.path_of(segment->name).string(),
                  failed ? "could not be read" : "is damaged");
  }
  return blob;
}

Result<> for_each_blob(Context& context, Disks& disks, const Index& index,
                       std::span<const Index::Entry> entries,
                       const std::function<Result<>(std::span<const Blob>)>& visit) {
  for (std::size_t first = 0; first < entries.size(); first += kBulkBatch) {
    const auto batch = entries.subspan(first, std::min(kBulkBatch, entries.size() - first));
    std::vector<Operation> reads;
    for (const Index::Entry& entry : batch) reads.push_back(index.read_of(entry));
    context.io.run(reads);
    std::vector<Blob> blobs;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      if (reads[i].late) return fail(Code::unavailable, "the node is stopping");
      const SegmentPtr& segment = index.sources[batch[i].source].segment;
      if (const auto blob = take_blob(context, disks[segment->disk], segment, batch[i], reads[i])) {
        blobs.push_back({batch[i].extent, *blob});
      }
    }
    MT_TRY(visit(blobs));
  }
  return {};
}

}  // namespace microtome::store
