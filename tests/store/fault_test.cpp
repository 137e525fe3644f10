// The store on disks that lose power, fail, hang and fill up.
#include <spdlog/spdlog.h>

#include <set>

#include "store/fixture.h"
#include "store/memory_files.h"

namespace microtome::store {
namespace {

class FaultTest : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void restart() {
    store.reset();
    store = Store::open({.cluster_id = "c", .disks = {"a", "b", "c"}, .files = files}).value();
  }
  std::vector<std::string> note_values() {
    std::vector<std::string> values;
    for (const auto& [key, value] : store->notes()) values.push_back(value);
    return values;
  }

  // How many of these were acknowledged, each after the one before.
  int run_script() {
    const std::vector<std::function<Result<>()>> script{
        [&] { return put(*store, 1, range(0, 20)); },
        [&] { return store->put_note("k", "first"); },
        [&] { return put(*store, 2, range(0, 10)); },
        [&] { return put(*store, 1, range(15, 30)); },
        [&] { return store->put_note("k", "second"); },
        [&] { return store->trim(1, [](ExtentId extent) { return extent >= 10; }); },
        [&] { return store->remove(2); },
        [&] { return store->remove_note("k"); },
    };
    int done = 0;
    while (done < std::ssize(script) && script[done]()) ++done;
    return done;
  }

  // What was acknowledged holds. The step that was cut short may have taken effect or not.
  void check_after(int done) {
    const auto first = readable(*store, 1, range(0, 30));
    const auto second = readable(*store, 2, range(0, 10));
    const auto values = note_values();
    EXPECT_EQ(store->extents(1), first);
    if (done >= 1) EXPECT_TRUE(std::ranges::includes(first, range(done < 5 ? 0 : 10, done < 4 ? 20 : 30)));
    if (done >= 6) EXPECT_EQ(first, range(10, 30));
    if (done >= 3 && done < 6) EXPECT_EQ(second, range(0, 10));
    if (done >= 7) EXPECT_TRUE(second.empty());
    if (done >= 2 && done < 7) EXPECT_FALSE(values.empty());
    if (done >= 5 && done < 7) EXPECT_GE(std::ranges::count(values, "second"), 2);
    if (done >= 8) EXPECT_TRUE(values.empty());
    for (const DiskStatus& disk : store->status()) {
      EXPECT_EQ(disk.state, "ok");
      EXPECT_TRUE(files->list(disk.path / "drafts")->empty());
    }
  }

  std::shared_ptr<MemoryFiles> files = std::make_shared<MemoryFiles>();
  std::unique_ptr<Store> store;
  const std::vector<ExtentId> all = range(0, 150);
};

TEST_F(FaultTest, OwnWritesCauseNoListingAndAVanishedSegmentIsStillNoticed) {
  restart();
  ASSERT_TRUE(put(*store, 1, range(0, 20)));
  const std::uint64_t stamp = store->loss_stamp();
  ASSERT_TRUE(put(*store, 2, range(0, 20)));
  const int listings = files->listings;
  for (VersionId version = 3; version < 10; ++version) {
    ASSERT_TRUE(put(*store, version, range(0, 20)));
    ASSERT_TRUE(store->put_note("k", "v"));
    EXPECT_EQ(store->extents(version), range(0, 20));
  }
  EXPECT_EQ(files->listings, listings);
  ASSERT_TRUE(files->unlink(Path("a/segments") / files->list("a/segments").value().at(0)));
  EXPECT_NE(store->loss_stamp(), stamp);
}

TEST_F(FaultTest, PowerLossAtEveryStepKeepsWhatWasAcknowledged) {
  std::mt19937_64 random(1);
  for (const double chance : {0.0, 0.5, 1.0}) {
    std::set<int> reached;
    for (std::int64_t steps = 0; !reached.contains(9); ++steps) {
      SCOPED_TRACE(fmt::format("{} steps, chance {}", steps, chance));
      store.reset();
      files = std::make_shared<MemoryFiles>();
      files->lose_power_after(steps);
      restart();
      const int done = run_script();
      reached.insert(files->lost_power() ? done : 9);
      files->lose_power_after(0);
      store.reset();
      files->restore_power(chance, random);
      restart();
      check_after(done);
    }
    EXPECT_GE(reached.size(), 9) << "each of the script's steps must have been cut short";
  }
}

TEST_F(FaultTest, AWriteErrorFailsTheSealAndTheNextWriterAvoidsTheDisk) {
  restart();
  const auto writer = store->write(1, 2).value();
  ASSERT_TRUE(append(*writer, 1, all));
  files->fail_io("b", EIO);
  EXPECT_FALSE(writer->seal());
  EXPECT_FALSE(writer->seal());
  EXPECT_EQ(store->status()[1].state, "failed");
  ASSERT_TRUE(put(*store, 1, all));
  EXPECT_EQ(readable(*store, 1, all), all);
  ASSERT_TRUE(store->put_note("k", "v"));
  EXPECT_EQ(note_values().size(), 2);
}

TEST_F(FaultTest, AFailedDiskReturnsOnlyWhenItCanWrite) {
  store =
      Store::open({.cluster_id = "c", .disks = {"a", "b"}, .retry_failed_after = 0s, .files = files}).value();
  ASSERT_TRUE(put(*store, 1, all));
  files->fail_writes("b");
  EXPECT_FALSE(put(*store, 2, all));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(store->status()[1].state, "read-only");
  EXPECT_EQ(readable(*store, 1, all), all);
  EXPECT_TRUE(put(*store, 2, all));
  files->fail_writes("");
  EXPECT_TRUE(eventually([&] { return store->status()[1].state == "ok"; }));
  EXPECT_EQ(readable(*store, 1, all), all);
}

TEST_F(FaultTest, AVersionRemovedWhileADiskHadFailedStaysOnItUntilItIsRemovedAgain) {
  store =
      Store::open({.cluster_id = "c", .disks = {"a", "b"}, .retry_failed_after = 0s, .files = files}).value();
  for (const VersionId version : {1, 2, 3}) ASSERT_TRUE(put(*store, version, all));
  files->fail_writes("b");
  EXPECT_FALSE(put(*store, 4, all));
  ASSERT_EQ(store->status()[1].state, "read-only");
  for (const VersionId version : {1, 2, 4}) ASSERT_TRUE(store->remove(version));
  ASSERT_TRUE(put(*store, 2, all));  // The node is given this one again.
  EXPECT_TRUE(store->extents(1).empty());
  const auto stamp = store->loss_stamp();
  files->fail_writes("");
  EXPECT_TRUE(eventually([&] { return store->status()[1].state == "ok"; }));
  EXPECT_NE(store->loss_stamp(), stamp);  // So the controller looks again, and gives these orders.
  EXPECT_EQ(store->versions(), (std::vector<VersionId>{1, 2, 3}));
  ASSERT_TRUE(store->remove(1));
  ASSERT_TRUE(store->trim(2, [](ExtentId) { return true; }));
  EXPECT_EQ(store->versions(), (std::vector<VersionId>{2, 3}));
  EXPECT_EQ(files->list("b/segments")->size(), 1);
  for (const VersionId version : {2, 3}) EXPECT_EQ(readable(*store, version, all), all);
}

TEST_F(FaultTest, ReadErrorsAreMissesAndThenFailTheDisk) {
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(store->extents(1), all);
  const auto stamp = store->loss_stamp();
  files->fail_io("c", EIO);
  const auto left = readable(*store, 1, all);
  EXPECT_LT(left.size(), all.size());
  EXPECT_GT(left.size(), all.size() / 2);
  EXPECT_NE(store->loss_stamp(), stamp);
  EXPECT_EQ(store->status()[2].state, "failed");
  EXPECT_EQ(store->extents(1), left);
  files->fail_io("c", 0);
  EXPECT_TRUE(eventually([&] { return store->extents(1) == all; }));
  EXPECT_EQ(readable(*store, 1, all), all);
}

TEST_F(FaultTest, ADiskThatFillsIsLeftForTheOthers) {
  files->set_capacity("a", 48 * kMiB);
  restart();
  const auto many = range(0, 7000);
  ASSERT_TRUE(put(*store, 1, many));
  EXPECT_EQ(store->status()[0].state, "full");
  EXPECT_EQ(store->extents(1), many);
  ASSERT_TRUE(store->remove(1));
  EXPECT_EQ(store->status()[0].state, "ok");
}

TEST_F(FaultTest, RunningOutOfSpaceFailsTheWriterAndKeepsOlderData) {
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  const auto stamp = store->loss_stamp();
  auto writer = store->write(2, 2).value();
  for (const char* disk : {"a", "b", "c"}) files->set_capacity(disk, kKiB);
  EXPECT_FALSE(append(*writer, 2, all) && writer->seal());
  EXPECT_FALSE(writer->seal());
  writer.reset();
  EXPECT_EQ(store->write(2, 2).error().code, Code::unavailable);
  EXPECT_FALSE(store->put_note("k", std::string(kMiB, 'v')));  // It is larger than the reserve.
  std::size_t notes = 0;
  while (notes < 100 && store->put_note(std::to_string(notes), "v")) ++notes;
  EXPECT_LT(notes, 100) << "small notes must fail too, once the reserve is spent";
  EXPECT_GE(note_values().size(), std::max<std::size_t>(notes, 32));
  EXPECT_EQ(readable(*store, 1, all), all);
  EXPECT_EQ(store->loss_stamp(), stamp);
}

TEST_F(FaultTest, ALackOfDescriptorsIsNotDamage) {
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  files->run_out_of_descriptors(true);
  EXPECT_TRUE(readable(*store, 1, all).empty());
  files->run_out_of_descriptors(false);
  EXPECT_EQ(readable(*store, 1, all), all);
}

class HangTest : public FaultTest, public testing::WithParamInterface<MemoryFiles::Hang> {
 protected:
  void SetUp() override {
    FaultTest::SetUp();
    files->threaded = true;
    open_store();
    ASSERT_TRUE(put(*store, 1, all));
    open_store();  // Forgets the index.
    files->hang("b", GetParam());
  }
  void TearDown() override { files->hang("b", MemoryFiles::Hang::never); }
  void open_store() {
    store.reset();
    store = Store::open({.cluster_id = "c",
                         .disks = {"a", "b", "c"},
                         .hung_after = 1s,
                         .io_method = IoMethod::threads,
                         .files = files})
                .value();
  }
  // It waits 10 s. A busy machine can make a healthy disk `slow`, which only further reads can disprove.
  std::string states_after_waiting_for(const std::string& wanted) {
    for (int look = 0;; ++look) {
      const auto disks = store->status();
      const std::string states = disks[0].state + " " + disks[1].state + " " + disks[2].state;
      if (states == wanted || look == 200) return states;
      if (states.contains("slow")) readable(*store, 1, all);
      std::this_thread::sleep_for(50ms);
    }
  }
};

TEST_P(HangTest, TheDiskFailsAndTheOthersServeUntilItAnswers) {
  EXPECT_GT(readable(*store, 1, all).size(), all.size() / 2);
  std::ignore = put(*store, 2, all);  // It fails if it is the first to meet the hang.
  for (const char* key : {"k", "l", "m"}) EXPECT_TRUE(store->put_note(key, "v"));
  const auto disks = store->status();
  EXPECT_EQ(health_of(disks[0]) + " " + disks[1].state + " " + health_of(disks[2]), "ok failed ok");
  EXPECT_EQ(states_after_waiting_for("ok failed ok"), "ok failed ok");
  const auto left = store->extents(1);
  EXPECT_LT(left.size(), all.size());
  EXPECT_EQ(readable(*store, 1, all), left);
  ASSERT_TRUE(put(*store, 3, all));
  EXPECT_EQ(readable(*store, 3, all), all);
  EXPECT_EQ(note_values().size(), 6);

  files->hang("b", MemoryFiles::Hang::never);
  EXPECT_EQ(states_after_waiting_for("ok ok ok"), "ok ok ok");
  EXPECT_EQ(readable(*store, 1, all), all);
}

TEST_P(HangTest, ANoteThatMeetsTheHangGoesToOtherDisks) {
  for (const char* key : {"k", "l", "m", "n"}) EXPECT_TRUE(store->put_note(key, "v"));
  EXPECT_EQ(store->status()[1].state, "failed");
  EXPECT_EQ(note_values().size(), 8);
}

INSTANTIATE_TEST_SUITE_P(Calls, HangTest,
                         testing::Values(MemoryFiles::Hang::reads_and_writes, MemoryFiles::Hang::syncs,
                                         MemoryFiles::Hang::folders));

}  // namespace
}  // namespace microtome::store
