#include "control/repair/booking.h"

#include <algorithm>
#include <ranges>

#include "control/repair/planner.h"

namespace microtome::control {
namespace {

constexpr Duration kAskTime = 10s;
// Copies that are still there so long after their grace period are not about to be freed.
constexpr Duration kTrimPatience = 5min;
// A heartbeat is up to 2 s old, and no node writes this much in that time.
constexpr std::uint64_t kAmpleBytes = 4096 * kMiB;

}  // namespace

Booking::Booking(const Context& context, ReplicaAudit& audit, const catalog::ScanRecord& record,
                 NodeSet holders)
    : context_(context),
      audit_(audit),
      id_(record.id()),
      extents_(geometry::extent_count(record.shape())),
      holders_(std::move(holders)),
      extent_bytes_(geometry::extent_bytes(record.info.volume.type)) {}

Booking::~Booking() { start_again(); }

void Booking::start_again(Needs extra) {
  audit_.with([&](Mirror& mirror) {
    for (const auto& [node, bytes] : booked_) mirror.nodes[node].booked_bytes -= bytes;
  });
  booked_.clear();
  asked_.clear();
  rooms_.clear();
  extra_ = std::move(extra);
}

void Booking::learn(NodeSet nodes) {
  nodes.insert(holders_.begin(), holders_.end());
  std::erase_if(nodes, [&](NodeId node) { return !asked_.insert(node).second; });
  rooms_.merge(ask_each(context_, nodes, AskRoom(id_, extents_), kAskTime));
  std::uint64_t bytes = 0;
  std::uint64_t extents = 0;
  for (const auto& [node, room] : rooms_) {
    bytes += room.held_bytes;
    extents += room.held_extents;
  }
  extent_bytes_ = std::max<std::uint64_t>(bytes / std::max<std::uint64_t>(extents, 1), 1);
}

Needs Booking::needs_of(const ExtentCounts& pulls) {
  learn({});
  Needs needs;
  audit_.with([&](const Mirror& mirror) {
    for (const auto& [id, extents] : pulls) {
      const NodeState& node = mirror.node(id);
      const std::uint64_t others = node.booked_bytes - (booked_.contains(id) ? booked_.at(id) : 0);
      needs[id] = (extents * extent_bytes_) + others + node.vitals.room_for_ingests();
    }
  });
  return needs;
}

// A node that did not answer is judged by its last heartbeat.
std::uint64_t Booking::room_in_extents(NodeId id, const NodeState& node, std::uint64_t lent) const {
  const std::uint64_t bytes = (rooms_.contains(id) ? rooms_.at(id).room_bytes : node.vitals.room_bytes) +
                              (extra_.contains(id) ? extra_.at(id) : 0);
  const std::uint64_t extents = (bytes - std::min(bytes, node.booked_bytes)) / extent_bytes_;
  const std::uint64_t for_ingests = node.vitals.room_for_ingests() / extent_bytes_;
  return extents - std::min(extents, for_ingests - std::min(for_ingests, lent));
}

std::map<NodeId, std::uint64_t> Booking::room_in_extents(const NodeSet& nodes) {
  NodeSet roomy = nodes;
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(roomy, [&](NodeId node) { return room_in_extents(node, mirror.node(node)) == 0; });
  });
  std::map<NodeId, std::uint64_t> room;
  if (roomy.empty()) return room;
  learn(roomy);
  audit_.with([&](const Mirror& mirror) {
    for (const NodeId node : roomy) room[node] = room_in_extents(node, mirror.node(node));
  });
  return room;
}

NodeSet Booking::book(const ExtentCounts& pulls, bool hurry) {
  NodeSet takers;
  const bool ample = audit_.with([&](const Mirror& mirror) {
    bool all = hurry;
    for (const auto& [node, extents] : pulls) {
      takers.insert(node);
      all = all && room_in_extents(node, mirror.node(node)) >= extents + (kAmpleBytes / extent_bytes_);
    }
    return all;
  });
  if (!ample) learn(takers);
  return book_known(pulls, {});
}

NodeSet Booking::book_against(const ExtentCounts& pulls, const ExtentCounts& freed) {
  const auto takers = pulls | std::views::keys;
  learn({takers.begin(), takers.end()});
  return book_known(pulls, freed);
}

NodeSet Booking::book_known(const ExtentCounts& pulls, const ExtentCounts& freed) {
  return audit_.with([&](Mirror& mirror) {
    NodeSet cramped;
    for (const auto& [node, extents] : pulls) {
      const std::uint64_t lent = freed.contains(node) ? freed.at(node) : 0;
      if (extents > room_in_extents(node, mirror.node(node), lent)) cramped.insert(node);
    }
    if (!cramped.empty()) return cramped;
    for (const auto& [node, extents] : pulls) {
      mirror.nodes[node].booked_bytes += extents * extent_bytes_;
      booked_[node] += extents * extent_bytes_;
    }
    return cramped;
  });
}

NodeSet Booking::fullest(const NodeSet& nodes) {
  NodeSet cramped = nodes;
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(cramped, [&](NodeId node) {
      const Vitals& vitals = mirror.node(node).vitals;
      return !vitals.cramped(vitals.room_for_ingests() + (vitals.used_bytes / nodes.size()));
    });
  });
  if (cramped.empty()) return cramped;
  auto rooms = room_in_extents(nodes);
  std::uint64_t total = 0;
  for (const auto& [node, extents] : rooms) total += extents;
  std::erase_if(cramped, [&](NodeId node) { return 2 * rooms[node] * nodes.size() >= total; });
  return cramped;
}

bool Booking::worth_waiting_for(const NodeSet& nodes, bool repairs) {
  if (nodes.empty()) return false;
  const Time since = context_.runtime.now() - (1s * context_.view.get()->settings.grace_s) - kTrimPatience;
  const auto named = [&](NodeId node) { return nodes.contains(node); };
  const auto view = context_.view.get();
  return audit_.with([&](const Mirror& mirror) {
    const auto gone = [&](NodeId node) { return is_gone(mirror, *view, node); };
    const auto frees = [&](const auto& scan) {
      return scan.second.placed > since && std::ranges::any_of(scan.second.strays, named) &&
             !(repairs && std::ranges::any_of(scan.second.holders, gone));
    };
    return std::ranges::any_of(nodes, [&](NodeId node) { return mirror.node(node).booked_bytes > 0; }) ||
           std::ranges::any_of(mirror.scans, frees);
  });
}

}  // namespace microtome::control
