// Which scans a repair serves first, when there are more than can move at once.
#include "sim/stage.h"

namespace microtome::sim {
namespace {

using Records = std::vector<catalog::ScanRecord>;

Records ingest_many(Stage& stage, std::size_t count) {
  Records records(count);
  for (int number = 0; auto& record : records) record = stage.ingest(std::to_string(number++));
  return records;
}

bool has_moved(const Stage& stage, const catalog::ScanRecord& record) {
  return stage.world.entry(record.info.name).value().commit.record.value().layout != record.layout;
}

std::ptrdiff_t count_moved(const Stage& stage, std::span<const catalog::ScanRecord> records) {
  return std::ranges::count_if(records, [&](const auto& record) { return has_moved(stage, record); });
}

// The node loses the extents that it shares with the source.
void lose_those_shared(Stage& stage, NodeId node, NodeId source, const Records& records) {
  Machine& machine = stage.world.machines.at(node);
  for (const auto& record : records) {
    std::erase_if(machine.disks.extents.at(record.id()),
                  [&](ExtentId extent) { return record.placement()->holders(extent).contains(source); });
  }
  ++machine.loss_stamp;
  machine.harmed = stage.clock.now();
}

TEST(RepairOrder, ViewedScansGetTheirCopiesFirst) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Records records = ingest_many(stage, 400);
    Records viewed;
    for (std::size_t k = 0; k < records.size(); k += 40) {
      viewed.push_back(records[k]);
      stage.world.machines[k % 3].viewed.push_back(records[k].id());
    }
    for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 1s;
    stage.world.kill(4);
    for (int s = 0; s < 600 && count_moved(stage, records) < 200; ++s) stage.clock.sleep(1s);
    EXPECT_EQ(count_moved(stage, viewed), std::ssize(viewed));
    EXPECT_LT(count_moved(stage, records), 250);
  });
}

// Node 1 is slow, and the moves that wait for it could hold every place.
TEST(RepairOrder, QuickTakersRunAheadWhileTheOldestMovesEnd) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const Records records = ingest_many(stage, 300);
    stage.world.machines[1].ailments.write_time = 3s;
    for (const NodeId node : {1, 2, 3, 4, 5}) lose_those_shared(stage, node, 0, records);
    stage.clock.sleep(20s);
    const auto count_whole = [&](NodeId node) {
      return std::ranges::count_if(records, [&](const auto& record) {
        return stage.world.machines[node].disks.extents.at(record.id()).size() ==
               share_of(record, record.layout, node).size();
      });
    };
    EXPECT_EQ(count_whole(2), std::ssize(records));
    EXPECT_LT(count_whole(1), 200);
  });
}

// Versions share a node's tickets, so among thousands of trims one now and then voids another's.
TEST(RepairOrder, ATrimThatAnotherClaimHasVoidedIsNoFailure) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const catalog::ScanRecord record = stage.ingest("a");
    auto& handler = stage.world.machines[0].running->methods.at("holdings.trim").handler;
    int trims = 0;
    handler = [&trims, real = handler](const wire::Principal& who,
                                       wire::Message in) -> Result<wire::Message> {
      if (++trims == 1) return fail(Code::conflict, "a later claim has voided this trim");
      return real(who, std::move(in));
    };
    Machine& machine = stage.world.machines[0];
    for (const ExtentId extent : share_of(record, record.layout, 1))
      machine.disks.extents[record.id()].insert(extent);
    ++machine.loss_stamp;
    for (int tick = 0; tick < 1000 && trims < 2; ++tick) {
      stage.clock.sleep(200ms);
      if (trims == 1) EXPECT_EQ(stage.status().at("repair").at("failing"), 0);
    }
    stage.clock.sleep(5s);
    EXPECT_EQ(trims, 2);
    EXPECT_EQ(machine.disks.extents.at(record.id()).size(), share_of(record, record.layout, 0).size());
  });
}

}  // namespace
}  // namespace microtome::sim
