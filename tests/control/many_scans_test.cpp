// The controller's bookkeeping for more scans than it can look at in one go.
#include <gtest/gtest.h>

#include "control/repair/mirror_join.h"
#include "control/repair/planner.h"

namespace microtome::control {
namespace {

constexpr NodeId kNodes = 3;

ScanEntry small_scan(const std::string& name, std::uint64_t nonce = 1) {
  const catalog::ScanRecord record{{.name = name, .version = 1, .volume = {.dims = {8, 8, 8}}},
                                   nonce,
                                   catalog::founded_on({{0}, {1}, {2}})};
  return {{.name = name, .stamp_ms = 1, .version = 1, .record = record}, true, {0, 1, 2}};
}

class ManyScans : public testing::Test {
 protected:
  static constexpr std::size_t kScans = Planner::kSubjectsPerTick + 3000;

  void SetUp() override {
    mirror.meta.modified = 1;
    mirror.proven = true;
    for (NodeId id = 0; id < kNodes; ++id) {
      view.members[id] = {.id = id, .duty = Duty::active};
      NodeState& node = mirror.nodes[id];
      node.up = node.vitals.newcomer = true;
    }
    for (std::size_t number = 0; number < kScans; ++number) mirror.apply_scan(small_scan(name(number)), {});
  }
  static std::string name(std::size_t number) { return fmt::format("{:05}", number); }
  std::set<std::string> tick(ControllerJob::Kind kind) {
    std::set<std::string> subjects;
    for (const ControllerJob& job : Planner(mirror, view, {}).jobs()) {
      if (job.kind == kind) EXPECT_TRUE(subjects.insert(job.subject).second);
    }
    return subjects;
  }

  Mirror mirror;
  ClusterView view;
};

TEST_F(ManyScans, ArePlannedInPartsAndTheMostUrgentInEveryTick) {
  for (auto& [subject, scan] : mirror.scans) scan.commit_lost = true;
  mirror.scan(name(kScans - 1)).replicated = false;
  std::set<std::string> planned;
  for (int count = 0; count < 4; ++count) {
    std::set<std::string> now = tick(ControllerJob::Kind::replicate);
    EXPECT_LT(now.size(), kScans);
    EXPECT_EQ(now.contains(name(kScans - 1)), count > 0);
    planned.merge(now);
  }
  EXPECT_EQ(planned.size(), kScans);
}

TEST_F(ManyScans, ANewcomerSettlesOnlyAfterAWholePassInOneOutlookFindsNothingToReplicate) {
  const auto settled_after_tick = [&] {
    return tick(ControllerJob::Kind::replicate), mirror.node(0).settled;
  };
  EXPECT_FALSE(settled_after_tick());
  mirror.nodes[1].since = Time() + 1s;
  EXPECT_FALSE(settled_after_tick());
  mirror.scan(name(0)).commit_lost = true;
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(settled_after_tick());
  mirror.scan(name(0)).commit_lost = false;
  EXPECT_TRUE(settled_after_tick());
}

TEST(Mirror, FindsVersionsByTheirIdsThroughRemovalsAndTwins) {
  Mirror mirror;
  ScanEntry entry = small_scan("a");
  const catalog::ScanRecord record = entry.commit.record.value();
  ScanEntry twin = entry;
  twin.commit.name = "b";
  twin.commit.record.value().rename("b");
  mirror.apply_scan(entry, {});
  mirror.apply_scan(twin, {});
  EXPECT_EQ(mirror.twins, std::set{record.id()});
  twin.commit.record.reset();
  mirror.apply_scan(twin, {});
  EXPECT_EQ(mirror.subject_of(record.id()), "a");

  entry.commit.record.reset();
  entry.commit.deleted = {{record}};
  mirror.apply_scan(entry, {});
  EXPECT_EQ(mirror.storing(record.id()), std::vector{deleted_subject("a", record.id())});
  EXPECT_TRUE(mirror.twins.empty());
  entry.commit.deleted.clear();
  entry.commit.end(record.id(), 1);
  mirror.apply_scan(entry, {});
  EXPECT_TRUE(mirror.storing(record.id()).empty());
  EXPECT_EQ(mirror.subject_of(record.id()), "a");
  EXPECT_EQ(mirror.rank_of(name_hash("a")), entry.commit.rank());
}

// Current, removed, ended and moving versions, of which the last is a twin of the first.
std::vector<ScanEntry> varied_scans() {
  std::vector<ScanEntry> entries;
  for (int k = 10; k < 50; ++k) {
    ScanEntry& entry = entries.emplace_back(small_scan(fmt::format("scan-{}", k)));
    const catalog::ScanRecord record = entry.commit.record.value();
    if (k % 3 == 0) entry.target = catalog::founded_on({{0}, {1}, {NodeId(3 + (k % 2))}});
    if (k % 4 == 0) entry.commit.deleted = {{small_scan(record.info.name, 2).commit.record.value()}};
    if (k % 5 == 1) entry.commit.end(record.id() + 1, 0);
    if (k % 7 == 0) entry.commit.record.reset();
  }
  ScanEntry& twin = entries.emplace_back(ScanEntry(entries.front()));
  twin.commit.name = "twin";
  twin.commit.record.value().rename("twin");
  return entries;
}

TEST(Mirror, ThatIsJoinedFromPartsInAnyOrderIsAsIfItHadEachEntry) {
  const std::vector<ScanEntry> entries = varied_scans();
  Mirror plain;
  Mirror joined;
  for (const std::size_t first : {20, 0, 40, 30, 10}) {
    Mirror part;
    for (std::size_t k = first; k < std::min(first + 10, entries.size()); ++k) {
      for (Mirror* mirror : {&plain, &part}) mirror->apply_unindexed(entries[k], {}, nullptr);
    }
    ASSERT_TRUE(join(joined, part));
  }
  const auto facts = [](const Mirror& mirror) {
    const Totals& totals = mirror.totals;
    return std::tuple(mirror.stored_by, mirror.ended_by, mirror.ranks_by_hash, mirror.twins, mirror.by_serial,
                      mirror.last_serial, mirror.attention, mirror.scans.size(), mirror.deletions.size(),
                      totals.scans, totals.deleted_versions, totals.extents, totals.holders, totals.replicas,
                      totals.layouts.size(), totals.targets.size());
  };
  EXPECT_EQ(joined.twins.size(), 1U);
  EXPECT_TRUE(facts(joined) == facts(plain));
  for (const auto& [subject, scan] : plain.scans) EXPECT_EQ(joined.scan(subject).serial, scan.serial);

  // An entry that comes again is no news, so its layout was shared with the whole.
  for (const ScanEntry& entry : entries) joined.apply_unindexed(entry, {}, nullptr);
  EXPECT_TRUE(facts(joined) == facts(plain));
  Mirror again;
  again.apply_unindexed(entries[7], {}, nullptr);
  EXPECT_FALSE(join(joined, again));
  EXPECT_TRUE(facts(joined) == facts(plain));
}

}  // namespace
}  // namespace microtome::control
