// Decides what the controller should do next. Pure logic over a Mirror.
#pragma once

#include "catalog/layout_changes.h"
#include "control/members/cluster_view.h"
#include "control/repair/mirror.h"

namespace microtome::control {

// Whether some move is neither running nor resting.
enum class Waiting : std::uint8_t { none, for_another_turn, for_a_first_turn };

inline constexpr double kShortOfCopies = 1;  // The least danger of a repair. See Planner::danger.

struct ControllerJob {
  enum class Kind : std::uint8_t {
    place,      // Move a version to its wanted layout, or refill the one it has.
    replicate,  // Sync a commit record on the nodes that should keep it.
    trim,       // Free the copies that a version's layout no longer needs.
    reclaim,    // Free a version.
    expire,     // End the deleted versions of a name whose time is up.
    make_room,  // End and free the oldest deleted versions on nodes that are nearly full.
    abandon,    // End an ingest that has gone silent.
    enrol,      // Write a member's row: it is lost, it is back, or the catalog forgot it.
  };
  Kind kind = Kind::place;
  std::string subject;  // A subject of the Mirror, or a catalog key.
  double danger = 0;

  Rank rank{};                      // For trim: the state whose grace period has passed.
  catalog::Revision revision = 0;   // For abandon and enrol: the row's, when this was decided.
  Member member{};                  // For enrol.
  std::uint64_t circumstances = 0;  // For place, see Stall. For trim, Mirror::findings.
  VersionId id = 0;                 // For place and trim. For expire, that of the last version to end.
  std::uint64_t version = 0;        // For expire: its number.
  std::vector<NodeId> nodes{};      // For place: the version's holders.
  std::uint32_t extents = 0;        // For place.
  bool viewed = false;              // For place: viewers are reading a version that has no copy to spare.
  std::function<Waiting()> others_wait = [] { return Waiting::none; };  // For place.

  // Viewers cannot get round a slow holder of a last copy, so their scans are repaired before any others.
  [[nodiscard]] double urgency() const {
    return viewed && danger >= kShortOfCopies ? danger * kGroupNodes : danger;
  }
  // Jobs with the same key never run at once.
  [[nodiscard]] std::string key() const { return kind <= Kind::trim ? key::scan(subject) : subject; }
};

inline std::uint32_t rack_in(const ClusterView& view, NodeId node) {
  const auto member = view.members.find(node);
  return member == view.members.end() ? 0 : member->second.rack;
}

// It is down and not expected back, so its copies are made again elsewhere.
bool is_gone(const Mirror& mirror, const ClusterView& view, NodeId node);

class Planner {
 public:
  // All that a version's next layout depends on, beside its layout and the cluster.
  struct Situation {
    bool repairs = false;              // One of its holders is gone.
    bool all_up = false;               // Its holders are.
    std::optional<NodeId> new_home{};  // The group in which an operator wants its cubes dealt again.
    std::vector<NodeId> refillable{};  // The nodes that can take back what they handed over.
    auto operator<=>(const Situation&) const = default;
  };
  // What a job has found out about the nodes.
  struct Limits {
    NodeSet avoided;                                     // These can take no more of the version.
    NodeSet unfit;                                       // Those of them that must leave its layout.
    std::map<NodeId, catalog::Layout::DiskSet> emptied;  // These hand the extents of those disks over.
    bool refills = false;                                // The above make up for copies that are missing.
    bool widens = false;       // Even a repair takes in other nodes, since its own lack room.
    catalog::Rations rations;  // These can take only a part of their share from the nodes that leave.
    catalog::Rations shed;     // These hand over so many lots of their own copies, to make room for others.
  };

  // The planner holds the mirror's lock, so it looks at no more subjects than this in one tick.
  static constexpr std::size_t kSubjectsPerTick = 16384;

  // Both must outlive it, unchanged except by `jobs`.
  Planner(Mirror& mirror, const ClusterView& view, Time now);

  // Also drops from the mirror's attention the names that need nothing until something changes.
  std::vector<ControllerJob> jobs();

  // The scan must have a layout.
  [[nodiscard]] Situation situation_of(const ScanState& scan) const;
  // The next layout for a version. A repair only makes up for the missing copies, so that no other change can
  // hold it up. Any other move drops the nodes that are draining, follows their racks and the number of
  // copies, and takes in the nodes of its group that have room. Once it is outgrown, it deals the cubes
  // again.
  [[nodiscard]] catalog::Layout wanted(const catalog::Layout& layout, const Situation& situation,
                                       const Limits& limits) const;

  // The commit records of enough of the nodes that are not lost have been compared with the
  // catalog. Nothing is freed or abandoned before then.
  [[nodiscard]] bool verified() const;
  // Whether the time is up for what a job would expire or abandon.
  [[nodiscard]] bool is_overdue(const ControllerJob& job) const;
  // The jobs that would expire the deleted versions which have extents on the nodes, the oldest first. Those
  // that are within their grace period are left out.
  [[nodiscard]] std::vector<ControllerJob> expendable_on(const NodeSet& nodes) const;
  // The jobs that would abandon the idle drafts which may have extents on the nodes, the longest idle first.
  [[nodiscard]] std::vector<ControllerJob> idle_drafts_on(const NodeSet& nodes) const;
  // The nodes that are up and short of room. One with a disk out of use may only seem so, and counts only if
  // no scan can be stored meanwhile.
  [[nodiscard]] NodeSet cramped() const;

  [[nodiscard]] const NodeSet& down() const { return down_; }

 private:
  // Returns whether the name still needs watching.
  bool plan_scan(const std::string& name, ScanState& scan, std::vector<ControllerJob>& jobs);
  void plan_members(std::vector<ControllerJob>& jobs) const;
  // The member as its row should be.
  [[nodiscard]] Member judged(Member member, bool may_lose) const;
  void plan_garbage(std::vector<ControllerJob>& jobs) const;
  void plan_expiry(std::vector<ControllerJob>& jobs) const;
  // Those of a name's deleted versions whose time is up.
  [[nodiscard]] std::span<const Deletion> overdue(std::span<const Deletion> deletions) const;
  [[nodiscard]] bool is_silent(const Aged<Pending>& pending) const;
  [[nodiscard]] bool needs_replicating(const std::string& name, const ScanState& scan) const;
  [[nodiscard]] double danger(const ScanState& scan) const;
  [[nodiscard]] bool needs_placing(const ScanState& scan);
  void plan_scans(std::vector<ControllerJob>& jobs);
  void note_backlogs();
  [[nodiscard]] bool all_up(const ScanState& scan) const;
  // Whether one of its holders is down and expected back.
  [[nodiscard]] bool awaits_holder(const ScanState& scan) const;
  [[nodiscard]] std::uint32_t rack_of(NodeId node) const { return rack_in(view_, node); }
  [[nodiscard]] bool is_gone(NodeId node) const { return control::is_gone(mirror_, view_, node); }
  [[nodiscard]] bool is_retiring(NodeId node) const;
  [[nodiscard]] bool has_proven_disks(NodeId id) const;
  [[nodiscard]] std::vector<catalog::Layout::Member> wanted_members(const catalog::Layout& layout,
                                                                    const Situation& situation,
                                                                    const Limits& limits,
                                                                    bool reshapes) const;
  static catalog::Layout stepped(catalog::Layout layout, const std::vector<catalog::Layout::Member>& members,
                                 std::size_t copies, const Limits& limits);
  void follow_racks(catalog::Layout& layout) const;
  [[nodiscard]] bool can_free(NodeId node) const { return mirror_.node(node).up || view_.forgotten(node); }
  [[nodiscard]] bool older(Time since, std::uint32_t seconds) const { return now_ - since >= 1s * seconds; }

  Mirror& mirror_;
  const ClusterView& view_;
  const Time now_;
  std::uint64_t outlook_;
  NodeSet down_;
  NodeSet returning_;       // Up, and not yet given data.
  NodeSet unable_to_keep_;  // Down or read-only, so no commit record can be sent to them.
  std::map<NodeId, std::vector<catalog::Layout::Member>> open_;  // By group: nodes that can take more data.
  std::map<std::pair<const catalog::Layout*, Situation>, bool> moves_;  // Whether `wanted` differs.
  bool verified_ = false;
};

}  // namespace microtome::control
