#include "control/repair/slow_links.h"

#include <algorithm>
#include <limits>

namespace microtome::control {
namespace {

constexpr Duration kMemory = 40s;  // Each move that waits for the link renews it.
constexpr Duration kPaceMemory = 10s;

}  // namespace

void SlowLinks::note(const Copies& copies, NodeId taker, ExtentId extent, Time now) {
  const std::scoped_lock lock(mutex_);
  for (const NodeId source : copies.sound_copies(extent)) slow_until_[{source, taker}] = now + kMemory;
}

bool SlowLinks::all_slow(const Copies& copies, NodeId taker, ExtentId extent, Time now) const {
  const auto givers = copies.sound_copies(extent);
  return !givers.empty() && std::ranges::all_of(givers, [&](NodeId source) {
    const auto link = slow_until_.find({source, taker});
    return link != slow_until_.end() && now < link->second;
  });
}

bool SlowLinks::hold_up(const Copies& copies, NodeId taker, ExtentId extent, Time now) {
  const std::scoped_lock lock(mutex_);
  return all_slow(copies, taker, extent, now);
}

Result<> SlowLinks::put_off(const Copies& copies, Pulls& pulls, Time now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(slow_until_, [&](const auto& link) { return link.second <= now; });
  if (slow_until_.empty()) return {};
  bool needed = false;
  Pulls quick;
  for (const auto& [taker, sources] : pulls) {
    for (const auto& [source, extents] : sources) {
      for (const ExtentId extent : extents.ids) {
        if (!all_slow(copies, taker, extent, now)) {
          quick[taker][source].ids.push_back(extent);
        } else {
          needed = true;
        }
      }
    }
  }
  if (!needed) return {};
  pulls = std::move(quick);
  // It only ends the turn. A failure would put the job behind every move, even those of a drain.
  return fail(Code::overloaded, "other scans have their turn before a slow link");
}

void SlowLinks::note_pace(NodeId source, NodeId taker, double pace, Time now) {
  const std::scoped_lock lock(mutex_);
  if (source != kAnyNode) paces_[source][taker] = {now, pace};
}

double SlowLinks::best_pace_beside(NodeId source, NodeId taker, Time now) {
  const std::scoped_lock lock(mutex_);
  std::optional<double> best;
  for (const auto& [other, noted] : paces_[source]) {
    if (other != taker && now - noted.first < kPaceMemory) best = std::max(best.value_or(0), noted.second);
  }
  return best.value_or(std::numeric_limits<double>::infinity());
}

}  // namespace microtome::control
