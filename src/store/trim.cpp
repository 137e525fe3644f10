#include "store/trim.h"

#include <algorithm>
#include <map>
#include <set>

#include "store/writer.h"

namespace microtome::store {
namespace {

using Entry = Index::Entry;

constexpr std::uint64_t kLongestGap =
    1U << 16;  // In extents. A longer gap between a segment's entries is not read.

// What one pass over the version's index has found of a segment.
struct Candidate {
  SegmentPtr segment;
  std::vector<ExtentRange> ranges{};  // They rise, and cover its entries.
  std::uint64_t staying_bytes = 0;
  bool has_surplus = false;
};

std::uint64_t stored_bytes(const Entry& entry) {
  return kChecksumBytes + entry.blob_bytes + sizeof(IndexEntry);
}

std::uint64_t stored_bytes(std::span<const Entry> entries) {
  std::uint64_t bytes = 0;
  for (const Entry& entry : entries) bytes += stored_bytes(entry);
  return bytes;
}

// Nothing is known for sure of what a segment with a bad index holds.
bool may_free(const Index& index, const Entry& entry, const Disks& disks) {
  const Index::Source& source = index.sources[entry.source];
  return !source.salvaged && source.segment->condition(kIndexPart) == Condition::sound &&
         disks[source.segment->disk].changeable();
}

// The newest dependable copy of the entry's extent in another file. Two disks with a file of one name may be
// one folder, on a network file system whose locks do not work.
const Entry* copy_elsewhere(const Index& index, const Entry& entry, const Disks& disks, bool scarce) {
  if (scarce && index.condition(entry) == Condition::sound) return nullptr;
  const SegmentName& name = index.sources[entry.source].segment->name;
  const auto copies = index.copies_of(entry.extent);
  const auto found = std::ranges::find_if(copies, [&](const Entry& other) {
    return index.sources[other.source].segment->name != name && index.dependable(other, disks);
  });
  return found == copies.end() ? nullptr : &*found;
}

class Trim {
 public:
  Trim(Context& context, Disks& disks, Reader& reader, VersionId version, const ExtentTest& keep,
       const ExtentTest& scarce, const std::stop_token& stop)
      : context_(context),
        disks_(disks),
        reader_(reader),
        version_(version),
        keep_(keep),
        scarce_(scarce),
        stop_(stop) {}

  // A segment that cannot be freed holds up no other.
  Result<> run() {
    Result<> outcome;
    for (const Candidate& candidate : candidates()) {
      if (auto freed = free_surplus(candidate); !freed) outcome = std::move(freed);
    }
    reader_.drop_retired();
    return outcome;
  }

 private:
  // Every copy of each extent that the segment has. Its size follows the segment's, and not the version's.
  Index index_around(const Candidate& candidate) {
    Index around;
    std::map<SegmentPtr, std::size_t> numbers;
    const auto add = [&](const Index::Source& source, Entry entry) {
      const auto [number, first] = numbers.try_emplace(source.segment, numbers.size());
      if (first) around.sources.push_back(source);
      around.sources[number->second].salvaged |= source.salvaged;
      entry.source = number->second;
      around.entries.push_back(entry);
    };
    for (const ExtentRange& range : candidate.ranges) {
      reader_.for_each_piece(version_, range, [&](const Index& index, std::span<const Entry> entries) {
        for (const Entry& entry : entries) {
          if (index.sources[entry.source].segment != candidate.segment) continue;
          if (!around.entries.empty() && around.entries.back().extent == entry.extent) continue;
          for (const Entry& other : index.copies_of(entry.extent)) add(index.sources[other.source], other);
        }
      });
    }
    return around;
  }

  // A record that was freed earlier counts too, since its hole may not have been punched.
  [[nodiscard]] bool is_surplus(const Index& index, const Entry& entry) const {
    if (!keep_(entry.extent) || index.condition(entry) == Condition::lost)
      return may_free(index, entry, disks_);
    return is_duplicate(index, entry, disks_, scarce_(entry.extent));
  }

  // Those with the least to copy go first, and make room for the rest.
  std::vector<Candidate> candidates() {
    std::vector<Candidate> found;
    std::map<SegmentPtr, std::size_t> numbers;
    reader_.for_each_piece(version_, {}, [&](const Index& index, std::span<const Entry> entries) {
      std::vector<std::size_t> by_source;
      for (const Index::Source& source : index.sources) {
        const auto [number, first] = numbers.try_emplace(source.segment, found.size());
        if (first) found.push_back({source.segment});
        by_source.push_back(number->second);
      }
      for (const Entry& entry : entries) {
        auto& [segment, ranges, staying_bytes, has_surplus] = found[by_source[entry.source]];
        if (ranges.empty() || entry.extent > ranges.back().end + kLongestGap)
          ranges.push_back({entry.extent});
        ranges.back().end = entry.extent + std::uint64_t{1};
        if (is_surplus(index, entry)) {
          has_surplus = true;
        } else {
          staying_bytes += stored_bytes(entry);
        }
      }
    });
    std::erase_if(found, [](const Candidate& candidate) { return !candidate.has_surplus; });
    std::ranges::sort(found, {}, &Candidate::staying_bytes);
    return found;
  }

  Result<> free_surplus(const Candidate& candidate) {
    MT_TRY(check_stop());
    const SegmentPtr& segment = candidate.segment;
    const Index index = index_around(candidate);
    std::vector<const Entry*> entries;
    for (const Entry& entry : index.entries) {
      if (index.sources[entry.source].segment == segment) entries.push_back(&entry);
    }
    if (!segment->usable()) return {};
    // A page that failed in either pass hides entries, which would be removed with the segment.
    if (segment->condition(kIndexPart) > Condition::sound || entries.size() != segment->name.blobs)
      return fail(Code::unavailable, "the index of {} could not be read", segment->name.text());
    if (std::ranges::none_of(entries, [&](const Entry* entry) { return is_surplus(index, *entry); }))
      return {};
    std::vector<Entry> wanted;
    for (const Entry* entry : entries) {
      if (keep_(entry->extent) && index.condition(*entry) != Condition::lost) wanted.push_back(*entry);
    }
    std::vector<Entry> staying = MT_TRY(only_copies(index, std::move(wanted)));
    std::ranges::sort(staying, {}, &Entry::part);
    std::vector<ByteRange> surplus;
    for (const Entry* entry : entries) {
      const std::uint64_t begin = entry->offset;
      if (!std::ranges::binary_search(staying, entry->part(), {}, &Entry::part))
        surplus.push_back({begin, begin + kChecksumBytes + entry->blob_bytes});
    }
    MT_TRY(check_stop());
    if (staying.empty()) return disks_[segment->disk].remove(segment);
    if (mostly_waste(segment->name, staying, surplus) && rewrite(index, segment, staying)) return {};
    MT_TRY(check_stop());
    if (disks_[segment->disk].free_records(segment, std::move(surplus))) return {};
    return rewrite(index, segment, staying);  // The file system may have no holes.
  }

  // Whether holes would leave the file at least twice as large as a copy of what stays. Records that are
  // smaller than a block leave no hole.
  static bool mostly_waste(const SegmentName& name, std::span<const Entry> staying,
                           std::span<const ByteRange> surplus) {
    FreedRanges freed;
    freed.add(surplus);
    const std::uint64_t list_bytes = block_ceil(surplus.size_bytes());
    return name.freed_offset() + list_bytes - freed.hole_bytes() >= 2 * block_ceil(stored_bytes(staying));
  }

  Result<> rewrite(const Index& index, const SegmentPtr& segment, std::span<const Entry> staying) {
    const auto bad = std::ranges::count_if(
        staying, [&](const Entry& entry) { return index.condition(entry) != Condition::sound; });
    if (bad > 0) return unread(bad);
    Disk& own = disks_[segment->disk];
    own.check_space();
    // Two replicas of an extent must not be brought together on one disk.
    const bool has_twins = std::ranges::any_of(staying, [&](const Entry& entry) {
      return scarce_(entry.extent) && index.copies_of(entry.extent).size() > 1;
    });
    Disk& disk = has_twins ? own : disk_for(own, staying);
    if (!fit(disk, staying)) return fail(Code::overloaded, "no disk has room for the extents that must stay");
    MT_TRY(copy(index, staying, disk));
    return own.remove(segment);
  }

  // Leaves out the entries whose extents can be read from another file just now. `entries` are by extent.
  Result<std::vector<Entry>> only_copies(const Index& index, std::vector<Entry> entries) {
    std::vector<Entry> others;
    for (const Entry& entry : entries) {
      if (const Entry* other = copy_elsewhere(index, entry, disks_, scarce_(entry.extent)))
        others.push_back(*other);
    }
    std::set<ExtentId> proven;
    MT_TRY(for_each_blob(context_, disks_, index, others, [&](std::span<const Blob> blobs) {
      for (const Blob& blob : blobs) proven.insert(blob.extent);
      return check_stop();
    }));
    std::erase_if(entries, [&](const Entry& entry) { return proven.contains(entry.extent); });
    return entries;
  }

  // Half of the free space is left for notes, and for other trims.
  static bool fit(const Disk& disk, std::span<const Entry> entries) {
    return stored_bytes(entries) <= disk.free_bytes() / 2;
  }

  // The segment's own, if they fit there, so that extents stay spread as they were.
  Disk& disk_for(Disk& own, std::span<const Entry> entries) {
    if (own.dependable() && fit(own, entries)) return own;
    return *std::ranges::max_element(disks_, {}, [&](const Disk& disk) {
      return std::tuple(disk.dependable(), disk.free_bytes(), &disk == &own);
    });
  }

  Result<> copy(const Index& index, std::span<const Entry> entries, Disk& disk) {
    if (!disk.dependable()) return fail(Code::unavailable, "no disk of the node can be written");
    const auto writer = make_rewriter(context_, disk, version_);
    std::size_t copied = 0;
    MT_TRY(for_each_blob(context_, disks_, index, entries, [&](std::span<const Blob> blobs) -> Result<> {
      MT_TRY(check_stop());
      copied += blobs.size();
      return writer->append(blobs);
    }));
    if (copied != entries.size()) return unread(entries.size() - copied);
    MT_TRY(writer->seal());
    disk.check_space();
    return {};
  }

  [[nodiscard]] Result<> check_stop() const {
    return stop_.stop_requested() ? fail(Code::superseded, "the trim was stopped") : Result<>();
  }

  static std::unexpected<Error> unread(std::size_t extents) {
    return fail(Code::unavailable, "{} extents that must stay could not be read", extents);
  }

  Context& context_;
  Disks& disks_;
  Reader& reader_;
  const VersionId version_;
  const ExtentTest& keep_;
  const ExtentTest& scarce_;
  const std::stop_token& stop_;
};

}  // namespace

// The newest of the dependable copies stays.
bool is_duplicate(const Index& index, const Entry& entry, const Disks& disks, bool scarce) {
  if (index.condition(entry) == Condition::lost) return false;
  const Entry* other = copy_elsewhere(index, entry, disks, scarce);
  return other != nullptr && (other < &entry || !index.dependable(entry, disks)) &&
         may_free(index, entry, disks);
}

Result<> trim_version(Context& context, Disks& disks, Reader& reader, VersionId version,
                      const ExtentTest& keep, const ExtentTest& scarce, const std::stop_token& stop) {
  return Trim(context, disks, reader, version, keep, scarce, stop).run();
}

}  // namespace microtome::store
