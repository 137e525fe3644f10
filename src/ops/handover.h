// Once a version's extents have moved, most of what a viewer looks at is cached by the holders that it used
// before. So its reads follow the move a few extents at a time. journal/shifting-reads.md has the figures.
#pragma once

#include "ops/version.h"

namespace microtome::ops {

struct Handover {
  static constexpr Duration kTime = 4s;

  [[nodiscard]] bool lasts_at(Time time) const { return time < began_at + kTime; }
  // Amends `routes`, which are the later layout's. Each keeps all of its holders, so nothing relies on the
  // earlier layout.
  void amend(std::span<flow::Route> routes, std::span<const ExtentId> extents, Time time) const;

  Version earlier;
  Time began_at;
  std::vector<NodeId> nodes;  // Of both layouts.
};

// `later`, with a handover if it is `earlier` in another layout. `earlier` may be null.
Version handed_over(const Version& earlier, const Version& later, Time now);

}  // namespace microtome::ops
