#include "ops/handover.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ops/fetch.h"

namespace microtome::ops {
namespace {

using Kind = catalog::Layout::Step::Kind;

const Time kMovedAt(1h);

Version version_on(const catalog::Layout& layout, std::uint64_t nonce = 1) {
  catalog::ScanRecord record{.nonce = nonce, .layout = layout};
  record.info.volume.dims = {512, 512, 256};
  return std::make_shared<const OpenVersion>(record);
}

std::vector<flow::Route> routes_of(const Version& version, Duration since_move = 0s) {
  std::vector<ExtentId> extents(geometry::extent_count(version->record.shape()));
  std::iota(extents.begin(), extents.end(), 0);
  FetchJob job(version, {}, {}, {});
  job.deadline = {kMovedAt + since_move};
  std::vector<flow::Route> routes = job.route(extents);
  for (const flow::Route& route : routes) {
    for (const NodeId node : route.holders) EXPECT_TRUE(std::ranges::binary_search(job.nodes(), node));
  }
  return routes;
}

TEST(Handover, MovesFewReadsInAnyFrameAndKeepsEveryHolderOfTheLaterLayout) {
  for (const auto& [kind, copies] : {std::pair(Kind::join, 2), {Kind::leave, 2}, {Kind::leave, 3}}) {
    catalog::Layout layout = catalog::founded_on({{0, 1}, {1, 2}, {2, 3}, {3, 4}}, copies);
    const Version earlier = version_on(layout);
    layout.steps.push_back(
        {kind, {kind == Kind::join ? layout.members.emplace_back(4, 5) : layout.members[3]}});
    if (kind == Kind::leave) layout.members.pop_back();
    const NodeId dead = kind == Kind::leave ? 3 : kAnyNode;
    const auto reader = [&](const flow::Route& route) {
      return route.holders[route.holders[0] == dead ? 1 : 0];
    };

    const auto later = routes_of(version_on(layout));
    const Version version = handed_over(earlier, version_on(layout), kMovedAt);
    auto last = routes_of(earlier);
    for (Duration since = 0s; since <= Handover::kTime; since += 100ms) {
      const auto next = routes_of(version, since);
      std::size_t moved = 0;
      for (std::size_t k = 0; k < next.size(); ++k) {
        moved += reader(next[k]) != reader(last[k]) ? 1 : 0;
        for (const NodeId holder : later[k].holders) ASSERT_TRUE(next[k].holders.contains(holder));
      }
      EXPECT_LT(moved, next.size() / 50);
      last = next;
    }
    EXPECT_TRUE(std::ranges::equal(last, later, {}, &flow::Route::holders, &flow::Route::holders));
    EXPECT_FALSE(handed_over(earlier, version_on(layout, 2), kMovedAt)->handover) << "another version";
  }
}

}  // namespace
}  // namespace microtome::ops
