// Files that each hold a little of a disk's space. Another program may take a disk's last byte and
// inode, and whatever is freed afterwards, so a note is then written into one of these. Thread-safe. Its
// methods may block.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/types.h"
#include "store/file_system.h"

namespace microtome::store {

inline constexpr const char* kReserveFolder = "microtome-spares";

class Reserve {
 public:
  static constexpr std::uint64_t kFileBytes = 8 * kKiB;

  Reserve(FileSystem& files, Path root) : files_(files), root_(std::move(root)) {}

  [[nodiscard]] bool spent() const { return spent_; }
  // For a disk that is taken into use.
  void forget() { spent_ = true; }
  // Makes the files that are missing or too small, while there is room. Some file systems cannot, and do
  // without.
  void renew();
  // Has `write` fill one of the files and rename it. For more bytes than one holds, others are freed first.
  Result<> spend(std::uint64_t bytes, const std::function<Result<>(const Path&)>& write);
  // Whether half of the files would be left after `spend`.
  bool can_spare(std::uint64_t bytes);
  // Moves a file that is no longer wanted into the place of a missing one. Returns whether it did.
  bool take_in(const Path& file);

 private:
  FileSystem& files_;
  const Path root_;
  std::atomic<bool> spent_ = true;
  std::mutex mutex_;
};

}  // namespace microtome::store
