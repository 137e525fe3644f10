#include "store/index.h"

#include <spdlog/spdlog.h>

#include <unordered_map>
#include <unordered_set>

namespace microtome::store {
namespace {

constexpr std::size_t kBulkBatch = 32;
constexpr std::uint64_t kIndexClient = ~std::uint64_t{0};

Operation read_range(const Index::Source& source, std::uint64_t offset, std::uint64_t bytes) {
  Operation read{.file = source.file, .offset = block_floor(offset)};
  read.disk = source.segment->disk;
  read.bytes = block_ceil(offset + bytes) - read.offset;
  return read;
}

// The bytes that `read_range` asked for, or none.
ByteView range_of(Operation& read, std::uint64_t offset, std::uint64_t bytes) {
  const std::uint64_t skip = offset - read.offset;
  if (read.late || std::cmp_less(read.result, skip + bytes)) return {};
  return read.data().subspan(skip, bytes);
}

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

using Opened = Result<std::shared_ptr<File>>;

std::vector<Opened> open_all(Context& context, Disks& disks, const std::vector<SegmentPtr>& segments) {
  const auto open_each = [&disks, segments](auto open) {
    std::vector<Opened> files;
    for (const SegmentPtr& segment : segments) {
      Disk& disk = disks[segment->disk];
      files.push_back(open(disk, disk.path_of(segment->name)));
    }
    return files;
  };
  const auto failed = [&](const SegmentPtr& segment) {
    return disks[segment->disk].state() == Disk::State::failed;
  };
  if (!segments.empty() && std::ranges::none_of(segments, failed)) {
    auto files = try_at_once(context.file_calls, [open_each, &context] {
      return open_each(
          [&](Disk& disk, const Path& path) { return disk.files().adopt(context.files->open(path)); });
    });
    if (files) return *std::move(files);
  }
  return open_each([](Disk& disk, const Path& path) { return disk.files().open(path); });
}

void add_entries(Index& index, Index::Source source, std::span<const PlacedEntry> entries) {
  for (const auto& [entry, offset] : entries)
    index.entries.push_back({entry.extent, entry.blob_bytes, offset, index.sources.size()});
  index.sources.push_back(std::move(source));
}

void note_bad_index(Context& context, Disks& disks, const SegmentPtr& segment, std::string_view why) {
  if (context.inventory.note_read(segment, kIndexPart, false))
    spdlog::error("segment {}: {}", disks[segment->disk].path_of(segment->name).string(), why);
}

// Adds the segments to the index. Returns those of which nothing could be read.
std::vector<SegmentPtr> read_indexes(Context& context, Disks& disks, const std::vector<SegmentPtr>& segments,
                                     Index& index) {
  std::vector<SegmentPtr> unread;
  std::vector<Index::Source> opened;
  std::vector<Operation> reads;
  std::size_t blobs = 0;
  std::vector<std::uint64_t> stamps(segments.size());
  std::ranges::transform(segments, stamps.begin(), &Segment::file_stamp);
  std::vector<Opened> files = open_all(context, disks, segments);
  for (std::size_t i = 0; i < segments.size(); ++i) {
    const SegmentPtr& segment = segments[i];
    const SegmentName& name = segment->name;
    Opened& file = files[i];
    if (file && (*file)->size_when_opened() >= name.record_bytes + name.tail_bytes()) {
      context.inventory.note_released(*segment, (*file)->released_bytes());
      opened.push_back({segment, *std::move(file), false, stamps[i]});
      reads.push_back(read_range(opened.back(), name.record_bytes, name.tail_bytes()));
      reads.back().priority = Priority::slice;
      reads.back().client = kIndexClient;
      blobs += name.blobs;
      continue;
    }
    unread.push_back(segment);
    if (!file && file.error().code == Code::unavailable) disks[segment->disk].observe(file.error());
    if (!file && file.error().code == Code::overloaded) {
      index.retry_at = Time{};
    } else {
      note_bad_index(context, disks, segment, file ? "it is cut short" : file.error().message);
    }
  }
  context.io.run(reads);

  index.entries.reserve(index.entries.size() + blobs);
  for (std::size_t i = 0; i < opened.size(); ++i) {
    Index::Source& source = opened[i];
    const SegmentName& name = source.segment->name;
    disks[source.segment->disk].observe(reads[i]);
    const ByteView tail = range_of(reads[i], name.record_bytes, name.tail_bytes());
    if (tail.empty()) {
      unread.push_back(source.segment);
      note_bad_index(context, disks, source.segment, "its index could not be read");
    } else if (const auto entries = parse_tail(name, tail)) {
      context.inventory.note_read(source.segment, kIndexPart, true);
      add_entries(index, source, place_entries(*entries));
    } else {
      note_bad_index(context, disks, source.segment, entries.error().message);
      source.salvaged = true;
      add_entries(index, source, salvage_tail(name, tail));
    }
  }
  return unread;
}

}  // namespace

std::shared_ptr<const Index> Index::load(Context& context, Disks& disks, const Inventory::Version& version,
                                         const Index* earlier) {
  auto index = std::make_shared<Index>(Index{.revision = version.revision});
  std::vector<SegmentPtr> wanted = version.segments;
  if (earlier != nullptr) carry_over(*earlier, *index, wanted, false);
  std::vector<SegmentPtr> unread = read_indexes(context, disks, wanted, *index);
  if (!index->retry_at && (!unread.empty() || std::ranges::any_of(index->sources, &Source::salvaged)))
    index->retry_at = Clock::now() + kLeastBetweenReads;
  if (earlier != nullptr && !unread.empty()) carry_over(*earlier, *index, unread, true);
  std::ranges::sort(index->entries, [&](const Entry& a, const Entry& b) {
    if (a.extent != b.extent) return a.extent < b.extent;
    const auto age = [&](const Entry& entry) {
      const Segment& segment = *index->sources[entry.source].segment;
      return std::tuple(segment.name.serial, segment.disk, std::uint64_t{entry.offset});
    };
    return age(a) > age(b);
  });
  return index;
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
