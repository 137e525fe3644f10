#include "import/archive.h"

#include <set>

#include "base/parallel.h"
#include "catalog/record.h"
#include "formats/numbering/folder.h"
#include "formats/text.h"
#include "import/unjudged.h"

namespace microtome::import {
namespace {

namespace fs = std::filesystem;
using formats::FileKind;

constexpr std::size_t kLeastSlices = 3;  // Fewer pictures in a folder are previews.

std::string_view folder_of(const File& file) {
  return std::string_view(file.path).substr(0, file.path.rfind('/'));
}

// What a header shares with the file of its voxels: "a/b" for a/b.nhdr and a/b.raw.gz.
std::string_view stem_of(const File& file) {
  return std::string_view(file.path).substr(0, file.path.find('.', folder_of(file).size()));
}

std::uint64_t size_of(const Path& file) {
  std::error_code error;
  const std::uint64_t bytes = fs::file_size(file, error);
  return error ? 0 : bytes;
}

void add(Item& item, const File& file) {
  item.stamp += file.stamp;
  item.bytes += file.bytes;
}

class Walk {
 public:
  explicit Walk(Contents& contents) : contents_(contents) {}

  // Lists the files of `path` and below. With `whole` they only count towards that item.
  void visit(const Path& path, bool is_folder, Item* whole = nullptr) {
    if (!is_folder && whole != nullptr)
      return add(*whole, {.stamp = formats::stamp_of(path).value_or(0), .bytes = size_of(path)});
    if (!is_folder) return paths.push_back(path.native());
    std::error_code error;
    if (!seen_.insert(fs::canonical(path, error)).second) return;  // A link leads here again.
    if (whole == nullptr && formats::is_volume_folder(path)) whole = &(contents_.items[path] = {path});
    for (fs::directory_iterator entry(path, error); !error && entry != end(entry); entry.increment(error)) {
      const bool hidden = entry->path().filename().native().starts_with('.') && whole == nullptr;
      std::error_code ignored;
      if (!hidden && !formats::is_litter(entry->path())) visit(*entry, entry->is_directory(ignored), whole);
    }
    if (error && error != std::errc::no_such_file_or_directory)
      contents_.unreadable[path] = formats::refusal(path, error.message()).error();
  }

  std::vector<std::string> paths;

 private:
  Contents& contents_;
  std::set<std::string> seen_;
};

std::shared_ptr<const File> examine(std::string path, const Files& known) {
  const formats::Stamp stamp = formats::stamp_of(path).value_or(0);
  const auto found = std::ranges::lower_bound(known, path, {}, &File::path);
  if (found != known.end() && (*found)->path == path && (*found)->stamp == stamp) return *found;
  const formats::Identity identity = formats::identify(path);
  File file{
      .stamp = stamp,
      .bytes = size_of(path),
      .series = identity.series_uid.empty() ? 0 : digest_of(identity.study_uid + '/' + identity.series_uid),
      .kind = identity.kind,
      .several_frames = identity.several_frames,
      .no_image = identity.no_image,
      .whole = identity.whole};
  file.image = digest_of(identity.instance_uid.empty() ? path : identity.instance_uid, file.series);
  file.path = std::move(path);
  return std::make_shared<const File>(std::move(file));
}

// Numbered stacks are usually specimens. They are the parts of one if their names say so, or if a writer has
// filled all but the last to one size.
bool are_parts(formats::numbering::Group names, const Files& files) {
  std::ranges::sort(names, {},
                    [](const auto& name) { return std::pair(name.path.native().size(), name.path); });
  const File& first = *find_file(files, names[0].path);
  if (names.size() < 2 || first.kind != FileKind::volume) return false;
  if (names[0].unnumbered ||
      formats::lower(formats::numbering::without_last_number(names[0].text)).ends_with("part"))
    return true;
  const auto share = [&](const auto& name) { return 1.0 * find_file(files, name.path)->bytes / first.bytes; };
  const auto is_full = [&](const auto& name) { return std::abs(share(name) - 1) < 0.001; };
  return names.size() > 2 && std::all_of(names.begin(), names.end() - 1, is_full) &&
         share(names.back()) < 0.999;
}

// The files, with the parts of TIFF stacks marked as slices, so that they are opened together.
Files with_parts_as_slices(const Files& files, bool all_stacks) {
  std::map<std::string_view, std::vector<Path>> tiffs;
  for (const auto& file : files) {
    if (formats::named_as_tiff(file->path)) tiffs[folder_of(*file)].emplace_back(file->path);
  }
  std::set<std::string> parts;
  for (const auto& [folder, paths] : tiffs) {
    if (std::ranges::none_of(
            paths, [&](const Path& path) { return find_file(files, path)->kind == FileKind::volume; }))
      continue;
    for (const auto& names : formats::numbering::group_names(paths)) {
      if (!all_stacks && !are_parts(names, files)) continue;
      for (const auto& name : names) parts.insert(name.path);
    }
  }
  Files marked = files;
  for (auto& file : marked) {
    if (file->kind != FileKind::volume || !parts.contains(file->path)) continue;
    File part = *file;
    part.kind = FileKind::tiff_slice;
    part.several_frames = true;
    file = std::make_shared<const File>(std::move(part));
  }
  return marked;
}

// Finds each file's item.
class Sorter {
 public:
  explicit Sorter(const Files& files) {
    for (const auto& file : files) {
      if (file->series != 0 && !file->no_image) images_[file->series] += file->several_frames ? 2 : 1;
      if (file->kind == FileKind::volume) volumes_.emplace(stem_of(*file), file.get());
      if (!file->no_image) counts_[{folder_of(*file), file->kind}] += file->several_frames ? kLeastSlices : 1;
    }
    for (const auto& file : files) {
      if (is_in_series(*file)) series_in_[folder_of(*file)].insert(file->series);
    }
  }

  void sort(const std::shared_ptr<const File>& file, Contents& contents) const {
    const auto [first, last] = volumes_.equal_range(stem_of(*file));
    if (file->kind == FileKind::volume || (file->kind == FileKind::other && first != last)) {
      for (auto volume = first; volume != last; ++volume) {
        if (file->kind == FileKind::volume && volume->second != file.get()) continue;
        const std::string& path = volume->second->path;
        add(contents.items.try_emplace(path, Item{path}).first->second, *file);
      }
      return;
    }
    const auto [key, kind] = place_of(*file);
    if (file->kind == FileKind::other || key.empty()) contents.strays.push_back(file->path);
    if (key.empty()) return;
    Item& item = contents.items.try_emplace(key, Item{std::string(folder_of(*file)), kind}).first->second;
    item.files.push_back(file);
    if (file->kind != FileKind::other)
      add(item, *file);  // A log that keeps growing must not hold a series up.
  }

 private:
  [[nodiscard]] bool is_in_series(const File& file) const {
    const auto found = images_.find(file.series);
    return found != images_.end() && found->second > 1;
  }

  // A file that names no series may be a damaged slice of the folder's only one, which its reader must see.
  // Images that are alone in their series are opened together, since some programs give each slice its own.
  [[nodiscard]] std::pair<std::string, FileKind> place_of(const File& file) const {
    const auto of_series = [](std::uint64_t series) {
      return std::pair(fmt::format("{:016x}", series), FileKind::dicom);
    };
    if (is_in_series(file)) return of_series(file.series);
    const std::string_view folder = folder_of(file);
    const bool nameless = file.series == 0 && (file.kind == FileKind::dicom || file.kind == FileKind::other);
    const auto beside = series_in_.find(folder);
    if (nameless && beside != series_in_.end() && beside->second.size() == 1)
      return of_series(*beside->second.begin());
    const auto count = [&](FileKind kind) {
      return counts_.contains({folder, kind}) ? counts_.at({folder, kind}) : 0;
    };
    const bool has_dicom = count(FileKind::dicom) > 0;
    if (file.kind == FileKind::other || (file.no_image && !(nameless && has_dicom))) return {};
    if (file.kind != FileKind::dicom &&
        (has_dicom || std::max(count(FileKind::tiff_slice), count(FileKind::picture)) < kLeastSlices))
      return {};
    // TIFFs and pictures are opened together, so that the reader can tell previews from slices.
    return {fmt::format("{}/{}/", folder, file.kind == FileKind::dicom), file.kind};
  }

  std::map<std::uint64_t, std::size_t> images_;  // By series. A file of several frames counts as two.
  std::map<std::string_view, std::set<std::uint64_t>> series_in_;        // By folder.
  std::map<std::pair<std::string_view, FileKind>, std::size_t> counts_;  // By folder.
  std::multimap<std::string_view, const File*> volumes_;                 // By stem.
};

}  // namespace

std::uint64_t digest_of(std::string_view text, std::uint64_t seed) { return catalog::version_id(text, seed); }

const File* find_file(const Files& files, const Path& path) {
  const auto found = std::ranges::lower_bound(files, path.native(), {}, &File::path);
  return found != files.end() && (*found)->path == path.native() ? found->get() : nullptr;
}

Result<Contents> Archive::survey(const std::stop_token& stop) {
  Contents contents;
  Walk walk(contents);
  std::error_code ignored;
  walk.visit(root_, fs::is_directory(root_, ignored));
  std::ranges::sort(walk.paths);
  Files files(walk.paths.size());
  MT_TRY(parallel_for(files.size(), usable_cores(), [&](std::size_t i) -> Result<> {
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    files[i] = examine(std::move(walk.paths[i]), *known_);
    return {};
  }));
  known_ = std::make_shared<Files>(std::move(files));
  const Files marked = with_parts_as_slices(*known_, joins_stacks_);
  const Sorter sorter(marked);
  for (const auto& file : marked) sorter.sort(file, contents);
  const auto unjudged = std::make_shared<Unjudged>(known_);
  for (auto& [key, item] : contents.items) item.unjudged = unjudged;
  return contents;
}

}  // namespace microtome::import
