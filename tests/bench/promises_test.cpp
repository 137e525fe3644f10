// Each test plants one bug in a correct history, and expects exactly its own checker to object.
#include "bench/promises.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "bench/latency.h"
#include "bench/summary.h"
#include "bench/verify.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::bench {
namespace {

using Names = std::vector<std::string>;

constexpr Dims kDims{40, 40, 40};
constexpr std::array<std::uint32_t, 3> kSeedOfVersion{0, 7, 8};

// Two viewers take turns, 10 ms apart, for 24 s. Version 2 is acknowledged at 1.5 s.
class Promises : public testing::Test {
 protected:
  Promises() {
    scenario_ = {.nodes = 4, .scans = {{"a", kDims, 7}}};
    history_.events.push_back(
        {{-900, -100, "ok", "", 1}, {.action = Action::ingest, .scan = scenario_.scans[0]}});
    happen({.action = Action::ingest, .scan = {"a", kDims, 8}}, 1000, 1500).version = 2;
    for (std::size_t line = 0; line < 2400; ++line) {
      const double t_ms = static_cast<double>(line) * 10;
      const SliceRequest plane{.origin = {3, 4, t_ms / 1000}, .u = {1, 0, 0.3}, .width = 8, .height = 8};
      scenario_.trace.push_back({t_ms, static_cast<std::uint32_t>(line % 2), "a", plane});
      history_.slices.push_back({{t_ms, t_ms + 5, "ok"}, line, 0, {.inside_pixels = 64}});
      deliver(t_ms, t_ms < 2000 ? 1 : 2);
    }
  }

  EventRecord& happen(Event event, double start_ms, double end_ms) {
    event.t_ms = start_ms;
    scenario_.events.push_back(event);
    return history_.events.emplace_back(EventRecord{{start_ms, end_ms, "ok"}, event});
  }
  void kill(NodeId node, double from_ms, double to_ms) {
    happen({.action = Action::kill, .node = node}, from_ms, from_ms + 1);
    happen({.action = Action::restart, .node = node}, to_ms, to_ms + 1);
  }
  EventRecord& audit(double t_ms, std::uint64_t version) {
    EventRecord& record = happen({.action = Action::audit, .scan = {"a"}}, t_ms, t_ms + 50);
    Bytes voxels(Box{.size = kDims}.voxels() * 2);
    reference::fill_phantom(kSeedOfVersion.at(version), {.size = kDims}, voxels.span());
    record.version = version;
    record.crc32 = crc32(voxels.view());
    return record;
  }

  SliceRecord& slice(double t_ms) { return history_.slices.at(static_cast<std::size_t>(t_ms / 10)); }
  Bytes pixels(double t_ms, std::uint64_t version) {
    Bytes out;
    reference::phantom_slice(kSeedOfVersion.at(version), kDims, scenario_.trace[slice(t_ms).line].plane, out);
    return out;
  }
  void deliver(double t_ms, std::uint64_t version) {
    slice(t_ms).version = version;
    slice(t_ms).crc32 = crc32(pixels(t_ms, version).view());
  }
  void refuse(double t_ms, const char* status, double after_ms) {
    slice(t_ms).status = status;
    slice(t_ms).end_ms = t_ms + after_ms;
  }
  void delay_viewer_0(double from_ms, double wait_ms) {
    for (int i = 0; i < 20; ++i) slice(from_ms + (i * 20)).end_ms = from_ms + (i * 20) + wait_ms;
  }

  Names broken(const History* baseline = nullptr) {
    History history;
    history.add(history_);
    verify(scenario_, history);
    Names names;
    for (const Verdict& verdict : check_promises(scenario_, history, baseline)) {
      if (!verdict.violations.empty()) names.push_back(verdict.promise);
    }
    return names;
  }

  Scenario scenario_;
  History history_;
};

TEST_F(Promises, ACorrectHistoryKeepsAll) {
  audit(3000, 2);
  kill(0, 4000, 9000);
  kill(1, 5000, 8000);
  refuse(5500, "unavailable", 1900);
  EXPECT_EQ(broken(), Names{});
}

TEST_F(Promises, DurableCatchesALostScan) {
  audit(3000, 2).status = "not_found";
  EXPECT_EQ(broken(), Names{"durable"});
}

TEST_F(Promises, DurableCatchesALostAcknowledgement) {
  audit(1600, 1);
  EXPECT_EQ(broken(), Names{"durable"});
}

TEST_F(Promises, DurableCatchesAnExtentThatWasOnOneNodeOnly) {
  kill(0, 2500, 9000);
  audit(3000, 2).status = "unavailable";
  EXPECT_EQ(broken(), Names{"durable"});
}

TEST_F(Promises, DurableCatchesChangedVoxels) {
  audit(3000, 2).crc32 ^= 1;
  EXPECT_EQ(broken(), Names{"durable"});
}

TEST_F(Promises, DurableExcusesOnlyADelete) {
  refuse(23000, "not_found", 5);
  EXPECT_EQ(broken(), Names{"durable"});
  happen({.action = Action::rm, .scan = {"a"}}, 22900, 22950);
  EXPECT_EQ(broken(), Names{});
}

TEST_F(Promises, ExactCatchesMixedVersions) {
  Bytes mixed = pixels(2000, 2);
  std::copy_n(pixels(2000, 1).data(), 16, mixed.data());
  slice(2000).crc32 = crc32(mixed.view());
  EXPECT_EQ(broken(), Names{"exact"});
}

TEST_F(Promises, ExactCatchesAMissingTile) {
  Bytes holed = pixels(500, 1);
  std::fill_n(holed.data(), 4, std::byte{0});
  slice(500).crc32 = crc32(holed.view());
  EXPECT_EQ(broken(), Names{"exact"});
}

TEST_F(Promises, ExactCatchesAVersionThatWasNeverCommitted) {
  slice(23990).version = 3;
  EXPECT_EQ(broken(), Names{"exact"});
}

TEST_F(Promises, ExactAcceptsAnIngestThatCommittedUnacknowledged) {
  history_.events[1].status = "unavailable";
  EXPECT_EQ(broken(), Names{});
}

TEST_F(Promises, ExactCatchesARequestWithNoResult) {
  history_.slices.pop_back();
  EXPECT_EQ(broken(), Names{"exact"});
}

TEST_F(Promises, MonotonicCatchesAnOlderVersion) {
  deliver(3000, 1);
  EXPECT_EQ(broken(), Names{"monotonic"});
}

TEST_F(Promises, MonotonicCatchesASlowSliceThatWasOvertaken) {
  slice(1980).end_ms = 2010;
  EXPECT_EQ(broken(), Names{"monotonic"});
}

TEST_F(Promises, MonotonicCatchesAReusedVersionNumber) {
  happen({.action = Action::ingest, .scan = {"a", kDims, 9}}, 9000, 9500).version = 2;
  EXPECT_EQ(broken(), Names{"monotonic"});
}

TEST_F(Promises, FreshCatchesAViewerThatNeverFollows) {
  for (int i = 200; i < 2400; i += 2) deliver(i * 10, 1);
  EXPECT_EQ(broken(), Names{"fresh"});
  kill(0, 2000, 19000);
  EXPECT_EQ(broken(), Names{"fresh"}) << "an outage excuses it only until the cluster has been calm";
  for (int i = 2200; i < 2400; i += 2) deliver(i * 10, 2);
  EXPECT_EQ(broken(), Names{});
}

TEST_F(Promises, FreshCatchesADeletedScanThatIsStillShown) {
  happen({.action = Action::rm, .scan = {"a"}}, 20000, 20050);
  EXPECT_EQ(broken(), Names{"fresh"});
  for (int i = 2100; i < 2400; ++i) refuse(i * 10, "not_found", 5);
  EXPECT_EQ(broken(), Names{});
}

TEST_F(Promises, UnavailableCatchesAnyOtherRefusalEvenInAnOutage) {
  kill(0, 4000, 9000);
  kill(1, 4000, 9000);
  for (const char* status :
       {"overloaded", "invalid", "denied", "superseded", "conflict", "internal", "damaged"}) {
    refuse(5000, status, 5);
    EXPECT_EQ(broken(), Names{"unavailable"}) << status;
  }
}

TEST_F(Promises, ASliceMayBeDroppedOnlyForANewerOneAndOnlyPromptly) {
  refuse(5000, "superseded", 25);
  EXPECT_EQ(broken(), Names{});
  const Json summary = summarise(scenario_, history_);
  EXPECT_EQ(summary["dropped"], 1);
  EXPECT_EQ(summary["latency"]["over_200_ms"], 1);
  for (const double after_ms : {15, 2100}) {
    refuse(5000, "superseded", after_ms);
    EXPECT_EQ(broken(), Names{"unavailable"}) << after_ms;
  }
}

TEST_F(Promises, ASurgeIsScoredByItsTimelySlicesAndItsWorstViewer) {
  happen({.label = "surge"}, 10'000, 10'000);
  happen({.label = "surge-end"}, 14'000, 14'000);
  for (int t_ms = 10'000; t_ms < 15'000; t_ms += 40) refuse(t_ms, "superseded", 30);
  const Json surge = summarise(scenario_, history_)["surge"];
  EXPECT_EQ(surge["timely_per_s"], 75);
  EXPECT_EQ(surge["least_share"], 0.67);
  EXPECT_EQ(surge["slowest_end_ms"], 30);
  EXPECT_EQ(surge["recovered"]["p99_ms"], 5);
}

TEST_F(Promises, CapacityIsTheRateOfTheLastStepBeforeALateOne) {
  for (const double t_ms : {4000, 10'000, 16'000}) happen({.label = "ramp"}, t_ms, t_ms);
  EXPECT_EQ(summarise(scenario_, history_)["capacity_per_s"], 100);
  for (int t_ms = 7000; t_ms < 7100; t_ms += 10) refuse(t_ms, "superseded", 30);
  const Json summary = summarise(scenario_, history_);
  EXPECT_EQ(summary["capacity_per_s"], 0);
  EXPECT_EQ(summary["capacity_reached"], true);
}

TEST_F(Promises, UnavailableCatchesAFailureWithOneNodeDown) {
  kill(0, 4000, 9000);
  refuse(5000, "unavailable", 10);
  EXPECT_EQ(broken(), Names{"unavailable"});
}

TEST_F(Promises, UnavailableCatchesALateFailure) {
  kill(0, 4000, 9000);
  kill(1, 4000, 9000);
  refuse(5000, "unavailable", 2100);
  EXPECT_EQ(broken(), Names{"unavailable"});
}

TEST_F(Promises, UnavailableCatchesASliceThatWaitsOutTheOutage) {
  kill(0, 4000, 9000);
  kill(1, 4000, 9000);
  slice(5000).end_ms = 9100;
  EXPECT_EQ(broken(), Names{"unavailable"});
}

TEST_F(Promises, IsolatedCatchesARiseOfMoreThanAFifth) {
  happen({.action = Action::stall_viewer, .viewer = 1, .for_ms = 12000}, 12000, 24000);
  const History baseline = history_;
  delay_viewer_0(13000, 5.9);
  EXPECT_EQ(broken(), Names{});
  delay_viewer_0(13000, 6.1);
  EXPECT_EQ(broken(), Names{"isolated"});
  EXPECT_EQ(broken(&baseline), Names{"isolated"});
}

TEST_F(Promises, TheSummaryTimesFromTheTraceAndCountsFailuresAsInfinite) {
  slice(100).start_ms = 300;
  slice(100).end_ms = 350;
  refuse(200, "overloaded", 1);
  verify(scenario_, history_);
  const Json summary = parse_json(dump(summarise(scenario_, history_))).value();
  EXPECT_EQ(summary["latency"]["p50_ms"], 5);
  EXPECT_EQ(summary["latency"]["over_200_ms"], 2);
  EXPECT_TRUE(summary["latency"]["max_ms"].is_null());
  EXPECT_EQ(summary["errors"]["overloaded"], 1);
  EXPECT_EQ(summary["wrong_slices"], 0);
}

TEST_F(Promises, TheRateOfSlicesShowsABacklog) {
  for (SliceRecord& each : history_.slices) each.end_ms *= 4;
  const Json summary = summarise(scenario_, history_);
  EXPECT_NEAR(summary["requests_per_s"], 100, 0.1);
  EXPECT_NEAR(summary["slices_per_s"], 25, 0.1);
}

TEST_F(Promises, StarvedMachinesAreLeftOutByTheirStolenTimeAloneAndKeepTheirErrors) {
  for (std::size_t line = 0; line < 2400; ++line) {
    scenario_.trace[line].viewer = line % 25;
    if (line % 25 < 2) history_.slices[line].end_ms += 1000;
  }
  for (int k = 0; k < 25; ++k) {
    history_.usage.client_machines.push_back({fmt::format("{}/25", k), k == 0 ? 0.16 : 0.15});
  }
  refuse(0, "overloaded", 1);
  Json summary = summarise(scenario_, history_);
  EXPECT_EQ(summary["starved"], Names{"0/25"});
  EXPECT_EQ(summary["latency"]["over_200_ms"], 192);
  EXPECT_EQ(summary["without_starved"]["latency"]["over_200_ms"], 97);

  summary = summarise(scenario_, history_, {{0, 25}, {1, 25}});
  EXPECT_EQ(summary["without_starved"]["latency"]["p99_ms"], 5);
  EXPECT_EQ(summary["without_starved"]["latency"]["errors"], 1);
  EXPECT_EQ(summary["void"].size(), 0);
  EXPECT_EQ(summarise(scenario_, history_, {{1, 25}, {2, 25}})["void"].size(), 1);
}

}  // namespace
}  // namespace microtome::bench
