// One disk's file calls, made so that a disk that hangs cannot keep its callers. Each call runs on a pool's
// thread. One that takes too long fails, and so does every later call, at once, until it has returned.
// A call that failed so may still take effect, but never after a later one. Thread-safe.
#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "base/pool.h"
#include "base/types.h"
#include "store/file_system.h"

namespace microtome::store {

// Handing each call to a thread costs far more than a `stat`. This runs many calls that change no file, on
// any disks, for that price once. If it gives nothing, make them again through WatchedFiles, which finds the
// disk at fault. `calls` may outlive its caller.
template <class Calls>
std::optional<std::invoke_result_t<Calls>> try_at_once(Pool& workers, Calls calls,
                                                       Duration patience = 250ms) {
  std::packaged_task<std::invoke_result_t<Calls>()> task(std::move(calls));
  auto outcome = task.get_future();
  if (!workers.submit(std::move(task)) || outcome.wait_for(patience) != std::future_status::ready)
    return std::nullopt;
  return outcome.get();
}

class WatchedFiles final : public FileSystem {
 public:
  // `workers` must have a thread for every caller, and must stop before this is destroyed. `closers` serve
  // this disk alone, and must outlive its files.
  WatchedFiles(FileSystem& files, Pool& workers, Pool& closers, Duration hung_after)
      : files_(files), workers_(workers), closers_(closers), hung_after_(hung_after) {}

  [[nodiscard]] bool hung() const { return overdue_ > 0; }

  // Closing a file can wait for its disk. The one returned is closed by `closers`, wherever its last user
  // lets go of it. All that this class opens are so.
  [[nodiscard]] Result<std::shared_ptr<File>> adopt(Result<std::shared_ptr<File>> file);
  // Lets go of the lock, and waits for that as for any call.
  void unlock(FolderLockPtr lock);

  // These two hand many files to a thread at once. A file that cannot be looked at has the stamp 0.
  // Files that are opened together are closed together.
  std::vector<std::uint64_t> change_stamps(const Path& folder, std::span<const std::string> names);
  std::vector<Result<std::shared_ptr<File>>> open_all(std::span<const Path> paths);

  Result<> sync(const std::shared_ptr<File>& file, const Path& path);
  Result<std::shared_ptr<File>> open(const Path& path) override;
  Result<std::shared_ptr<File>> create(const Path& path) override;
  Result<std::shared_ptr<File>> open_reserved(const Path& path) override;
  Result<> append(const Path& path, std::uint64_t offset, ByteView bytes) override;
  Result<> punch_holes(const Path& path, std::span<const ByteRange> holes) override;
  Result<> rename(const Path& from, const Path& to) override;
  Result<> exchange(const Path& one, const Path& other) override;
  Result<> unlink(const Path& path) override;
  Result<> make_folder(const Path& folder) override;
  Result<> reserve(const Path& path, std::uint64_t bytes) override;
  Result<FolderLockPtr> lock(const Path& folder, const FolderLockPtr& held) override;
  Result<Mount> mount_of(const Path& folder) override;
  Result<> sync_folder(const Path& folder) override;
  Result<std::vector<std::string>> list(const Path& folder) override;
  Result<std::uint64_t> change_stamp(const Path& path) override;
  Result<std::uint64_t> coarse_stamp(const Path& path) override;
  Result<Space> space(const Path& folder) override;

 private:
  // `call` may outlive its caller, so it owns what it uses.
  template <class Call>
  std::invoke_result_t<Call> watch(const Path& path, Call call);
  // The outcome of `call` for each item.
  template <class Item, class Call>
  std::vector<std::invoke_result_t<Call, const Item&>> watch_each(const Path& path,
                                                                  std::span<const Item> items,
                                                                  const Call& call);

  FileSystem& files_;
  Pool& workers_;
  Pool& closers_;
  const Duration hung_after_;
  std::atomic<int> overdue_ = 0;
};

}  // namespace microtome::store
