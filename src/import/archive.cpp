#include "import/archive.h"

#include <sys/stat.h>

#include <set>

#include "base/parallel.h"
#include "catalog/record.h"
#include "formats/numbering/folder.h"
#include "formats/paths.h"
#include "formats/remote/mount.h"
#include "formats/text.h"
#include "import/origin.h"
#include "import/unjudged.h"

namespace microtome::import {
namespace {

namespace fs = std::filesystem;
using formats::FileKind;

constexpr std::size_t kLeastSlices = 3;  // Fewer pictures in a folder are previews.
constexpr std::size_t kManyTimes = 3;

std::string_view folder_of(const File& file) {
  return std::string_view(file.path).substr(0, file.path.rfind('/'));
}

// "a/b.raw" for a/b.raw.gz, and empty for a/b.
std::string_view without_extension(std::string_view path) {
  const std::size_t end = path.find_last_of("./");
  return end != std::string_view::npos && path[end] == '.' ? path.substr(0, end) : std::string_view();
}

// What a header may share with the files of its voxels: "a/b" for a/b.nhdr or a/b.hdr.gz.
std::string_view stem_of(const File& header) {
  const std::string_view path = header.path;
  return without_extension(formats::has_extension(path, ".gz") ? without_extension(path) : path);
}

void add(Item& item, const File& file) {
  item.stamp += file.stamp;
  item.bytes += file.bytes;
}

bool is_zarr_image(const Path& folder) {
  return std::ranges::any_of(std::array{".zattrs", "zarr.json"}, [&](const char* name) {
    return formats::first_bytes(folder / name, 16 * kMiB).contains("\"multiscales\"");
  });
}

class Walk {
 public:
  Walk(const Path& root, Contents& contents) : root_(root), contents_(contents) {}

  // Lists the files of `path` and below. With `whole` they only count towards that item.
  void visit(const Path& path, bool is_folder, Item* whole = nullptr) {
    if (!is_folder && whole != nullptr) return add(*whole, glance_at(path));
    if (!is_folder) return paths.push_back(path.native());
    std::error_code error;
    if (!seen_.insert(fs::canonical(path, error)).second) return;  // A link leads here again.
    // An OME-Zarr keeps the segmentations of an image inside it.
    const bool apart = whole == nullptr || (path.parent_path().filename() == "labels" &&
                                            path.parent_path() != whole->path && is_zarr_image(path));
    if (apart && formats::is_volume_folder(path)) whole = &(contents_.items[path] = {path});
    for (fs::directory_iterator entry(path, error); !error && entry != end(entry); entry.increment(error)) {
      const bool hidden = entry->path().filename().native().starts_with('.') && whole == nullptr;
      std::error_code ignored;
      if (!hidden && !formats::is_litter(entry->path())) visit(*entry, entry->is_directory(ignored), whole);
    }
    if (error && error != std::errc::no_such_file_or_directory)
      contents_.unreadable[path] = formats::refusal(path, error.message()).error();
  }

  // The same on a server, where each folder takes a request, and a volume is listed at once.
  void visit_url(const Path& path, bool is_folder) {
    if (!is_folder && formats::is_there(path)) return paths.push_back(path.native());
    if (formats::is_volume_folder(path)) {
      Item& volume = contents_.items[path] = {path};
      const auto count = [&](std::string_view /*name*/, const formats::remote::Object& file) {
        volume.bytes += file.size;
        return Result<>();
      };
      if (const auto mount = formats::remote::Mount::of(path))
        std::ignore = (*mount)->for_each_file(path, count);
      if (!formats::is_folder(path / "labels")) return;
      for (const formats::Entry& entry : entries_in(path / "labels")) {
        if (entry.is_folder && is_zarr_image(entry.path)) visit_url(entry.path, true);
      }
      return;
    }
    for (const formats::Entry& entry : entries_in(path)) {
      if (entry.path.filename().native().starts_with('.')) continue;
      if (entry.is_folder) std::ignore = formats::is_folder(entry.path);  // Its listing answers what follows.
      visit_url(entry.path, entry.is_folder);
    }
  }

  std::vector<std::string> paths;

 private:
  std::vector<formats::Entry> entries_in(const Path& url) {
    auto entries = formats::entries_of(url);
    if (entries && entries->empty() && url == root_) entries = formats::refuse(url, "is not on the server");
    if (!entries) contents_.unreadable[url] = {Code::invalid, entries.error().message};
    return entries.value_or(std::vector<formats::Entry>());
  }

  const Path& root_;
  Contents& contents_;
  std::set<std::string> seen_;
};

// A file that cannot be read may be part of any scan. One that has gone, or is a pipe or the like, is not.
Result<> check_readable(const Path& path) {
  std::error_code error;
  if (!formats::is_url(path) &&
      (symlink_status(path, error).type() == fs::file_type::not_found || is_other(path, error)))
    return {};
  const formats::InputFile file = MT_TRY(formats::InputFile::open(path));
  MT_TRY(file.read(0, std::min<std::uint64_t>(file.size(), 1)));
  return {};
}

// A file that cannot be read stays in the list, so that the reader of its series refuses the rest.
std::shared_ptr<const File> examine(const std::string& path, const Files& known, Result<>& readable) {
  File file = glance_at(path);
  const auto found = std::ranges::lower_bound(known, path, {}, &File::path);
  if (found != known.end() && (*found)->path == path && (*found)->stamp == file.stamp && (*found)->readable)
    return *found;
  formats::Identity identity = formats::identify(path);
  if (!identity.whole) {
    readable = check_readable(path);
    file.readable = readable.has_value();
    std::ignore = formats::stamp_of(path);  // After this, even a write through a memory map moves its times.
    identity = formats::identify(path);
  }
  file.series = identity.series_uid.empty() ? 0 : digest_of(identity.study_uid + '/' + identity.series_uid);
  file.image = digest_of(identity.instance_uid.empty() ? path : identity.instance_uid, file.series);
  file.kind = identity.kind;
  file.several_frames = identity.several_frames;
  file.no_image = identity.no_image;
  file.whole = identity.whole;
  return std::make_shared<const File>(std::move(file));
}

// A disc's index says how many images each series should have.
void add_indexes(const Files& files, Contents& contents) {
  std::map<std::string_view, std::string> indexes;  // By folder.
  for (const auto& file : files) {
    if (formats::lower(Path(file->path).filename().native()) == "dicomdir")
      indexes[folder_of(*file)] = file->path;
  }
  for (auto& [key, item] : contents.items) {
    if (indexes.empty() || item.kind != FileKind::dicom) continue;
    for (const auto& file : item.files) {
      for (std::string_view path = file->path; path.contains('/');) {
        const auto index = indexes.find(path = path.substr(0, path.rfind('/')));
        if (index != indexes.end() && item.find(index->second) == nullptr) item.indexes.insert(index->second);
      }
    }
  }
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

// A damaged TIFF that is not among slices may be a stack, and is marked as one so that it is reported.
Files with_damaged_as_stacks(Files files) {
  std::map<std::string, std::size_t, std::less<>> slices;  // By folder.
  for (const auto& file : files) {
    if (file->kind == FileKind::tiff_slice) slices[std::string(folder_of(*file))] += file->whole ? 1 : 0;
  }
  for (auto& file : files) {
    if (file->kind != FileKind::tiff_slice || file->whole ||
        slices.find(folder_of(*file))->second + 1 >= kLeastSlices)
      continue;
    File stack = *file;
    stack.kind = FileKind::volume;
    file = std::make_shared<const File>(std::move(stack));
  }
  return files;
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
    const auto add_to = [&](const std::string& volume) {
      add(contents.items.try_emplace(volume, Item{volume}).first->second, *file);
    };
    if (file->kind == FileKind::volume) return add_to(file->path);
    for (std::string_view stem = file->path; file->kind == FileKind::other && !stem.empty();
         stem = without_extension(stem)) {
      const auto [first, last] = volumes_.equal_range(stem);
      for (auto header = first; header != last; ++header) add_to(header->second->path);
      if (first != last) return;
    }
    const auto [key, kind] = place_of(*file);
    if (file->kind == FileKind::other || key.empty()) contents.strays.push_back(file->path);
    if (key.empty()) return;
    Item& item = contents.items.try_emplace(key, Item{std::string(folder_of(*file)), kind}).first->second;
    item.files.push_back(file);
    if (is_in_series(*file)) item.series = file->series;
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
      return std::pair(key_of_series(series), FileKind::dicom);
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
    // Pictures beside DICOM images are previews of those, unless they far outnumber them.
    const std::size_t least = std::max(kLeastSlices, kManyTimes * count(FileKind::dicom));
    if (file.kind != FileKind::dicom &&
        std::max(count(FileKind::tiff_slice), count(FileKind::picture)) < least)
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

std::string key_of_series(std::uint64_t series) { return fmt::format("{:016x}", series); }

File glance_at(std::string path) {
  if (formats::is_url(path)) {
    const Result<formats::InputFile> object = formats::InputFile::open(path);
    const formats::Stamp stamp = formats::stamp_of(path).value_or(0);
    return {.path = std::move(path), .stamp = stamp, .bytes = object ? object->size() : 0};
  }
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {.path = std::move(path)};
  Bytes facts(bytes_of(path));
  facts.put(status.st_size);
  facts.put(status.st_mtim);
  facts.put(status.st_ctim);
  return {.path = std::move(path),
          .stamp = digest_of(text_of(facts.view())),
          .bytes = static_cast<std::uint64_t>(status.st_size)};
}

const File* find_file(const Files& files, const Path& path) {
  const auto found = std::ranges::lower_bound(files, path.native(), {}, &File::path);
  return found != files.end() && (*found)->path == path.native() ? found->get() : nullptr;
}

Result<Contents> Archive::survey(const std::stop_token& stop) {
  Contents contents;
  Walk walk(root_, contents);
  const bool is_folder = formats::is_folder(root_);
  const bool remote = formats::is_url(root_);
  remote ? walk.visit_url(root_, is_folder) : walk.visit(root_, is_folder);
  // A look that failed may have hidden a volume.
  if (remote) MT_TRY(MT_TRY(formats::remote::Mount::of(root_))->verdict(root_));
  std::ranges::sort(walk.paths);
  Files files(walk.paths.size());
  std::mutex mutex;
  const std::size_t threads = remote ? formats::remote::kRequestsAtOnce : usable_cores();
  MT_TRY(parallel_for(files.size(), threads, [&](std::size_t i) -> Result<> {
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    Result<> readable;
    files[i] = examine(walk.paths[i], *known_, readable);
    if (readable) return {};
    const std::scoped_lock lock(mutex);
    contents.unreadable[walk.paths[i]] = readable.error();
    return {};
  }));
  known_ = std::make_shared<Files>(std::move(files));
  const Files marked = with_parts_as_slices(with_damaged_as_stacks(*known_), joins_stacks_);
  const Sorter sorter(marked);
  for (const auto& file : marked) sorter.sort(file, contents);
  const auto places = std::make_shared<Places>(contents);
  // Unreadable files are reported as such, and not a second time.
  std::erase_if(contents.strays, [&](const std::string& path) { return contents.unreadable.contains(path); });
  for (const auto& file : marked) {
    if (!file->readable) contents.items.erase(file->path);
  }
  const auto unjudged = std::make_shared<Unjudged>(known_);
  for (auto& [key, item] : contents.items)
    std::tie(item.unjudged, item.places, item.outer_places) = std::tie(unjudged, places, places);
  add_indexes(*known_, contents);
  return contents;
}

}  // namespace microtome::import
