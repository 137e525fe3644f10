#include "bench/generate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "bench/motion.h"

namespace microtome::bench {
namespace {

TEST(Generate, PeakTracesAreHeavyEnoughToCount) {
  for (const std::string& habits : habit_names()) {
    const Scenario scenario =
        generate({.scenario = "tenth", .seed = 5, .habits = habits, .seconds = 20}).value();
    const Weight weight = weigh(scenario);
    EXPECT_GE(weight.inside_share, 0.9) << habits;
    EXPECT_GE(weight.extents, 7500) << habits;
    EXPECT_NEAR(weight.new_extents, 450, 70) << habits;
    const auto scored =
        std::ranges::count_if(scenario.trace, [](const Request& r) { return r.t_ms >= 5000; });
    EXPECT_NEAR(static_cast<double>(scored) / 15 / 40, 15, 0.3) << habits;
  }
}

TEST(Generate, TheSeedDecidesTheTrace) {
  const auto last_origin = [](std::uint64_t seed) {
    return generate({.scenario = "small", .seed = seed}).value().trace.back().plane.origin;
  };
  EXPECT_EQ(last_origin(1), last_origin(1));
  EXPECT_NE(last_origin(1), last_origin(2));
}

TEST(Generate, AVariantOfTheClusterLeavesTheTraceAlone) {
  const Scenario plain = generate({.scenario = "small", .seconds = 20}).value();
  const Scenario stalled =
      generate({.scenario = "small", .variants = {"stalled-viewers"}, .seconds = 20}).value();
  EXPECT_TRUE(stalled.has(Action::stall_viewer));
  const auto origin = [](const Request& request) { return request.plane.origin; };
  EXPECT_TRUE(std::ranges::equal(plain.trace, stalled.trace, {}, origin, origin));
}

TEST(Generate, ACrowdJumpsTogetherToPlanesOfItsOwn) {
  const Scenario scenario = generate({.scenario = "small", .variants = {"hot-scan"}, .viewers = 16}).value();
  const double start_ms = std::ranges::find(scenario.events, "hot-scan", &Event::label)->t_ms;
  std::map<Vec3, int> planes;
  for (const Request& request : scenario.trace) {
    if (request.t_ms == start_ms && request.motion == "jump") ++planes[request.plane.origin];
    if (request.t_ms >= start_ms && request.viewer % 4 != 3) EXPECT_EQ(request.scan, "scan-0");
  }
  EXPECT_EQ(planes.size(), 12);
}

TEST(Generate, ACrowdOnOnePlaneKeepsNearItAndJumpsTogether) {
  const Scenario scenario = generate({.scenario = "small", .variants = {"crowd"}, .viewers = 16}).value();
  const double start_ms = std::ranges::find(scenario.events, "crowd", &Event::label)->t_ms;
  std::map<std::uint32_t, std::vector<Request>> paths;
  for (const Request& request : scenario.trace) {
    if (request.t_ms >= start_ms && request.viewer % 4 != 3) paths[request.viewer].push_back(request);
  }
  ASSERT_EQ(paths.size(), 12);
  const std::vector<Request>& first = paths[0];
  EXPECT_GE(std::ranges::count(first, "jump", &Request::motion), 3);
  for (const auto& [viewer, path] : paths) {
    ASSERT_GT(path.size(), 80);
    EXPECT_EQ(path[0].plane.origin == first[0].plane.origin, viewer == 0);
    for (std::size_t i = 0; i < std::min(path.size(), first.size()); ++i) {
      EXPECT_EQ(std::tie(path[i].scan, path[i].plane.u), std::tie(first[i].scan, first[i].plane.u));
      EXPECT_NEAR(path[i].t_ms, first[i].t_ms, 67);
      EXPECT_NEAR(path[i].plane.origin[2], first[i].plane.origin[2], 20.001);
    }
  }
}

TEST(Generate, EachClassHasItsOwnScanAndSaysHowManyHaveCome) {
  const Scenario scenario = generate({.scenario = "full", .variants = {"classes"}, .seconds = 24}).value();
  std::map<std::string, std::set<std::uint32_t>> members;
  std::map<std::string, std::set<std::uint32_t>> told;
  for (const Request& request : scenario.trace) {
    if (request.audience == 1) continue;
    members[request.scan].insert(request.viewer);
    told[request.scan].insert(request.audience);
  }
  std::multiset<std::size_t> sizes;
  for (const auto& [scan, viewers] : members) {
    sizes.insert(viewers.size());
    EXPECT_EQ(*told[scan].begin(), viewers.size() * 4 / 5);
    EXPECT_EQ(*told[scan].rbegin(), viewers.size());
  }
  EXPECT_EQ(sizes, (std::multiset<std::size_t>{40, 70, 90, 100}));
}

TEST(Generate, QuarterHasTheScansOfFull) {
  const auto scans = [](const char* name) {
    return generate({.scenario = name, .viewers = 1}).value().scans;
  };
  EXPECT_TRUE(std::ranges::equal(scans("quarter"), scans("full"), {}, &Phantom::seed, &Phantom::seed));
}

TEST(Generate, EachVariantIsUndoneBeforeTheNext) {
  const Scenario scenario =
      generate({.scenario = "small", .variants = {"slow-disk", "kill", "freeze"}}).value();
  std::vector<std::pair<double, Action>> faults;
  for (const Event& event : scenario.events) {
    if (event.action != Action::ingest) faults.emplace_back(event.t_ms, event.action);
  }
  const std::vector<std::pair<double, Action>> expected{{7000, Action::slow_disk}, {13000, Action::slow_disk},
                                                        {15000, Action::kill},     {23000, Action::restart},
                                                        {31000, Action::pause},    {39000, Action::resume}};
  EXPECT_EQ(faults, expected);
  EXPECT_GT(scenario.end_ms(), 44000);
}

// The figures are those of 220 machines on busy hosts, in journal/slow-machines-on-one.md.
TEST(Generate, ATenthOfTheMachinesAreSlowAndStaySoAsLongAsRealOnes) {
  constexpr std::size_t kSeconds = 600;
  const Scenario scenario = generate({.scenario = "small",
                                      .variants = {"slow-machines"},
                                      .viewers = 1,
                                      .seconds = kSeconds,
                                      .nodes = 240})
                                .value();
  std::vector<std::set<NodeId>> slow(kSeconds);
  double lost = 0;
  for (const Event& event : scenario.events) {
    if (event.action != Action::steal) continue;
    EXPECT_NEAR(event.speed, 0.5, 0.201);
    lost += (1 - event.speed) * event.for_ms / (24 * kSeconds * 1000);
    for (auto second = static_cast<std::size_t>(std::ceil(event.t_ms / 1000));
         1000.0 * static_cast<double>(second) < event.t_ms + event.for_ms; ++second)
      slow.at(second).insert(event.node);
  }
  for (const auto& nodes : slow) ASSERT_EQ(nodes.size(), 24);
  EXPECT_NEAR(lost, 0.456, 0.03);
  for (const auto& [later, real] :
       std::map<std::size_t, double>{{1, 0.82}, {3, 0.72}, {10, 0.51}, {30, 0.32}}) {
    double still = 0;
    for (std::size_t second = later; second < kSeconds; ++second) {
      for (const NodeId node : slow[second - later]) still += slow[second].contains(node) ? 1 : 0;
    }
    EXPECT_NEAR(still / 24 / static_cast<double>(kSeconds - later), real, 0.06) << later;
  }
}

TEST(Generate, ASurgesViewersComeWithinASecondAndLeaveTogether) {
  const Scenario scenario =
      generate({.scenario = "small", .variants = {"rush"}, .viewers = 4, .peak_viewers = 20, .surge_s = 5})
          .value();
  EXPECT_EQ(scenario.connect_late_from, 4);
  std::map<std::uint32_t, double> first_ms;
  for (const Request& request : scenario.trace) {
    if (request.viewer < 4) continue;
    first_ms.try_emplace(request.viewer, request.t_ms);
    EXPECT_LE(request.t_ms, 12'000);
  }
  EXPECT_EQ(first_ms.size(), 16);
  for (const auto& [viewer, t_ms] : first_ms) EXPECT_NEAR(t_ms, 7500, 500);
  EXPECT_GT(scenario.end_ms(), 19'000);
}

TEST(Share, IsParsedStrictly) {
  EXPECT_EQ(Share::parse("3/80").value().index, 3);
  for (const char* text : {"", "3", "3/", "/3", "3/3", "1/2x", "-1/2", "0/0"})
    EXPECT_FALSE(Share::parse(text)) << text;
}

}  // namespace
}  // namespace microtome::bench
