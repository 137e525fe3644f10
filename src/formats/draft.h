// Output that appears under its name only when it is complete and on the disk.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "base/files.h"
#include "formats/permissions.h"
#include "formats/watch.h"

namespace microtome::formats {

// A file or folder with a hidden name beside its destination. Removed on destruction unless published.
// It gets the permissions of what it will replace. If the destination is a link, it replaces the link's
// target.
class Draft {
 public:
  static Result<Draft> file(const Path& destination);
  static Result<Draft> folder(const Path& destination);
  // A folder named DESTINATION.part, which stays until it is published, so that a later run can add to it.
  static Result<Draft> lasting_folder(const Path& destination);

  Draft(Draft&& other) noexcept;
  Draft& operator=(Draft&&) = delete;
  ~Draft();

  [[nodiscard]] const Path& destination() const { return destination_; }
  // For a file. Thread-safe.
  Result<> write_at(std::uint64_t offset, ByteView bytes) const;
  // For a folder: writes the file at the relative path `key`. Thread-safe.
  Result<> put(const Path& key, ByteView content);
  // Makes writes fail as `superseded`, those under way too, and starts to remove the draft without waiting
  // for them. Thread-safe.
  void interrupt();
  // Syncs the draft, and then replaces the destination, with all that it holds. After a failure or a power
  // cut, the destination is whole: the old one or the new.
  Result<> publish();
  // Call this before the work. Then `publish` refuses a destination that has been written since, and keeps
  // under another name a folder that is written at the last moment.
  Result<> watch_destination();

 private:
  explicit Draft(const Path& destination);

  Result<> check_interrupted() const;
  Result<> write(const Fd& file, std::uint64_t offset, ByteView bytes) const;
  Result<> sync_and_close(Fd file) const;
  Result<> sync_files(std::size_t spared);
  Result<> sync_folders() const;
  Result<> take_name();
  [[nodiscard]] Path name_aside() const;
  [[nodiscard]] Result<bool> was_written(const Path& earlier) const;

  Path destination_;
  Path path_;  // Empty once there is nothing to remove.
  bool lasting_ = false;
  Fd file_;
  std::optional<Stamp> watched_;
  std::optional<Permissions> of_files_;
  std::optional<Permissions> of_folders_;
  std::atomic<bool> interrupted_ = false;
  std::jthread remover_;
  std::mutex mutex_;         // Guards `unsynced_`.
  std::deque<Fd> unsynced_;  // A folder's latest files, which the disk is writing meanwhile.
};

}  // namespace microtome::formats
