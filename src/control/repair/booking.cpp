#include "control/repair/booking.h"

#include <algorithm>

namespace microtome::control {
namespace {

constexpr Duration kAskTime = 10s;
// Copies that are still there so long after their grace period are not about to be freed.
constexpr Duration kTrimPatience = 5min;

}  // namespace

Booking::Booking(const Context& context, ReplicaAudit& audit, VersionId id, const NodeSet& nodes)
    : context_(context),
      audit_(audit),
      rooms_(context.ask<Room>(nodes, "holdings.room", {{"id", id}}, kAskTime)) {
  std::uint64_t bytes = 0;
  std::uint64_t extents = 0;
  for (const auto& [node, room] : rooms_) {
    bytes += room.held_bytes;
    extents += room.held_extents;
  }
  extent_bytes_ = bytes / std::max<std::uint64_t>(extents, 1);
}

Booking::~Booking() {
  audit_.with([&](Mirror& mirror) {
    for (const auto& [node, bytes] : booked_) mirror.nodes[node].booked_bytes -= bytes;
  });
}

Needs Booking::needs_of(const Pulls& pulls) const {
  Needs needs;
  for (const auto& [node, sources] : pulls) {
    for (const auto& [source, extents] : sources) needs[node] += extents.ids.size() * extent_bytes_;
  }
  return needs;
}

// A node that did not answer is left to the copying, which passes it over if it fails.
NodeSet Booking::book(const Pulls& pulls) {
  const Needs needs = needs_of(pulls);
  return audit_.with([&](Mirror& mirror) {
    NodeSet cramped;
    for (const auto& [node, bytes] : needs) {
      const auto room = rooms_.find(node);
      if (room != rooms_.end() && mirror.node(node).booked_bytes + bytes > room->second.room_bytes)
        cramped.insert(node);
    }
    if (!cramped.empty()) return cramped;
    for (const auto& [node, bytes] : needs) {
      mirror.nodes[node].booked_bytes += bytes;
      booked_[node] += bytes;
    }
    return cramped;
  });
}

bool Booking::worth_waiting_for(const NodeSet& nodes) {
  const Time since = context_.runtime.now() - (1s * context_.view.get()->settings.grace_s) - kTrimPatience;
  const auto named = [&](NodeId node) { return nodes.contains(node); };
  return audit_.with([&](const Mirror& mirror) {
    const auto frees = [&](const auto& scan) {
      return scan.second.placed > since && std::ranges::any_of(scan.second.strays, named);
    };
    return std::ranges::any_of(nodes, [&](NodeId node) { return mirror.node(node).booked_bytes > 0; }) ||
           std::ranges::any_of(mirror.scans, frees);
  });
}

}  // namespace microtome::control
