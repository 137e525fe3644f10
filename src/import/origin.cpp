#include "import/origin.h"

#include <sys/stat.h>

#include "base/checksum.h"

namespace microtome::import {
namespace {

std::string choice_of(const formats::OpenOptions& options) {
  return fmt::format("/{}/{}", options.time.value_or(0), options.channel.value_or(0));
}

formats::Series chosen_series(const formats::Opened& opened) {
  const auto chosen = std::ranges::find_if(opened.series, &formats::Series::chosen);
  return chosen == opened.series.end() ? formats::Series() : *chosen;
}

std::string volume_id_of(const formats::Opened& opened, const formats::OpenOptions& options) {
  return chosen_series(opened).id + choice_of(options);
}

// The ids of a folder's slices and images change as it grows, and those within one file do not.
std::string end_of_place(const Item& item, const formats::Opened& opened,
                         const formats::OpenOptions& options) {
  return '\0' + (item.files.empty() ? volume_id_of(opened, options) : choice_of(options));
}

// Digests of files' sizes and bytes. The two are equal below 64 MiB.
struct Fingerprint {
  std::uint64_t whole = 0;
  std::uint64_t sampled = 0;
};

Result<Fingerprint> fingerprint_of(const std::vector<Path>& paths, const std::stop_token& stop) {
  constexpr std::uint64_t kBlockBytes = 64 * kKiB;
  constexpr std::uint64_t kSampleBytes = 64 * kMiB;
  std::set<Path> files;
  for (const Path& path : paths) {
    std::error_code error;
    if (!exists(path, error) && !error) continue;  // A reader also watches for files that must stay absent.
    const std::vector<Path> inside = is_directory(path, error)
                                         ? MT_TRY(list_files(path, formats::Depth::with_subfolders))
                                         : std::vector{path};
    files.insert(inside.begin(), inside.end());
  }
  std::uint64_t total_bytes = 0;
  for (const Path& path : files) total_bytes += MT_TRY(formats::InputFile::open(path)).size();
  const auto digest_with = [&](std::uint64_t stride) -> Result<std::uint64_t> {
    std::uint64_t digest = total_bytes;
    std::uint64_t next = 0;
    for (const Path& path : files) {
      const formats::InputFile file = MT_TRY(formats::InputFile::open(path));
      for (; next < file.size(); next += stride) {
        if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
        const Bytes block = MT_TRY(file.read(next, std::min(kBlockBytes, file.size() - next)));
        digest = digest_of(std::to_string(crc32(block.view())), digest);
      }
      next = stride == kBlockBytes ? 0 : next - file.size();
    }
    return digest;
  };
  const std::uint64_t whole = MT_TRY(digest_with(kBlockBytes));
  if (total_bytes < kSampleBytes) return Fingerprint{whole, whole};
  return Fingerprint{whole, MT_TRY(digest_with(((total_bytes / kSampleBytes) + 1) * kBlockBytes))};
}

// Opened::stamp is a sum, so its earlier values are the sums over the files that had arrived by then.
Result<std::set<std::string>> earlier_stamps(const std::vector<Path>& files, const std::string& volume_id) {
  std::map<std::pair<std::int64_t, std::int64_t>, formats::Stamp> by_time;
  for (const Path& file : files) {
    struct stat status{};
    if (::stat(file.c_str(), &status) == 0)
      by_time[{status.st_ctim.tv_sec, status.st_ctim.tv_nsec}] += MT_TRY(formats::stamp_of(file));
  }
  std::set<std::string> stamps;
  formats::Stamp sum = 0;
  for (const auto& [time, stamp] : by_time)
    stamps.insert(mark_of(volume_id, std::exchange(sum, sum + stamp)));
  return stamps;
}

}  // namespace

Result<LastingIds> lasting_ids(const formats::Opened& opened, const formats::OpenOptions& options,
                               const std::stop_token& stop) {
  Attributes attributes = (*opened.source)->attributes();
  const std::string& series_uid = attributes["series_uid"];
  const formats::Series chosen = chosen_series(opened);
  const bool alone = opened.series.size() <= 1 || chosen.id == series_uid;
  const auto id = [&](const std::string& volume, std::uint64_t seed) {
    return mark_of((alone ? "" : volume) + choice_of(options), seed);
  };
  LastingIds ids;
  if (series_uid.empty()) {
    const Fingerprint bytes = MT_TRY(fingerprint_of(opened.files, stop));
    ids.own = id(chosen.id, bytes.whole);
    if (!alone) ids.alone = id("", bytes.whole);
    if (bytes.sampled != bytes.whole) ids.sampled = id(chosen.id, bytes.sampled);
  } else {
    const std::uint64_t uids = digest_of(attributes["study_uid"] + '/' + series_uid);
    ids.own = id(chosen.variant, uids);
    if (!alone) ids.earlier = {id(chosen.id, uids)};
    if (!alone) ids.alone = id("", uids);
  }
  return ids;
}

Candidate candidate_of(const std::string& path, const Item& item, const formats::Opened& opened,
                       const formats::OpenOptions& options) {
  const Source& source = **opened.source;
  Candidate candidate{.volume = source.volume(),
                      .attributes = source.attributes(),
                      .plain = !options.spacing_mm && !options.labels && !options.order && !options.depth};
  Provenance& provenance = candidate.provenance;
  const std::string volume_id = volume_id_of(opened, options);
  provenance.place = mark_of(path + end_of_place(item, opened, options));
  provenance.spacing_given = options.spacing_mm.has_value();
  provenance.describe(candidate.volume, candidate.attributes);
  if (options.order) provenance.arrangement += formats::kOrderNames.at(std::to_underlying(*options.order));
  if (options.depth) provenance.arrangement += formats::kDepthNames.at(std::to_underlying(*options.depth));
  for (const Path& slice : opened.files) {
    if (const File* file = item.find(slice))
      candidate.marks.push_back(mark_of(file->several_frames ? volume_id : choice_of(options), file->image));
  }
  provenance.slices = candidate.marks.size();
  if (candidate.marks.empty()) candidate.marks = {provenance.place};
  provenance.first = candidate.marks.front();
  provenance.last = candidate.marks.back();
  // Unpacked files have new paths and times in every run.
  provenance.stamp = item.zip_stamp == 0
                         ? mark_of(volume_id, opened.stamp)
                         : mark_of(volume_id + provenance.place + provenance.first, item.zip_stamp);
  return candidate;
}

Result<std::vector<std::uint32_t>> plane_crcs_of(Source& source, const std::stop_token& stop) {
  const Dims dims = source.volume().dims;
  Bytes plane(voxel_bytes(source.volume().type) * dims[0] * dims[1]);
  std::vector<std::uint32_t> crcs;
  for (std::uint32_t z = 0; z < dims[2]; ++z) {
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    MT_TRY(source.read({{0, 0, z}, {dims[0], dims[1], 1}}, plane.span()));
    crcs.push_back(crc32(plane.view()));
  }
  MT_TRY(source.finish());
  return crcs;
}

Result<> read_voxels(Candidate& candidate, const formats::Opened& opened, const formats::OpenOptions& options,
                     const std::stop_token& stop) {
  if (candidate.provenance.slices > 0)
    candidate.earlier_stamps = MT_TRY(earlier_stamps(opened.files, volume_id_of(opened, options)));
  candidate.plane_crcs = MT_TRY(plane_crcs_of(**opened.source, stop));
  return {};
}

Places::Places(const Contents& contents) {
  for (const auto& [key, item] : contents.items) {
    if (item.kind != formats::FileKind::dicom) paths_.push_back(item.path);
  }
}

bool Places::contains(const std::string& place, const Item& item, const formats::Opened& opened,
                      const formats::OpenOptions& options) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, added] = by_choice_.try_emplace(end_of_place(item, opened, options));
  if (added) {
    for (const std::string& path : paths_) entry->second.insert(mark_of(path + entry->first));
  }
  return entry->second.contains(place);
}

}  // namespace microtome::import
