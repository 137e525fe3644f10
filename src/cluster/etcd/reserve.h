// Space that a catalog member keeps in a file, and gives back when its file system fills. etcd ends when a
// write fails, and without it nobody could remove a scan to make room.
#pragma once

#include "base/files.h"

namespace microtome::cluster {

// Gives back a quarter of the reserve if the file system is full, and makes it whole if there is plenty of
// room. Call it about once a second. A file system that cannot reserve space does without.
void tend_reserve(const Path& file);

}  // namespace microtome::cluster
