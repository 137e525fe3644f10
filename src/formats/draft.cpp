#include "formats/draft.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <random>

#include "base/parallel.h"
#include "base/shared_state.h"

namespace microtome::formats {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;
constexpr std::size_t kSyncsAtOnce = 16;
constexpr std::size_t kUnsyncedFiles = 64;
constexpr std::size_t kMostWriteBytes = 256 * kKiB;  // An interruption waits for one write.
constexpr int kNewFile = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;

// The target need not exist.
Path through_links(Path path) {
  std::error_code ignored;
  for (int i = 0; i < kMostLinks && is_symlink(path, ignored); ++i) {
    path = path.parent_path() / read_symlink(path, ignored);
    if (!path.has_filename()) path = path.parent_path();
  }
  return path;
}

Fd open_folder(const Path& path) {
  return Fd(::open(path.empty() ? "." : path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Zero if there is nothing.
Result<Stamp> stamp_of_either(const Path& path) {
  std::error_code error;
  const fs::file_type type = status(path, error).type();
  if (type == fs::file_type::not_found) return 0;
  if (error) return refuse_unseen(path, error.value());
  return type == fs::file_type::directory ? stamp_of_tree(path) : stamp_of(path);
}

// Some file systems cannot sync a folder, and say so.
bool synced(const Fd& folder) { return ::fsync(folder.get()) == 0 || errno == EINVAL; }

}  // namespace

Draft::Draft(const Path& destination)
    : destination_(through_links(destination)),
      path_(destination_.parent_path() / fmt::format(".microtome-{:08x}.part", std::random_device()())) {}

Draft::Draft(Draft&& other) noexcept
    : destination_(std::move(other.destination_)),
      path_(std::exchange(other.path_, {})),
      lasting_(other.lasting_),
      file_(std::move(other.file_)),
      watched_(other.watched_),
      of_files_(std::move(other.of_files_)),
      of_folders_(std::move(other.of_folders_)),
      unsynced_(std::move(other.unsynced_)) {}

void Draft::interrupt() try {
  if (interrupted_.exchange(true) || path_.empty() || lasting_) return;
  remover_ = start_thread([path = path_] {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  });
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the destructor removes it too.
}

Draft::~Draft() {
  if (remover_.joinable()) remover_.join();
  unsynced_.clear();  // Removing a folder takes descriptors, and the export may have failed for lack of them.
  std::error_code ignored;
  if (!path_.empty() && !lasting_) fs::remove_all(path_, ignored);
}

Result<Draft> Draft::file(const Path& destination) {
  std::error_code ignored;
  if (const auto old = fs::status(destination, ignored); exists(old) && !is_regular_file(old)) {
    return fail(Code::invalid, "{}: exists and is not an ordinary file", destination.string());
  }
  Draft draft(destination);
  draft.of_files_ = Permissions::of(destination);
  draft.file_ = Fd(::open(draft.path_.c_str(), kNewFile, draft.of_files_ ? 0600 : 0666));
  if (draft.file_) return draft;
  draft.path_.clear();
  return fail_errno(Code::invalid, destination.string());
}

Result<Draft> Draft::folder(const Path& destination) {
  Draft draft(destination);
  draft.of_folders_ = Permissions::of(destination);
  draft.of_files_ = Permissions::strictest_in(destination);
  // A folder that may not be written could not be removed afterwards.
  const bool writable =
      !draft.of_folders_ || ::faccessat(AT_FDCWD, destination.c_str(), W_OK, AT_EACCESS) == 0;
  if (writable && ::mkdir(draft.path_.c_str(), draft.of_folders_ ? 0700 : 0777) == 0) return draft;
  draft.path_.clear();
  return fail_errno(Code::invalid, destination.string());
}

Result<Draft> Draft::lasting_folder(const Path& destination) {
  Draft draft(destination);
  draft.path_ = Path(draft.destination_) += ".part";
  draft.lasting_ = true;
  if (::mkdir(draft.path_.c_str(), 0777) == 0) return draft;
  // The run that began it may have been killed before it had synced its last files.
  if (errno == EEXIST && ::syncfs(open_folder(draft.path_).get()) == 0) return draft;
  return fail_errno(Code::internal, draft.path_.string());
}

Result<> Draft::check_interrupted() const {
  if (interrupted_) return fail(Code::superseded, "cancelled");
  return {};
}

Result<> Draft::write(const Fd& file, std::uint64_t offset, ByteView bytes) const {
  while (!bytes.empty()) {
    MT_TRY(check_interrupted());
    const ssize_t count = ::pwrite(file.get(), bytes.data(), std::min(bytes.size(), kMostWriteBytes),
                                   static_cast<off_t>(offset));
    if (count < 0) return fail_errno(Code::internal, destination_.string());
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Result<> Draft::write_at(std::uint64_t offset, ByteView bytes) const { return write(file_, offset, bytes); }

// Network file systems report a failed write only at one of these two steps.
Result<> Draft::sync_and_close(Fd file) const {
  if (of_files_) of_files_->give_to(file);
  if (::fsync(file.get()) == 0 && ::close(file.release()) == 0) return {};
  return fail_errno(Code::internal, destination_.string());
}

Result<> Draft::put(const Path& key, ByteView content) {
  MT_TRY(check_interrupted());
  std::error_code ignored;  // Making the file reports it.
  create_directories((path_ / key).parent_path(), ignored);
  if (lasting_) ::unlink((path_ / key).c_str());
  Fd file(::open((path_ / key).c_str(), kNewFile, 0666));
  if (!file) return fail_errno(Code::internal, (destination_ / key).string());
  MT_TRY(write(file, 0, content));
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);  // Only a hint.
  {
    const std::scoped_lock lock(mutex_);
    unsynced_.push_back(std::move(file));
  }
  return sync_files(kUnsyncedFiles);
}

// Files stay open until they are synced, since the kernel may forget a closed file's write error.
Result<> Draft::sync_files(std::size_t spared) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (unsynced_.size() <= spared) return {};
    Fd oldest = std::move(unsynced_.front());
    unsynced_.pop_front();
    lock.unlock();
    MT_TRY(sync_and_close(std::move(oldest)));
  }
}

Result<> Draft::sync_folders() const {
  std::vector<Path> folders{path_};
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path_, error); !error && entry != end(entry);) {
    if (entry->is_directory(error)) folders.push_back(*entry);
    if (!error) entry.increment(error);
  }
  if (error) return fail(Code::internal, "{}: {}", destination_.string(), error.message());
  return parallel_for(folders.size(), kSyncsAtOnce, [&](std::size_t i) -> Result<> {
    const Fd folder = open_folder(folders[i]);
    if (folder && of_folders_) of_folders_->give_to(folder);
    if (folder && synced(folder)) return {};
    return fail_errno(Code::internal, destination_.string());
  });
}

Path Draft::name_aside() const {
  return Path(destination_) += fmt::format(".old-{:08x}", std::random_device()());
}

// Afterwards `path_` names the old folder, if there was one.
Result<> Draft::take_name() {
  if (::rename(path_.c_str(), destination_.c_str()) == 0) {
    path_.clear();
    return {};
  }
  // One folder cannot be renamed over another.
  if (errno != ENOTEMPTY && errno != EEXIST) return fail_errno(Code::internal, destination_.string());
  if (::renameat2(AT_FDCWD, path_.c_str(), AT_FDCWD, destination_.c_str(), RENAME_EXCHANGE) == 0) return {};

  // FUSE and network file systems cannot exchange. A crash between these steps leaves the old folder in
  // sight.
  const Path aside = name_aside();
  if (::rename(destination_.c_str(), aside.c_str()) != 0)
    return fail_errno(Code::internal, destination_.string());
  if (::rename(path_.c_str(), destination_.c_str()) == 0) {
    path_ = aside;
    return {};
  }
  auto error = fail_errno(Code::internal, destination_.string());
  if (::rename(aside.c_str(), destination_.c_str()) != 0) {
    error.error().message += fmt::format("; the earlier one is now {}", aside.string());
  }
  return error;
}

Result<> Draft::watch_destination() {
  watched_ = MT_TRY(stamp_of_either(destination_));
  return {};
}

// What has been removed is in nobody's way.
Result<bool> Draft::was_written(const Path& earlier) const {
  if (!watched_) return false;
  const Stamp now = MT_TRY(stamp_of_either(earlier));
  return now != 0 && now != *watched_;
}

Result<> Draft::publish() {
  MT_TRY(check_interrupted());
  MT_TRY(sync_files(0));
  MT_TRY(file_ ? sync_and_close(std::move(file_)) : sync_folders());
  if (MT_TRY(was_written(destination_)))
    return refuse(destination_, "was changed during the export: move it away, or choose another name");
  MT_TRY(take_name());
  if (!path_.empty() && was_written(path_).value_or(true)) {
    const Path hidden = std::exchange(path_, {});
    const Path aside = name_aside();
    const bool moved = ::rename(hidden.c_str(), aside.c_str()) == 0;
    return fail(Code::invalid,
                "{}: was changed at the moment when it was replaced; the changed one is now {}",
                destination_.string(), (moved ? aside : hidden).string());
  }
  lasting_ = false;
  // A drop folder may be written and not read, and then cannot be synced.
  if (const Fd parent = open_folder(destination_.parent_path()); parent && !synced(parent)) {
    path_.clear();  // The old folder may be the one that a power cut leaves under the name.
    return fail_errno(Code::internal, destination_.string());
  }
  return {};
}

}  // namespace microtome::formats
