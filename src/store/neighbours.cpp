#include "store/neighbours.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "store/file_system.h"
#include "store/format.h"

namespace microtome::store {
namespace {

// These errors show that the node's user has no such file. Any other shows nothing.
std::unexpected<Error> look_error(int error_number, const Path& path) {
  const bool absent = error_number == ENOTDIR || error_number == EACCES || error_number == ELOOP;
  return file_error(absent ? ENOENT : error_number, path);
}

Result<std::vector<std::string>> list_folder(const Path& folder) {
  if (::access(folder.c_str(), R_OK) != 0) return look_error(errno, folder);
  return FileSystem::real()->list(folder);
}

// Returns what was read in time. A read that hangs stays in `reads`.
template <class T, class Read>
std::map<Path, T> read_each(Pool& workers, std::span<const Path> paths, const Read& read, Duration patience,
                            std::map<Path, std::future<Result<T>>>& reads, std::vector<Error>& unread) {
  for (const Path& path : paths) {
    if (reads.contains(path)) continue;
    std::packaged_task<Result<T>()> task([read, path] { return read(path); });
    reads[path] = task.get_future();
    if (!workers.submit(std::move(task))) reads.erase(path);
  }
  const Time deadline = Clock::now() + patience;
  std::map<Path, T> found;
  for (const Path& path : paths) {
    const bool ended =
        reads.contains(path) && reads.at(path).wait_until(deadline) == std::future_status::ready;
    Result<T> outcome = ended ? reads.extract(path).mapped().get() : file_error(ETIMEDOUT, path);
    if (outcome) {
      found[path] = *std::move(outcome);
    } else if (outcome.error().code != Code::not_found) {
      unread.push_back(outcome.error());
    }
  }
  return found;
}

}  // namespace

// Anything may lie beside the disks, so only a small file of the node's own user counts.
Result<std::string> Neighbours::read_label(const Path& folder) {
  const Path file = folder / "label";
  struct stat about{};
  if (::lstat(file.c_str(), &about) != 0) return look_error(errno, file);
  if (!S_ISREG(about.st_mode) || about.st_uid != ::geteuid() || std::cmp_greater(about.st_size, kMiB))
    return file_error(ENOENT, file);
  return read_file(file);
}

Neighbours::Neighbours(std::span<const Path> disks, std::string cluster_id, NodeId node, LabelReader reader)
    : cluster_id_(std::move(cluster_id)), node_(node), reader_(std::move(reader)) {
  for (const Path& disk : disks) {
    const Path parent = (disk / "..").lexically_normal();
    if (std::ranges::count(parents_, parent) == 0) parents_.push_back(parent);
  }
}

Neighbours::Survey Neighbours::survey(Pool& workers, Duration patience) {
  const std::lock_guard lock(mutex_);
  Survey survey;
  std::vector<Path> folders;
  for (const auto& [parent, names] :
       read_each(workers, parents_, &list_folder, patience, listings_, survey.unread)) {
    for (const std::string& name : names) folders.push_back(parent / name);
  }
  for (const auto& [folder, text] : read_each(workers, folders, reader_, patience, labels_, survey.unread)) {
    const auto label = parse_label(bytes_of(text));
    if (label && label->cluster_id == cluster_id_ && label->node == node_)
      survey.disks.push_back({folder, label->disk_id, label->disks});
  }
  return survey;
}

}  // namespace microtome::store
