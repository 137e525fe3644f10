// The folder of a backup. Each name has a folder of its own in it, with a record and copies of its versions:
//
//   microtome-backup.json
//   cluster.json
//   NAME-HASH/scan.json
//   NAME-HASH/vVERSION-CRC.zarr
//
// A copy counts once the record names it, so replacing the record is the one step that changes a backup.
#pragma once

#include <map>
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
  bool suspect = false;  // Its copy was found damaged or missing, and no new one has been checked yet.
};
void to_json(Json& out, const Record& record);
void from_json(const Json& in, Record& record);

// By name, the hashes by which `import` knows the scans that were removed or replaced.
using FormerImports = std::map<std::string, std::vector<std::uint64_t>>;

// The cluster that a backup is of.
struct Origin {
  std::string cluster_id;
  std::string pseudonym_key{};  // Empty until a backup has run with an admin's token.
  FormerImports former_imports{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Origin, cluster_id, pseudonym_key, former_imports)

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

  // Fails as `not_found` if the home has neither a record nor a copy, and as `damaged` if its record is lost
  // or fails its checksum.
  [[nodiscard]] static Result<Record> read(const Path& home);
  // Syncs the record, unless the stored one is the same.
  [[nodiscard]] Result<> write(const Record& record) const;

  // The same for the origin, which only a backup with no homes may lack.
  [[nodiscard]] Result<Origin> origin() const;
  [[nodiscard]] Result<> write(const Origin& origin) const;

 private:
  Folder(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}
  static Result<Folder> open(const Path& path, bool writing);

  Path path_;
  Fd lock_;
};

// The copies in a home, finished or only begun.
Result<std::vector<Path>> copies_in(const Path& home);
std::uint64_t version_of_copy(const Path& copy);
// The part of its name that is the same for every copy of the same voxels.
std::string voxels_of_copy(const Path& copy);

// Deletes the copies in a home that `doomed` picks. Nothing else there is touched.
Result<> delete_copies(const Path& home, const std::function<bool(const Path&)>& doomed);

}  // namespace microtome::backup
