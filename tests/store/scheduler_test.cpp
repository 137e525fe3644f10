#include <gtest/gtest.h>

#include "store/simulation.h"

namespace microtome::store {
namespace {

using Request = Simulation::Request;

constexpr Throttle kSsd{100, 0.2};
constexpr Throttle kFastSsd{400, 0.1};
constexpr Throttle kHardDisk{180, 8, true};
constexpr Throttle kFarDisk{200, 8};
constexpr std::uint32_t kRead = 32 * kKiB;

Throttle at_speed(const Throttle& full, double speed) {
  return {full.mb_per_s * speed, full.latency_ms / speed, full.serial};
}

double late_share(const std::vector<Request>& requests, const std::function<bool(std::uint32_t)>& on_disk) {
  double late = 0;
  double all = 0;
  for (const Request& request : requests) {
    all += on_disk(request.disk) ? 1 : 0;
    late += on_disk(request.disk) && request.late ? 1 : 0;
  }
  return late / all;
}

double wait_ms(const std::vector<Request>& requests, double quantile) {
  std::vector<double> waits;
  waits.reserve(requests.size());
  for (const Request& request : requests) waits.push_back(request.wait_ms());
  std::ranges::sort(waits);
  return waits[static_cast<std::size_t>(quantile * static_cast<double>(waits.size() - 1))];
}

TEST(Scheduler, KeepsEveryKindOfDeviceBusy) {
  for (const Throttle& throttle : {kSsd, kFastSsd, kHardDisk, kFarDisk}) {
    Simulation disk(1, throttle);
    const Time began = disk.now;
    for (int i = 0; i < 8000; ++i) disk.add({.bytes = kRead, .priority = Priority::slice});
    disk.drain();
    const double ideal_ms =
        8000 * (kRead / throttle.mb_per_s / 1000 + (throttle.serial ? throttle.latency_ms : 0));
    EXPECT_LT(to_ms(disk.now - began), 1.15 * ideal_ms) << throttle.mb_per_s;
  }
}

TEST(Scheduler, WritesAloneKeepADiskWithALongLatencyBusy) {
  for (const Throttle& throttle : {Throttle{20, 10}, Throttle{125, 1}}) {
    Simulation disk(1, throttle);
    const Time began = disk.now;
    for (int i = 0; i < 400; ++i) disk.add({.bytes = 4 * kRead, .priority = Priority::bulk});
    disk.drain();
    EXPECT_LT(to_ms(disk.now - began), 1.15 * 400 * 4 * kRead / throttle.mb_per_s / 1000)
        << throttle.mb_per_s;
  }
}

TEST(Scheduler, AClientDoesNotWaitForAnothersBacklog) {
  Simulation disk(1, kSsd);
  for (int i = 0; i < 3000; ++i) disk.add({.bytes = kRead, .priority = Priority::slice, .client = 1});
  disk.run(100ms);
  const Request& other = disk.add({.bytes = kRead, .priority = Priority::slice, .client = 2});
  disk.drain();
  EXPECT_LT(other.wait_ms(), 3);
}

TEST(Scheduler, SlicesOvertakePrefetchAndAHurriedPrefetchDoesToo) {
  Simulation disk(1, kSsd);
  for (int i = 0; i < 500; ++i) disk.add({.bytes = kRead, .priority = Priority::prefetch});
  Request& hurried = disk.add({.bytes = kRead, .priority = Priority::prefetch, .tag = 7});
  disk.run(20ms);
  const Request& slice = disk.add({.bytes = kRead, .priority = Priority::slice});
  disk.scheduler.hurry({&hurried.tag, 1});
  disk.drain();
  EXPECT_LT(slice.wait_ms(), 3);
  EXPECT_LT(hurried.wait_ms(), 24);
}

TEST(Scheduler, AHurriedBulkReadOvertakesTheOthers) {
  Simulation disk(1, kSsd);
  for (int i = 0; i < 500; ++i) disk.add({.bytes = kRead, .priority = Priority::bulk});
  const Request& left = disk.add({.bytes = kRead, .priority = Priority::bulk});
  Request& hurried = disk.add({.bytes = kRead, .priority = Priority::bulk, .tag = 7});
  disk.run(20ms);
  disk.scheduler.hurry({&hurried.tag, 1});
  disk.drain();
  EXPECT_LT(hurried.wait_ms(), 30);
  EXPECT_GT(left.wait_ms(), 150);
}

TEST(Scheduler, BulkKeepsAboutAnEighthOfASaturatedDisk) {
  Simulation disk(1, kSsd);
  for (int i = 0; i < 4000; ++i) {
    disk.add({.bytes = kRead, .priority = Priority::slice});
    disk.add({.bytes = 4 * kRead, .priority = Priority::bulk});
  }
  disk.run(1s);
  const auto writes = std::ranges::count_if(
      disk.requests, [](const Request& r) { return r.priority == Priority::bulk && r.answered != Time{}; });
  EXPECT_NEAR(static_cast<double>(writes) * 4 * kRead / 100e6, 0.14, 0.04);
}

TEST(Scheduler, AFloodOfWritesCostsAReadOneWrite) {
  Simulation disk(1, kSsd);
  for (int i = 0; i < 4000; ++i) disk.add({.bytes = 4 * kRead, .priority = Priority::bulk});
  const auto reads = disk.play(3s, 20ms, 1);
  EXPECT_LE(wait_ms(reads, 0.98), 2.5);
}

// Such as the first 3-D maximum of a scan. A viewer scrubs, which is all read ahead, and then jumps.
TEST(Scheduler, AFloodOfBulkReadsAddsAFifthAtMostToAJump) {
  const auto jump_ms = [](int bulk_reads) {
    Simulation disk(1, kSsd);
    for (int i = 0; i < bulk_reads; ++i) disk.add({.bytes = 4 * kRead, .priority = Priority::bulk});
    double total_ms = 0;
    for (int jump = 0; jump < 20; ++jump) {
      for (int step = 0; step < 5; ++step) {
        disk.add({.bytes = kRead, .priority = Priority::prefetch});
        disk.run(100ms);
      }
      for (int i = 0; i < 36; ++i) disk.add({.bytes = kRead, .priority = Priority::slice});
      disk.run(100ms);
      total_ms += disk.requests.back().wait_ms();
      disk.run(jump * 1ms);
    }
    EXPECT_TRUE(bulk_reads == 0 || disk.scheduler.load(0).queued > 0);
    return total_ms / 20;
  };
  EXPECT_LT(jump_ms(12'000), 1.2 * jump_ms(0));
}

TEST(Scheduler, AFullQueueRefuses) {
  Scheduler scheduler(1);
  std::vector<Job> jobs(Scheduler::kMaxQueued[1] + 1, {.priority = Priority::prefetch, .refusable = true});
  EXPECT_EQ(std::ranges::count_if(jobs, [&](Job& job) { return scheduler.add(job); }), jobs.size() - 1);
}

TEST(Scheduler, EquallyBusyDisksKeepTheirReads) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    for (const Throttle& throttle : {kSsd, kFastSsd, kHardDisk, kFarDisk}) {
      Simulation node(8, throttle, seed);
      const auto any = [](std::uint32_t) { return true; };
      // By chance one hard disk's queue is often longer by many seeks, and then moving a few reads helps.
      const double limit = throttle.serial ? 0.02 : 0.002;
      EXPECT_LE(late_share(node.play(2s, throttle.serial ? 200ms : 7ms, 75), any), limit)
          << throttle.mb_per_s;
      EXPECT_LE(late_share(node.play(500ms, 50ms, 1300), any), limit) << throttle.mb_per_s;
    }
  }
}

TEST(Scheduler, ASlowDiskGivesUpReadsUntilItRecovers) {
  const auto slow_disk = [](std::uint32_t disk) { return disk == 3; };
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    for (const double speed : {0.2, 0.02}) {
      SCOPED_TRACE(fmt::format("seed {}, speed {}", seed, speed));
      Simulation node(8, kSsd, seed);
      Simulation healthy(8, kSsd, seed);  // Gets the same reads.
      healthy.play(2s, 7ms, 75);
      healthy.play(300ms, 7ms, 75);
      const double healthy_ms = wait_ms(healthy.play(2s, 7ms, 75), 0.99);
      node.play(2s, 7ms, 75);
      node.devices[3].set(at_speed(kSsd, speed));
      EXPECT_LT(wait_ms(node.play(300ms, 7ms, 75), 1), 150);
      const auto reads = node.play(2s, 7ms, 75);
      EXPECT_TRUE(node.scheduler.load(3).slow && node.scheduler.load(3).stays_slow);
      EXPECT_LT(wait_ms(reads, 0.99), 1.25 * healthy_ms);
      EXPECT_GT(late_share(reads, slow_disk), 0.4);
      EXPECT_LT(late_share(reads, std::not_fn(slow_disk)), 0.002);

      node.devices[3].set(kSsd);
      node.play(2s, 7ms, 75);
      EXPECT_FALSE(node.scheduler.load(3).slow);
      EXPECT_LT(late_share(node.play(1s, 7ms, 75), slow_disk), 0.02);
    }
  }
}

TEST(Scheduler, AShortDelayMovesReadsButDoesNotGiveADiskABadName) {
  Simulation node(8, kSsd);
  node.play(1s, 7ms, 75);
  node.devices[3].set(at_speed(kSsd, 0.05));
  node.play(70ms, 7ms, 75);
  EXPECT_TRUE(node.scheduler.load(3).slow);
  EXPECT_FALSE(node.scheduler.load(3).stays_slow);
}

TEST(Scheduler, ReadsQueuedBeforeADiskHangsAreMovedAndTheRestWait) {
  Simulation node(8, kSsd);
  node.play(1s, 7ms, 75);
  const auto first = std::ssize(node.requests);
  node.add_slice(400);
  node.run(2ms);
  const Request& pinned = node.add({.disk = 3, .bytes = kRead, .priority = Priority::slice, .client = 99});
  node.devices[3].set({.latency_ms = 5000, .serial = true});
  node.run(60ms);
  const auto waiting = std::count_if(node.requests.begin() + first, node.requests.end(),
                                     [](const Request& request) { return request.answered == Time{}; });
  EXPECT_LE(waiting, 6) << "only what the device already had";
  node.drain();
  EXPECT_FALSE(pinned.late);
}

}  // namespace
}  // namespace microtome::store
