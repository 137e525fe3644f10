#include "node/summaries.h"

#include <gtest/gtest.h>

namespace microtome::node {
namespace {

void add_bounds(Summaries& summaries, const Summaries::Key& key, std::size_t cell) {
  Summaries::Found found = summaries.find(key);
  found.summary.bounds.assign(1000, std::nullopt);
  found.summary.bounds[cell].emplace();
  summaries.add(key, found);
}

bool has(Summaries& summaries, const Summaries::Key& key) {
  return !summaries.find(key).summary.bounds.empty();
}

TEST(Summaries, JoinWhatSeveralViewsFound) {
  Summaries summaries(kMiB);
  add_bounds(summaries, {}, 1);
  add_bounds(summaries, {}, 2);
  EXPECT_EQ(
      std::ranges::count_if(summaries.find({}).summary.bounds, [](auto each) { return each.has_value(); }),
      2);
  for (const std::uint32_t side : {1, 2, 1}) {
    const render::Cells cells({.size = {side, 1, 1}});
    summaries.add({}, {{.peaks = {std::make_shared<const render::Peaks>(cells)}}});
  }
  EXPECT_EQ(summaries.find({}).summary.peaks.size(), 1);
  EXPECT_EQ(summaries.find({}).summary.cells_of_peaks(), render::Cells({.size = {2, 1, 1}}));
}

TEST(Summaries, StayWithinTheirBoundAndKeepWhatIsInUse) {
  Summaries summaries(100 * kKiB);
  for (ExtentId cube = 0; cube < 100; ++cube) {
    add_bounds(summaries, {.cube = cube}, 0);
    EXPECT_TRUE(has(summaries, {.cube = 0}));
    EXPECT_LE(summaries.bytes(), 100 * kKiB);
  }
  EXPECT_TRUE(has(summaries, {.cube = 98}));
  EXPECT_FALSE(has(summaries, {.cube = 1}));
}

TEST(Summaries, GoWithTheirVersionEvenIfACubeWasInProgress) {
  Summaries summaries(kMiB);
  for (const VersionId version : {1, 2, 3}) add_bounds(summaries, {.version = version}, 0);
  const Summaries::Found in_progress = summaries.find({.version = 2});
  summaries.forget(2);
  summaries.add({.version = 2}, in_progress);
  EXPECT_FALSE(has(summaries, {.version = 2}));
  EXPECT_TRUE(has(summaries, {.version = 1}) && has(summaries, {.version = 3}));
  summaries.forget(std::nullopt);
  EXPECT_EQ(summaries.bytes(), 0);
}

}  // namespace
}  // namespace microtome::node
