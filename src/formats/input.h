// The user's files: reading them, listing them, and refusing them by name.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/files.h"
#include "base/printable.h"

namespace microtome::formats {

namespace remote {
class Mount;
}

// "<path>: <cause>" as `invalid`, made printable.
std::unexpected<Error> refusal(const Path& path, std::string_view cause);

template <class... Args>
std::unexpected<Error> refuse(const Path& path, fmt::format_string<Args...> format, Args&&... args) {
  return refusal(path, fmt::format(format, std::forward<Args>(args)...));
}

// The refusal of a file that a system call could not look at. It keeps the `os_error`.
std::unexpected<Error> refuse_unseen(const Path& path, int os_error);

// Puts the file's name in front of an error from code that does not know it.
template <class T>
Result<T> naming(const Path& path, Result<T> result) {
  if (result) return result;
  return refusal(path, result.error().message);
}

// An ordinary file or a mount's object, open for reading. Readers open files in no other way: see witness.h.
// Thread-safe.
class InputFile {
 public:
  static Result<InputFile> open(const Path& path);

  [[nodiscard]] const Path& path() const { return path_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }

  // An object's range is then fetched with one request, which starts now.
  void will_read(std::uint64_t offset, std::uint64_t count) const;
  // Fails unless the file has that range.
  Result<> expect(std::uint64_t offset, std::uint64_t count) const;
  Result<> read(std::uint64_t offset, std::span<std::byte> out) const;
  Result<Bytes> read(std::uint64_t offset, std::uint64_t count) const;

 private:
  Path path_;
  Fd fd_;
  std::shared_ptr<remote::Mount> mount_;  // In place of the descriptor.
  std::uint64_t size_ = 0;
};

// Up to `count` bytes from the start, for telling formats apart. Empty if there is no such file to read.
std::string first_bytes(const Path& path, std::size_t count);

// Ignores case.
bool has_extension(const Path& path, std::string_view extension);

// What macOS leaves in folders and archives.
bool is_litter(const Path& path);

inline constexpr std::size_t kMaxFiles = 1'000'000;

enum class Depth : std::uint8_t { folder_only, with_subfolders };

// Everything in a folder that is not itself a folder, in order of name. Skips litter.
Result<std::vector<Path>> list_files(const Path& folder, Depth depth);

// The memory that a file takes in such a list.
std::size_t bytes_to_list(const Path& file);
// Files are sorted before any voxel is read, so that may take three times the reader's quarter of the budget.
Result<> check_files_fit(const Path& folder, std::size_t files, std::size_t bytes, std::size_t reader_bytes);
// The same for their names alone, without listing them.
Result<> check_listing_fits(const Path& folder, std::size_t reader_bytes);

// Those of the folder's own files that pass `test`. Empty if it cannot be listed.
std::vector<Path> files_named(const Path& folder, bool (*test)(const Path&));

}  // namespace microtome::formats
