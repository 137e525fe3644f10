// Promises that are broken today. Each story ends in one expectation, which is expected to fail.
#include <gtest/gtest-spi.h>

#include "edits.h"
#include "replicas.h"
#include "sim/workload.h"

namespace microtome::sim {
namespace {

std::uint64_t shown_version(Stage& stage) {
  return stage.directory().open("a").value_or(catalog::ScanRecord{}).info.version;
}

// A node that has the commit record dies, and every other node and the catalog go back to a backup.
TEST(KnownIssues, NodesThatAllGoBackBesideADeadOneShowNoOlderVersion) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const Catalog backup = stage.world.catalog;
    std::map<NodeId, Disks> disks;
    for (const auto& [node, machine] : stage.world.machines) disks[node] = machine.disks;
    stage.ingest("a");
    const NodeId dead = order_of(stage, "a").front();
    stage.world.kill(dead);
    disks.erase(dead);
    for (const auto& [node, old] : disks) stage.world.replace_disks(node, old);
    stage.world.replace_catalog(backup);
    for (const auto& [node, old] : disks) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(shown_version(stage), 1), "shown_version");
  });
}

// It answers nothing until it has read every entry.
TEST(KnownIssues, ANewControllerAnswersWithoutReadingEveryScan) {
  const auto rows_read = [](int scans) {
    std::uint64_t rows = 0;
    play(5, [&](Stage& stage) {
      stage.start_all();
      for (int number = 0; number < scans; ++number) stage.ingest(std::to_string(number));
      const NodeId first = stage.status().at("controller");
      stage.world.kill(first);
      rows = stage.calls_during(20s)["kv.rows"];
      EXPECT_NE(stage.status().at("controller").get<NodeId>(), first);
    });
    return rows;
  };
  const std::uint64_t with_one = rows_read(1);
  const std::uint64_t with_many = rows_read(100);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(with_many, with_one + 50), "with_many");
}

// Node 0 loses copies. Those of many scans must come from node 1, which crawls, and the last scan's from
// node 2. It waits until the link has been found to be slow.
TEST(KnownIssues, ManyScansBehindASlowLinkDelayNoOtherRepair) {
  const auto repaired_beside = [](int slow_scans) {
    bool whole = false;
    play(4, [&](Stage& stage) {
      stage.start_all();
      std::vector<catalog::ScanRecord> slow(slow_scans);
      for (int number = 0; auto& record : slow) record = stage.ingest(std::to_string(number++));
      const catalog::ScanRecord other = stage.ingest("other");
      Machine& taker = stage.world.machines[0];
      const auto lose_those_shared_with = [&](NodeId source, const catalog::ScanRecord& record) {
        ++taker.loss_stamp;
        taker.harmed = stage.clock.now();
        std::erase_if(taker.disks.extents.at(record.id()), [&](ExtentId extent) {
          return std::ranges::count(record.placement()->holders(extent), source) > 0;
        });
      };
      const auto copies = [&] {
        std::size_t count = 0;
        for (const auto& [node, machine] : stage.world.machines) {
          if (machine.disks.extents.contains(other.id()))
            count += machine.disks.extents.at(other.id()).size();
        }
        return count;
      };
      const std::size_t wanted = copies();
      stage.world.machines[1].ailments.send_time = 20s;
      for (const auto& record : slow) lose_those_shared_with(1, record);
      stage.clock.sleep(5s);
      lose_those_shared_with(2, other);
      stage.clock.sleep(10s);
      whole = copies() >= wanted;
    });
    return whole;
  };
  EXPECT_TRUE(repaired_beside(1));
  const bool repaired = repaired_beside(48);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(repaired), "repaired");
}

// Node 3 is still writing a copy that it had lost when it is drained, and its heir cannot read the other
// copy. The first run finds how long the write must take to end just before the layout is switched.
TEST(KnownIssues, ASwitchCountsACopyThatLandsAfterItsLastSurvey) {
  Duration write_time = 60s;
  for (const bool just_before : {false, true}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      const catalog::ScanRecord record = stage.ingest("a");
      const ExtentId extent = share_of(record, record.layout, 3).front();
      Machine& slow = stage.world.machines[3];
      slow.ailments.write_time = write_time;
      slow.disks.extents.at(record.id()).erase(extent);
      ++slow.loss_stamp;
      slow.harmed = stage.clock.now();
      stage.clock.sleep(5s);
      for (const NodeId node : record.placement()->holders(extent)) {
        Ailments& ailments = stage.world.machines[node].ailments;
        ailments.listing_time = 200ms;
        if (node != 3) ailments.read_errors = 1;
      }
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 3}, {"duty", "draining"}}));
      while (!stage.world.holds(3, record.id(), extent)) {
        stage.clock.sleep(50ms);
        if (stage.world.entry("a").value().commit.record.value().layout_epoch > 0) write_time -= 50ms;
      }
      write_time -= 50ms;
      stage.clock.sleep(90s);
      const auto violation = std::exchange(stage.oracle.violation, std::nullopt);
      if (just_before) {
        EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, std::nullopt), "good_copy_stays_in_reach");
      } else {
        EXPECT_EQ(violation, std::nullopt);
      }
      // The late copy is kept as a spare, and the heir takes it from there.
      const auto placement = stage.directory().open("a").value().placement();
      for (const NodeId node : placement->holders(extent))
        EXPECT_TRUE(stage.world.holds(node, record.id(), extent));
    });
  }
}

// A commit has reached only the catalog when its row rots. The rebuild drops it, and no record frees its
// data.
TEST(KnownIssues, TheDataOfACommitWhoseRowRotsIsFreedUnaided) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    std::map<NodeId, Disks> disks;
    for (const auto& [node, machine] : stage.world.machines) disks[node] = machine.disks;
    stage.world.witness = &stage.world.nobody;  // The disks are set back, so this commit never ends.
    EXPECT_TRUE(stage.directory().commit_ingest(pending, small_scan()));
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      machine.disks = disks.at(node);
    }
    stage.world.witness = &stage.oracle;
    std::string& row = stage.world.catalog.entries.at(control::key::scan("a")).value;
    row[row.find_first_of(",}", row.find(R"("nonce":)")) - 1] ^= 1;
    stage.start_all();
    stage.clock.sleep(30s);
    EXPECT_EQ(shown_version(stage), 1);
    check_space(stage.world, stage.oracle, stage.directory());
    const auto violation = std::exchange(stage.oracle.violation, std::nullopt);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, std::nullopt), "space_is_reclaimed");
    EXPECT_EQ(stage.status().at("unaccounted_versions").size(), 1);
    stage.oracle.operator_discards = true;
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}}));
    stage.clock.sleep(100s);  // The grace period passes.
    EXPECT_EQ(stage.oracle.orphans(), 0);
  });
}

}  // namespace
}  // namespace microtome::sim
