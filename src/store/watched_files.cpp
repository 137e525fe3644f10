#include "store/watched_files.h"

#include <cerrno>
#include <optional>

namespace microtome::store {

template <class Call>
std::invoke_result_t<Call> WatchedFiles::watch(const Path& path, Call call) {
  if (hung()) return file_error(ETIMEDOUT, path);
  struct Pending {
    std::mutex mutex;
    std::condition_variable returned;
    std::optional<std::invoke_result_t<Call>> outcome;
    bool overdue = false;
  };
  const auto pending = std::make_shared<Pending>();
  workers_.submit([this, pending, call = std::move(call)]() mutable {
    auto outcome = call();
    {
      const std::lock_guard lock(pending->mutex);
      pending->outcome = std::move(outcome);
      if (pending->overdue) --overdue_;
    }
    pending->returned.notify_one();
  });

  std::unique_lock lock(pending->mutex);
  for (int look = 0; look < kLooksBeforeHung; ++look) {
    pending->returned.wait_for(lock, hung_after_ / kLooksBeforeHung,
                               [&] { return pending->outcome.has_value(); });
    if (auto& outcome = pending->outcome) return *std::move(outcome);
  }
  pending->overdue = true;
  ++overdue_;
  return file_error(ETIMEDOUT, path);
}

// So many seeks of a busy hard disk do not look like a hang.
template <class Item, class Call>
std::vector<std::invoke_result_t<Call, const Item&>> WatchedFiles::watch_each(const Path& path,
                                                                              std::span<const Item> items,
                                                                              const Call& call) {
  using Outcomes = std::vector<std::invoke_result_t<Call, const Item&>>;
  constexpr std::size_t kAtOnce = 32;
  Outcomes all;
  all.reserve(items.size());
  while (all.size() < items.size()) {
    const auto some = items.subspan(all.size(), std::min(kAtOnce, items.size() - all.size()));
    auto outcomes = watch(path, [call, own = std::vector(some.begin(), some.end())]() -> Result<Outcomes> {
      Outcomes each;
      std::ranges::transform(own, std::back_inserter(each), call);
      return each;
    });
    if (!outcomes) outcomes = Outcomes(some.size(), std::unexpected(outcomes.error()));
    std::ranges::move(*outcomes, std::back_inserter(all));
  }
  return all;
}

std::vector<std::uint64_t> WatchedFiles::change_stamps(const Path& folder,
                                                       std::span<const std::string> names) {
  const auto look = [this, folder](const std::string& name) { return files_.change_stamp(folder / name); };
  std::vector<std::uint64_t> stamps;
  for (const auto& stamp : watch_each(folder, names, look)) stamps.push_back(stamp.value_or(0));
  return stamps;
}

std::vector<Result<std::shared_ptr<File>>> WatchedFiles::open_all(std::span<const Path> paths) {
  if (paths.empty()) return {};
  using Files = std::vector<Result<std::shared_ptr<File>>>;
  auto opened = std::make_unique<Files>(
      watch_each(paths.front(), paths, [this](const Path& path) { return files_.open(path); }));
  const std::shared_ptr<Files> owner(opened.release(), [&closers = closers_](Files* all) {
    closers.submit([last = std::unique_ptr<Files>(all)] {});
  });
  Files files = *owner;
  for (auto& file : files) {
    if (file) *file = std::shared_ptr<File>(owner, file->get());
  }
  return files;
}

Result<std::shared_ptr<File>> WatchedFiles::adopt(Result<std::shared_ptr<File>> file) {
  if (!file) return file;
  File* const opened = file->get();
  return std::shared_ptr<File>(opened, [&closers = closers_, owner = *std::move(file)](File*) mutable {
    closers.submit([last = std::move(owner)] {});
  });
}

void WatchedFiles::unlock(FolderLockPtr lock) {
  if (!lock) return;
  if (hung()) {
    closers_.submit([last = std::move(lock)] {});
    return;
  }
  std::ignore = watch({}, [last = std::move(lock)]() mutable {
    last.reset();
    return Result<>();
  });
}

Result<> WatchedFiles::sync(const std::shared_ptr<File>& file, const Path& path) {
  return watch(path, [file] { return file->sync(); });
}

Result<std::shared_ptr<File>> WatchedFiles::open(const Path& path) {
  return watch(path, [this, path] { return adopt(files_.open(path)); });
}

Result<std::shared_ptr<File>> WatchedFiles::create(const Path& path) {
  return watch(path, [this, path] { return adopt(files_.create(path)); });
}

Result<std::shared_ptr<File>> WatchedFiles::open_reserved(const Path& path) {
  return watch(path, [this, path] { return adopt(files_.open_reserved(path)); });
}

Result<> WatchedFiles::append(const Path& path, std::uint64_t offset, ByteView bytes) {
  return watch(path,
               [this, path, offset, own = Bytes(bytes)] { return files_.append(path, offset, own.view()); });
}

// A large segment has so many holes that one call for all of them would look like a hang.
Result<> WatchedFiles::punch_holes(const Path& path, std::span<const ByteRange> holes) {
  constexpr std::size_t kAtOnce = 256;
  while (!holes.empty()) {
    const auto some = holes.first(std::min(kAtOnce, holes.size()));
    holes = holes.subspan(some.size());
    MT_TRY(watch(path, [this, path, own = std::vector(some.begin(), some.end())] {
      return files_.punch_holes(path, own);
    }));
  }
  return {};
}

Result<> WatchedFiles::rename(const Path& from, const Path& to) {
  return watch(from, [this, from, to] { return files_.rename(from, to); });
}

Result<> WatchedFiles::exchange(const Path& one, const Path& other) {
  return watch(one, [this, one, other] { return files_.exchange(one, other); });
}

Result<> WatchedFiles::unlink(const Path& path) {
  return watch(path, [this, path] { return files_.unlink(path); });
}

Result<> WatchedFiles::make_folder(const Path& folder) {
  return watch(folder, [this, folder] { return files_.make_folder(folder); });
}

Result<> WatchedFiles::reserve(const Path& path, std::uint64_t bytes) {
  return watch(path, [this, path, bytes] { return files_.reserve(path, bytes); });
}

Result<FolderLockPtr> WatchedFiles::lock(const Path& folder, const FolderLockPtr& held) {
  return watch(folder, [this, folder, held] { return files_.lock(folder, held); });
}

Result<Mount> WatchedFiles::mount_of(const Path& folder) {
  return watch(folder, [this, folder] { return files_.mount_of(folder); });
}

Result<> WatchedFiles::sync_folder(const Path& folder) {
  return watch(folder, [this, folder] { return files_.sync_folder(folder); });
}

Result<std::vector<std::string>> WatchedFiles::list(const Path& folder) {
  return watch(folder, [this, folder] { return files_.list(folder); });
}

Result<std::uint64_t> WatchedFiles::change_stamp(const Path& path) {
  return watch(path, [this, path] { return files_.change_stamp(path); });
}

Result<std::uint64_t> WatchedFiles::coarse_stamp(const Path& path) {
  return watch(path, [this, path] { return files_.coarse_stamp(path); });
}

Result<Space> WatchedFiles::space(const Path& folder) {
  return watch(folder, [this, folder] { return files_.space(folder); });
}

}  // namespace microtome::store
