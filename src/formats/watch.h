// Finding out whether the user's files changed while they were being read.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "formats/input.h"

namespace microtome::formats {

// A hash of a file's length and times. It includes the status time, which no writer can set back. Any
// later write changes it, even one through a memory map.
using Stamp = std::uint64_t;
Stamp stamp_of(const Path& file);
// Of all the files below a folder, whatever the folder is called. Zero if there are none.
Stamp stamp_of_tree(const Path& folder);

// If each file has kept its stamp from before its first read until after the last read of any, then what
// was read is one state of them all. For one thread at a time.
class Watch {
 public:
  // Call these before reading.
  void add(const Path& file) { add(file, stamp_of(file)); }
  void add(const Path& file, Stamp stamp) { entries_.push_back({file.native(), stamp, false}); }
  // Everything below a folder, so that files which come or go count too.
  void add_tree(const Path& folder);

  // Adds the entries of `other` whose paths are not `known`, and makes them known.
  void add_new(Watch other, std::set<std::string>& known);

  [[nodiscard]] Result<> check() const;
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
    bool tree;
  };
  std::vector<Entry> entries_;
};

std::unexpected<Error> refuse_changed(const Path& path);

}  // namespace microtome::formats
