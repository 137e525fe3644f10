// Sorting a folder's files into groups whose names differ only in their numbers.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"

namespace microtome::formats::numbering {

struct Name {
  Path path;
  std::string text;                  // The name without its extension, with a slash in place of each number.
  std::vector<std::string> numbers;  // As written. One has a minus sign only if other names lack the dash.
  bool unnumbered = false;           // Its last number is implied, as for "scan" beside "scan_1".
};

// Names with the same text, apart from case.
using Group = std::vector<Name>;

// Two runs of digits with a point between them are one number. More, as in a UID, are several.
Name parse_name(const Path& file);

// A dash before a number is a minus sign if at least `witnesses` other names lack it, or have a plus there.
std::vector<Group> group_names(const std::vector<Path>& files, std::size_t witnesses = 1);

// The text of the file that a file manager leaves as it is when it numbers the others: "scan" for "scan (/)".
std::string_view without_last_number(std::string_view text);

std::vector<Path> paths_of(const Group& names);

}  // namespace microtome::formats::numbering
