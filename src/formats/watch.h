// Finding out whether the user's files changed while they were being read.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/input.h"

namespace microtome::formats {

// A hash of a file's length and times. It includes the status time, which no writer can set back. Any
// later write changes it, even one through a memory map.
using Stamp = std::uint64_t;
// Fails as `not_found` if there is no such file. After any other failure, nothing is known of it.
Result<Stamp> stamp_of(const Path& file);
// Of all the files below a folder, whatever the folder is called. Zero if there are none.
Result<Stamp> stamp_of_tree(const Path& folder);

class TreeState;
class Witness;

// If each file has kept its stamp from before its first read until after the last read of any, and every read
// found the file that was stamped, then what was read is one state of them all. A failure with `os_error`
// says only that a file could not be looked at: it may be unchanged. The const methods are thread-safe.
class Watch {
 public:
  Watch();

  // For a volume at a URL. The checks then fail if any request at or below it has.
  void rest_on(std::shared_ptr<remote::Mount> mount, Path root);

  // Call these before reading. If one cannot look, the checks fail.
  void add(const Path& file);
  // For a file that was stamped before it was known to matter.
  void add(const Path& file, Stamp stamp);
  // For a file that `paths` must leave out, since an import knows a stored scan by the files that it lists.
  void add_unlisted(const Path& file);
  // Everything below a folder, so that files which come or go count too.
  void add_tree(const Path& folder);

  // Whether each look so far has found a file as it was added. It makes no system call.
  [[nodiscard]] Result<> check_reads() const;
  // Fails if a file had a writer when it was added, and parts that were never written.
  [[nodiscard]] Result<> check_finished() const { return finished_; }
  // Both of those, and it looks at every file again.
  [[nodiscard]] Result<> check() const;
  // What suggests that a program had not finished one of the files when it was added. Empty if nothing does.
  [[nodiscard]] std::string_view writer_doubt() const { return writer_doubt_; }
  // The files and trees, in the order in which they were added, and the sum of their stamps.
  [[nodiscard]] std::vector<Path> paths() const;
  [[nodiscard]] Stamp stamp() const;
  // A hash of their absolute paths, stamps and order, whatever the working folder is. Absent if a file is
  // found to have changed.
  [[nodiscard]] std::optional<Stamp> fingerprint() const;

 private:
  struct Entry {
    std::string path;  // A Path takes several times the memory.
    Stamp stamp;
    const TreeState* tree;  // Null for a file.
    bool listed = true;
  };
  void note_writer(const Path& file, bool seen, bool has_hole);

  [[nodiscard]] Stamp stamp_of_entry(const Entry& entry) const;

  std::vector<Entry> entries_;
  std::shared_ptr<remote::Mount> mount_;
  Path root_;
  std::shared_ptr<Witness> witness_;
  Result<> finished_;
  std::string_view writer_doubt_;
};

std::unexpected<Error> refuse_changed(const Path& path);

}  // namespace microtome::formats
