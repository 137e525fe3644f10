#include "import/removal.h"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

namespace microtome::import {
namespace {

bool is_unchanged(const File& file) {
  return file.kind == formats::FileKind::other || formats::stamp_of(file.path) == file.stamp;
}

// The receiver holds a folder's lock while it puts a file in place, so no resent image is deleted unread.
Result<> remove_unchanged(const File& file, const Path& root) {
  const Path folder = Path(file.path).parent_path();
  std::error_code error;
  if (canonical(folder, error) != folder) return {};  // A link may lead out of the watched folder.
  const Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0 || (is_unchanged(file) && ::unlink(file.path.c_str()) != 0))
    return fail_errno(Code::internal, "cannot delete " + file.path);
  if (folder == root || !is_empty(folder, error)) return {};
  const Path replaced = folder.parent_path() / ".replaced" / folder.filename();
  remove_all(replaced, error);
  if (error) return fail(Code::internal, "cannot delete {}: {}", replaced.string(), error.message());
  ::rmdir(folder.c_str());
  return {};
}

}  // namespace

Result<> remove_stored(const Cluster& cluster, const Item& item, const std::vector<Outcome>& outcomes,
                       const Path& root) {
  std::set<Path> spared;
  for (const Outcome& outcome : outcomes) {
    if (outcome.kind == Outcome::Kind::ignored) {
      spared.insert(outcome.files.begin(), outcome.files.end());
      continue;
    }
    if (!outcome.verified) return {};
    const Json copies =
        MT_TRY(cluster.directory.call("scan.copies", {{"name", outcome.name}, {"version", outcome.version}}));
    if (!copies.value("whole", false))
      return fail(Code::unavailable, "its files are kept, since {} does not have all of its copies",
                  dump(outcome.name));
  }
  if (!std::ranges::all_of(item.files, [](const auto& file) { return is_unchanged(*file); })) return {};
  // They go in the order of the slices. What an interruption leaves then has the last slice, and is known as
  // part of the scan.
  for (const Outcome& outcome : outcomes) {
    for (const Path& path : outcome.files) {
      const File* file = item.find(path);
      if (file != nullptr && spared.insert(path).second) MT_TRY(remove_unchanged(*file, root));
    }
  }
  return {};
}

}  // namespace microtome::import
