#include "import/origin.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "formats/archive.h"
#include "formats/paths.h"
#include "formats/remote/mount.h"
#include "import/signs.h"
#include "import/slice_sum.h"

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

std::string mark_of_slice(const File& file, const formats::Opened& opened,
                          const formats::OpenOptions& options) {
  return mark_of(file.several_frames ? volume_id_of(opened, options) : choice_of(options), file.image);
}

// Stands for a file or folder under any name, and for no copy of it. Inode numbers are used again, so a time
// goes with it. It is absent for a file that has several names at once.
std::optional<std::uint64_t> identity_of(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      (!S_ISDIR(status.stx_mode) && status.stx_nlink > 1))
    return std::nullopt;
  const bool born = (status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0;
  const statx_timestamp time = born ? status.stx_btime : status.stx_mtime;
  return digest_of(fmt::format("{}.{}", time.tv_sec, time.tv_nsec), status.stx_ino);
}

// A survey does not look into other zip files, so it cannot tell that a file has left one, and they get no
// root.
void find_home(Candidate& candidate, const Path& root, const std::string& path, const Item& item,
               const formats::Opened& opened, const formats::OpenOptions& options) {
  Provenance::Home& home = candidate.provenance.home;
  const std::string holder =
      item.zip_stamp == 0 ? path : formats::enclosing_zip(path).value_or(path).native();
  if (const auto identity = identity_of(root); identity && item.zip_stamp == 0)
    home.root = mark_of("", *identity);
  candidate.within_file =
      path.substr(std::min(holder.size(), path.size())) + end_of_place(item, opened, options);
  const std::optional<std::uint64_t> identity = identity_of(holder);
  if (!identity) return;
  home.file = mark_of(candidate.within_file, *identity);
  for (const Path& slice : opened.files) {
    if (item.find(slice) != nullptr) candidate.names.push_back(mark_of(slice.filename().native(), *identity));
  }
  if (!candidate.names.empty())
    std::tie(home.first_name, home.last_name) = std::tie(candidate.names.front(), candidate.names.back());
}

// Digests of files' sizes and bytes. The two are equal below 64 MiB.
struct Fingerprint {
  std::uint64_t whole = 0;
  std::uint64_t sampled = 0;
  std::uint64_t names = 0;  // Of the files within folders, or 0 if there are none.
  std::map<Path, std::uint64_t> each{};
};

// Reading objects for this would fetch each twice. An ETag says nothing of another URL, so theirs count too.
Result<Fingerprint> fingerprint_of_objects(const std::vector<Path>& urls) {
  Fingerprint print;
  for (const Path& url : urls) {
    if (!MT_TRY(formats::remote::Mount::of(url))->is_versioned())
      return formats::refuse(url,
                             "comes with no ETag or time, so an import cannot know it again: use ingest");
    const bool is_file = formats::is_there(url);
    const formats::Stamp stamp = MT_TRY(is_file ? formats::stamp_of(url) : formats::stamp_of_tree(url));
    if (stamp != 0) print.whole += digest_of(url.native(), stamp);
    if (is_file) print.each[url] = stamp;
  }
  print.sampled = print.whole;
  return print;
}

Result<Fingerprint> fingerprint_of(const std::vector<Path>& paths, const std::stop_token& stop) {
  if (std::ranges::any_of(paths, formats::is_url)) return fingerprint_of_objects(paths);
  constexpr std::uint64_t kBlockBytes = 64 * kKiB;
  constexpr std::uint64_t kSampleBytes = 64 * kMiB;
  std::set<Path> files;
  std::uint64_t names = 0;
  for (const Path& path : paths) {
    std::error_code error;
    if (!exists(path, error) && !error) continue;  // A reader also watches for files that must stay absent.
    const std::vector<Path> inside = is_directory(path, error)
                                         ? MT_TRY(list_files(path, formats::Depth::with_subfolders))
                                         : std::vector{path};
    files.insert(inside.begin(), inside.end());
    for (const Path& file : inside)
      names +=
          file == path || file_size(file, error) == 0 ? 0 : digest_of(file.lexically_relative(path).native());
  }
  std::uint64_t total_bytes = 0;
  for (const Path& path : files) total_bytes += MT_TRY(formats::InputFile::open(path)).size();
  std::map<Path, std::uint64_t> each;
  const auto digest_with = [&](std::uint64_t stride) -> Result<std::uint64_t> {
    std::uint64_t digest = total_bytes;
    std::uint64_t next = 0;
    for (const Path& path : files) {
      const formats::InputFile file = MT_TRY(formats::InputFile::open(path));
      for (; next < file.size(); next += stride) {
        if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
        const Bytes block = MT_TRY(file.read(next, std::min(kBlockBytes, file.size() - next)));
        const std::string crc = std::to_string(crc32(block.view()));
        digest = digest_of(crc, digest);
        if (stride == kBlockBytes) each[path] = digest_of(crc, each[path]);
      }
      next = stride == kBlockBytes ? 0 : next - file.size();
    }
    return digest;
  };
  const std::uint64_t whole = MT_TRY(digest_with(kBlockBytes));
  const std::uint64_t sampled = total_bytes < kSampleBytes
                                    ? whole
                                    : MT_TRY(digest_with(((total_bytes / kSampleBytes) + 1) * kBlockBytes));
  return Fingerprint{whole, sampled, names, std::move(each)};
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

Result<LastingIds> lasting_ids(const Item& item, const formats::Opened& opened,
                               const formats::OpenOptions& options, const std::stop_token& stop) {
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
    if (bytes.names != 0) ids.chunks = mark_of("", bytes.names);
    if (bytes.sampled != bytes.whole) ids.sampled = id(chosen.id, bytes.sampled);
    std::vector<std::uint64_t> slices;
    for (const Path& slice : opened.files) {
      if (item.find(slice) != nullptr && bytes.each.contains(slice)) slices.push_back(bytes.each.at(slice));
    }
    const auto mark = [&](std::uint64_t sign) { return mark_of("slice" + choice_of(options), sign); };
    std::ranges::transform(signs_of(slices), std::back_inserter(ids.signs), mark);
    std::ranges::transform(telling_signs_of(slices), std::back_inserter(ids.telling), mark);
  } else {
    const std::uint64_t uids = digest_of(attributes["study_uid"] + '/' + series_uid);
    ids.own = id(chosen.variant, uids);
    if (!alone) ids.earlier = {id(chosen.id, uids)};
    if (!alone) ids.alone = id("", uids);
    ids.shared = std::ranges::count(opened.series, chosen.variant, &formats::Series::variant) > 1;
  }
  return ids;
}

Candidate candidate_of(const Path& root, const std::string& path, const Item& item,
                       const formats::Opened& opened, const formats::OpenOptions& options) {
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
    if (const File* file = item.find(slice)) candidate.marks.push_back(mark_of_slice(*file, opened, options));
  }
  if (options.resample && !candidate.marks.empty()) {
    constexpr std::size_t kMostGrowth = 4;  // Between its ends.
    provenance.slice_sum =
        sum_of_slices({candidate.marks.begin(), candidate.marks.end()},
                      kMostGrowth * std::max<std::size_t>(candidate.marks.size(), candidate.volume.dims[2]));
  }
  if (!candidate.is_dicom()) find_home(candidate, root, path, item, opened, options);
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
  for (std::uint64_t nth = 0; nth < planes_in(source.volume()); ++nth) {
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    const auto z = static_cast<std::uint32_t>(nth % dims[2]);
    if (z == 0) MT_TRY(source.select_frame(source.volume().frame_at(nth / dims[2])));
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

std::vector<Path> single_images(const Item& item, const formats::Opened& opened) {
  std::vector<Path> images;
  for (const Path& slice : opened.files) {
    const File* file = item.find(slice);
    if (file != nullptr && file->several_frames) return {};
    if (file != nullptr) images.push_back(slice);
  }
  return images;
}

std::optional<std::uint32_t> crc_of_image(const Path& file) {
  formats::OpenOptions options{.threads = 1};
  options.resample = options.round = true;
  const auto source = formats::open_source(file, options);
  if (!source) return std::nullopt;
  const auto crcs = plane_crcs_of(**source, {});
  return crcs ? std::optional(crcs->front()) : std::nullopt;
}

Result<std::optional<Attributes>> slices_give(const ScanInfo& scan, const std::set<std::string>& marks,
                                              const Item& item, const formats::Opened& opened,
                                              formats::OpenOptions options, const std::stop_token& stop) {
  std::set<Path> files;
  for (const Path& slice : opened.files) {
    const File* file = item.find(slice);
    if (file != nullptr && marks.contains(mark_of_slice(*file, opened, options))) files.insert(slice);
  }
  options.files.assign(files.begin(), files.end());
  options.series.clear();
  options.resample = true;  // Or a count in the files might call these few incomplete.
  formats::Opened part = formats::open_volume(item.path, options);
  if (!part.source && options.time) {  // Each file may hold only the chosen time point.
    options.time.reset();
    part = formats::open_volume(item.path, options);
  }
  if (!part.source) return std::nullopt;
  Candidate earlier{.volume = (*part.source)->volume()};
  const Volume& volume = earlier.volume;
  if (!same_size(volume, scan.volume) || volume.type != scan.volume.type ||
      volume.slope != scan.volume.slope || volume.intercept != scan.volume.intercept)
    return std::nullopt;
  earlier.plane_crcs = MT_TRY(plane_crcs_of(**part.source, stop));
  if (earlier.crc() != scan.voxels_crc32 || (earlier.is_blank() && !scan.attributes.contains("series_uid")))
    return std::nullopt;
  return (*part.source)->attributes();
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

bool Places::has_file(const std::string& file, const Candidate& candidate) {
  if (file.empty()) return false;
  const std::scoped_lock lock(mutex_);
  for (std::size_t i = identities_.size(); i < paths_.size(); ++i)
    identities_.push_back(identity_of(paths_[i]).value_or(0));
  return std::ranges::any_of(
      identities_, [&](std::uint64_t identity) { return mark_of(candidate.within_file, identity) == file; });
}

}  // namespace microtome::import
