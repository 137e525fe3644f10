// Compares what the nodes hold with what the catalog says.
//
// That the catalog does not know a version is never a reason to free it. Such a version is put back from its
// record, or freed because its name's commit record lists it as ended, or else only reported.
#pragma once

#include "control/recovery/rivals.h"
#include "control/repair/replica_audit.h"

namespace microtome::control {

// Finds the unaccounted versions from the catalog itself, and names any rivals among them. With `discard`,
// which is an operator's word, it orders them freed. It then fails, and orders nothing, unless every node
// that is not forgotten answers with every disk.
Result<Unaccounted> find_unaccounted(const Context& context, bool discard);

// The controller's part. It sends the holders their records, and looks at a node when that has restarted,
// lost data or regained room, and about every ten minutes. One thread calls `step`.
class OrphanScan {
 public:
  OrphanScan(const Context& context, ReplicaAudit& audit, const Row<NodeId>& term)
      : context_(context), audit_(audit), fenced_(Change().require(term_guard(term))) {}

  // Returns how long to wait before the next step.
  Duration step();
  // For `status`. Thread-safe.
  Json unaccounted();
  Json unfreeable();  // The same for read-only disks, where a discard would free nothing.

 private:
  using ByNode = std::map<NodeId, std::vector<VersionId>>;
  struct Visit {
    std::uint64_t loss_stamp = 0;
    Time next;
    bool full = false;  // It had no disk with room.
    bool listed =
        false;  // Until then its records may tell of a lost change, so none is sent to replace them.
  };
  struct Findings {
    std::optional<VersionId> ahead;  // A version whose record is newer than the catalog.
    std::map<VersionId, Garbage> ended;
    // Records that may tell of a change which the catalog has lost, each with a node that has it.
    std::map<std::pair<VersionId, Rank>, NodeId> further_on;
    std::map<VersionId, std::array<std::string, 2>> twins;  // Versions that two names store.
    ByNode unaccounted;
    ByNode unfreeable;
    std::set<VersionId> recorded;  // Those of them that have a record, and so may be rivals.
  };
  using Held = std::map<NodeId, std::vector<HeldVersion>>;

  Json describe(const ByNode& found);
  Result<> send_records();
  void judge_suspects();
  LiveNodes due();
  Result<> visit(const LiveNodes& nodes);
  Findings compare(const Mirror& mirror, const Held& held);
  void find_missing_removals(const Mirror& mirror, const Held& held);
  Result<> order_freed(const Garbage& ended);
  Result<> replay(VersionId id, NodeId node);

  const Context& context_;
  ReplicaAudit& audit_;
  const Change fenced_;  // The mirror misses changes once the term is over.
  std::map<NodeId, Visit> visits_;
  std::optional<std::uint64_t> last_serial_;  // The scans up to this one have been queued or visited.
  std::set<std::string> unsent_;              // Names whose holders may lack their record.
  std::set<VersionId> suspects_;              // Unaccounted, with a record, and not in `judged_`.
  std::set<VersionId> judged_;
  Time next_judgement_;
  std::mutex mutex_;
  ByNode unaccounted_;  // Under `mutex_`, as is the next.
  ByNode unfreeable_;
};

}  // namespace microtome::control
