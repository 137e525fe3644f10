// Telling the series in a folder of slices apart, and ordering one, by the files' names.
#pragma once

#include "formats/reader.h"

namespace microtome::formats {

// Whether any two of the names differ only in their numbers.
bool has_numbered_series(const std::vector<Path>& files);

// The files of one series, from those in the folder that are `named` so. Names that differ in more than their
// numbers are different series. A file that is alone with its name is a series too if `is_stack` says so, and
// is otherwise skipped. Watches the files, and sets the reader's `finish` to refuse if another has arrived.
Result<std::vector<Path>> choose_named_alike(const Opening& opening, bool (*named)(const Path&),
                                             bool (*is_stack)(const Path&), Reader& reader);

// Refuses a gap. If the names also count channels or time points, it keeps those that `options` choose, adds
// the choice to the volume's source, and takes it out of `options`.
Result<std::vector<Path>> in_order_of_number(const Opening& opening, const std::vector<Path>& series,
                                             OpenOptions& options, Volume& volume);

}  // namespace microtome::formats
