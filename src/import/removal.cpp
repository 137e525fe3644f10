#include "import/removal.h"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

#include "import/origin.h"
#include "wire/rpc.h"

namespace microtome::import {
namespace {

bool is_unchanged(const File& file) {
  return file.kind == formats::FileKind::other || glance_at(file.path).stamp == file.stamp;
}

// The receiver holds a folder's lock while it puts a file in place, so no resent image is deleted unread.
Result<> remove_unchanged(const File& file, const Path& root) {
  const Path folder = Path(file.path).parent_path();
  std::error_code error;
  if (canonical(folder, error) != folder) return {};  // A link may lead out of the watched folder.
  const Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0 || (is_unchanged(file) && ::unlink(file.path.c_str()) != 0))
    return fail_errno(Code::internal, "cannot delete " + file.path);
  if (folder != root) ::rmdir(folder.c_str());  // It fails unless the folder is empty.
  return {};
}

// Has every holder read its copies from its disks, and check them.
Result<> check_copies(const Cluster& cluster, const Outcome& outcome, const std::stop_token& stop) {
  for (std::uint64_t from = 0;;) {
    const Json copies = MT_TRY(cluster.directory.within({stop})->call(
        "scan.copies",
        {{"name", outcome.name}, {"version", outcome.version}, {"read", true}, {"from", from}}));
    if (!copies.value("whole", false))
      return fail(Code::unavailable, "its files are kept, since {} does not have all of its copies",
                  dump(outcome.name));
    from = copies.value("next", std::uint64_t{0});
    if (from == 0) return {};
  }
}

// Stands for one file's patient, study and values. Absent if it cannot be read by itself.
std::optional<std::string> content_of(const Path& file) {
  const auto source = formats::open_source(file, {.threads = 1});
  if (!source) return std::nullopt;
  const Volume volume = (*source)->volume();
  Attributes attributes = (*source)->attributes();
  const auto crcs = plane_crcs_of(**source, {});
  if (!crcs) return std::nullopt;
  return dump(Json::array({attributes["patient_key"], attributes["study_uid"], volume.dims, volume.type,
                           volume.slope, volume.intercept, *crcs}));
}

// Tells the second copies of images that are stored.
class StoredImages {
 public:
  explicit StoredImages(const std::vector<const File*>& files) : files_(files) {}

  bool has_copy_of(const Path& file) {
    const std::optional<std::string> content = content_of(file);
    if (!content) return false;
    for (; !contents_.contains(content) && read_ < files_.size(); ++read_)
      contents_.insert(content_of(files_[read_]->path));
    return contents_.contains(content);
  }

 private:
  const std::vector<const File*>& files_;
  std::size_t read_ = 0;
  std::set<std::optional<std::string>> contents_;
};

// What the receiver set aside may be another patient's, or have other pixels, and then no scan holds it.
Result<> remove_replaced(const std::vector<const File*>& files, StoredImages& stored, const Path& root) {
  std::set<Path> folders;
  for (const File* file : files) folders.insert(Path(file->path).parent_path());
  folders.erase(root);
  for (const Path& folder : folders) {
    const Path replaced = folder.parent_path() / ".replaced" / folder.filename();
    for (const Path& path : list_files(replaced, formats::Depth::folder_only).value_or(std::vector<Path>())) {
      if (const File file = glance_at(path); stored.has_copy_of(path)) MT_TRY(remove_unchanged(file, root));
    }
  }
  return {};
}

}  // namespace

Result<> remove_stored(const Cluster& cluster, const Item& item, const std::vector<Outcome>& outcomes,
                       const Settings& settings) {
  std::set<Path> judged;
  for (const Outcome& outcome : outcomes) {
    if (outcome.kind == Outcome::Kind::ignored) {
      judged.insert(outcome.files.begin(), outcome.files.end());
    } else if (!outcome.verified) {
      return {};
    }
  }
  std::vector<const File*> slices;
  for (const Outcome& outcome : outcomes) {
    for (const Path& path : outcome.files) {
      if (const File* file = item.find(path); file != nullptr && judged.insert(path).second)
        slices.push_back(file);
    }
  }
  if (slices.empty()) return {};
  // Second copies that outlived their series would be stored as a short scan.
  StoredImages stored(slices);
  std::vector<const File*> copies;
  for (const auto& file : item.files) {
    if (!file->whole || judged.contains(file->path)) continue;
    if (!stored.has_copy_of(file->path))
      return formats::refuse(file->path, "is in no scan, so the files of its series are kept");
    copies.push_back(file.get());
  }
  for (const Outcome& outcome : outcomes) {
    if (outcome.verified) MT_TRY(check_copies(cluster, outcome, settings.stop));
  }
  if (!std::ranges::all_of(item.files, [](const auto& file) { return is_unchanged(*file); })) return {};
  MT_TRY(remove_replaced(slices, stored, settings.root));
  for (const File* file : copies) MT_TRY(remove_unchanged(*file, settings.root));
  // They go in the order of the slices. What an interruption leaves then has the last slice, and is known as
  // part of the scan.
  for (const File* file : slices) MT_TRY(remove_unchanged(*file, settings.root));
  return {};
}

}  // namespace microtome::import
