// What keeps the fixed cost of a scan, a search and a node's start low.
#include "control/kv/batcher.h"
#include "control/kv/read_ahead.h"
#include "control/repair/holdings.h"
#include "control/repair/mirror.h"
#include "replicas.h"

namespace microtome::sim {
namespace {

// Every key's value is the number of the trip that read it. The key "absent" has none.
class CountingKv final : public catalog::Kv {
 public:
  Result<std::vector<catalog::Entry>> read(const catalog::Range& range) override {
    return read_keys({&range.from, 1});
  }
  Result<std::vector<catalog::Entry>> read_keys(std::span<const std::string> keys) override {
    ++trips_;
    std::vector<catalog::Entry> entries;
    for (const std::string& key : keys) {
      if (key != "absent") entries.push_back({key, std::to_string(trips_), 1});
    }
    return entries;
  }
  Result<std::vector<catalog::Entry>> peek(const catalog::Range& range) override { return read(range); }
  Result<catalog::Revision> commit(const catalog::Transaction& /*transaction*/) override { return 1; }
  [[nodiscard]] std::uint64_t epoch() const override { return 0; }
  [[nodiscard]] Time quorum_seen_at() const override { return {}; }

 private:
  int trips_ = 0;
};

TEST(ReadAhead, NoAnswerIsOlderThanTheOneBeforeItOrThanACommit) {
  const auto rpc = wire::Rpc::start({}).value();
  control::SharedView view({}, {});
  const auto trips_of = [&](const std::vector<std::string>& steps) {
    CountingKv kv;
    control::ReadAhead ahead({0, Runtime::real(), kv, *rpc, view});
    EXPECT_TRUE(ahead.fetch({"a", "absent", "b", "c"}));
    std::string trips;
    for (const std::string& step : steps) {
      if (step == "commit") {
        EXPECT_TRUE(ahead.commit({}));
        continue;
      }
      const auto entries =
          ahead.read(step == "range" ? catalog::Range::under("b") : catalog::Range{step}).value();
      trips += entries.empty() ? "-" : entries.front().value;
    }
    return trips;
  };
  EXPECT_EQ(trips_of({"a", "absent", "b", "c", "c"}), "1-112");
  EXPECT_EQ(trips_of({"b", "a", "c"}), "123");
  EXPECT_EQ(trips_of({"a", "other", "b"}), "123");
  EXPECT_EQ(trips_of({"a", "range", "b"}), "123");
  EXPECT_EQ(trips_of({"a", "commit", "b"}), "12");
}

control::ScanEntry random_entry(std::uint64_t dice) {
  const auto roll = [&](std::uint32_t sides) -> std::uint32_t { return (dice = mix64(dice + 1)) % sides; };
  const std::string name = std::to_string(roll(4));
  const auto layout = [&] { return catalog::founded_on({{roll(2)}, {2 + roll(2)}}); };
  const auto record = [&](std::uint64_t nonce) {
    return catalog::ScanRecord{
        {.name = name, .version = nonce, .volume = {.dims = {8 + (40 * roll(3)), 8, 8}}}, nonce, layout()};
  };
  control::ScanEntry entry{{.name = name, .version = 3}, true, {roll(3), 3 + roll(3)}};
  if (roll(4) > 0) entry.commit.record = record(1 + roll(3));
  if (roll(3) == 0) entry.target = layout();
  for (const std::uint64_t nonce : {1, 2}) {
    if (roll(2) == 0) entry.commit.deleted.push_back({.record = record(nonce)});
  }
  return entry;
}

TEST(Totals, FollowEveryChangeOfTheMirror) {
  control::Mirror mirror;
  const auto fields = [](const control::Totals& all) {
    return std::tie(all.scans, all.deleted_versions, all.extents, all.layouts, all.targets, all.holders,
                    all.replicas);
  };
  for (std::uint64_t step = 0; step < 500; ++step) {
    mirror.apply_scan(random_entry(mix64(step)), {});
    control::Totals recounted;
    for (const auto& [subject, scan] : mirror.scans) recounted.count(scan, 1);
    ASSERT_EQ(fields(mirror.totals), fields(recounted)) << step;
  }
}

TEST(SmallScans, AnUnmarkedEntryIsACandidateOfEverySearchUnlessItsNameIsNew) {
  control::Mirror mirror{.proven = true};
  const auto candidates_after = [&](bool replicated) {
    const catalog::ScanRecord record{
        {.name = "a", .volume = {.dims = {8, 8, 8}}}, 1, catalog::founded_on({{0}, {1}})};
    const control::ScanEntry entry{{.name = "a", .version = 1, .record = record}, replicated};
    EXPECT_TRUE(mirror.apply({control::key::scan("a"), dump(entry), 1}, {}));
    const control::Search search{.prefix = "", .where = {"modality=CT"}};
    return mirror.search_index.snapshot().find(search, control::Selection::of(search).value()).size();
  };
  EXPECT_EQ(candidates_after(false), 0);
  EXPECT_EQ(candidates_after(true), 0);
  EXPECT_EQ(candidates_after(false), 1);
}

TEST(SmallScans, TheControllerDoesNotSendACommitRecordAgainThatItSawUnmarked) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(10s);
    stage.world.counts.clear();
    stage.ingest("first");
    const auto for_one = stage.world.counts["marker.put"];
    stage.world.weather.read_delay = 150ms;
    for (int number = 0; number < 20; ++number) stage.ingest(fmt::format("scan-{}", number));
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.world.counts["marker.put"], 21 * for_one);
  });
}

TEST(SmallScans, ASearchThatFindsNothingAsksOnlyTheController) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.clock.sleep(10s);
    stage.world.counts.clear();
    const Time start = stage.clock.now();
    for (int count = 0; count < 20; ++count)
      EXPECT_TRUE(stage.directory().list({.where = {"series_uid=1.2"}}).value().scans.empty());
    const auto heartbeats = 1 + ((stage.clock.now() - start) / 1s);
    EXPECT_LE(stage.world.counts["node.ping"], 4 * heartbeats);
    EXPECT_EQ(stage.world.counts["controller.search"], 20);
  });
}

TEST(SmallScans, AreRepairedWithSharedReadsOfTheirWitnesses) {
  play(8, [](Stage& stage) {
    constexpr std::uint64_t kScans = 150;
    stage.start_all();
    for (std::uint64_t number = 0; number < kScans; ++number) stage.ingest(std::to_string(number));
    stage.clock.sleep(10s);
    stage.world.kill(7);
    auto calls = stage.calls_during(60s);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
    EXPECT_GT(calls["version.fill"], kScans);
    EXPECT_LT(calls["marker.ranks"], 7 * kScans) << "by itself, each move asks the seven nodes twice";
  });
}

TEST(SmallScans, AnAuditLooksAtNoDiskForOtherNodesScansAndStillFindsASpare) {
  play(3, [](Stage& stage) {
    stage.start_all();
    control::AuditRequest request;
    for (VersionId id = 1; id <= 100; ++id)
      request.versions.push_back({id, {.dims = {8, 8, 8}}, control::AuditRequest::kNoShare});
    stage.world.machines[0].disks.extents[42] = {0};
    stage.world.machines[0].ailments.listing_time = 100ms;
    const Client node(stage.world, {"node", wire::Role::node});
    const control::AuditReply reply =
        node.rpc->call({0, "0"}, "holdings.audit", {request}, 1s).value().fields;
    EXPECT_EQ(reply.spares.at(41), 1);
    EXPECT_EQ(std::ranges::count(reply.spares, 0), 99);
  });
}

// An answer is its item and the time at which its batch began. Item 7 makes its batch slow.
TEST(Batcher, AnswersEachCallerFromALaterBatchAndASlowOneHoldsUpNoOther) {
  play(3, [](Stage& stage) {
    using Answer = std::pair<int, Time>;
    Process process(stage.clock);
    int batches = 0;
    control::Batcher<int, Answer> batcher(process, 20ms, [&](std::span<const int> items) {
      ++batches;
      std::vector<Answer> answers;
      for (const int item : items) answers.emplace_back(item, process.now());
      process.sleep(std::ranges::count(items, 7) > 0 ? 5s : 3ms);
      return answers;
    });
    const Time start = process.now();
    for (int turn = 0; turn < 10; ++turn) batcher.get(0);
    EXPECT_LT(process.now() - start, 40ms) << "a lone caller waits for no company";

    int held_up = 0;
    std::vector<std::unique_ptr<Thread>> callers;
    for (int item = batches = 0; item < 200; ++item, process.sleep(1ms)) {
      callers.push_back(process.spawn([&, item] {
        const Time asked = process.now();
        const auto [answered, began] = batcher.get(item);
        EXPECT_EQ(answered, item);
        EXPECT_GE(began, asked);
        held_up += process.now() - asked > 30ms ? 1 : 0;
      }));
    }
    callers.clear();
    EXPECT_LT(batches, 20);
    EXPECT_LT(held_up, 25);
  });
}

TEST(ManyNodes, RegisterThroughTheVoters) {
  play(20, [](Stage& stage) {
    stage.start_all();
    EXPECT_EQ(stage.world.counts["catalog.register"], 20 - stage.world.voters);
    EXPECT_EQ(stage.world.counts["catalog.members"], 20 - stage.world.voters);
    EXPECT_EQ(stage.ingest("a").layout.members.size(), 20);
  });
}

}  // namespace
}  // namespace microtome::sim
