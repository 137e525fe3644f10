// Reads that lie together are made as one.
#include "store/memory_store.h"
#include "store/simulation.h"

namespace microtome::store {
namespace {

constexpr Throttle kSsd{100, 0.2};
constexpr Throttle kHardDisk{180, 8, true};
constexpr std::uint32_t kRead = 32 * kKiB;
constexpr int kFile = 0;

// Queues the first `wanted` of each twelve records of one file. Returns the bytes.
double add_export(Simulation& disks, std::uint64_t wanted, std::uint32_t disk = 0) {
  constexpr std::uint64_t kRows = 300;
  for (std::uint64_t record = 0; record < 12 * kRows; ++record) {
    if (record % 12 < wanted)
      disks.add({.disk = disk, .bytes = kRead, .offset = record * kRead, .kin = {&kFile, nullptr}});
  }
  return static_cast<double>(kRows * wanted * kRead);
}

double export_share(const Throttle& throttle, std::uint64_t wanted) {
  Simulation disk(1, throttle);
  const Time began = disk.now;
  const double bytes = add_export(disk, wanted);
  disk.drain();
  return bytes / to_ms(disk.now - began) / 1000 / throttle.mb_per_s;
}

TEST(Joining, AHardDiskIsReadMegabytesAtATime) {
  EXPECT_GT(export_share(kHardDisk, 12), 0.70);
  EXPECT_GT(export_share(kHardDisk, 8), 0.46);
}

TEST(Joining, ADiskThatIsBoundByItsBytesReadsNoGaps) {
  for (const Throttle& throttle : {kSsd, Throttle{5, 0.2}})
    EXPECT_GT(export_share(throttle, 8), 0.95) << throttle.mb_per_s;
}

TEST(Joining, ASliceWaitsForLittleOfAnExport) {
  for (const auto& [throttle, most_ms] : {std::pair(kSsd, 6.0), {kHardDisk, 40.0}}) {
    Simulation disk(1, throttle);
    add_export(disk, 12);
    disk.run(300ms);
    const auto& slice = disk.add({.bytes = kRead, .priority = Priority::slice, .client = 1});
    disk.drain();
    EXPECT_LT(slice.wait_ms(), most_ms);
  }
}

TEST(Joining, WhileSlicesComeAnExportsReadsAreShort) {
  Simulation disk(1, kHardDisk);
  disk.add({.bytes = kRead, .priority = Priority::slice, .client = 1});
  add_export(disk, 12);
  for (int step = 0; step < 20; ++step) {
    disk.run(100ms);
    disk.add({.bytes = kRead, .priority = Priority::slice, .client = 1});
  }
  EXPECT_EQ(std::ranges::max(disk.runs, {}, &store::Run::bytes).bytes, kMiB);
}

TEST(Joining, AnExportFromOneHardDiskMakesNoneLookSlow) {
  Simulation disks(4, kHardDisk);
  for (std::uint32_t disk = 1; disk < 4; ++disk) add_export(disks, 12, disk);
  for (int step = 0; step < 100; ++step) {
    disks.add({.bytes = kRead, .priority = Priority::slice});
    disks.run(10ms);
    ASSERT_FALSE(disks.scheduler.load(0).slow);
  }
}

TEST(Joining, EachJobIsInOneRunOfItsOwnFileAndClient) {
  const std::array<int, 2> files{};
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Simulation disk(1, seed % 2 == 0 ? kSsd : kHardDisk, seed);
    for (int k = 0; k < 2000; ++k) {
      disk.add({.bytes = static_cast<std::uint32_t>(kBlockBytes * (1 + disk.random() % 40)),
                .priority = static_cast<Priority>(disk.random() % 3),
                .client = disk.random() % 3,
                .offset = kBlockBytes * (disk.random() % 1000),
                .kin = {k % 7 == 0 ? nullptr : &files.at(disk.random() % 2), nullptr}});
    }
    disk.drain();
    EXPECT_LT(disk.runs.size(), disk.requests.size());
    for (const store::Run& run : disk.runs) {
      EXPECT_LE(run.bytes, run.priority == Priority::bulk ? 4 * kMiB : kMiB);
      for (const Job* job = run.jobs; job != nullptr; job = job->next) {
        EXPECT_TRUE(run.offset <= job->offset && job->offset + job->bytes <= run.offset + run.bytes);
        EXPECT_TRUE(job == run.jobs || (job->kin.first != nullptr && job->kin == run.jobs->kin &&
                                        job->client == run.jobs->client && job->priority == run.priority));
      }
    }
  }
}

using JoinedReads = MemoryStore;

TEST_F(JoinedReads, NeighboursShareARead) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(store->extents(1), all);
  const auto reads = [&] { return store->status()[0].reads + store->status()[1].reads; };
  const std::uint64_t before = reads();
  EXPECT_EQ(readable(*store, 1, all), all);
  EXPECT_LT(reads() - before, all.size() / 2);
}

TEST_F(JoinedReads, ABadBlockCostsNoNeighbourItsRead) {
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_EQ(store->extents(1), all);
  files->spoil(segment("a"), name_of(segment("a")).record_bytes / 2);
  const std::vector<ExtentId> together = readable(*store, 1, all);
  restart();
  std::vector<ExtentId> alone;
  for (const ExtentId extent : all)
    std::ranges::copy(readable(*store, 1, {&extent, 1}), std::back_inserter(alone));
  EXPECT_LT(alone.size(), all.size());
  EXPECT_EQ(together, alone);
}

}  // namespace
}  // namespace microtome::store
