// Where the good copies of one version's extents really are, and what follows from that. Pure logic.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "catalog/fill.h"
#include "control/kv/schema.h"

namespace microtome::control {

// How what a node has of a version differs from its share under a layout.
struct Holding {
  catalog::ExtentList lacks;
  catalog::ExtentList spares;   // Good copies outside its share. Clients search for them as a last resort.
  catalog::ExtentList at_risk;  // Those of `lacks` that it still serves, and such spares. See store::Held.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Holding, lacks, spares, at_risk)

// The extents to copy, by the node that takes them and then by source. See catalog::Pull.
using Pulls = std::map<NodeId, std::map<NodeId, catalog::ExtentList>>;

using ExtentCounts = std::map<NodeId, std::uint64_t>;
ExtentCounts count_by_taker(const Pulls& pulls);

// The extents of a version that lack a copy on a holder that answers.
struct Condition {
  std::uint64_t two_copies = 0;  // Of three.
  std::uint64_t one_copy = 0;
  std::uint64_t unreachable = 0;  // No holder offers one. There is a spare, or a silent node may have one.
  std::uint64_t lost = 0;         // No member of the cluster is known or expected to have one.
  bool damaged = false;           // An extent is lost, or only a lost node may have it.
  NodeSet needed;                 // The nodes that have, or may have, the only copies of extents.
};

// Its size and its work follow the extents that lack a copy, have a spare or move. Not thread-safe.
class Copies {
 public:
  using RackOf = std::function<std::uint32_t(NodeId)>;

  struct Overview {
    NodeSet answered;
    NodeSet lacking;         // Some of their shares.
    std::uint64_t lost = 0;  // Extents of which no node that answered has a copy.
  };
  // What a layout asks of its nodes.
  struct Demand {
    ExtentCounts extents;  // That they lack and can get.
    NodeSet gainers;       // The nodes that it gives an extent outside their present share.
    ExtentCounts urgent;   // Of `extents`. See `most_urgent`.
    ExtentCounts freed;    // The extents of their present shares that it takes from them.
  };
  struct DiskCount {
    std::size_t lacked = 0;
    std::size_t kept = 0;
  };
  using DiskCounts = std::map<std::uint32_t, std::vector<DiskCount>>;  // By the salt of the store's hash.
  // What would follow from a switch to another layout now.
  struct Switch {
    // Those of the `unfound` extents that clients on the other side of a split may be reading: a holder is
    // among the nodes that `cut_off` gives, if it has to be asked. 0 if the switch would bring back an extent
    // that no client can reach. If it would bring back one whose holders are both silent, only other such
    // extents count.
    [[nodiscard]] std::size_t hidden(const std::function<NodeSet()>& cut_off) const;

    NodeSet answered;
    std::size_t weakened = 0;  // The extents that would have fewer copies on their holders, and not all.
    NodeSet strays;
    std::map<NodeSet, std::size_t> unfound;  // By their holders, the extents with a silent one and no copy.
    std::set<NodeSet> only_spared;           // The holders of the extents whose only copies are spares.
  };

  // `found` has an entry for each node that answered. Extents outside `first` to `end` count as whole, and
  // `found` must list none of them.
  Copies(const catalog::Placed& version, const std::map<NodeId, Holding>& found, ExtentId first = 0,
         ExtentId end = ~ExtentId{0});

  [[nodiscard]] const NodeSet& answered() const { return answered_; }
  [[nodiscard]] bool lacks_some(NodeId node) const { return lacking_.contains(node); }
  [[nodiscard]] Overview overview() const { return {answered_, lacking_, condition().lost}; }

  // For each copy that `target` gives to one of the `takers` and that it lacks, a source that has not been
  // `tried` for it: the holders first, and then each node with a spare.
  [[nodiscard]] Pulls pulls(const catalog::Layout& target, const NodeSet& takers,
                            std::span<const Pulls> tried = {}) const;
  // The part of `pulls` that is for extents with fewer than two copies anywhere that are not at risk.
  [[nodiscard]] Pulls most_urgent(const Pulls& pulls) const;
  // A second copy of each extent that has only one, as far as the nodes have `room`, which counts extents. A
  // node in another rack is preferred, and then a holder under `target`. The room that is left brings other
  // spares of a silent holder's extents to their holders under `target`, so that they can be freed where they
  // are.
  [[nodiscard]] Pulls spares_for_last_copies(const catalog::Layout& target,
                                             std::map<NodeId, std::uint64_t> room,
                                             const RackOf& rack_of) const;
  [[nodiscard]] Demand demand(const catalog::Layout& target) const;
  // Of the node's share, on each of so many disks.
  [[nodiscard]] DiskCounts disk_counts(NodeId node, std::uint32_t disks) const;
  // The nodes with a copy that is not at risk.
  [[nodiscard]] std::vector<NodeId> sound_copies(ExtentId extent) const;
  // The nodes that have a copy of any of these extents.
  [[nodiscard]] NodeSet sources_of(const Pulls::mapped_type& wanted) const;
  // A silent holder is taken to have its share, unless it is among the `gone`.
  [[nodiscard]] Switch switch_to(const catalog::Layout& target, const NodeSet& gone) const;
  // The nodes that have a copy which `target` does not give them.
  [[nodiscard]] NodeSet strays_of(const catalog::Layout& target) const;
  // The extents that a holder has not confirmed.
  [[nodiscard]] catalog::ExtentList unconfirmed() const;
  // Those of which the last of `nodes` must keep its spare. It need not if the
  // holders and the nodes before it have as many sound copies as the layout wants, unless the spare is in a
  // rack that those lack. So, whichever of the nodes free theirs, no copy and no rack that counts is lost.
  // An extent's heirs are its holders under `target`. They always keep it, so those among the `claimed` count
  // for every other node.
  [[nodiscard]] catalog::ExtentList still_needed(std::span<const NodeId> nodes, const catalog::Layout& target,
                                                 const NodeSet& claimed, const RackOf& rack_of) const;
  // The nodes that have a spare of one of the extents.
  [[nodiscard]] NodeSet with_spares_of(const catalog::ExtentList& extents) const;
  // Of the silent nodes, the `away` are expected back, and the `lost` have not been forgotten. The `diskless`
  // answer, but cannot read their disks. Any of the `strays` may have any extent.
  [[nodiscard]] Condition condition(const NodeSet& away = {}, const NodeSet& lost = {},
                                    const NodeSet& diskless = {}, const NodeSet& strays = {}) const;

 private:
  using Spare = std::pair<ExtentId, NodeId>;
  struct State {
    ExtentId extent = 0;
    std::uint8_t held = 0;    // Bit k is set if holder k has confirmed its copy.
    std::uint8_t served = 0;  // The same, and for the copies that are at risk.
  };
  struct Move {
    catalog::Layout target;
    std::shared_ptr<const catalog::Placement> placement;
    std::vector<ExtentId> extents;  // Those whose holders change.
  };

  [[nodiscard]] std::size_t weakened_by(const catalog::Layout& target, const NodeSet& gone) const;
  [[nodiscard]] State state_of(ExtentId extent) const;
  // Valid until it is called with another layout.
  [[nodiscard]] const Move& move_to(const catalog::Layout& target) const;
  void add_pull(Pulls& pulls, NodeId taker, ExtentId extent, std::span<const Pulls> tried) const;
  [[nodiscard]] std::span<const Spare> spares_of(ExtentId extent) const;
  [[nodiscard]] bool has(NodeId node, ExtentId extent) const;
  [[nodiscard]] bool serves(NodeId node, ExtentId extent) const;  // Be it from a copy that is at risk.

  VersionId id_;
  geometry::Shape shape_;
  Dealing dealing_;
  ExtentId first_;
  ExtentId end_;
  std::shared_ptr<const catalog::Placement> placement_;
  NodeSet answered_;
  NodeSet lacking_;
  std::uint8_t all_;           // The bits of all holders.
  std::vector<State> short_;   // By extent, those that a holder has not confirmed.
  std::vector<Spare> spares_;  // Sorted.
  std::set<Spare> spares_at_risk_;
  mutable Move last_move_;
  mutable std::size_t last_short_ = 0;  // Where the last searches ended.
  mutable std::size_t last_spare_ = 0;
};

}  // namespace microtome::control
