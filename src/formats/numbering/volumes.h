// Telling apart the volumes whose files are named alike.
#pragma once

#include "formats/numbering/fields.h"
#include "formats/reader.h"

namespace microtome::formats::numbering {

// Splits the names by each number that sorts them into sets, as a tile's or a laser's does. The channels and
// time points of a volume stay together. With `stacked`, which is --depth files, only named views are split.
std::vector<Table> split_volumes(Table table, bool stacked);

// Keeps the channel and time point that `options` choose, if the names tell several apart. It then adds the
// choice to the volume's source, and takes it out of `options`. Without a choice it keeps the first, and
// counts them in the volume. Refuses if several volumes remain.
Result<Table> keep_one_volume(const Opening& opening, const Table& all, OpenOptions& options, Volume& volume);

}  // namespace microtome::formats::numbering
