// Audits, tallies and repairs that are too large for one call.
#include <gtest/gtest-spi.h>

#include "control/repair/replica_audit.h"
#include "seeds.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

constexpr std::uint32_t kHugeSide = 5000;  // Two ranges of an audit, and three of an assessment.

catalog::ScanRecord cube(std::uint64_t number, std::uint32_t side, const catalog::Layout& layout) {
  return {{.name = std::to_string(number), .version = 1, .volume = {.dims = {side, side, side}}},
          number + 1,
          layout};
}

// A controller's audit of five nodes, whose scans exist only in its mirror.
struct PlantedAudit {
  explicit PlantedAudit(Incarnation& node) : context{0, node.process, *node.kv, *node.rpc, view} {}

  void plant(const catalog::ScanRecord& record) {
    audit.with([&](control::Mirror& mirror) {
      mirror.apply_scan({{.name = record.info.name, .stamp_ms = 1, .version = 1, .record = record}, true},
                        {});
      for (const NodeId node : view.get()->nodes()) mirror.nodes[node].audited = mirror.last_serial;
    });
  }
  control::Tally tally(const NodeSet& present) {
    control::LiveNodes live;
    for (const NodeId node : present) live[node].readable = true;
    return audit.tally(live);
  }

  control::SharedView view{{}, catalog::Roster{{0, "0"}, {1, "1"}, {2, "2"}, {3, "3"}, {4, "4"}}};
  control::Context context;
  control::ReplicaAudit audit{context};
};

TEST(HugeScan, IsAssessedOverSeveralTalliesAndKeepsItsAbsentHoldersNeededMeanwhile) {
  play(5, [](Stage& stage) {
    stage.start_all();
    PlantedAudit planted(*stage.world.machines[0].running);
    const auto record = cube(0, kHugeSide, catalog::founded_on({{0}, {1}, {2}, {3}}));
    planted.plant(record);
    // Node 4 must be asked about each range, and is so slow that one tally cannot finish.
    planted.audit.with([](control::Mirror& mirror) { mirror.scan("0").spares[4] = 1; });
    stage.world.machines[4].ailments.listing_time = 2500ms;
    const auto placement = record.placement();
    NodeSet present{0, 1, 2, 3, 4};
    for (const NodeId node : placement->holders(0)) present.erase(node);
    std::array<std::uint64_t, 3> with_copies{};
    for (ExtentId extent = 0, end = geometry::extent_count(record.shape()); extent < end; ++extent) {
      const auto [first, second] = placement->holders(extent).first_two();
      ++with_copies.at(present.count(first) + present.count(second));
    }

    const control::Tally partial = planted.tally(present);
    EXPECT_EQ(partial.unassessed_scans, 1);
    EXPECT_EQ(partial.needed_by.size(), 2);
    const control::Tally whole = planted.tally(present);
    EXPECT_EQ(whole.unassessed_scans, 0);
    EXPECT_EQ(whole.unreachable, with_copies[0]);
    EXPECT_EQ(whole.one_copy, with_copies[1]);
    EXPECT_EQ(whole.needed_by, partial.needed_by);
  });
}

TEST(HugeScan, IsCountedOnceThoughEveryCallerGivesUpFirst) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const PlantedAudit planted(*stage.world.machines[0].running);
    const auto record = cube(0, kHugeSide, catalog::founded_on({{0}, {1}}));
    const control::AuditRequest request{{}, {{record.id(), record.shape(), control::AuditRequest::kNoShare}}};
    Machine& machine = stage.world.machines[4];
    machine.ailments.listing_time = 6s;
    machine.disks.extents[record.id()] = {1, geometry::extent_count(record.shape()) - 1};
    const auto spares = [&] {
      for (int attempt = 0; attempt < 12; ++attempt, stage.clock.sleep(1s)) {
        const auto replies = planted.context.ask<control::AuditReply>({4}, "holdings.audit", request, 5s);
        if (!replies.empty()) return replies.at(4).spares.at(0);
      }
      return 0U;
    };
    EXPECT_EQ(spares(), 2);
    machine.disks.extents[record.id()].insert(2);
    EXPECT_EQ(spares(), 3);
  });
}

TEST(HugeScan, IsRepairedOverManyTurnsThatEachSurveyOnlyTheirOwnParts) {
  play(5, [](Stage& stage) {
    stage.world.part_extents = 1;
    stage.world.first_settings.lost_after_s = 6;
    stage.start_all();
    const auto record = stage.ingest("a");
    const std::uint64_t parts = geometry::extent_count(record.shape());
    const std::size_t lost_copies = share_of(record, record.layout, 4).size();
    for (auto& [id, machine] : stage.world.machines) machine.ailments.write_time = 40s;
    stage.world.kill(4);
    stage.world.counts.clear();
    const Time start = stage.clock.now();
    while (stage.world.entry("a")->commit.record->layout == record.layout) {
      ASSERT_LT(stage.clock.now() - start, lost_copies * 60s);
      stage.clock.sleep(1s);
    }
    EXPECT_GT(stage.clock.now() - start, 4min);
    // Four nodes are asked about each part before and after, and a few more times about one that is copied.
    EXPECT_GT(stage.world.counts["holdings.locate"], 2 * parts);
    EXPECT_LE(stage.world.counts["holdings.locate"], 4 * ((2 * parts) + (3 * lost_copies)));
    const auto placement = stage.world.entry("a")->commit.record->placement();
    for (ExtentId extent = 0; extent < parts; ++extent) {
      for (const NodeId node : placement->holders(extent))
        EXPECT_TRUE(node != 4 && stage.world.holds(node, record.id(), extent)) << extent;
    }
  });
}

TEST(HugeScan, ExtentsWithOneCopyGoFirstInAllParts) {
  play(7, [](Stage& stage) {
    stage.world.part_extents = 1;
    stage.world.first_settings.copies = 3;
    stage.start_all();
    stage.clock.sleep(30s);
    const auto record = stage.ingest("a");
    const auto with_copies = [&](int copies) {
      std::set<ExtentId> extents;
      for (ExtentId extent = 0; extent < geometry::extent_count(record.shape()); ++extent) {
        const auto has = [&](const auto& node) {
          return node.second.running && stage.world.holds(node.first, record.id(), extent);
        };
        if (std::ranges::count_if(stage.world.machines, has) == copies) extents.insert(extent);
      }
      return extents;
    };
    for (auto& [id, machine] : stage.world.machines) machine.ailments.write_time = 2s;
    for (const NodeId node :
         record.placement()->holders(geometry::extent_count(record.shape()) - 1).first_two())
      stage.world.kill(node);
    const std::set<ExtentId> can_wait = with_copies(2);
    bool in_order = true;
    for (int second = 0; !with_copies(1).empty(); ++second) {
      ASSERT_LT(second, 600);
      in_order = in_order && std::ranges::includes(with_copies(2), can_wait);
      stage.clock.sleep(1s);
    }
    stage.clock.sleep(5min);
    EXPECT_TRUE(with_copies(2).empty());
    EXPECT_TRUE(in_order);
  });
}

TEST(HugeScan, RandomSchedulesKeepEveryInvariantInParts) {
  check_seeds(run_schedule_in_parts, "101:8", {"copied", "holdings.trim"});
}

TEST(KnownIssues, ATallyDoesNotWaitForTheFirstAuditOfAHugeScan) {
  play(5, [](Stage& stage) {
    stage.start_all();
    PlantedAudit planted(*stage.world.machines[0].running);
    planted.plant(cube(0, kHugeSide, catalog::founded_on({{0}, {1}})));
    planted.audit.with([](control::Mirror& mirror) { mirror.nodes[4].audited = 0; });
    stage.world.machines[4].ailments.listing_time = 6s;
    const Time start = stage.clock.now();
    planted.tally({0, 1, 2, 3, 4});
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(stage.clock.now() - start, 1s), "start");
  });
}

TEST(ManyDegradedScans, WithTwoOfThreeCopiesInTheAbsentRackAreCountedAsHavingOne) {
  play(5, [](Stage& stage) {
    stage.start_all();
    PlantedAudit planted(*stage.world.machines[0].running);
    const auto layout = catalog::founded_on({{0, 1}, {1, 1}, {2, 2}, {3, 2}, {4, 2}}, 3);
    constexpr std::uint64_t kScans = 10'100;
    std::uint64_t one_copy = 0;
    for (std::uint64_t number = 0; number < kScans; ++number) {
      const auto record = cube(number, 8, layout);
      planted.plant(record);
      const Holders holders = record.placement()->holders(0);
      one_copy += holders.contains(0) && holders.contains(1) ? 0 : 1;
    }
    const control::Tally tally = planted.tally({0, 1});
    EXPECT_GT(one_copy, 0);
    EXPECT_GE(tally.one_copy, one_copy);
    EXPECT_EQ(tally.one_copy + tally.two_copies, kScans);
    EXPECT_EQ(tally.unassessed_scans, 0);
  });
}

}  // namespace
}  // namespace microtome::sim
