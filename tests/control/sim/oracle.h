// The invariants. Each has a name, and is checked against what clients saw and what the disks really hold.
#pragma once

#include "sim/world.h"

namespace microtome::sim {

class Oracle final : public Witness {
 public:
  // What clients had been told of a name when an operation began.
  struct Floor {
    std::uint64_t version = 0;
    bool removed = false;
    auto operator<=>(const Floor&) const = default;
  };
  // A copy that a committed layout needs, and that is not on a running node.
  using Gap = std::tuple<VersionId, std::uint64_t /*layout epoch*/, NodeId, ExtentId, bool /*node runs*/>;

  explicit Oracle(World& world) : world_(world) { world.witness = this; }

  ~Oracle() override { world_.witness = &world_.nobody; }
  Oracle(const Oracle&) = delete;
  Oracle& operator=(const Oracle&) = delete;

  void wrote(const std::string& key, const std::string& value) override;
  void overwrote(const std::string& before, const std::string& after) override;
  void freed(NodeId node, VersionId id, ExtentId extent) override;

  Floor floor(const std::string& name) { return names_[name].floor; }
  // A client was shown `version`, or with none was told that there is no such scan.
  void saw(const std::string& name, Floor before, std::optional<std::uint64_t> version);
  void saw(const catalog::ScanRecord& record, Floor before);
  void committed(const catalog::ScanRecord& record, Floor before, bool replace);
  void removed(const std::string& name, Floor before);

  // Only commit records tell of abandoned ingests, and of numbers reserved under a name that never had a
  // scan. A test that destroys them all may not expect those back.
  void forget_abandonments() {
    for (auto& [text, name] : names_) name.replicated = name.changed;
  }

  [[nodiscard]] std::set<Gap> gaps() const;
  // What still differs from a cluster at rest on exactly these nodes, or nothing.
  [[nodiscard]] std::optional<std::string> unrest(const NodeSet& serving) const;
  // Versions on running nodes that belong to no scan.
  [[nodiscard]] std::size_t orphans() const;

  // Only the first is kept, since the rest may follow from it.
  void violate(const std::string& invariant, const std::string& detail);
  std::optional<std::string> violation;
  bool operator_discards = false;  // It has asked for unaccounted data to be freed.
  NodeSet damaged;                 // Nodes that have lost data since the cluster was last at rest.
  NodeSet given_up;  // Nodes that have been lost or forgotten since the cluster was last at rest.

 private:
  struct Name {
    Floor floor;
    std::map<std::uint64_t, std::pair<VersionId, std::string>>
        contents;                        // Id and digest by version, as shown.
    std::set<std::uint64_t> tombstones;  // Versions that the catalog ever held as removed.
    control::CommitRecord replicated;    // The newest that the catalog ever held as replicated.
    control::CommitRecord changed;       // The same, leaving out what `forget_abandonments` forgets.
  };

  [[nodiscard]] bool lacks_record(const catalog::ScanRecord& record, NodeId node) const;
  void check_replicated(const control::CommitRecord& before, const control::CommitRecord& after);
  void check_synced(const catalog::ScanRecord& record);
  [[nodiscard]] bool excused(NodeId node) const;
  [[nodiscard]] bool is_third_copy_of_full_node(NodeId node, VersionId id, ExtentId extent) const;
  void check_switch(const catalog::ScanRecord& before, const catalog::ScanRecord& after);

  World& world_;

  std::map<std::string, Name> names_;
  std::set<std::uint64_t> floors_;  // The numbers that versions have been made to skip to.
  std::set<VersionId> replacers_;   // Those whose commit took the place of a live version.
  std::set<VersionId> settled_;     // Those whose pending record a commit or an abandonment has erased.
  std::set<std::pair<VersionId, std::uint64_t /*layout epoch*/>> switches_;
  std::set<VersionId> named_;      // Those that a replicated entry has stored, and none has ended.
  std::set<VersionId> condemned_;  // Those that an order to free was ever written for.
};

}  // namespace microtome::sim
