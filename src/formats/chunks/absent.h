// Telling chunks that a writer left out, because they were blank, from chunks that a copy lost.
#pragma once

#include "formats/chunks/view.h"

namespace microtome::formats::chunks {

// Refuses absent chunks if anything suggests that they held data, unless the user says that they are blank.
// `coarser` are the image's other levels, largest first. `written_whole` says that the writer left none out.
Result<> check_chunks(const Opening& opening, const View& view, std::span<const Result<Array>> coarser,
                      bool written_whole, Volume& volume);

}  // namespace microtome::formats::chunks
