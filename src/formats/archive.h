// Zip files. Readers seek, list folders and open files by name, so an archive is unpacked for them.
#pragma once

#include <unistd.h>

#include <memory>
#include <optional>

#include "formats/input.h"

namespace microtome::formats {

// The zip file that `path` is, or that it leads into, as in study.zip/series/2.
std::optional<Path> enclosing_zip(const Path& path);

// The folder into which a file was unpacked, if its zip file is on a server.
std::optional<Path> fetched_folder_of(const Path& file);

// A zip file's contents in a private temporary folder, which is removed on destruction. If the process is
// killed instead, the user's next `unpack` removes it.
class Unpacked {
 public:
  Unpacked(Path zip, Path folder, Fd lock);
  Unpacked(const Unpacked&) = delete;
  Unpacked& operator=(const Unpacked&) = delete;
  ~Unpacked();

  [[nodiscard]] const Path& folder() const { return folder_; }
  // Where a path that leads into the zip file now is.
  [[nodiscard]] Path find(const Path& path) const;
  // The same error, naming the zip file wherever it named the folder.
  [[nodiscard]] Error restate(Error error) const;

 private:
  Path zip_;
  Path folder_;
  Fd lock_;
  pid_t owner_ = ::getpid();  // A forked child leaves the folder to its parent.
};

// Unpacks under TMPDIR, or else /var/tmp, and checks every member's checksum. Callers share the folder for as
// long as any holds it and the file is unchanged. Thread-safe. The search for folders of killed processes
// visits every unpacked file, so a caller that holds many needs `sweeps` only for the first.
Result<std::shared_ptr<const Unpacked>> unpack(const Path& zip, bool sweeps = true);

}  // namespace microtome::formats
