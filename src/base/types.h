// The identifiers and units that every module shares.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <limits>

namespace microtome {

using NodeId = std::uint32_t;     // Counts from 0.
using VersionId = std::uint64_t;  // Names one ingest's immutable extents.
using ExtentId = std::uint32_t;   // Numbers a version's extents, through all of its levels.

inline constexpr NodeId kAnyNode = std::numeric_limits<NodeId>::max();

// The two or three nodes that store an extent, the preferred one first.
class Holders {
 public:
  using value_type = NodeId;
  using const_iterator = const NodeId*;

  static constexpr std::size_t kMaxCopies = 3;

  constexpr Holders() = default;
  constexpr Holders(NodeId first, NodeId second, NodeId third = kAnyNode) : nodes_{first, second, third} {}

  [[nodiscard]] constexpr std::size_t size() const { return nodes_.back() == kAnyNode ? 2 : kMaxCopies; }
  [[nodiscard]] constexpr NodeId operator[](std::size_t index) const { return nodes_[index]; }
  [[nodiscard]] constexpr NodeId& operator[](std::size_t index) { return nodes_[index]; }
  [[nodiscard]] constexpr const NodeId* begin() const { return nodes_.data(); }
  [[nodiscard]] constexpr const NodeId* end() const { return begin() + size(); }
  [[nodiscard]] constexpr NodeId* begin() { return nodes_.data(); }
  [[nodiscard]] constexpr NodeId* end() { return begin() + size(); }
  [[nodiscard]] constexpr std::array<NodeId, 2> first_two() const { return {nodes_[0], nodes_[1]}; }

  // Returns size() for a node that is no holder.
  [[nodiscard]] constexpr std::size_t index_of(NodeId node) const {
    std::size_t index = 0;
    while (index < size() && nodes_[index] != node) ++index;
    return index;
  }
  [[nodiscard]] constexpr bool contains(NodeId node) const { return index_of(node) < size(); }

  constexpr auto operator<=>(const Holders&) const = default;

 private:
  std::array<NodeId, kMaxCopies> nodes_{0, 0, kAnyNode};
};

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;
using namespace std::chrono_literals;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;

inline double to_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

// Spreads the bits of `x`. Placement depends on it, so it is part of the stored format.
constexpr std::uint64_t mix64(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9;
  x = (x ^ (x >> 27)) * 0x94D049BB133111EB;
  return x ^ (x >> 31);
}

}  // namespace microtome
