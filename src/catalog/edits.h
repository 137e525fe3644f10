// Changes to a scan that send no voxels.
#pragma once

#include "base/label_table.h"
#include "catalog/directory.h"

namespace microtome {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ScanChanges, affine, space, spacing_mm, labels, tags,
                                                label_table)
}

namespace microtome::catalog {

// Each kind is that of a method of Client.
struct Edit {
  enum class Kind : std::uint8_t { purge, undelete, protect, unprotect, rename, correct };
  Kind kind = Kind::correct;
  std::uint64_t version = 0;  // The one to undelete, or else the one that must be current. 0 is the latest.
  std::string new_name{};
  ScanChanges changes{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Edit, kind, version, new_name, changes)

inline constexpr std::size_t kMostEdits = 8;  // In CommitRecord::edits.

// What an edit starts from. With it, a request that is repeated or delayed takes effect at most once.
struct EditTicket {
  std::uint64_t version = 0;    // The name's last.
  std::uint64_t last_edit = 0;  // See Commit record::edits.
  std::uint64_t edit = 0;
  // The nonces of the name's drafts, so that a late removal spares newer ones.
  std::optional<std::set<std::uint64_t>> drafts{};
  std::uint32_t format_level = 1;  // The highest that the cluster writes.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EditTicket, version, last_edit, edit, drafts, format_level)

struct BeginEdit {
  std::string name;
  MT_REQUEST(BeginEdit, "scan.begin_edit", EditTicket, name)
};

struct EditReply {
  std::optional<ScanRecord> record;  // The scan as it now is. Absent after a purge.
  MT_FIELDS(EditReply, record)
};
// Fails as `superseded` if another edit came first and left the version as it was.
struct EditScan {
  std::string name;
  EditTicket ticket;
  Edit edit;
  MT_REQUEST(EditScan, "scan.edit", EditReply, name, ticket, edit)
};

// Which of a name's earlier numbers this cluster gave out, and how they ended.
struct NameHistory {
  std::map<std::uint64_t, std::uint64_t> skips;  // No version is known between the numbers of each pair.
  std::uint64_t last_renamed = 0;                // The highest version that went to another name, or 0.
  bool sees_all = false;               // The caller's token can list every name, and so that other one.
  std::vector<std::uint64_t> ended{};  // Recent versions that were replaced or removed under this name.
  std::int64_t origin_ms = 0;          // Tells the name's histories apart, or is 0.
  std::vector<std::uint64_t> edits{};  // See CommitRecord::edits.
  std::uint64_t version_floor = 0;     // The cluster's. It rises when nodes that may know more are given up.
  bool foreign = false;                // The name holds a version that the caller's token may not replace.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NameHistory, skips, last_renamed, sees_all, ended, origin_ms,
                                                edits, version_floor, foreign)

// What has become of a name. Unlike a hint, it is as sure as an open.
struct NameState {
  std::uint64_t version;  // The last number that was given out or reserved.
  // The name's last version, if that was removed, purged or renamed. Otherwise 0.
  std::uint64_t removed_version;
  bool renamed;                               // That version lives on under another name.
  std::vector<std::uint64_t> former_imports;  // See kImportId.
  NameHistory history;
  MT_FIELDS(NameState, version, removed_version, renamed, former_imports, history)
};

struct GetNameState {
  std::string name;
  MT_REQUEST(GetNameState, "scan.state", NameState, name)
};

// The attribute by which an importer knows a volume again. A name keeps a hash of it for each of its last 32
// versions that were removed, purged, replaced or renamed.
inline constexpr const char* kImportId = "import_id";

struct FormerName {
  std::optional<std::string> name;
  MT_FIELDS(FormerName, name)
};

// Finds a name, within the token's prefix, that once had a scan with this `kImportId` and has it no more.
struct FindFormerName {
  std::string import_id;
  MT_REQUEST(FindFormerName, "scan.former_name", FormerName, import_id)
};

// `stop` is that of the directory's request.
Result<std::optional<ScanRecord>> edit_scan(Directory& directory, const std::string& name, const Edit& edit,
                                            const std::stop_token& stop = {});

}  // namespace microtome::catalog
