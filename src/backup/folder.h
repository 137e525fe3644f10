// The folder of a backup. Each name has a folder of its own in it, with a record and copies of its versions:
//
//   microtome-backup.json
//   cluster.json
//   NAME-HASH/scan.json
//   NAME-HASH/vVERSION-CRC.zarr
//   NAME-HASH/vVERSION-CRC.zarr/marks.json
//
// A copy counts once the record names it, so replacing the record is the one step that changes a backup.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/files.h"
#include "catalog/marks.h"

namespace microtome::backup {

// What the backup knows of one name.
struct Record {
  std::string name;
  std::uint64_t last_version = 0;  // The highest that any backup has seen, whether it was copied or not.
  bool removed = false;            // The cluster had removed the scan.
  std::optional<ScanInfo> scan{};  // The version that was copied last.
  bool suspect = false;  // Its copy was found damaged or missing, and no new one has been checked yet.
  bool reused = false;   // Another scan has had the name since the removal, and has not been copied yet.
  // The next three hold the file names of copies.
  std::set<std::string> ended{};    // A cluster has shown that no scan needs these.
  std::set<std::string> foreign{};  // This cluster's versions with their numbers may be other ones.
  std::map<std::string, std::string> renamed{};  // Their scans may live on, unsaved, under these names.
  std::vector<ScanInfo> displaced{};             // Describes those of the last two that were once `scan`.
  std::int64_t origin_ms = 0;          // Of the history that the other copies are from, if that is known.
  std::vector<std::uint64_t> edits{};  // The name's last ones when `scan` was saved.
  std::uint64_t version_floor = 0;     // The cluster's at that time.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Record, name, last_version, removed, scan, suspect, reused,
                                                ended, foreign, renamed, displaced, origin_ms, edits,
                                                version_floor)

// By name, the hashes by which `import` knows the scans that were removed or replaced.
using FormerImports = std::map<std::string, std::vector<std::uint64_t>>;

// The cluster that a backup is of.
struct Origin {
  std::string cluster_id;
  std::string pseudonym_key{};  // Empty until a backup has run with an admin's token.
  FormerImports former_imports{};
  std::set<std::string> former_pseudonym_keys{};
  std::map<std::string, std::string> revocations{};  // By a token's id, the notice that revokes it.
  std::map<std::string, Json> groups{};              // By name, as the cluster sealed them.
  std::map<std::string, std::pair<std::int64_t, std::string>> session_ends{};  // By id: its expiry, a notice.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Origin, cluster_id, pseudonym_key, former_imports,
                                                former_pseudonym_keys, revocations, groups, session_ends)

struct SavedMarks {
  std::uint64_t lineage = 0;  // See catalog::ScanRecord.
  std::vector<Mark> marks{};  // Removed ones too.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedMarks, lineage, marks)

// It holds a lock, which keeps other commands from writing the backup, or from reading one that is written.
class Folder {
 public:
  // Makes the folder if there is none, and closes it to all but its owner. Refuses one that holds other
  // things.
  static Result<Folder> for_writing(const Path& path);
  static Result<Folder> for_reading(const Path& path);

  // False if its file system or its owner did not let it be closed to others.
  [[nodiscard]] bool is_private() const { return private_; }

  // The folder of each name, in order.
  [[nodiscard]] Result<std::vector<Path>> homes() const;
  // The finished copies in all homes that can be listed.
  [[nodiscard]] Result<std::vector<Path>> copies() const;
  [[nodiscard]] Path origin_file() const;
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

  // The same for a copy's marks, which are none if it has no such file.
  [[nodiscard]] static Result<SavedMarks> marks_of(const Path& copy);
  [[nodiscard]] Result<> write(const Path& copy, const SavedMarks& marks) const;

 private:
  Folder(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}
  static Result<Folder> open(const Path& path, bool writing);

  Path path_;
  Fd lock_;
  bool private_ = true;
};

// The copies in a home, finished or only begun.
Result<std::vector<Path>> copies_in(const Path& home);
inline bool is_finished(const Path& copy) { return copy.extension() == ".zarr"; }
std::uint64_t version_of_copy(const Path& copy);
// The part of its name that is the same for every copy of the same voxels.
std::string voxels_of_copy(const Path& copy);

// Syncs a file, or all within a folder, and drops it from the kernel's cache, so that reads come from the
// disk. The cache keeps what a failed write never stored, and hides what has rotted since.
Result<> uncache(const Path& path);
Path record_in(const Path& home);
inline Path marks_in(const Path& copy) { return copy / "marks.json"; }
// False only if it certainly has none.
bool has_marks(const Path& copy);

// Deletes the copies in a home that `doomed` picks. Nothing else there is touched.
Result<> delete_copies(const Path& home, const std::function<bool(const Path&)>& doomed);

}  // namespace microtome::backup
