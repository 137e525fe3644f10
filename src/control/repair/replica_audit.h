// Keeps a Mirror up to date from the catalog and the nodes, and counts what is under-replicated.
#pragma once

#include <mutex>

#include "control/context.h"
#include "control/fair_mutex.h"
#include "control/repair/holdings.h"
#include "control/repair/mirror.h"

namespace microtome::control {

using LiveNodes = std::map<NodeId, Vitals>;

struct Tally {
  std::uint64_t scans = 0;
  std::uint64_t extents = 0;
  std::uint64_t under_replicated = 0;  // Extents: the sum of the next four. See Condition.
  std::uint64_t two_copies = 0;        // Where three are wanted.
  std::uint64_t one_copy = 0;
  std::uint64_t unreachable = 0;
  std::uint64_t lost = 0;
  std::vector<std::string> damaged_scans;
  std::vector<std::string> unreachable_scans;  // The others that have an unreachable extent.
  std::uint64_t unassessed_scans = 0;    // There was no time to see whether these belong in either list.
  std::uint64_t unassessed_extents = 0;  // What is left of them. The next tally goes on from there.
  std::uint64_t degraded_scans = 0;
  std::uint64_t moving_scans = 0;
  std::uint64_t pending_ingests = 0;
  std::uint64_t garbage_versions = 0;
  std::uint64_t deleted_versions = 0;
  std::set<std::uint32_t> racks_with_both_copies;  // Of some extents.
  std::uint64_t scans_in_two_racks = 0;            // With three copies, though there are three racks.
  NodeSet unaudited;                               // They count as down.
  NodeSet
      in_use;  // Nodes that a layout, a move, an ingest or a commit record names, or that have an only copy.
  std::map<NodeId, std::uint64_t> needed_by;  // The scans whose only copies a node has, or may have.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Tally, scans, extents, under_replicated, two_copies,
                                                scans_in_two_racks, one_copy, unreachable, lost,
                                                damaged_scans, unreachable_scans, unassessed_scans,
                                                unassessed_extents, degraded_scans, moving_scans,
                                                pending_ingests, garbage_versions, deleted_versions,
                                                racks_with_both_copies, unaudited, in_use, needed_by)

// The controller keeps one. Without a controller, `status` makes one for itself. Thread-safe.
class ReplicaAudit {
 public:
  using ScanVisitor = std::function<void(Mirror&, const std::string& subject, ScanState&)>;

  explicit ReplicaAudit(const Context& context) : context_(context) {}

  // Reads the whole catalog, which is already past `revision`. Older changes are not followed.
  Result<> load(catalog::Revision revision = 0);
  // For when the catalog is out of reach or unsound.
  Result<> load_commits(const NodeSet& nodes);
  // Applies what has changed since, and returns the entries under change/. A linearizable call leaves out
  // those that an earlier call has applied.
  Result<std::vector<catalog::Entry>> follow(Freshness freshness);

  catalog::Revision followed() {
    const std::scoped_lock lock(mutex_);
    return followed_;
  }

  // Asks each node, named in their layouts or not, about the scans that are new to it, or about all if its
  // loss stamp has changed. Returns the nodes that did not finish in time.
  NodeSet audit(const LiveNodes& live, Duration budget);
  // Audits, and then counts. It is defined in tally.cpp.
  Tally tally(const LiveNodes& live);

  // Runs `use` on the mirror, under its lock.
  template <class Use>
  auto with(Use use) {
    const std::scoped_lock lock(mutex_);
    return use(mirror_);
  }
  // Runs `visit` on every subject. It lets go of the lock now and then, so that a large catalog holds up no
  // heartbeat.
  void for_each_scan(const ScanVisitor& visit);
  // The same for the subjects in one of the mirror's sets.
  void for_each_in(std::set<std::string> Mirror::* subjects, const ScanVisitor& visit);
  SearchIndex::Snapshot search_index() {
    return with([](Mirror& mirror) { return mirror.search_index.snapshot(); });
  }

 private:
  struct Batch {
    std::uint64_t after = 0;  // The range of serials that it covers.
    std::uint64_t last = 0;
    std::vector<std::uint64_t> serials;
    AuditRequest request;
  };

  // Neighbouring entries. They are indexed in `index`, and not in the mirror's own.
  void take_in_scans(std::span<const catalog::Entry> entries, SearchIndex& index);
  // Absent once the node has been audited up to `goal`.
  std::optional<Batch> next_batch(NodeId node, std::uint64_t goal);
  void record(NodeId node, const Batch& batch, const AuditReply& reply);

  const Context& context_;
  FairMutex mutex_;
  Mirror mirror_;
  catalog::Revision followed_ = 0;
};

}  // namespace microtome::control
