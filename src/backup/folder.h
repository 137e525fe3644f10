// The folder of a backup. Each name has a folder of its own in it, with a record and copies of its versions:
//
//   microtome-backup.json
//   NAME-HASH/scan.json
//   NAME-HASH/vVERSION-CRC.zarr
//
// A copy counts once the record names it, so replacing the record is the one step that changes a backup.
#pragma once

#include <optional>
#include <vector>

#include "base/files.h"
#include "base/json.h"

namespace microtome::backup {

// What the backup knows of one name.
struct Record {
  std::string name;
  std::uint64_t last_version = 0;  // The highest that any backup has seen, whether it was copied or not.
  bool removed = false;            // The cluster had removed the scan.
  std::optional<ScanInfo> scan{};  // The version that was copied last.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, name, last_version, removed, scan)

// It holds a lock, which keeps other commands from writing the backup, or from reading one that is written.
class Folder {
 public:
  // Makes the folder, for its owner alone, if there is none. Refuses one that holds other things.
  static Result<Folder> for_writing(const Path& path);
  static Result<Folder> for_reading(const Path& path);

  // The folder of each name, in order.
  [[nodiscard]] Result<std::vector<Path>> homes() const;
  [[nodiscard]] Path home_of(const std::string& name) const;
  [[nodiscard]] Path copy_of(const ScanInfo& scan) const;

  // Fails as `not_found` if the home has no record, and as `damaged` if it fails its checksum.
  [[nodiscard]] static Result<Record> read(const Path& home);
  // Syncs the record, unless the stored one is the same.
  [[nodiscard]] Result<> write(const Record& record) const;

 private:
  Folder(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}
  static Result<Folder> open(const Path& path, bool writing);

  Path path_;
  Fd lock_;
};

// Deletes the copies in a home, finished or only begun, that `doomed` picks. Nothing else there is touched.
Result<> delete_copies(const Path& home, const std::function<bool(const Path&)>& doomed);

}  // namespace microtome::backup
