// The catalog's keys and values. docs/catalog-format.md describes them.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/record.h"
#include "control/members/format_levels.h"
#include "control/members/quorums.h"

namespace microtome::control {

inline constexpr int kFormat = 1;  // Of commit records and rosters.
// Format 1 is read too, and is raised before any change. Releases before 0.5 then refuse the catalog, whose
// new fields they would drop.
inline constexpr int kCatalogFormat = 2;

NodeSet nodes_of(const catalog::Layout& layout);

// Orders the states of one name. Every change that a client can see raises it.
struct Rank {
  std::int64_t stamp_ms = 0;
  std::uint64_t version = 0;
  bool removed = true;
  std::uint64_t layout_epoch = 0;
  std::uint64_t serial = 0;  // See CommitRecord.

  // Whether this state can have come after `other` in one history, whatever their stamps are.
  [[nodiscard]] bool may_follow(const Rank& other) const;

  auto operator<=>(const Rank&) const = default;
};
void to_json(Json& out, const Rank& rank);
void from_json(const Json& in, Rank& rank);

// A version that was removed or replaced, and can still be brought back.
struct Deleted {
  catalog::ScanRecord record;
  std::int64_t unix_ms = 0;   // When it was deleted.
  bool own_clock = false;     // That is by a clock which had not been compared with the others.
  std::int64_t stamp_ms = 0;  // Of the commit record that deleted it, or last moved it.

  // The number by which it is listed and brought back. A description for which its name had no number free is
  // stored with 0, so that no release counts on from it. It goes by one of nine digits, which lie above all
  // that are counted and below every version floor.
  [[nodiscard]] std::uint64_t number() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Deleted, record, unix_ms, own_clock, stamp_ms)

struct Numbered {
  VersionId id = 0;
  std::uint64_t version = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Numbered, id, version)

// The numbers that a scan, and the versions that it replaced, had under one name.
struct Tenure {
  std::string name;
  std::uint64_t after = 0;
  std::uint64_t last = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tenure, name, after, last)

// Appends to a list that keeps only its last `most` items.
template <class T>
void append_recent(std::vector<T>& list, T item, std::size_t most) {
  if (list.size() >= most) list.erase(list.begin());
  list.push_back(std::move(item));
}

// The most versions that a commit record lists as ended, and as departed.
inline constexpr std::size_t kMostEnded = 32;

// The state of a name, as kept both in the catalog and on nodes' disks.
struct CommitRecord {
  int format = kFormat;
  std::string name;
  // The time of the change, and always past the last one's, whatever the clocks say. The time matters only
  // against a stray commit record: one that reached a single node before the catalog forgot its change.
  std::int64_t stamp_ms = 0;
  std::uint64_t version = 0;                  // The last one given out.
  std::optional<catalog::ScanRecord> record;  // Absent in a tombstone.
  // The name's latest versions that were abandoned or deleted for good. It lets them be freed after the
  // catalog has lost the orders, or from a node that comes back with old disks.
  std::vector<VersionId> ended{};
  // The numbers of the last of those, with 0 for one that never committed. Earlier releases kept none.
  std::vector<std::uint64_t> ended_as{};
  // The stamp of the name's first commit, which tells its histories apart. Earlier releases kept none.
  std::int64_t origin_ms = 0;
  // The latest pairs of numbers between which the name had none. See `skip_to`.
  std::map<std::uint64_t, std::uint64_t> skips{};
  std::uint64_t serial = 0;          // Counts the commit record's changes. Releases before 0.5 counted none.
  std::vector<Deleted> deleted{};    // The oldest first, as in the next four.
  std::vector<Numbered> departed{};  // Versions that have gone to another name, with their last numbers here.
  std::vector<Numbered>
      renumbered{};  // Those that have had several numbers, with the ones that their ingests got.
  std::vector<std::uint64_t> edits{};           // The last few catalog::EditScan that took effect.
  std::vector<std::uint64_t> former_imports{};  // Hashes. See catalog::kImportId.
  std::vector<Tenure> former_names{};           // Of the latest scan, where deleted versions stayed behind.
  std::uint64_t vacant_after = 0;               // The name's last number before that scan came.
  std::string renaming_to{};                    // See rename.h.
  std::string renaming_from{};
  std::set<std::uint64_t> ended_lineages{};  // Those whose marks are yet to be erased.
  std::string sheet{};                       // Only under a name that is no scan's. See marks/book.h.

  // Rises whenever the name gets a version or loses it, and stays the same when extents move.
  [[nodiscard]] std::uint64_t state() const { return (2 * version) + (record ? 0 : 1); }
  [[nodiscard]] bool renaming() const { return !renaming_to.empty() || !renaming_from.empty(); }
  [[nodiscard]] bool is_current(VersionId id) const { return record && record->id() == id; }
  [[nodiscard]] bool has_departed(VersionId id) const;
  // The newest record, current or deleted, of the extents with that id, or null. A correction shares its
  // extents with the version before, and only the newest record follows their moves.
  [[nodiscard]] const catalog::ScanRecord* stored(VersionId id) const;
  // All such records.
  [[nodiscard]] std::vector<const catalog::ScanRecord*> stored() const;

  // Whether any of its versions, current or deleted, is of that lineage.
  [[nodiscard]] bool continues(std::uint64_t lineage) const;

  // Call it before an ingest or a rename brings a scan. One that replaces none owes nothing to earlier ones.
  void admit();
  // Passes over the numbers up to `floor`. Call it after the commit record has got its new stamp.
  void skip_to(std::uint64_t floor);
  // The same, and gives out the next number.
  void advance(std::uint64_t floor);
  [[nodiscard]] bool skipped(std::uint64_t number) const;
  void end(VersionId id, std::uint64_t number);
  // The last number of a version that is neither current nor pending, or 0 if it was never committed.
  // Absent if that is no longer known.
  [[nodiscard]] std::optional<std::uint64_t> number_of(VersionId id) const;
  // Whether this shows the very version of `other` as replaced, removed or renamed, whatever their stamps
  // are.
  [[nodiscard]] bool ends(const CommitRecord& other) const {
    if (!other.record) return false;
    const VersionId id = other.record->id();
    return is_current(id) ? version > other.version : number_of(id) >= other.version;
  }
  [[nodiscard]] Rank rank() const {
    return {stamp_ms, version, !record, record ? record->layout_epoch : 0, serial};
  }
};
void to_json(Json& out, const CommitRecord& commit);
void from_json(const Json& in, CommitRecord& commit);

// The names of sheets of marks start with this. No scan's name can, and they sort before every scan's.
inline constexpr char kSheetSign = '\x1f';

// Stands for a name in the names of files.
inline std::uint64_t name_hash(const std::string& name) { return catalog::version_id(name, 0); }

// As in ScanEntry, for a deleted version.
struct Whereabouts {
  std::optional<catalog::Layout> target;
  NodeSet strays;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Whereabouts, target, strays)

// The parts of a ScanEntry that describe one version, be it current or deleted.
struct StoredVersion {
  catalog::ScanRecord* record = nullptr;
  std::optional<catalog::Layout>* target = nullptr;
  NodeSet* strays = nullptr;

  explicit operator bool() const { return record != nullptr; }
  // Every node that may hold its extents.
  [[nodiscard]] NodeSet nodes() const;
};

struct ScanEntry {
  CommitRecord commit;
  bool replicated =
      false;  // The commit record is synced on `replicas`. Nothing is shown or freed before then.
  NodeSet replicas;
  std::optional<catalog::Layout> target;  // An announced move.
  NodeSet strays;                         // Nodes that may hold copies which the layout does not need.
  std::uint64_t rebalance = 0;            // The version that an operator wants moved to a fresh layout.
  std::map<VersionId, Whereabouts> whereabouts{};  // Of the deleted versions. Empty ones may be absent.
  // Until it is replicated, the state that it was made to follow. Earlier releases kept none.
  std::optional<Rank> follows{};

  [[nodiscard]] bool wants_rebalance() const {
    return commit.record && commit.record->info.version == rebalance;
  }
  // Empty unless the commit record stores that version. It lasts until the commit record's versions change.
  StoredVersion stored(VersionId id);
};
void to_json(Json& out, const ScanEntry& entry);
void from_json(const Json& in, ScanEntry& entry);

struct Pending {
  std::string name;
  std::uint64_t nonce = 0;
  bool replace = false;
  NodeSet nodes;
  // When it began. If nodes were given up since, it may have committed in a change that only they know of.
  std::uint64_t version_floor = 0;
  bool mends = false;           // It is an admin's restore. See catalog::IngestPlan.
  std::uint64_t bytes = 0;      // Of its voxels.
  std::int64_t renewed_ms = 0;  // By the clock of the node that was asked.
  std::uint64_t base = 0;       // The name's CommitRecord::state when it began.
  bool bound = false;           // It commits only if that is still the name's state.
  std::string draft{};          // The key of its saved progress, if it has any. See names/drafts.h.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Pending, name, nonce, replace, nodes, version_floor, mends,
                                                bytes, renewed_ms, base, bound, draft)

// The order to free a version. Nothing else ever deletes one.
struct Garbage {
  VersionId id = 0;
  std::string name;           // Empty for data that an operator discarded.
  std::uint64_t version = 0;  // 0 if it was never committed.
  NodeSet nodes;              // Those that have not freed it yet.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Garbage, id, name, version, nodes)

// How a duty or a setting came by its stamp. See decisions.h.
struct Provenance {
  std::vector<std::int64_t> replaced_ms;  // The stamps of the last few values before it, the oldest first.
  bool own_clock = false;                 // The stamp is from a clock that was not compared with the others.

  // That of the next value, given this one's stamp.
  [[nodiscard]] Provenance next(std::int64_t stamp_ms, bool by_own_clock) const;
  // Whether the value with that stamp is, or may be, among those before it.
  [[nodiscard]] bool follows(std::int64_t stamp_ms) const;
  bool operator==(const Provenance&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Provenance, replaced_ms, own_clock)

// The last value that an operator gave a duty or a setting in this very catalog. Nodes keep no copy.
struct Decision {
  std::uint32_t value = 0;  // The setting, or the number of the Duty.
  std::int64_t stamp_ms = 0;
  bool own_clock = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Decision, value, stamp_ms, own_clock)

enum class Duty : std::uint8_t { unregistered, active, draining, forgotten };
NLOHMANN_JSON_SERIALIZE_ENUM(Duty, {{Duty::unregistered, "unregistered"},
                                    {Duty::active, "active"},
                                    {Duty::draining, "draining"},
                                    {Duty::forgotten, "forgotten"}})

struct Member {
  NodeId id = 0;
  std::string address;
  std::uint32_t rack = 0;
  Duty duty = Duty::unregistered;
  bool lost = false;          // Away for so long that its data is copied elsewhere.
  bool awaited = false;       // Lost, and it may hold a commit record that the serving nodes lack.
  std::uint32_t returns = 0;  // From being lost. It shows that an old catalog's `lost` is out of date.
  // When an operator last set the duty, and always past the time before, whatever the clocks say.
  std::int64_t duty_stamp_ms = 0;
  Provenance duty_provenance{};

  [[nodiscard]] bool serves() const { return duty <= Duty::active && !lost; }
  // Its silence could hide a commit record.
  [[nodiscard]] bool witnesses() const { return duty != Duty::forgotten && (!lost || awaited); }
  // Takes over `other`'s word on being lost, and on the duty, wherever that is the later.
  void catch_up(const Member& other) {
    if (other.returns > returns)
      std::tie(lost, awaited, returns) = std::tie(other.lost, other.awaited, other.returns);
    if (other.duty_stamp_ms <= duty_stamp_ms) return;
    std::tie(duty, duty_stamp_ms) = std::tie(other.duty, other.duty_stamp_ms);
    duty_provenance = other.duty_provenance;
  }
  void apply(const Decision& decision) {
    duty = static_cast<Duty>(decision.value);
    duty_provenance =
        duty_provenance.next(std::exchange(duty_stamp_ms, decision.stamp_ms), decision.own_clock);
  }
  bool operator==(const Member&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Member, id, address, rack, duty, lost, awaited, returns,
                                                duty_stamp_ms, duty_provenance)

// The secret from which patients' pseudonyms are made. See pseudonyms.h.
struct PseudonymKey {
  std::string secret;            // Empty until it is first needed.
  std::uint32_t generation = 0;  // How often an admin has replaced it.
  bool stored = false;           // Enough nodes have stored it, so it may be used.
  std::int64_t made_ms = 0;

  // Of two that were made apart, as after a second founding, the earlier has the more pseudonyms.
  [[nodiscard]] auto rank() const {
    return std::tuple(!secret.empty(), generation, stored, -made_ms, secret);
  }
  bool operator==(const PseudonymKey&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PseudonymKey, secret, generation, stored, made_ms)

// The nodes that an operator has announced work on. None of them is declared lost before its time.
struct Maintenance {
  std::int64_t stamp_ms = 0;  // Of the last change, and always past the one before.
  std::map<NodeId, std::int64_t> until_unix_ms{};

  [[nodiscard]] bool covers(NodeId node, std::int64_t unix_ms) const {
    const auto found = until_unix_ms.find(node);
    return found != until_unix_ms.end() && unix_ms < found->second;
  }
  bool operator==(const Maintenance&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Maintenance, stamp_ms, until_unix_ms)

struct Settings {
  std::uint32_t lost_after_s = 30;           // A node's silence before it is lost.
  std::uint32_t abandon_after_s = 30;        // An ingest's silence before it is abandoned.
  std::uint32_t grace_s = 60;                // How long unneeded copies stay readable.
  std::uint32_t keep_deleted_s = 24 * 3600;  // How long a deleted version can be brought back.
  std::uint32_t keep_drafts_s = 24 * 3600;   // In place of `abandon_after_s`, if it has saved its progress.
  std::uint32_t scrub_period_s = 7 * 24 * 3600;  // The longest between two starts of a node's scrub.
  std::uint32_t copies = 2;                      // Of each extent: 2 or 3.
  // Orders two accounts of a setting that has no `changed_ms`. It is 0 until the cluster is founded, and on a
  // node that does not remember that.
  std::int64_t stamp_ms = 0;
  // When an operator last set each, by name. They are ordered one by one, so that a change which is made
  // beside old values does not pass those off as new.
  std::map<std::string, std::int64_t> changed_ms{};
  std::map<std::string, Provenance> provenance{};
  // New versions get numbers above this, since nodes that were given up may have known of any below it.
  std::uint64_t version_floor = 0;
  PseudonymKey pseudonym_key{};
  Quorums quorums{};
  FormatLevels formats{};
  Maintenance maintenance{};

  // Those that users see and set.
  [[nodiscard]] Json shown() const;
  [[nodiscard]] std::int64_t last_change_ms() const;
  // Takes over whatever `other` has that is later, and returns whether there was any.
  bool catch_up(const Settings& other);
  // The same for these two alone.
  void adopt(const Quorums& other_quorums, const FormatLevels& other_formats);
  void apply(const std::string& name, const Decision& decision);
  bool operator==(const Settings&) const = default;
};
void to_json(Json& out, const Settings& settings);
void from_json(const Json& in, Settings& settings);

// The version floor rises by at least this, which is far more than any name's versions.
inline constexpr std::uint64_t kLeastSkip = 1'000'000;

// Whether a floor lies between two numbers of a name. The nodes that knew of the lower were then given up.
inline bool floor_between(std::uint64_t lower, std::uint64_t higher) {
  return higher > lower + (kLeastSkip / 2);
}

// The settings' stamp in a new cluster, and in what an earlier release stored. The controller raises the
// latter, and an unstamped duty, to the third, so that a backup from before the upgrade loses to them.
inline constexpr std::int64_t kFounded = 1;
inline constexpr std::int64_t kUnstamped = 2;
inline constexpr std::int64_t kAdopted = 3;

// Absent until a new or emptied catalog has been compared with the commit records.
struct Meta {
  int format = kCatalogFormat;
  bool behind = false;  // A commit record is newer than the catalog.
  Settings settings;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Meta, format, behind, settings)

// The controller's sign of life. Earlier releases wrote a bare id and cannot read this, so none of them takes
// over from this one.
struct Pulse {
  NodeId node = kAnyNode;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pulse, node)

// A run of each of the catalog's members during which it was seen to have forgotten nothing. No member can be
// put back from a copy while it runs, so that still holds as long as every quorum includes one of these.
using Runs = std::map<NodeId, std::uint64_t>;

namespace key {

inline constexpr const char* kMeta = "meta";
inline constexpr const char* kController = "controller";
inline constexpr const char* kMembership = "membership";  // Rewritten with each change of a node's duty.
inline constexpr const char* kPulse = "pulse";
inline constexpr const char* kRuns = "runs";
inline constexpr const char* kScans = "scan/";
inline constexpr const char* kPending = "pending/";
inline constexpr const char* kGarbage = "garbage/";
inline constexpr const char* kMembers = "member/";
inline constexpr const char* kDecisions = "decision/";
inline constexpr const char* kChanges = "change/";

inline std::string scan(const std::string& name) { return kScans + name; }
inline std::string pending(VersionId id) { return fmt::format("{}{:016x}", kPending, id); }
inline std::string garbage(VersionId id) { return fmt::format("{}{:016x}", kGarbage, id); }
inline std::string member(NodeId id) { return fmt::format("{}{:010}", kMembers, id); }

inline std::string decision(const std::string& setting) { return kDecisions + setting; }
inline std::string decision(NodeId id) { return kDecisions + member(id); }
}  // namespace key
}  // namespace microtome::control
