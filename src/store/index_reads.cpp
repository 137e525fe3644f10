#include "store/index_reads.h"

#include <spdlog/spdlog.h>

namespace microtome::store {
namespace {

constexpr std::uint64_t kIndexClient = ~std::uint64_t{0};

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

}  // namespace

Operation read_range(const Index::Source& source, std::uint64_t offset, std::uint64_t bytes) {
  Operation read{.file = source.file};
  read.offset = block_floor(offset);
  read.disk = source.segment->disk;
  read.bytes = block_ceil(offset + bytes) - read.offset;
  return read;
}

ByteView range_of(Operation& read, std::uint64_t offset, std::uint64_t bytes) {
  const std::uint64_t skip = offset - read.offset;
  if (read.late || std::cmp_less(read.result, skip + bytes)) return {};
  return read.data().subspan(skip, bytes);
}

void note_bad_index(Context& context, Disks& disks, const SegmentPtr& segment, std::string_view why) {
  if (context.inventory.note_read(segment, kIndexPart, false))
    spdlog::error("segment {}: {}", disks[segment->disk].path_of(segment->name).string(), why);
}

std::vector<Result<Index::Source>> open_sources(Context& context, Disks& disks,
                                                const std::vector<SegmentPtr>& segments) {
  std::vector<std::uint64_t> stamps(segments.size());
  std::ranges::transform(segments, stamps.begin(), &Segment::file_stamp);
  std::vector<Opened> files = open_all(context, disks, segments);
  std::vector<Result<Index::Source>> sources;
  for (std::size_t i = 0; i < segments.size(); ++i) {
    const SegmentPtr& segment = segments[i];
    Opened& file = files[i];
    if (file && (*file)->size_when_opened() < segment->name.record_bytes + segment->name.tail_bytes())
      file = fail(Code::damaged, "it is cut short");
    if (file) {
      const auto freed = disks[segment->disk].read_freed_lists(segment, *file);
      if (!freed) note_bad_index(context, disks, segment, freed.error().message);
      sources.emplace_back(Index::Source{segment, *std::move(file), !freed, stamps[i]});
      continue;
    }
    if (file.error().code == Code::not_found && segment->usable()) disks[segment->disk].doubt_segments();
    if (file.error().code == Code::unavailable) disks[segment->disk].observe(file.error());
    if (file.error().code != Code::overloaded) note_bad_index(context, disks, segment, file.error().message);
    sources.emplace_back(std::unexpected(file.error()));
  }
  return sources;
}

void IndexReads::add(const Index::Source& source, std::uint64_t offset, std::uint64_t bytes) {
  static auto& read_bytes =
      metrics::number("index_read_bytes_total", "Bytes of indexes read from the disks.");
  Operation& read = reads_.emplace_back(read_range(source, offset, bytes));
  read.priority = Priority::slice;
  read.client = kIndexClient;
  read.of_index = offset >= source.segment->name.record_bytes;
  read_bytes += read.bytes;
  wanted_.push_back({source.segment->disk, offset, bytes});
}

void IndexReads::add_tail(const Index::Source& source) {
  add(source, source.segment->name.record_bytes, source.segment->name.tail_bytes());
}

void IndexReads::run(Context& context, Disks& disks) {
  if (reads_.empty()) return;
  context.io.run(reads_);
  for (std::size_t k = 0; k < reads_.size(); ++k) disks[wanted_[k].disk].observe(reads_[k]);
}

ByteView IndexReads::operator[](std::size_t number) {
  return range_of(reads_.at(number), wanted_.at(number).offset, wanted_.at(number).bytes);
}

std::optional<std::vector<IndexEntry>> check_tail(Context& context, Disks& disks, const Index::Source& source,
                                                  ByteView tail) {
  if (source.salvaged) return std::nullopt;  // Nothing tells which of its records are freed.
  const SegmentPtr& segment = source.segment;
  auto entries = parse_tail(segment->name, tail);
  if (!entries) {
    note_bad_index(context, disks, segment,
                   tail.empty() ? "its index could not be read" : entries.error().message);
    return std::nullopt;
  }
  context.inventory.note_read(segment, kIndexPart, true);
  return *std::move(entries);
}

}  // namespace microtome::store
