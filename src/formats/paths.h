// What a path is, whether it is local or the URL of a mount (remote/mount.h).
//
// A look at a URL that fails gives false here, and the mount keeps the failure. It then fails the volume.
#pragma once

#include <vector>

#include "base/files.h"

namespace microtome::formats {

bool is_url(const Path& path);
// A URL without its credentials, or else the path as it is.
Path shown(const Path& path);

// A folder on a server that does not list its keys is none of these.
bool is_there(const Path& path);
bool is_folder(const Path& path);

// Absolute, and without "." or "..". The first of these resolves links too.
Result<Path> real_path(const Path& path);
Result<Path> full_path(const Path& path);
// Like parent_path, but a server's top is its own parent, as / is.
Path parent_of(const Path& path);
// The file that a name in `header` stands for. A header on a server cannot name a file of this machine.
Result<Path> named_by(const Path& header, std::string_view name);

struct Entry {
  Path path;
  bool is_folder = false;
};
// What is directly in a folder, in no order, but no litter. Of a bucket's folder it may give only the first
// thousand, unless `all`. It fails as `not_found` if the server does not list.
Result<std::vector<Entry>> entries_of(const Path& folder, bool all = true);

}  // namespace microtome::formats
