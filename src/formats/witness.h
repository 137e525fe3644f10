// Comparing each look at a file with what the file was when its volume was opened.
//
// Stamps at the start and the end miss a mount or a link that goes and comes back between them. So InputFile
// and may_exist report every look to the witnesses of the process, and no reader can forget to. See
// journal/checked-reads.md.
#pragma once

#include <sys/stat.h>

#include <array>
#include <deque>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/files.h"

namespace microtome::formats {

// A hash of a file's length and times. Zero stands for a file that is absent.
using FileState = std::uint32_t;
FileState state_of(const struct stat& status);

// The state of every file below a folder, in 12 bytes each.
class TreeState {
 public:
  explicit TreeState(const Path& folder) : prefix_(folder / "") {}

  void add(std::string_view file, FileState state);
  void sort();  // Call it after the last `add`.

  // Nothing for a file that is not below the folder.
  [[nodiscard]] std::optional<FileState> find(std::string_view file) const;
  [[nodiscard]] std::size_t size() const { return files_.size(); }

 private:
  std::string prefix_;
  std::deque<std::array<std::uint32_t, 3>> files_;  // The halves of the path's hash, and the state.
};

// Keeps the first look that disagrees with what it expects. Paths are compared as spelled. Thread-safe.
class Witness {
 public:
  Witness();
  ~Witness();
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;

  void expect(const Path& file, FileState state);
  // The result lives as long as the witness.
  const TreeState& expect(TreeState tree);
  void object(Error error);
  [[nodiscard]] Result<> verdict() const;

  // These tell all witnesses.
  static void saw(const Path& file, FileState state);
  static void failed_to_see(const Path& file, int os_error);

 private:
  [[nodiscard]] std::optional<FileState> expected(const Path& file, std::size_t hash) const;

  std::unordered_map<std::size_t, FileState> files_;  // By the hash of the path.
  std::deque<TreeState> trees_;
  Result<> verdict_;
};

// Whether a call that failed with it has shown that there is no such file.
bool means_absent(int os_error);

// For a file that was there. It may be unchanged behind a mount that is away, so the error has `os_error`.
std::unexpected<Error> refuse_gone(const Path& path);

}  // namespace microtome::formats
