// Space is freed only on proof that what must stay is elsewhere, and also when the disks are full.
#include "store/memory_store.h"

namespace microtome::store {
namespace {

constexpr auto kKeepMost = [](ExtentId extent) { return extent % 4 != 0; };

class Trim : public MemoryStore {
 protected:
  static std::vector<ExtentId> most_of(std::vector<ExtentId> extents) {
    std::erase_if(extents, std::not_fn(kKeepMost));
    return extents;
  }
  // One disk with one segment, and room for a tenth of it.
  void fill_with(std::span<const ExtentId> extents) {
    store.reset();
    files = std::make_shared<MemoryFiles>();
    options.disks = {"a"};
    restart();
    ASSERT_TRUE(put(*store, 1, extents));
    const Space space = files->space("a").value();
    files->set_capacity("a", space.total_bytes - space.free_bytes + (store->status()[0].used_bytes / 10));
    ASSERT_EQ(state(0), "full");
  }
  std::vector<ExtentId> copies() {
    const auto found = stored(1);
    return {found.begin(), found.end()};
  }
};

TEST_F(Trim, CopiesNothingAndGivesTheSpaceBack) {
  const auto many = range(0, 200);
  fill_with(many);
  std::uint64_t surplus_bytes = 0;
  for (const ExtentId extent : many) surplus_bytes += kKeepMost(extent) ? 0 : blob_of(1, extent).size();
  const DiskStatus before = store->status()[0];
  files->written_bytes = 0;
  ASSERT_TRUE(store->trim(1, kKeepMost));
  EXPECT_EQ(files->written_bytes, 0);
  for (int start = 0; start < 2; ++start, restart()) {
    EXPECT_EQ(store->extents(1), most_of(many));
    EXPECT_EQ(readable(*store, 1, many), most_of(many));
    EXPECT_GT(store->status()[0].free_bytes - before.free_bytes, surplus_bytes * 8 / 10);
    EXPECT_GT(before.used_bytes - store->status()[0].used_bytes, surplus_bytes * 8 / 10);
  }
}

TEST_F(Trim, AFreedExtentIsNoDamageAndCanBeStoredAgain) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(store->trim(1, [](ExtentId extent) { return extent % 8 != 0; }));
  ASSERT_TRUE(store->trim(1, kKeepMost));
  const std::int64_t damaged = metrics::number("disk_damaged_blobs_total", "");
  restart_and_scrub();
  EXPECT_EQ(metrics::number("disk_damaged_blobs_total", ""), damaged);
  EXPECT_EQ(store->extents(1), most_of(all));
  ASSERT_TRUE(put(*store, 1, range(4, 5)));
  EXPECT_EQ(readable(*store, 1, range(4, 5)).size(), 1);
  EXPECT_EQ(store->held(1).duplicates, 0);
}

TEST_F(Trim, ASegmentWhoseListIsDamagedClaimsNoCopyAndServesWhatItHas) {
  fill_with(all);
  ASSERT_TRUE(store->trim(1, kKeepMost));
  const Path path = segment("a");
  for (const int byte : {0, 4, 9, 30}) {
    files->flip(path, name_of(path).freed_offset() + byte);
    restart();
    EXPECT_TRUE(store->extents(1).empty());
    const auto served = readable(*store, 1, all);
    EXPECT_TRUE(std::ranges::includes(served, most_of(all)));
    EXPECT_EQ(store->held(1).at_risk, served) << "a hole is not even offered once it has been read";
    files->flip(path, name_of(path).freed_offset() + byte);
  }
}

TEST_F(Trim, RewritesASegmentOfRecordsThatAreTooSmallToLeaveHoles) {
  ASSERT_TRUE(put(*store, 1, tiny(8000)));
  const std::uint64_t before = store->status()[0].used_bytes;
  ASSERT_TRUE(store->trim(1, std::not_fn(kKeepMost)));
  EXPECT_LT(store->status()[0].used_bytes, before / 2);
  EXPECT_EQ(copies().size(), 2000);
}

TEST_F(Trim, ReadsTheHoleThatRelease04LeftAtASegmentsStart) {
  fill_with(all);
  const Path path = segment("a");
  ASSERT_TRUE(
      files->punch_holes(path, std::array{ByteRange{0, block_floor(name_of(path).record_bytes / 2)}}));
  restart();
  const std::vector<ExtentId> left = copies();
  ASSERT_LT(left.size(), all.size());
  EXPECT_EQ(store->extents(1), left);
  ASSERT_TRUE(store->trim(1, kKeepMost));
  restart();
  EXPECT_EQ(store->extents(1), most_of(left));
}

TEST_F(Trim, CanBeStoppedAnywhereAndTheNextOneFinishes) {
  const auto extents = range(0, 200);
  int stopped = 0;
  for (int patience = 1; patience < 2000; patience += 100) {
    fill_with(extents);
    std::stop_source stop;
    int asked = 0;
    const auto keep = [&](ExtentId extent) {
      if (++asked == patience) stop.request_stop();
      return kKeepMost(extent);
    };
    const auto outcome = store->trim(1, keep, [](ExtentId) { return false; }, stop.get_token());
    if (!stop.stop_requested()) break;
    ++stopped;
    EXPECT_TRUE(!outcome && outcome.error().code == Code::superseded);
    EXPECT_TRUE(is_stored(1, most_of(extents)));
    EXPECT_TRUE(store->trim(1, kKeepMost));
    EXPECT_EQ(copies(), most_of(extents));
  }
  EXPECT_GT(stopped, 2);
}

TEST_F(Trim, WithoutHolesKeepsASegmentWhoseReadsComeBackShort) {
  files->has_holes = false;
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(store->extents(1), all);
  files->cut_reads("b");
  EXPECT_FALSE(store->trim(1, kKeepMost));
  EXPECT_TRUE(is_stored(1, most_of(all)));
  files->cut_reads("");
  EXPECT_TRUE(eventually([&] { return store->trim(1, kKeepMost).has_value(); }));
  EXPECT_EQ(copies(), most_of(all));
}

TEST_F(Trim, WithoutHolesKeepsASegmentWithABadBlobThatMustStayUntilThatIsWrittenAgain) {
  files->has_holes = false;
  options.disks = {"a"};
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  const Path path = segment("a");
  files->flip(path, name_of(path).record_bytes - 1);
  EXPECT_FALSE(store->trim(1, kKeepMost));
  EXPECT_EQ(paths("a/segments"), std::vector{path});
  ASSERT_TRUE(put(*store, 1, range(39, 40)));
  EXPECT_TRUE(store->trim(1, kKeepMost));
  EXPECT_EQ(copies(), most_of(all));
}

TEST_F(Trim, FreesDuplicatesButReadsTheCopyThatStays) {
  options.disks = {"a"};
  restart();
  for (int copy = 0; copy < 2; ++copy) ASSERT_TRUE(put(*store, 1, all));
  EXPECT_EQ(store->held(1).duplicates, all.size());
  files->flip(paths("a/segments").back(), 0);
  for (int trim = 0; trim < 2; ++trim) {
    EXPECT_TRUE(store->trim(1, kKeepAll));
    EXPECT_TRUE(is_stored(1, all));
  }
  EXPECT_EQ(copies(), all);
  EXPECT_EQ(store->held(1).duplicates, 0);
}

// As when a disk with the other replicas is put in this node.
TEST_F(Trim, LeavesAScarceExtentACopyOnEachDisk) {
  for (const char* disk : {"a", "b"}) {
    options.disks = {disk};
    restart();
    ASSERT_TRUE(put(*store, 1, all));
  }
  options.disks = {"a", "b"};
  restart();
  ASSERT_TRUE(store->trim(1, kKeepAll, kKeepMost));
  const auto found = stored(1);
  for (const ExtentId extent : all) EXPECT_EQ(found.count(extent), kKeepMost(extent) ? 2 : 1) << extent;
}

TEST_F(Trim, EmptiesAFullDiskThoughTheRestOfTheSegmentDoesNotFit) {
  const auto many = range(0, 200);
  fill_with(many);
  ASSERT_TRUE(store->trim(1, kKeepMost));
  EXPECT_EQ(copies(), most_of(many));
  EXPECT_EQ(state(0), "ok");
}

TEST_F(Trim, APowerCutAtAnyStepOnAFullDiskLosesNothingAndClaimsNothing) {
  std::mt19937_64 random(1);
  const auto many = range(0, 120);
  bool cut = true;
  for (std::int64_t steps = 0; cut; steps += 3) {
    SCOPED_TRACE(steps);
    fill_with(many);
    files->lose_power_after(steps);
    std::ignore = store->trim(1, kKeepMost);
    cut = files->lost_power();
    files->lose_power_after(0);
    store.reset();
    files->restore_power(0.5, random);
    restart();
    EXPECT_TRUE(is_stored(1, most_of(many)));
    EXPECT_TRUE(is_stored(1, store->extents(1)));
    ASSERT_TRUE(store->trim(1, kKeepMost));
    EXPECT_EQ(copies(), most_of(many));
  }
}

TEST_F(Trim, AWriterThatRunsOutOfRoomCanKeepWhatFitted) {
  options.disks = {"a"};
  files->set_capacity("a", 24 * kMiB);
  restart();
  const auto writer = store->write(1, 2).value();
  ASSERT_FALSE(append(*writer, 1, range(0, 2000)));
  const auto fitted = static_cast<ExtentId>(writer->seal_what_fitted());
  EXPECT_GT(fitted, 500);
  EXPECT_EQ(copies(), range(0, fitted));
}

TEST_F(Trim, NotesAreWrittenWhileAnotherProgramTakesAllThatIsFreed) {
  for (int note = 0; note < 25; ++note) {
    for (const char* disk : {"a", "b"}) files->fill(disk);
    ASSERT_TRUE(store->put_note(fmt::format("{}", note), "v")) << note;
  }
  for (int note = 0; note < 100; ++note) {
    for (const char* disk : {"a", "b"}) files->fill(disk);
    ASSERT_TRUE(store->put_note("0", fmt::format("{}", note))) << note;
  }
}

// As removing one scan after another does: a marker is replaced, and a tombstone takes a record's place.
TEST_F(Trim, SparesDoNotRunOutBesideAProgramThatWinsEveryRace) {
  const auto value = [](int round) { return std::string(round % 10 == 0 ? 6000 : 100, 'v'); };
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(store->records().put({1, "0"}, "text"));
  for (int round = 1; round <= 60; ++round) ASSERT_TRUE(store->put_note(std::to_string(round), value(round)));
  for (const char* disk : {"a", "b"}) files->fill(disk);
  files->greedy = true;
  for (int round = 1; round <= 60; ++round) {
    ASSERT_TRUE(store->put_note(std::to_string(round), round % 20 == 0 ? value(round) : "gone")) << round;
    ASSERT_TRUE(store->records().put({1, std::to_string(round)}, "text")) << round;
    ASSERT_TRUE(store->records().remove({1, std::to_string(round - 1)}));
  }
  restart();
  EXPECT_EQ(std::ranges::count(store->notes(), "gone", &std::pair<std::string, std::string>::second), 2 * 57);
  EXPECT_EQ(store->records().list().size(), 2);
  EXPECT_EQ(store->records().read({1, "60"}).value_or(""), "text");
}

}  // namespace
}  // namespace microtome::store
