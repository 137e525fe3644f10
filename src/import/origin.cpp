#include "import/origin.h"

#include <set>

#include "base/checksum.h"
#include "base/json.h"
#include "formats/text.h"

namespace microtome::import {
namespace {

constexpr const char* kSource = "import_source";  // PLACE.FIRST.LAST
constexpr const char* kStamp = "import_stamp";    // FILES.DESCRIPTION

std::string mark_of(std::string_view text, std::uint64_t seed = 0) {
  return fmt::format("{:016x}", digest_of(text, seed));
}

std::string description_of(const Volume& volume) {
  Json facts = Json::array({volume.dims, volume.type, volume.slope, volume.intercept, volume.affine,
                            volume.spacing_mm, volume.labels, volume.inverted});
  if (volume.frames() > 1) facts.push_back({volume.time_points, volume.channels});
  return mark_of(dump(facts));
}

// Empty if the scan has no such part.
std::string_view part_of(const ScanInfo& scan, const char* key, std::size_t index) {
  const auto found = scan.attributes.find(key);
  if (found == scan.attributes.end()) return {};
  const std::vector<std::string_view> parts = formats::split(found->second, ".");
  return index < parts.size() ? parts[index] : std::string_view();
}

std::string choice_of(const formats::OpenOptions& options) {
  return fmt::format("/{}/{}", options.time.value_or(0), options.channel.value_or(0));
}

std::string chosen_series(const formats::Opened& opened) {
  const auto chosen = std::ranges::find_if(opened.series, &formats::Series::chosen);
  return chosen == opened.series.end() ? "" : chosen->id;
}

// Of the files' sizes and bytes. Reading a huge scan twice would be slow, so that is sampled evenly.
Result<std::uint64_t> fingerprint_of(const std::vector<Path>& paths) {
  constexpr std::uint64_t kBlockBytes = 64 * kKiB;
  constexpr std::uint64_t kSampleBytes = 64 * kMiB;
  std::set<Path> files;
  for (const Path& path : paths) {
    std::error_code ignored;
    if (!exists(path, ignored)) continue;  // A reader also watches for files that must stay absent.
    const std::vector<Path> inside = is_directory(path, ignored)
                                         ? MT_TRY(list_files(path, formats::Depth::with_subfolders))
                                         : std::vector{path};
    files.insert(inside.begin(), inside.end());
  }
  std::uint64_t total_bytes = 0;
  for (const Path& path : files) total_bytes += MT_TRY(formats::InputFile::open(path)).size();
  const std::uint64_t stride = ((total_bytes / kSampleBytes) + 1) * kBlockBytes;
  std::uint64_t digest = total_bytes;
  std::uint64_t next = 0;
  for (const Path& path : files) {
    const formats::InputFile file = MT_TRY(formats::InputFile::open(path));
    for (; next < file.size(); next += stride) {
      const Bytes block = MT_TRY(file.read(next, std::min(kBlockBytes, file.size() - next)));
      digest = digest_of(std::to_string(crc32(block.view())), digest);
    }
    next = stride == kBlockBytes ? 0 : next - file.size();
  }
  return digest;
}

}  // namespace

Result<std::vector<std::string>> lasting_ids(const formats::Opened& opened,
                                             const formats::OpenOptions& options) {
  Attributes attributes = (*opened.source)->attributes();
  const std::string& series_uid = attributes["series_uid"];
  const std::uint64_t seed = series_uid.empty() ? MT_TRY(fingerprint_of(opened.files))
                                                : digest_of(attributes["study_uid"] + '/' + series_uid);
  const std::string chosen = chosen_series(opened);
  const std::string alone = mark_of(choice_of(options), seed);
  if (opened.series.size() <= 1 || chosen == series_uid) return std::vector{alone};
  return std::vector{mark_of(chosen + choice_of(options), seed), alone};
}

bool was_corrected(const ScanInfo& scan) { return part_of(scan, kStamp, 1) != description_of(scan.volume); }

Origin::Origin(const std::string& path, const Item& item, const formats::Opened& opened,
               const formats::OpenOptions& options) {
  const Volume& volume = (*opened.source)->volume();
  const std::string choice = choice_of(options);
  const std::string volume_id = chosen_series(opened) + choice;
  // The ids of a folder's slices and images change as it grows, and those within one file do not.
  place_ = mark_of(path + '\0' + (item.files.empty() ? volume_id : choice));
  stamp_ = mark_of(volume_id, opened.stamp);
  description_ = description_of(volume);
  frames_ = volume.frames();
  if (item.files.empty()) {
    marks_ = {place_};
    return;
  }
  depth_ = volume.dims[2];
  for (const Path& slice : opened.files) {
    if (const File* file = item.find(slice))
      marks_.push_back(mark_of(file->several_frames ? volume_id : choice, file->image));
  }
  if (marks_.empty()) marks_ = {place_};
}

Attributes Origin::tags() const {
  return {{kSource, fmt::format("{}.{}.{}", place_, marks_.front(), marks_.back())},
          {kStamp, fmt::format("{}.{}", stamp_, description_)}};
}

std::string Origin::filter(const Attributes& attributes) const {
  const auto series = attributes.find("series_uid");
  return series == attributes.end() ? fmt::format("{}={}.*", kSource, place_)
                                    : "series_uid=" + series->second;
}

bool Origin::unchanged_since(const ScanInfo& scan) const {
  return part_of(scan, kStamp, 0) == stamp_ && described_like(scan);
}

// The stored description may have been corrected since, so the one from the time of the import counts too.
bool Origin::described_like(const ScanInfo& scan) const {
  return part_of(scan, kStamp, 1) == description_ || description_of(scan.volume) == description_;
}

Origin::Overlap Origin::overlap(const ScanInfo& scan) const {
  const auto here = [&](std::size_t end) {
    return std::ranges::count(marks_, part_of(scan, kSource, end)) > 0;
  };
  if (here(1) && here(2) && scan.volume.dims[2] <= depth_ && scan.volume.frames() <= frames_)
    return Overlap::all;
  return here(1) || here(2) ? Overlap::part : Overlap::none;
}

}  // namespace microtome::import
