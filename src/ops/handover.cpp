#include "ops/handover.h"

#include <algorithm>

namespace microtome::ops {
namespace {

constexpr int kTurns = 1024;

// Those that held it before come first, in their earlier order. A holder that has given it up keeps its copy
// for a grace period, and stays first if the route has room.
Holders in_earlier_order(Holders holders, const Holders& earlier) {
  if (holders.size() < Holders::kMaxCopies && !holders.contains(earlier[0])) holders[2] = earlier[0];
  const Holders later = holders;
  std::ranges::sort(holders, {},
                    [&](NodeId node) { return std::pair(earlier.index_of(node), later.index_of(node)); });
  return holders;
}

}  // namespace

// Every client gives an extent the same turn, so they share its reads.
void Handover::amend(std::span<flow::Route> routes, std::span<const ExtentId> extents, Time time) const {
  const std::vector<flow::Route> before = earlier->route(extents);
  const auto turn = (time - began_at) * kTurns / kTime;
  for (std::size_t k = 0; k < routes.size(); ++k) {
    if (std::cmp_greater_equal(mix64(~std::uint64_t{extents[k]}) % kTurns, turn))
      routes[k].holders = in_earlier_order(routes[k].holders, before[k].holders);
  }
}

Version handed_over(const Version& earlier, const Version& later, Time now) {
  if (!earlier || earlier->record.id() != later->record.id()) return later;
  auto version = std::make_shared<OpenVersion>(*later);
  version->handover = earlier->handover;
  if (earlier->record.layout == later->record.layout) return version;
  auto before = std::make_shared<OpenVersion>(*earlier);
  before->handover.reset();
  Handover handover{before, now};
  std::ranges::set_union(before->nodes, later->nodes, std::back_inserter(handover.nodes));
  version->handover = std::make_shared<const Handover>(std::move(handover));
  return version;
}

}  // namespace microtome::ops
