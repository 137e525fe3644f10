// A copy counts only if it is known to be durable and readable, and damage costs only what is damaged.
#include <ranges>

#include "store/memory_store.h"

namespace microtome::store {
namespace {

class Damage : public MemoryStore {
 protected:
  void spoil_and_repair() {
    for (const Path& path : paths("b/segments")) {
      for (std::uint64_t at = 0; at + kBlockBytes <= name_of(path).record_bytes; at += kBlockBytes)
        files->spoil(path, at);
    }
    std::vector<ExtentId> lost;
    std::ranges::set_difference(all, readable(*store, 1, all), std::back_inserter(lost));
    ASSERT_TRUE(put(*store, 1, lost));
  }
};

TEST_F(Damage, ASegmentWhoseFolderSyncFailedNeverCounts) {
  files->fail_journal("b");
  EXPECT_FALSE(put(*store, 1, all));
  ASSERT_EQ(files->list("b/segments").value().size(), 1);
  store->status();
  EXPECT_TRUE(is_stored(1, store->extents(1)));
  const auto counted = store->extents(1);
  files->fail_journal("");  // A sync that succeeds now says nothing of the one that failed.
  EXPECT_TRUE(eventually([&] { return state(1) == "ok"; }));
  EXPECT_EQ(store->extents(1), counted);
}

TEST_F(Damage, TheNextProcessDoesNotCountASegmentThatItCannotSync) {
  files->fail_journal("b");
  EXPECT_FALSE(put(*store, 1, all));
  restart();
  EXPECT_TRUE(is_stored(1, store->extents(1)));
}

TEST_F(Damage, ANoteWhoseFolderSyncFailedIsNotBelieved) {
  options.disks = {"b"};
  restart();
  ASSERT_TRUE(store->put_note("k", "old"));
  ASSERT_EQ(store->notes().size(), 1);
  files->fail_journal("b");
  EXPECT_FALSE(store->put_note("k", "new"));
  EXPECT_EQ(store->notes().at(0).second, "old");
}

TEST_F(Damage, TheNextProcessSyncsTheNotesAndRecordsThatItFinds) {
  options.disks = {"b"};
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  files->fail_journal("b");
  EXPECT_FALSE(store->put_note("k", "v"));
  store.reset();
  files->fail_journal("");
  ASSERT_TRUE(files->create("b/records/0000000000000001-tag"));  // As if it was killed before the sync.
  restart();
  EXPECT_EQ(store->notes().size(), 1);
  EXPECT_EQ(paths("b/notes").size(), 1);
  EXPECT_EQ(paths("b/records").size(), 1);
}

// The kernel answers `stat` and `statfs` from memory.
TEST_F(Damage, ADiskThatDiesIsNoticedThoughNobodyReadsIt) {
  options.label_interval = 100ms;
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  files->fail_io("b", EIO);
  EXPECT_TRUE(eventually([&] { return state(1) == "failed"; }));
  EXPECT_EQ(state(0), "ok");
}

TEST_F(Damage, AVersionThatIsOnlyOnAReadOnlyDiskCannotBeFreed) {
  for (const VersionId version : {1, 2}) ASSERT_TRUE(put(*store, version, all));
  files->report_space("b", {.read_only = true});
  files->fail_creation("b", EROFS);
  EXPECT_EQ(state(1), "read-only");
  EXPECT_TRUE(store->remove(1));
  EXPECT_EQ(store->versions(), (std::vector<VersionId>{1, 2}));
  EXPECT_EQ(store->freeable_versions(), std::vector<VersionId>{2});
}

TEST_F(Damage, ALackOfDescriptorsOrMemoryIsNoLackOfRoom) {
  const std::uint64_t room_bytes = store->status()[1].room_bytes;
  for (const int error_number : {EMFILE, ENFILE, ENOMEM, EDQUOT}) {
    files->fail_creation("b", error_number);
    ASSERT_TRUE(put(*store, error_number, all));
    EXPECT_EQ(store->status()[1].room_bytes, error_number == EDQUOT ? 0 : room_bytes);
    files->fail_creation("b", 0);
    ASSERT_TRUE(eventually([&] { return state(1) == "ok"; }));
  }
}

TEST_F(Damage, AWriterThatFillsTheDisksWaitsForRoom) {
  for (const char* disk : {"a", "b"}) files->set_capacity(disk, 16 * kMiB);
  int calls = 0;
  store->on_full([&] {
    ++calls;
    files->set_capacity("a", 200 * kMiB);
  });
  ASSERT_TRUE(put(*store, 1, all));
  EXPECT_EQ(calls, 0);
  EXPECT_TRUE(put(*store, 2, range(0, 2000)));
  EXPECT_EQ(calls, 1);
}

TEST_F(Damage, AWriterWaitsUntilTheSpaceOfARemovedVersionIsFree) {
  for (const char* disk : {"a", "b"}) files->set_capacity(disk, 16 * kMiB);
  ASSERT_TRUE(put(*store, 1, all));
  std::jthread file_system;
  store->on_full([&] {
    EXPECT_TRUE(store->remove(1));
    for (const char* disk : {"a", "b"})  // Only writes that are under way have room so far.
      files->set_capacity(disk, (17 * kMiB) - files->space(disk).value().free_bytes);
    file_system = std::jthread([&] {
      std::this_thread::sleep_for(300ms);
      files->set_capacity("a", 200 * kMiB);
    });
  });
  EXPECT_TRUE(put(*store, 2, range(0, 2000)));
}

TEST_F(Damage, ALackOfDescriptorsDoesNotHideAFailedWrite) {
  files->fail_creation("b", EIO);
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(state(1), "read-only");
  files->fail_creation("b", EMFILE);
  for (int look = 0; look < 20; ++look, std::this_thread::sleep_for(5ms)) ASSERT_EQ(state(1), "read-only");
}

TEST_F(Damage, ADiskThatLosesItsRepairsIsNoLongerWritten) {
  ASSERT_TRUE(put(*store, 1, all));
  spoil_and_repair();
  EXPECT_EQ(state(1), "ok");
  spoil_and_repair();
  EXPECT_EQ(state(1), "read-only");
  EXPECT_NE(store->status()[1].problem, "");
  EXPECT_EQ(paths("b/segments").size(), 2);
  EXPECT_EQ(store->extents(1), all);
}

TEST_F(Damage, NorIsItAfterAnOutageOrARestart) {
  ASSERT_TRUE(put(*store, 1, all));
  spoil_and_repair();
  spoil_and_repair();
  EXPECT_EQ(state(1), "read-only");
  files->fail_looks("b", EIO);
  EXPECT_EQ(state(1), "failed");
  files->fail_looks("b", 0);
  EXPECT_TRUE(eventually([&] { return state(1) != "failed"; }));
  EXPECT_EQ(state(1), "read-only");
  restart();
  EXPECT_EQ(state(1), "read-only");
  ASSERT_TRUE(put(*store, 2, all));
  EXPECT_EQ(paths("b/segments").size(), 2);
}

TEST_F(Damage, ARepairThatTheScrubHasReadBackIsAsAnyOtherData) {
  restart_and_scrub();
  const auto& passes = metrics::number("scrub_passes_total", "");
  ASSERT_TRUE(put(*store, 1, all));
  for (int scratch = 0; scratch < 2; ++scratch) {
    const std::int64_t before = passes;
    ASSERT_TRUE(eventually([&] { return passes >= before + 2; }));
    spoil_and_repair();
    EXPECT_EQ(state(1), "ok");
  }
}

TEST_F(Damage, ADiskThatCannotBeWrittenShowsNoFreeSpace) {
  EXPECT_GT(store->status()[1].free_bytes, 0);
  files->fail_looks("b", EIO);
  const DiskStatus disk = store->status()[1];
  EXPECT_EQ(disk.state, "failed");
  EXPECT_EQ(disk.free_bytes, 0);
}

TEST_F(Damage, ALabelOfFormat1IsReplacedBeforeADiskThatWasReadOnlyStoresAnything) {
  options.disks = {"b"};
  store.reset();
  files->edit("b/label",
              [](std::string& bytes) { bytes = text_of(encode_note({"c", "label", "0"}).view()); });
  const auto has_id = [&] {
    return parse_label(bytes_of(files->durable("b").at("b/label"))).value().disk_id != 0;
  };
  files->fail_creation("b", EROFS);
  restart();
  EXPECT_EQ(state(0), "read-only");
  EXPECT_FALSE(put(*store, 1, all));
  EXPECT_FALSE(has_id());
  files->fail_creation("b", 0);
  EXPECT_TRUE(eventually([&] { return put(*store, 1, all).has_value(); }));
  EXPECT_TRUE(has_id());
}

TEST_F(Damage, TheCopiesOnADiskThatFailedAWriteAreServedAndMustBeWrittenAgain) {
  ASSERT_TRUE(put(*store, 1, all));
  const auto stamp = store->loss_stamp();
  files->fail_writes("b");
  EXPECT_FALSE(put(*store, 2, all));
  EXPECT_NE(store->loss_stamp(), stamp);
  const Held held = store->held(1);
  EXPECT_EQ(held.at_risk.size(), name_of(segment("b")).blobs);
  EXPECT_EQ(readable(*store, 1, all), all);
  ASSERT_TRUE(put(*store, 1, held.at_risk));
  EXPECT_EQ(store->extents(1), all);
}

TEST_F(Damage, ABadSectorUnderManyBlobsCostsOnlyThose) {
  const auto extents = tiny(3000);
  ASSERT_TRUE(put(*store, 1, extents));
  files->spoil(segment("b"), 0);
  const auto left = readable(*store, 1, extents);
  EXPECT_GT(extents.size() - left.size(), 100);
  for (int look = 0; look < 3; ++look) EXPECT_EQ(state(1), "ok");
  EXPECT_EQ(store->extents(1), left);
  EXPECT_EQ(readable(*store, 1, left), left);
}

TEST_F(Damage, ABadSectorThatIsSlowToFailHangsItsDiskOnlyOnce) {
  options = {.cluster_id = "c",
             .disks = {"a"},
             .scrub_mb_per_s = 0,
             .retry_failed_after = 0s,
             .hung_after = 2s,
             .io_method = IoMethod::threads};
  files->threaded = true;
  restart();
  ASSERT_TRUE(put(*store, 1, range(3, 13)));
  files->spoil(segment("a"), 0);
  files->hang("a", MemoryFiles::Hang::bad_blocks);
  EXPECT_TRUE(readable(*store, 1, range(3, 4)).empty());
  EXPECT_EQ(state(0), "failed");
  files->hang("a", MemoryFiles::Hang::never);
  EXPECT_TRUE(eventually([&] { return state(0) == "ok"; }));
  std::this_thread::sleep_for(600ms);  // Until a client may read it again.
  EXPECT_EQ(readable(*store, 1, std::array<ExtentId, 2>{3, 12}), range(12, 13));
  EXPECT_EQ(store->extents(1), range(4, 13));
  EXPECT_EQ(files->bad_reads, 1);
}

TEST_F(Damage, TheScrubMendsARecordThatIsSlowToFailInTheSamePass) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(store->records().put({1, "tag"}, "text"));
  const auto good = files->durable("a/records");
  files->spoil(good.begin()->first, 0);
  files->hang("a", MemoryFiles::Hang::bad_blocks);
  files->threaded = true;
  options.hung_after = 2s;
  options.io_method = IoMethod::threads;
  options.scrub_mb_per_s = 1000;
  options.scrub_rest = 1ms;
  restart();
  EXPECT_TRUE(eventually([&] { return files->bad_reads > 0 && state(0) == "failed"; }));
  files->hang("a", MemoryFiles::Hang::never);
  const Time back = Clock::now();
  EXPECT_TRUE(eventually([&] { return state(0) == "ok" && files->durable("a/records") == good; }));
  EXPECT_LT(Clock::now() - back, 15s);  // The next pass is 20 s away.
  EXPECT_EQ(files->bad_reads, 1);
}

TEST_F(Damage, ABadSectorUnderTheLabelIsWrittenOver) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(state(1), "ok");
  files->spoil("b/label", 0);
  files->fail_writes("b");  // This has the label read again.
  EXPECT_FALSE(put(*store, 2, all));
  files->fail_writes("");
  EXPECT_TRUE(eventually([&] { return state(1) == "ok"; }));
  restart();
  EXPECT_EQ(store->extents(1), all);
}

TEST_F(Damage, SoIsOneThatIsSlowToFail) {
  files->threaded = true;
  options.hung_after = 2s;
  options.io_method = IoMethod::threads;
  options.label_interval = 100ms;
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(state(1), "ok");
  files->hang("b", MemoryFiles::Hang::bad_blocks);
  files->spoil("b/label", 0);
  EXPECT_TRUE(eventually([&] { return state(1) == "failed"; }));
  files->hang("b", MemoryFiles::Hang::never);
  EXPECT_TRUE(eventually([&] { return state(1) == "ok"; }));
  EXPECT_EQ(store->extents(1), all);
}

TEST_F(Damage, ALabelThatWasNeverReadIsNotWrittenOver) {
  ASSERT_EQ(state(1), "ok");
  files->fail_looks("b", EIO);
  ASSERT_EQ(state(1), "failed");
  ASSERT_TRUE(files->create("b/label"));  // Another disk is in the bay.
  files->spoil("b/label", 0);
  files->fail_looks("b", 0);
  for (int look = 0; look < 5; ++look) EXPECT_EQ(state(1), "failed");
}

TEST_F(Damage, IsRememberedThroughARestartAndAnAbsenceUntilItIsMended) {
  ASSERT_TRUE(put(*store, 1, all));
  files->flip(segment("b"), 0);
  const auto left = readable(*store, 1, all);
  ASSERT_EQ(left.size(), all.size() - 1);
  files->fail_looks("b", EIO);
  ASSERT_EQ(state(1), "failed");
  files->fail_looks("b", 0);
  ASSERT_TRUE(eventually([&] { return state(1) == "ok"; }));
  EXPECT_EQ(store->extents(1), left);
  restart();
  EXPECT_EQ(store->extents(1), left);
  files->flip(segment("b"), 0);
  EXPECT_TRUE(eventually([&] { return store->extents(1) == all; }));
}

TEST_F(Damage, ThousandsOfRottenBlobsDoNotCondemnTheRestOfTheirSegment) {
  const auto extents = tiny(12'000);
  ASSERT_TRUE(put(*store, 1, extents));
  files->edit(segment("b"), [](std::string& bytes) { bytes.replace(0, 36'000, 36'000, 'x'); });
  std::vector<ExtentId> left;
  for (std::size_t first = 0; first < extents.size(); first += 1000)
    std::ranges::copy(readable(*store, 1, std::span(extents).subspan(first, 1000)), std::back_inserter(left));
  ASSERT_GT(extents.size() - left.size(), 4096);
  EXPECT_EQ(left.size(), stored(1).size());
  EXPECT_EQ(store->extents(1), left);
}

TEST_F(Damage, AFlippedBitInAnIndexCostsAtMostOneExtent) {
  ASSERT_TRUE(put(*store, 1, all));
  const Path path = segment("b");
  const SegmentName name = name_of(path);
  std::mt19937_64 random(1);
  for (int round = 0; round < 30; ++round) {
    const std::uint64_t offset = name.record_bytes + (random() % name.tail_bytes());
    const int bit = static_cast<int>(random() % 8);
    SCOPED_TRACE(fmt::format("byte {}, bit {}", offset - name.record_bytes, bit));
    store.reset();
    files->flip(path, offset, bit);
    restart();
    EXPECT_GE(readable(*store, 1, all).size(), all.size() - 1);
    EXPECT_EQ(store->extents(1).size(), all.size() - name.blobs) << "repair must write the rest again";
    std::ignore = store->trim(1, [](ExtentId extent) { return extent < 40; });
    ASSERT_EQ(segment("b"), path);
    files->flip(path, offset, bit);
  }
}

TEST_F(Damage, AFileThatIsSeenHalfRestoredCountsOnceItIsWhole) {
  ASSERT_TRUE(put(*store, 1, all));
  const Path path = segment("b");
  std::string whole;
  files->edit(path, [&](std::string& bytes) { whole = std::exchange(bytes, bytes.substr(0, 5000)); });
  restart();
  ASSERT_LT(store->extents(1).size(), all.size());
  const auto stamp = store->loss_stamp();
  files->edit(path, [&](std::string& bytes) { bytes = whole; });
  EXPECT_TRUE(eventually([&] { return store->loss_stamp() != stamp; }));
  EXPECT_EQ(store->extents(1), all);
}

TEST_F(Damage, TheScrubGoesOnPastAnUnreadableIndex) {
  const auto many = range(0, 200);
  ASSERT_TRUE(put(*store, 1, many));
  const SegmentName sick = name_of(segment("a"));
  files->spoil(segment("a"), sick.record_bytes);
  files->flip(segment("b"), name_of(segment("b")).record_bytes - 1);
  restart_and_scrub();
  EXPECT_EQ(store->extents(1).size(), many.size() - sick.blobs - 1);
}

TEST_F(Damage, TheScrubGoesOnWhileRepairAddsToItsVersion) {
  const auto many = range(0, 200);
  ASSERT_TRUE(put(*store, 1, many));
  for (const char* disk : {"a", "b"}) files->flip(segment(disk), name_of(segment(disk)).record_bytes - 1);
  const auto& passes = metrics::number("scrub_passes_total", "");
  const std::int64_t before = passes;
  options.scrub_rest = 1ms;
  options.scrub_mb_per_s = 20;
  restart();
  while (passes == before) {
    ASSERT_TRUE(put(*store, 1, range(0, 1)));
    std::this_thread::sleep_for(40ms);
  }
  EXPECT_EQ(store->extents(1).size(), many.size() - 2);
}

TEST_F(Damage, TheScrubMendsARecordAndANoteFromTheirOtherCopies) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(store->records().put({1, "tag"}, "text"));
  ASSERT_TRUE(store->put_note("k", "v"));
  const auto records = files->durable("a/records");
  const auto notes = files->durable("b/notes");
  files->spoil(records.begin()->first, 0);
  files->flip(notes.begin()->first, 20);
  restart_and_scrub();
  EXPECT_EQ(files->durable("a/records"), records);
  EXPECT_EQ(files->durable("b/notes"), notes);
}

TEST_F(Damage, TheScrubWritesANoteAgainAsItWasLastRead) {
  options.disks = {"a"};
  options.hung_after = 2s;
  options.io_method = IoMethod::threads;
  options.scrub_mb_per_s = 1000;
  options.scrub_rest = 1ms;
  files->threaded = true;
  restart();
  ASSERT_TRUE(store->put_note("k", "v"));
  const auto good = files->durable("a/notes");
  const auto& passes = metrics::number("scrub_passes_total", "");
  for (const bool slow : {false, true}) {
    ASSERT_EQ(store->notes().size(), 1);
    const std::int64_t before = passes;
    ASSERT_TRUE(eventually([&] { return passes > before; }));
    if (slow) files->hang("a", MemoryFiles::Hang::bad_blocks);
    files->spoil(good.begin()->first, 0);
    if (slow) EXPECT_TRUE(eventually([&] { return state(0) == "failed" && store->notes().empty(); }));
    files->hang("a", MemoryFiles::Hang::never);
    EXPECT_TRUE(eventually([&] { return state(0) == "ok" && files->durable("a/notes") == good; }));
  }
}

// It may be the newer copy, and be readable later. If it is slow to fail, see SlowSector.
TEST_F(Damage, ANoteThatWasNeverReadIsNotWrittenOverAndItsOtherCopyServes) {
  ASSERT_TRUE(store->put_note("k", "v"));
  const auto good = files->durable("a/notes");
  files->spoil(good.begin()->first, 0);
  const auto spoilt = files->durable("a/notes");
  restart_and_scrub();
  EXPECT_EQ(files->durable("a/notes"), spoilt);
  EXPECT_EQ(store->notes(), (std::vector<std::pair<std::string, std::string>>{{"k", "v"}}));
}

TEST_F(Damage, ARecordWithNoGoodCopyIsUnlistedUntilItIsWrittenAgain) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(store->records().put({1, "tag"}, "text"));
  for (const char* folder : {"a/records", "b/records"}) files->flip(paths(folder).at(0), 20);
  restart_and_scrub();
  EXPECT_TRUE(store->records().list().empty());
  ASSERT_TRUE(store->records().put({1, "tag"}, "text"));
  EXPECT_EQ(store->records().read({1, "tag"}).value_or(""), "text");
  EXPECT_FALSE(store->records().list().empty());
}

TEST_F(Damage, AllDisksAreListedOnlyIfEachCanBe) {
  ASSERT_TRUE(store->put_note("k", "v"));
  EXPECT_TRUE(store->all_disks_listed());
  files->fail_looks("b", EIO);
  EXPECT_FALSE(store->all_disks_listed());
  files->fail_looks("b", 0);
  EXPECT_TRUE(eventually([&] { return store->all_disks_listed(); }));
  files->spoil(paths("b/notes").at(0), 0);
  restart();
  EXPECT_FALSE(store->all_disks_listed());
}

TEST_F(Damage, ADiskThatHangsDoesNotKeepARestoredFolderFromStarting) {
  options.disks = {"a", "b", "c"};
  options.disks_stamp_ms = 2;
  restart();
  options.disks = {"a", "b"};
  options.disks_stamp_ms = 1;
  options.hung_after = 2s;
  for (const char* disk : {"b", "c"}) {  // The folder lists only the first.
    store.reset();
    files->hang(disk, MemoryFiles::Hang::folders);
    auto start = std::async(std::launch::async, [&] { restart(); });
    EXPECT_EQ(start.wait_for(40s), std::future_status::ready);
    files->hang(disk, MemoryFiles::Hang::never);
    start.get();
    ASSERT_EQ(store->status().size(), 3);
    EXPECT_TRUE(eventually([&] { return state(0) == "ok" && state(1) == "ok" && state(2) == "ok"; }));
  }
}

TEST_F(Damage, ADiskThatHangsInCloseHoldsUpNoCaller) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(readable(*store, 1, all), all);
  files->hang("b", MemoryFiles::Hang::closes);
  auto work = std::async(std::launch::async, [&] {
    return store->remove(1) && put(*store, 2, all) && store->put_note("k", "v") && !store->notes().empty();
  });
  const bool ended = work.wait_for(20s) == std::future_status::ready;
  files->hang("b", MemoryFiles::Hang::never);
  EXPECT_TRUE(ended && work.get());
}

TEST_F(Damage, ADiskThatHangsOnlyWhenAskedForItsSpaceKeepsNoMoreThreadsOnceItHasFailed) {
  options.hung_after = 2s;
  restart();
  files->hang("b", MemoryFiles::Hang::space);
  EXPECT_TRUE(eventually([&] { return state(1) == "failed"; }));
  const int kept = files->space_calls;
  for (int look = 0; look < 20; ++look) EXPECT_EQ(state(1), "failed");
  EXPECT_TRUE(put(*store, 1, all));
  EXPECT_TRUE(eventually([&] { return files->space_calls <= kept; }));
  files->hang("b", MemoryFiles::Hang::never);
  EXPECT_TRUE(eventually([&] { return state(1) == "ok"; }));
}

using Scrub = MemoryStore;

TEST_F(Scrub, SpeedsUpToKeepItsPeriod) {
  ASSERT_TRUE(put(*store, 1, range(0, 400)));
  options.scrub_rest = 1ms;
  options.scrub_mb_per_s = 0.1;  // A pass would take 100 s.
  restart();
  const auto& passes = metrics::number("scrub_passes_total", "");
  const std::int64_t before = passes;
  store->set_scrub_period(100ms);
  EXPECT_TRUE(eventually([&] { return passes >= before + 2; }));
}

TEST_F(Scrub, KeepsItsOrderAndItsPlaceOverARestart) {
  const Path folder =
      std::filesystem::temp_directory_path() / fmt::format("scrub-{}", std::random_device()());
  std::filesystem::create_directory(folder);
  options.disks = {"a"};
  options.mounts_file = folder / "mounts.json";
  restart();
  constexpr VersionId kVersions = 40;
  for (VersionId version = 1; version <= kVersions; ++version) ASSERT_TRUE(put(*store, version, tiny(1)));
  const std::vector<Path> segments = paths("a/segments");
  for (const Path& path : segments | std::views::drop(1)) files->flip(path, 0);
  const auto found = [&](VersionId version) { return store->extents(version).empty(); };
  options.scrub_rest = 1ms;
  options.scrub_mb_per_s = 1;  // Four segments a second.
  restart();
  ASSERT_TRUE(eventually([&] { return found(4); }));
  EXPECT_TRUE(found(2) && found(3));
  store.reset();
  files->flip(segments.front(), 0);
  restart();
  ASSERT_TRUE(eventually([&] { return found(7); }));
  EXPECT_FALSE(found(1));
  store.reset();
  std::filesystem::remove_all(folder);
}

// Faults, writes and trims in any order. What must stay is judged by the files that a power cut would leave.
class Weather : public MemoryStore, public testing::WithParamInterface<int> {
 protected:
  void strike() {
    const Path disk = options.disks[random() % 2];
    const auto segments = paths(disk / "segments");
    const auto kind = random() % 9;
    if (kind == 0) files->fail_journal(disk);
    if (kind == 1) files->cut_reads(disk);
    if (kind == 2) files->fail_reads(disk);
    if (kind == 3) files->fail_writes(disk);
    if (kind == 4) files->fail_looks(disk, EIO);
    if (kind == 5) files->fill(disk);
    if (kind == 6) files->lose_power_after(static_cast<std::int64_t>(random() % 20));
    if (kind < 7 || segments.empty()) return;
    const Path& path = segments[random() % segments.size()];
    const std::uint64_t offset = random() % name_of(path).record_bytes;
    kind == 7 ? files->flip(path, offset) : files->spoil(path, offset);
    const auto left = stored(1);
    std::erase_if(owed, [&](ExtentId extent) { return !left.contains(extent); });
  }

  void heal() {
    for (const auto cure : {&MemoryFiles::fail_journal, &MemoryFiles::cut_reads, &MemoryFiles::fail_reads,
                            &MemoryFiles::fail_writes})
      std::invoke(cure, *files, "");
    for (const Path& disk : options.disks) {
      files->fail_looks(disk, 0);
      files->set_capacity(disk, 1024 * kMiB);
    }
    if (!files->lost_power() && random() % 2 == 0) return;
    files->lose_power_after(0);
    store.reset();
    files->restore_power(0.5, random);
    if (random() % 2 == 0) files->swap_disks("a", "b");
    restart();
  }

  void work() {
    const auto first = static_cast<ExtentId>(random() % 30);
    const auto some = range(first, first + 10);
    if (random() % 2 == 0) {
      const auto before = stored(1);
      if (put(*store, 1, some)) owed.insert(some.begin(), some.end());
      // A node that is asked says what it has, though its write has failed.
      for (const ExtentId extent : store->extents(1)) {
        if (counted.insert(extent).second && !before.contains(extent) && std::ranges::count(some, extent) > 0)
          owed.insert(extent);
      }
      return;
    }
    const auto keep = [&](ExtentId extent) { return extent < first || extent > first + 3; };
    std::erase_if(owed, std::not_fn(keep));
    std::ignore = store->trim(1, keep);
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  std::set<ExtentId> owed;
  std::set<ExtentId> counted;
};

TEST_P(Weather, NoCopyThatWasCountedAndMustStayIsLost) {
  for (int round = 0; round < 12; ++round) {
    work();
    strike();
    for (int step = 0; step < 3; ++step) {
      work();
      ASSERT_TRUE(std::ranges::includes(stored(1), owed)) << "round " << round;
    }
    heal();
  }
  const std::vector<ExtentId> wanted(owed.begin(), owed.end());
  EXPECT_TRUE(eventually([&] { return !store->status().empty() && readable(*store, 1, wanted) == wanted; }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Weather, testing::Range(1, 13));

}  // namespace
}  // namespace microtome::store
