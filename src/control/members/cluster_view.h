// What a node believes about the cluster. It needs no quorum and may be stale.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/files.h"
#include "control/catalog_state.h"
#include "control/kv/schema.h"
#include "control/members/clocks.h"
#include "store/store.h"
#include "wire/rpc.h"

namespace microtome::control {

// A version is striped over one group, so a slice's fan-out does not grow with the cluster.
inline constexpr NodeId kGroupNodes = 256;
inline NodeId group_of(NodeId node) { return node / kGroupNodes; }

// The first so many nodes in a name's order keep its commit record under any Quorums, if they are up.
inline constexpr std::size_t kMetadataReplicas = 3;
// No node further down a name's order stands in for a metadata replica. A reader asks them all, unless
// it can show that the catalog has run on.
inline constexpr std::size_t kAllWitnesses = 16;
// It always asks these. One that is draining or believed down may be offered the commit record too.
inline constexpr std::size_t kNearWitnesses = 2 * kMetadataReplicas;

// In a node's folder, once the node has run.
inline constexpr const char* kRosterFile = "roster.json";

// The controller's word, repeated in each heartbeat.
struct Heartbeat {
  NodeId controller = kAnyNode;
  NodeSet down;
  CatalogState catalog = CatalogState::unknown;
  NodeSet settled{};  // Newcomers that have been given the commit records which they should keep.
  Runs runs{};
  NodeSet read_only{};                      // Nodes that are up, and can store no commit record.
  std::uint64_t round = 0;                  // Tells it from other heartbeats.
  std::optional<ClockComparison> clocks{};  // Of the heartbeat before.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Heartbeat, controller, down, catalog, settled, runs,
                                                read_only, round, clocks)

struct ClusterView {
  std::map<NodeId, Member> members;
  Settings settings;
  std::uint64_t digest = 0;  // Of the two above.

  // All that are not forgotten.
  [[nodiscard]] NodeSet nodes() const;
  [[nodiscard]] wire::Peer peer(NodeId node) const;
  [[nodiscard]] bool forgotten(NodeId node) const;
  [[nodiscard]] catalog::Roster roster() const;
  // The first `count` eligible nodes in an order that the name picks. Racks take turns in it.
  [[nodiscard]] std::vector<NodeId> first_for(const std::string& name, std::size_t count,
                                              const std::function<bool(const Member&)>& eligible) const;
  // The first `count` serving nodes outside `skip`, in that order.
  [[nodiscard]] std::vector<NodeId> replicas(const std::string& name, std::size_t count,
                                             const NodeSet& skip = {}) const;
  // The same order, with the lost nodes that are still awaited in their places, and draining nodes last.
  [[nodiscard]] std::vector<NodeId> witnesses(const std::string& name, std::size_t count) const;
  // The registered nodes whose silence could hide a commit record.
  [[nodiscard]] NodeSet witnesses() const;
  // Those of them that are not lost.
  [[nodiscard]] NodeSet present() const;
  // Whether the other nodes are sure to have every acknowledged commit record, even if one has lost its
  // disks.
  [[nodiscard]] bool tolerates(const NodeSet& silent) const {
    return settings.quorums.read.tolerates(silent);
  }
};

// The view is remembered both in the node's folder and on its data disks. So a machine that keeps either one
// does not take the nodes in its configuration for the whole cluster.
//
// Thread-safe. Only the constructor and `save` touch the disks.
class SharedView {
 public:
  // `known` adds to the nodes that are remembered, and `sure` overrides their addresses too. `dir` may be
  // empty, and `store` null. See AgentOptions for `has_catalog`.
  SharedView(const Path& dir, const catalog::Roster& known, const catalog::Roster& sure = {},
             store::Store* store = nullptr, bool has_catalog = false);

  [[nodiscard]] std::shared_ptr<const ClusterView> get() const;
  // Members that are not mentioned stay, since the catalog may have lost them. So do later settings.
  void merge(const std::vector<Member>& members, const std::optional<Settings>& settings = std::nullopt);
  // Takes in only what it has no word of or what is provably later, since another node's word may be the
  // older.
  void merge_unknown(const std::vector<Member>& members);
  // Takes in the `settings` of a node's reply or roster, if it has later ones.
  void learn_settings(const Json& account);
  // See Settings::adopt.
  void adopt(const Quorums& quorums, const FormatLevels& formats = {});
  // Takes in the catalog's settings. A catalog may be as old as the folder that holds it, so only one that is
  // `proven` shows that the cluster is founded.
  void heed_catalog(Settings settings, bool proven);
  // This node's folder has outlived its disks, and no node or operator has borne it out. The node is then no
  // witness, since any number of others may have joined and kept commit records since the folder was copied.
  [[nodiscard]] bool in_doubt() const { return doubted_ && get()->settings.stamp_ms == 0; }
  // Writes the view down if it or the disks have changed. A disk that has returned is read first.
  Result<> save();

  void hear(Heartbeat heartbeat, Time now);
  [[nodiscard]] Heartbeat last_heartbeat() const;
  [[nodiscard]] std::optional<Time> last_heard() const;
  // When a controller last began to say that the catalog is proven.
  [[nodiscard]] std::optional<Time> verified_at() const;
  AgreedClock& clock() { return clock_; }

 private:
  // Takes in what the folder and the disks remember.
  void recall();

  const Path file_;
  store::Store* const store_;
  const bool has_catalog_;
  std::mutex save_mutex_;  // Guards the next three.
  std::shared_ptr<const ClusterView> saved_;
  std::uint64_t serial_ = 0;      // Of the newest copy.
  std::uint64_t loss_stamp_ = 0;  // When the disks were last read.
  std::atomic<bool> doubted_ = false;
  AgreedClock clock_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterView> view_;
  Heartbeat heartbeat_;
  std::optional<Time> last_heard_;
  std::optional<Time> verified_at_;
};

// The members and settings, as they are sent and remembered.
Json describe(const ClusterView& view);

}  // namespace microtome::control
