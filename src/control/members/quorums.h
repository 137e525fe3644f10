// How many nodes must store a commit record, and how many a reader may do without. No I/O and no clock.
//
// A reader is sure to meet the newest commit record if that record outlasts the reader's tolerance: outside
// any set of nodes that may be silent it has two copies, so that one more node may have lost its disks.
// journal/quorums-by-racks.md has the reasoning.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/json.h"
#include "base/types.h"

namespace microtome::control {

using NodeSet = std::set<NodeId>;

// From this many nodes up, a cluster does without any two.
inline constexpr std::size_t kNodesToTolerateTwo = 6;

// The sets of nodes that may be silent together. The default is the rule "all but one".
struct Tolerance {
  std::size_t nodes = 1;  // Any so many,
  std::set<NodeSet>
      racks{};  // or any part of one of these. Each is larger than `nodes`, and within no other.

  [[nodiscard]] bool tolerates(const NodeSet& silent) const;
  [[nodiscard]] bool outlasted_by(const NodeSet& copies) const;
  // The fewest copies that outlast it.
  [[nodiscard]] std::size_t copies() const { return nodes + 2; }
  bool operator==(const Tolerance&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tolerance, nodes, racks)

// What either tolerates, and what both do.
Tolerance operator|(const Tolerance& one, const Tolerance& other);
Tolerance operator&(const Tolerance& one, const Tolerance& other);

// The most that these nodes can tolerate, such that the rest can still store a commit record that outlasts
// it. `racks` has each node's rack, where 0 shares a rack with no other.
Tolerance tolerance_of(const std::map<NodeId, std::uint32_t>& racks);

// The cluster's rule. Every node stores it, and nodes pass the later of two on with each commit record.
struct Quorums {
  std::int64_t stamp_ms = 0;  // The time of the last change, and always past the one before.
  Tolerance read{};           // Every acknowledged commit record outlasts this.
  Tolerance write{};          // Every new one must outlast this, which includes `read`.

  [[nodiscard]] bool settled_at(const Tolerance& wanted) const { return read == wanted && write == wanted; }
  bool operator==(const Quorums&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Quorums, stamp_ms, read, write)

// How far the present rule has taken effect. Each stage includes those before it.
enum class Uptake : std::uint8_t {
  announced,
  stored,    // On enough nodes that every reader and writer meets one of them.
  complete,  // Since then, every name's commit record has been seen to outlast `write`.
};

// The next rule on the way to `wanted`, with the same stamp, or `now` if there is no safe step yet. Readers
// give up a tolerance before writers do, and gain one after them.
Quorums step_towards(const Quorums& now, const Tolerance& wanted, Uptake uptake);

}  // namespace microtome::control
