// A compact copy of the catalog, with what is known of the nodes. It only tells the controller what to look
// at: each job reads the catalog afresh. Plain data, with no locks, clock or I/O.
#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "control/kv/table.h"
#include "control/members/vitals.h"
#include "control/names/search_index.h"
#include "control/repair/census.h"

namespace microtome::control {

// Repair has done what it can for a version, and looks again only when its circumstances change or time is
// up.
struct Stall {
  std::uint64_t circumstances = 0;
  Time until;
  std::string reason;  // Empty if nothing is wrong, as when a move waits for room that is about to be freed.
  bool no_room = false;
};

// The mirror files a name and its current version under the name, and the extents of a deleted version under
// NAME/ID. Either is a subject.
inline std::string name_in(const std::string& subject) { return subject.substr(0, subject.find('/')); }
inline std::string deleted_subject(const std::string& name, VersionId id) {
  return fmt::format("{}/{:016x}", name, id);
}

// One of CommitRecord::deleted.
struct Deletion {
  VersionId id = 0;
  std::uint64_t version = 0;
  // When the mirror first saw it. Mirror::date_deletions moves that back, once, by `unix_ms`. From then on
  // only the monotonic clock counts, so a clock that is set ahead ends no undo.
  Time since;
  std::optional<std::int64_t> unix_ms;
};

struct ScanState {
  [[nodiscard]] catalog::Placed version() const { return {id, shape, *layout}; }
  // Whether the audits show more missing than the copies of each lost extent, or a copy that is news.
  [[nodiscard]] bool may_be_mended() const;

  Rank rank;
  std::int64_t marks_noted_ms = 0;  // A holder's record from before this stamp may lack `has_marks`.
  std::optional<std::int64_t>
      deleted_stamp_ms;      // See Deleted::stamp_ms. If it is set, the next four are unused.
  bool replicated = false;   // And no rename is under way.
  bool commit_lost = false;  // One of the metadata replicas lacks the commit record.
  std::vector<NodeId> replicas;
  std::vector<VersionId> ended;  // See CommitRecord.

  std::shared_ptr<const catalog::Layout> layout;  // Null for a tombstone. Equal layouts are shared.
  VersionId id = 0;
  geometry::Shape shape;
  std::uint32_t extents = 0;
  std::vector<NodeId> holders;                    // See Placement::nodes.
  std::shared_ptr<const catalog::Layout> target;  // Null unless a move is announced.
  bool rebalance = false;
  bool rebalance_refused = false;  // Since it was asked for, it has once found no room.
  NodeSet sheds_from;              // Another version's repair has asked it to make room on these nodes.
  std::vector<NodeId> strays;
  Time placed;                              // When the layout or the move last changed.
  Time viewed_until;                        // See Vitals::viewed.
  std::uint64_t serial = 0;                 // Its place in the order of audits.
  std::map<NodeId, std::uint32_t> missing;  // Extents that a node lacked at its last audit.
  std::map<NodeId, std::uint32_t> spares;   // Those that it had outside its share.
  std::uint64_t lost_extents = 0;  // Of which repair last found no copy, once it had made all the others.
  std::optional<Stall> stall;
  std::shared_ptr<CensusNotes> notes;  // That a turn of repair has left for the next.
  std::uint64_t trimmed =
      0;  // The findings when it was last trimmed. A disk that is read-only keeps its spares.
  Condition condition;
  std::uint64_t assessed = 0;  // A digest of the audits and the silent nodes that `condition` follows from.
  ExtentId assessed_end = 0;   // `condition` covers the extents before this one.
};

struct NodeState {
  enum class Call : std::uint8_t { survey, fill, fetch };

  // Whether it can be given extents to store.
  [[nodiscard]] bool takes(Time now) const { return up && vitals.writable && now >= passed_over_until; }
  // Gives it none for a while, and for longer each time that it soon fails again. False if that was so
  // already.
  bool pass_over(Time now);
  // Those that have ended no longer count towards its being lost.
  void excuse_absences() {
    earlier_absence = {};
    flaps = false;
  }
  // Its time down, less its time up since then. So a node that is mostly away is lost in the end.
  [[nodiscard]] Duration absence(Time now) const;
  // `lost_after` bounds the absence that is remembered.
  void set_up(bool is_up, Time now, Duration lost_after);

  Time passed_over_until;
  Duration passed_over_for{};
  bool suspected = false;  // It was passed over for what may be the fault of its sources.
  std::map<Call, Time> failing_since;
  std::uint64_t booked_bytes = 0;  // See Booking.
  bool up = false;
  bool in_maintenance = false;
  std::optional<Time> since;   // When `up` last changed. Absent before the first heartbeat.
  Duration earlier_absence{};  // As of `since`.
  bool flaps = false;  // It was lost by several absences together, and gets no data until they have faded.
  // It has lacked many extents at once, and still lacks some. Its cell then takes them over.
  bool backlog = false;
  std::optional<Time> backlog_seen;
  Vitals vitals;
  std::uint64_t audit_stamp = 0;
  std::uint64_t audited = 0;                  // Under that loss stamp, every scan up to this serial.
  std::uint64_t audit_cursor = 0;             // How far the present pass has got, under any stamp.
  bool settled = false;                       // A newcomer, and no commit record is waiting to be moved.
  std::optional<std::uint64_t> survey_stamp;  // The loss stamp under which its commit records were compared.
};

template <class T>
struct Aged {
  Row<T> row;
  Time since;
};

// A draft that no client is working on. It holds up no drain, and gives way when its nodes fill.
inline bool is_idle_draft(const Aged<Pending>& pending, const Settings& settings, Time now) {
  return !pending.row.value.draft.empty() && now - pending.since >= 1s * settings.abandon_after_s;
}

// The planner's way through Mirror::attention. It takes several ticks if that is long.
struct PlanningPass {
  std::string next;              // The subject at which it goes on. Empty at its start.
  std::set<std::string> urgent;  // Those with the most urgent jobs so far. Every tick plans them.
  bool replicated = true;        // It has met no commit record that must be replicated, in one outlook.
  std::map<NodeId, std::uint64_t> lacked;  // The extents so far that each node is waiting for.
};

// Sums over all subjects, which follow each change, so that `status` need not visit those that are whole.
// No map has an entry of 0.
struct Totals {
  // Adds the subject with a `sign` of 1, and takes it out with -1.
  void count(const ScanState& scan, int sign);

  std::int64_t scans = 0;
  std::int64_t deleted_versions = 0;
  std::int64_t extents = 0;  // Of the scans.
  // These give the number of subjects that have each.
  std::map<std::shared_ptr<const catalog::Layout>, std::int64_t> layouts;
  std::map<std::shared_ptr<const catalog::Layout>, std::int64_t> targets;
  std::map<NodeId, std::int64_t> holders;
  std::map<NodeId, std::int64_t> replicas;
};

struct Mirror {
  // Takes in one key of the catalog. An empty value is a deletion.
  Result<> apply(const catalog::Entry& entry, Time now);
  void apply_scan(const ScanEntry& entry, Time now);
  // The same, but for the search index. `placement` is that of the current version, if the caller has it.
  void apply_unindexed(const ScanEntry& entry, Time now, const catalog::Placement* placement);
  // Queues the version for an audit on all of its nodes, and has their records brought up to date.
  void reaudit(const std::string& subject);
  // A blank state if the subject has gone, as a deleted version does.
  ScanState& scan(const std::string& subject);
  ScanState& scan(const catalog::ScanRecord& record);
  // `agreed_ms` is the time by most nodes' clocks.
  void date_deletions(std::int64_t agreed_ms, Time now);
  // Notes the catalog's epoch. In a new one the commit records must be compared again.
  void enter(std::uint64_t catalog_epoch);

  [[nodiscard]] bool sound() const {
    return meta.exists() && meta.value.format <= kCatalogFormat && !meta.value.behind;
  }
  [[nodiscard]] const NodeState& node(NodeId id) const;
  // That of the name with this `name_hash`, or the lowest if there is none.
  [[nodiscard]] Rank rank_of(std::uint64_t hash) const;
  // The subjects that store the version, in rising order. Two are twins, which must be parted.
  [[nodiscard]] std::vector<std::string> storing(VersionId id) const;
  // The last of those, or else the first name that lists the version as ended.
  [[nodiscard]] std::optional<std::string> subject_of(VersionId id) const;
  // Changes with what the audits have found of the scan.
  [[nodiscard]] std::uint64_t findings(const ScanState& scan) const;

  Row<Meta> meta;
  std::uint64_t epoch = 0;  // See Kv::epoch.
  bool proven = false;      // In this epoch, the catalog is known to have forgotten nothing.
  Runs recorded_runs;       // As this controller last wrote them.
  std::map<NodeId, Row<Member>> members;
  std::map<std::string, Row<Decision>> decisions;          // By key.
  std::map<std::string, ScanState> scans;                  // By subject.
  ScanState blank;                                         // What `scan` returns for a subject that has gone.
  std::map<std::string, std::vector<Deletion>> deletions;  // By name, for those that have any.
  std::map<std::string, Aged<Pending>> pending;            // By key, aged from the last renewal.
  std::map<std::string, Aged<Garbage>> garbage;            // By key, aged from first sight.
  std::map<NodeId, NodeState> nodes;
  // These follow `scans`, and spare a pass over it.
  Totals totals;
  std::set<std::string> incomplete;  // Every subject with extents `missing`, and some that had them.
  SearchIndex search_index;
  std::unordered_map<std::uint64_t, Rank> ranks_by_hash;
  std::unordered_multimap<VersionId, std::string> stored_by;
  std::unordered_multimap<VersionId, std::string> ended_by;
  std::set<VersionId> twins;
  std::map<std::uint64_t, std::string> by_serial;
  std::uint64_t last_serial = 0;
  std::set<std::string> attention;  // The names that may need work. The rest cost nothing on a tick.
  std::uint64_t outlook = 0;        // A digest of the nodes' states when every name last got attention.
  PlanningPass pass;
  std::vector<std::weak_ptr<const catalog::Layout>> layouts;
};

bool names_node(const catalog::Layout& layout, NodeId node);

}  // namespace microtome::control
