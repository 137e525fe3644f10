// What the other files in and below a folder say about the slices that were chosen in it.
#pragma once

#include "formats/numbering/folder.h"

namespace microtome::formats::numbering {

bool named_as_slice(const Path& file);

// Whether `others` only illustrate `slices`: they are very few, or are one picture of each that is no larger.
bool are_previews(const Group& others, const Group& slices);

// Refuses if a subfolder holds another numbered series, as when a reconstruction lies below its projections.
Result<> check_subfolders(const Path& folder, const Group& slices);

// Refuses if a CT scanner's own file says that the series is its X-ray projections.
Result<> check_not_projections(const Path& folder, const std::vector<Path>& listed, const Group& slices);

// Refuses if a reconstruction's log counts more slices, or the copy of an end slice was left unfinished.
Result<> check_complete(const Path& folder, const std::vector<Path>& listed, const Table& slices,
                        const Stack& stack);

// A stray file with the slices' size and the next number is probably an end slice that was renamed. It is
// refused, unless --depth files puts it on the stack or --series leaves it out. Returns how many were added.
Result<std::size_t> settle_strays(const Opening& opening, const Group& strays, const Table& slices,
                                  Stack& stack);

// Of the files `now` in a folder that are not among its `known` slices, and would join the series of `slice`,
// at once or when their copy is finished. It changes when one of them arrives or grows.
Stamp stamp_of_newcomers(const std::vector<Path>& known, const Path& slice, const std::vector<Path>& now);

// Refuses if the `slices` and others of the `files` are one count in hexadecimal, from which they would be
// taken without those that have a letter.
Result<> check_not_hexadecimal(const Path& folder, const std::vector<Path>& files, const Group& slices);

}  // namespace microtome::formats::numbering
