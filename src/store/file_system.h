// Everything that the store asks of the operating system's files, so that tests can put a disk that
// crashes or fails in its place. Every call may block, and is thread-safe.
//
// Errors are `not_found` for a missing file, `overloaded` for a lack of space, memory or descriptors,
// `unavailable` for a call that was given up as hung, and `internal` for the rest. The last two count against
// the disk.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/files.h"
#include "store/mounts.h"

namespace microtome::store {

// The offset, length and address of every read and write are multiples of this, as O_DIRECT needs.
inline constexpr std::size_t kBlockBytes = 4096;

constexpr std::uint64_t block_floor(std::uint64_t bytes) { return bytes / kBlockBytes * kBlockBytes; }
constexpr std::uint64_t block_ceil(std::uint64_t bytes) { return block_floor(bytes + kBlockBytes - 1); }

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  bool operator==(const ByteRange&) const = default;
};

// The wait for a silent disk is counted in this many looks, so that a pause of the process counts as one.
inline constexpr int kLooksBeforeHung = 10;

class File {
 public:
  virtual ~File() = default;
  // Both return the count of bytes, or minus errno.
  virtual std::int64_t read(std::uint64_t offset, std::span<std::byte> into) = 0;
  virtual std::int64_t write(std::uint64_t offset, ByteView bytes) = 0;
  virtual Result<> sync() = 0;
  [[nodiscard]] virtual std::uint64_t size_when_opened() const = 0;
  // Tells it from other files, and from what it was before a change.
  [[nodiscard]] virtual std::uint64_t stamp_when_opened() const = 0;
  // The length of the hole at its start when it was opened. Release 0.4 freed records that way.
  [[nodiscard]] virtual std::uint64_t released_bytes() const = 0;
  // For asynchronous I/O. -1 if the file is in memory, where `read` and `write` never wait.
  [[nodiscard]] virtual int descriptor() const = 0;
};

struct Space {
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t total_files = 0;  // 0 if the file system has no such limit.
  std::uint64_t free_files = 0;
  bool read_only = false;
};

// Keeps a folder from every other user of `FileSystem::lock`, in any process, until it is destroyed.
struct FolderLock {
  Fd descriptor;
  std::uint64_t identity = 0;  // Of the folder.
};
using FolderLockPtr = std::shared_ptr<const FolderLock>;

class FileSystem {
 public:
  static std::shared_ptr<FileSystem> real();
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open(const Path& path) = 0;
  virtual Result<std::shared_ptr<File>> create(const Path& path) = 0;
  // Opens a file that `reserve` made, for writing.
  virtual Result<std::shared_ptr<File>> open_reserved(const Path& path) = 0;
  // Writes the bytes at `offset`, which is at or past the file's end, and syncs the file.
  virtual Result<> append(const Path& path, std::uint64_t offset, ByteView bytes) = 0;
  // Frees the space of the ranges, which then read as zeros. Not every file system can.
  virtual Result<> punch_holes(const Path& path, std::span<const ByteRange> holes) = 0;
  virtual Result<> rename(const Path& from, const Path& to) = 0;
  // Swaps two files' names in one step. Not every file system can.
  virtual Result<> exchange(const Path& one, const Path& other) = 0;
  virtual Result<> unlink(const Path& path) = 0;         // Succeeds if there is no such file.
  virtual Result<> make_folder(const Path& folder) = 0;  // Durably. Its parent must exist.
  // Has the file hold this much of the disk's space, and leaves its size alone. It is made if it is absent.
  virtual Result<> reserve(const Path& path, std::uint64_t bytes) = 0;
  // Returns `held` if that is the lock on this very folder. Fails as `conflict` if somebody else has it.
  virtual Result<FolderLockPtr> lock(const Path& folder, const FolderLockPtr& held) = 0;
  virtual Result<Mount> mount_of(const Path& folder) = 0;
  virtual Result<> sync_folder(const Path& folder) = 0;
  virtual Result<std::vector<std::string>> list(const Path& folder) = 0;
  // While this stays the same, the file's bytes or the folder's entries have not changed.
  virtual Result<std::uint64_t> change_stamp(const Path& path) = 0;
  // The same once the last change is old. Until then it does not move by itself, as `change_stamp` does, and
  // so it may overlook a second change within one tick of the file system's clock.
  virtual Result<std::uint64_t> coarse_stamp(const Path& path) { return change_stamp(path); }
  virtual Result<Space> space(const Path& folder) = 0;
};

std::unexpected<Error> file_error(int error_number, const Path& path);

}  // namespace microtome::store
