#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

TEST(Gather, AFrozenNodeCostsOneShortWaitAndOnlyItsOwnExtents) {
  const auto cluster = warm_cluster(24);
  cluster->nodes[3].frozen = true;
  const auto first = cluster->start(0, 2000).second;
  cluster->run_for(200ms);
  expect_whole(*first);
  EXPECT_LT(first->ended - first->started, 100ms);
  EXPECT_EQ(first->stats.moved_extents, cluster->nodes[3].asked);
  const auto second = cluster->start(0, 2000).second;
  cluster->run_for(20ms);
  expect_whole(*second);
}

TEST(Gather, AStragglerIsCoveredBeforeItCountsAsSilentAndThenLeft) {
  const auto cluster = warm_cluster(240, 24 * kMiB);
  cluster->nodes[3].frozen = true;
  for (int slice = 0; slice < 6; ++slice) {
    cluster->nodes[3].asked = 0;
    const auto record = cluster->start(0, 8000).second;
    cluster->run_for(66ms);
    expect_whole(*record);
    EXPECT_LT(record->ended - record->started, 40ms);
  }
  EXPECT_EQ(cluster->nodes[3].asked, 0);
}

TEST(Gather, ARackThatLagsIsCovered) {
  const auto cluster = warm_cluster(240, 24 * kMiB);
  std::set<NodeId> rack;
  for (NodeId id = 0; id < 30; ++id) rack.insert(id);
  for (const NodeId id : rack) cluster->nodes[id].frozen = true;
  const auto record = cluster->start(0, 8000).second;
  cluster->run_for(50ms);
  const auto elsewhere = std::ranges::count_if(record->extents, [&](ExtentId extent) {
    return !std::ranges::all_of(cluster->holders(extent), [&](NodeId id) { return rack.contains(id); });
  });
  EXPECT_EQ(record->merges.size(), elsewhere);
}

TEST(Gather, NodesThatAreSlowInTurnAreCoveredWithinARation) {
  const auto cluster = warm_cluster(240, 24 * kMiB);
  std::size_t repeated = 0;
  for (NodeId slice = 0; slice < 60; ++slice) {
    for (NodeId id = 0; id < 240; ++id) cluster->nodes[id].read_time = id / 12 == slice % 20 ? 2ms : 0ms;
    const auto record = cluster->start(0, 8000).second;
    cluster->run_for(200ms);
    expect_whole(*record);
    repeated += record->stats.moved_extents;
  }
  EXPECT_GT(repeated, 4000);
  EXPECT_LE(repeated, 4096 + (60 * 8000 / 64));
}

// Scrubs at 15 slices a second, and returns the longest wait.
Duration scrub(SimCluster& cluster, int slices, std::size_t extents = 4000) {
  std::vector<std::shared_ptr<Record>> records(slices);
  for (auto& record : records) {
    record = cluster.start(0, extents).second;
    cluster.run_for(66ms);
  }
  cluster.run_for(5s);
  Duration longest{};
  for (const auto& record : records) {
    expect_whole(*record);
    longest = std::max(longest, record->ended - record->started);
  }
  return longest;
}

TEST(Gather, AWeakNodeIsSparedWhatItCannotDoAndGetsItBack) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->nodes[3].read_time = 800us;  // Half of the speed that its share needs.
  scrub(*cluster, 30);
  EXPECT_LT(scrub(*cluster, 150), 70ms);
  cluster->nodes[3].read_time = {};
  for (int second = 0; second < 25; ++second) {  // It still lags now and then.
    cluster->nodes[3].read_time = 200us;
    cluster->start(0, 4000);
    cluster->run_for(66ms);
    cluster->nodes[3].read_time = {};
    for (int slice = 0; slice < 14; ++slice) {
      cluster->start(0, 4000);
      cluster->run_for(66ms);
    }
  }
  for (auto& node : cluster->nodes) node.asked = 0;
  scrub(*cluster, 1);
  const auto preferred = [&](ExtentId extent) { return cluster->holders(extent)[0] == 3; };
  EXPECT_EQ(cluster->nodes[3].asked, std::ranges::count_if(std::views::iota(0U, 4000U), preferred));
}

TEST(Gather, OnePauseUnderManyJobsMovesNoLoad) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->nodes[3].frozen = true;
  for (int job = 0; job < 12; ++job) cluster->start(0, 1000);
  cluster->run_for(50ms);
  cluster->thaw(3);
  cluster->run_for(200ms);
  const std::size_t usual = std::exchange(cluster->nodes[3].asked, 0) / 12;
  scrub(*cluster, 1, 1000);
  EXPECT_EQ(cluster->nodes[3].asked, usual);
}

TEST(Gather, ABusyOtherHolderDoesNotFailAHedgedJob) {
  const auto cluster = warm_cluster(24);
  cluster->nodes[3].frozen = true;
  const auto record = cluster->start(0, 2000).second;
  cluster->run_for(9ms);
  for (NodeId id = 0; id < 24; ++id) cluster->nodes[id].hung_disk = id != 3;
  cluster->run_for(31ms);
  ASSERT_GT(record->merges.size(), 1500);
  for (NodeId id = 0; id < 24; ++id) {
    if (id != 3) cluster->refuse_asks(id, {Code::overloaded, "too many reads"});
  }
  cluster->thaw(3);
  cluster->run_for(20ms);
  expect_whole(*record);
  EXPECT_GT(record->stats.moved_extents, 0);
}

TEST(Gather, NodesThatAreAlwaysSlowAreSparedAndSoNeedFewRepeats) {
  const auto cluster = warm_cluster(240, 24 * kMiB);
  for (NodeId id = 0; id < 12; ++id) cluster->nodes[id].read_time = 2ms;
  std::size_t repeated = 0;
  for (int slice = 0; slice < 60; ++slice) {
    const auto record = cluster->start(0, 8000).second;
    cluster->run_for(200ms);
    expect_whole(*record);
    repeated += record->stats.moved_extents;
  }
  EXPECT_GT(repeated, 0);
  EXPECT_LT(repeated, 4000);
}

TEST(Gather, BusyDisksAreOverloadedAndNotUnavailable) {
  const auto cluster = warm_cluster(6);
  for (auto& node : cluster->nodes) node.hung_disk = true;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(21s);
  EXPECT_EQ(error_of(*record).code, Code::overloaded);
}

// As behind a tunnel with too small an MTU. Each new connection greets, and falls silent at its first tile.
TEST(Gather, APathThatDropsLargePacketsServesJobsWithinTwoSeconds) {
  for (const auto& [count, bad] : {std::pair<NodeId, NodeId>(2, 2), {6, 1}, {6, 2}, {6, 6}, {240, 240}}) {
    for (const bool warm : {false, true}) {
      for (const Duration one_way : {0ms, 25ms}) {
        SCOPED_TRACE(fmt::format("{} of {} paths, warm {}, {} ms", bad, count, warm, to_ms(one_way)));
        const auto cluster = warm ? warm_cluster(count) : std::make_unique<SimCluster>(1, count);
        cluster->one_way = one_way;
        for (NodeId id = 0; id < bad; ++id) cluster->nodes[id].drops_large = true;
        std::vector<std::shared_ptr<Record>> records(3);
        for (auto& record : records) record = cluster->start(0, 600).second;
        cluster->run_for(2s);
        for (const auto& record : records) expect_whole(*record);
      }
    }
  }
}

TEST(Gather, ConnectionsThatDieAfterSomeWorkAreReplacedWithFullPackets) {
  const auto cluster = warm_cluster(2);
  for (int outage = 0; outage < 5; ++outage) {
    for (const NodeId id : {0, 1}) cluster->stall_connection(id, 1h);
    for (int job = 0; job < 2; ++job) {
      const auto record = cluster->start(0, 600).second;
      cluster->run_for(10s);
      expect_whole(*record);
    }
  }
  EXPECT_GE(cluster->dials, 2 + 5);
  EXPECT_EQ(cluster->narrow_dials, 0);
}

// Not even small packets pass.
TEST(Gather, JobsEndThoughTheirHoldersAnswerOnlyOnNewConnections) {
  for (const NodeId bad : {2, 6}) {
    for (const bool salvaging : {false, true}) {
      SCOPED_TRACE(fmt::format("{} bad paths, salvaging {}", bad, salvaging));
      const auto cluster = warm_cluster(6);
      cluster->salvaging = salvaging;
      for (NodeId id = 0; id < bad; ++id)
        cluster->nodes[id].drops_large = cluster->nodes[id].drops_small = true;
      std::vector<std::shared_ptr<Record>> records(3);
      for (auto& record : records) record = cluster->start(0, 600).second;
      cluster->run_for(2s);
      for (const auto& record : records) EXPECT_EQ(error_of(*record).code, Code::unavailable);
      for (auto& node : cluster->nodes) node.drops_large = node.drops_small = false;
      const auto later = cluster->start(0, 600).second;
      cluster->run_for(2s);
      expect_whole(*later);
    }
  }
}

TEST(Gather, AReturningNodeTakesItsLoadBackGradually) {
  const auto cluster = warm_cluster(6);
  cluster->kill(2);
  cluster->run_for(1s);
  cluster->nodes[2].dead = false;
  std::vector<std::size_t> shares;
  for (int step = 0; step < 5; ++step) {
    cluster->run_for(1s);
    cluster->start(0, 1200);
    shares.push_back(std::exchange(cluster->nodes[2].asked, 0));
  }
  EXPECT_TRUE(std::ranges::is_sorted(shares));
  EXPECT_LT(shares[0], 100);
  EXPECT_GT(shares[4], 160);
}

TEST(Gather, ABouncedExtentCostsOneRoundTripAndNothingElseMoves) {
  const auto cluster = warm_cluster(6);
  cluster->nodes[1].slow_disk = true;
  const auto bounces = [&](ExtentId extent) { return cluster->holders(extent)[0] == 1 && extent % 4 == 0; };
  for (int slice = 0; slice < 20; ++slice) {
    const auto record = cluster->start(0, 1200).second;
    cluster->run_for(10ms);
    expect_whole(*record);
    EXPECT_EQ(record->stats.moved_extents, std::ranges::count_if(record->extents, bounces));
  }
}

TEST(Gather, ANodeThatIsFarBusierThanTheRestIsGivenLess) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  for (auto& node : cluster->nodes) node.load = 0.25;
  for (int slice = 0; slice < 30; ++slice) {
    cluster->nodes[3].asked = 0;
    const auto record = cluster->start(0, 4000).second;
    // Its whole share would take twice the time that it has.
    cluster->nodes[3].load = std::min(1.0, 2.0 * static_cast<double>(cluster->nodes[3].asked) / 167);
    cluster->run_for(66ms);
    expect_whole(*record);
    if (slice < 5) continue;
    EXPECT_GT(cluster->nodes[3].load, 0.3);
    EXPECT_LT(cluster->nodes[3].load, 0.8);
  }
}

TEST(Gather, AClusterThatIsBusyEverywhereMovesNothing) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  for (auto& node : cluster->nodes) {
    node.load = 0.95;
    node.read_time = 300us;
  }
  scrub(*cluster, 30);
  for (auto& node : cluster->nodes) node.asked = 0;
  scrub(*cluster, 30);
  for (NodeId id = 0; id < 24; ++id) {
    const auto preferred = [&](ExtentId extent) { return cluster->holders(extent)[0] == id; };
    EXPECT_EQ(cluster->nodes[id].asked, 30 * std::ranges::count_if(std::views::iota(0U, 4000U), preferred));
  }
}

TEST(Gather, SlicesThatHaveToWaitStartInOrder) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->link_bytes_per_s = 4e8;
  std::vector<std::shared_ptr<Record>> records(30);
  for (auto& record : records) record = cluster->start(0, 8000).second;
  cluster->run_for(2s);
  for (const auto& record : records) expect_whole(*record);
  const auto before_last = [&](const auto& record) { return record->ended < records.back()->ended; };
  EXPECT_GE(std::ranges::count_if(records, before_last), 27);
  for (std::size_t k = 1; k < records.size(); ++k) EXPECT_EQ(records[k]->begun_as, records[0]->begun_as + k);
}

// The caches hold little more than one slice, and the disks have a third to spare. Now and then the viewer
// jumps, which puts it a second behind.
TEST(Gather, ABacklogOnSmallCachesReadsNothingTwiceAndDrains) {
  for (const std::size_t nodes : {6, 24}) {
    const auto cluster = warm_cluster(nodes);
    for (auto& node : cluster->nodes) {
      node.cache_extents = 2800 / nodes;
      node.read_time = nodes * 300us;
    }
    std::vector<std::shared_ptr<Record>> records;
    std::set<ExtentId> needed;
    for (ExtentId slice = 0; slice < 240; ++slice) {
      records.push_back(cluster->start((slice / 60 * 100'000) + (slice * 100), 2000).second);
      needed.insert(records.back()->extents.begin(), records.back()->extents.end());
      cluster->run_for(66ms);
    }
    cluster->run_for(1s);
    std::size_t reads = 0;
    for (const auto& node : cluster->nodes) reads += node.reads;
    EXPECT_LT(reads, needed.size() * 11 / 10) << nodes;
    for (const auto& record : records) {
      expect_whole(*record);
      ASSERT_LT(to_ms(record->ended - record->started), 1000) << nodes;
    }
  }
}

TEST(Gather, AViewerThatHasFallenBehindReadsNothingAhead) {
  const auto cluster = warm_cluster(6);
  cluster->extents_ahead = 100;
  const auto scrub = [&](std::size_t slices) {
    cluster->read_ahead = 0;
    for (std::size_t slice = 0; slice < slices; ++slice) {
      cluster->start(0, 2000);
      cluster->run_for(66ms);
    }
    return cluster->read_ahead;
  };
  EXPECT_EQ(scrub(15), 1500);
  for (auto& node : cluster->nodes) node.read_time = 400us;  // Twice what the viewer's pace allows.
  scrub(15);
  EXPECT_EQ(scrub(15), 0);
  for (auto& node : cluster->nodes) node.read_time = {};
  scrub(15);
  EXPECT_EQ(scrub(15), 1500);
}

TEST(Gather, ABacklogThatNeverEndsStarvesNoSlice) {
  const auto cluster = warm_cluster(6);
  cluster->link_bytes_per_s = 1e7;
  std::vector<std::shared_ptr<Record>> records(150);
  for (auto& record : records) {
    record = cluster->start(0, 1000).second;
    cluster->run_for(66ms);
  }
  // The link has had time for 96 of them.
  for (const auto& record : records | std::views::take(90)) expect_whole(*record);
  EXPECT_FALSE(records.back()->outcome);
}

TEST(Gather, ASmallJobOvertakesALargeOne) {
  const auto cluster = warm_cluster(6);
  cluster->link_bytes_per_s = 1e7;
  const auto large = cluster->start(0, 50'000).second;
  cluster->run_for(1s);
  const auto small = cluster->start(0, 20).second;
  cluster->run_for(400ms);
  expect_whole(*small);
  EXPECT_FALSE(large->outcome);
}

TEST(Gather, AHungDiskIsLeftEvenThoughItsNodeAnswersPings) {
  const auto cluster = warm_cluster(6);
  cluster->nodes[1].hung_disk = true;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(1500ms);
  expect_whole(*record);
}

TEST(Gather, TheWindowBoundsWhatIsAsked) {
  const auto cluster = warm_cluster(6, 100 * SimCluster::kTileBytes);
  const auto record = cluster->start(0, 3000).second;
  std::size_t asked = 0;
  for (const auto& node : cluster->nodes) asked += node.asked;
  EXPECT_LE(asked, 101);
  cluster->run_for(1s);
  expect_whole(*record);
}

TEST(Gather, FewSlicesRunAheadOfTheirSlowestNode) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].read_time = 1ms;
  std::vector<std::shared_ptr<Record>> records(20);
  for (auto& record : records) record = cluster->start(0, 2000).second;
  for (int step = 0; step < 100; ++step) {
    cluster->run_for(50ms);
    const auto partial = [](const auto& record) { return !record->outcome && !record->merges.empty(); };
    EXPECT_LE(std::ranges::count_if(records, partial), 3);
  }
  for (const auto& record : records) expect_whole(*record);
}

TEST(Gather, SlicesThatWaitForAHungDiskAreOvertaken) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].hung_disk = true;
  std::vector<std::shared_ptr<Record>> records(9);
  for (auto& record : records) record = cluster->start(0, 2000).second;
  cluster->run_for(500ms);
  for (const auto& record : records) EXPECT_GT(record->merges.size(), 1700);
}

TEST(Gather, SlicesThatHaveQueuedAreNotHedged) {
  for (const Duration queued : {0ms, 100ms}) {
    const auto cluster = warm_cluster(24);
    cluster->nodes[3].read_time = 1ms;
    const auto record = cluster->start(0, 1200, queued).second;
    cluster->run_for(200ms);
    expect_whole(*record);
    EXPECT_EQ(record->stats.moved_extents == 0, queued > 0ms);
  }
}

TEST(Gather, ASlowOrDistantLinkIsKeptFull) {
  for (const auto& [bytes_per_s, one_way] :
       {std::pair(1.25e6, 0ms), {1.25e6, 100ms}, {1.25e7, 25ms}, {1.25e7, 150ms}}) {
    SimCluster cluster(1, 24, 24 * kMiB);
    cluster.link_bytes_per_s = bytes_per_s;
    cluster.one_way = one_way;
    const auto record =
        cluster.start(0, static_cast<std::size_t>(10 * bytes_per_s / SimCluster::kTileBytes)).second;
    cluster.run_for(60s);
    expect_whole(*record);
    EXPECT_LT(to_ms(record->ended - record->started), 13'000)
        << bytes_per_s << " B/s, " << to_ms(one_way) << " ms";
  }
}

TEST(Gather, ARoundTripJustOverTheLeastPatienceDoesNotPassExtentsToAndFro) {
  for (const std::size_t nodes : {2, 6, 24}) {
    for (const Duration one_way : {30ms, 35ms, 40ms, 45ms, 55ms}) {
      SimCluster cluster(1, nodes, 24 * kMiB);
      cluster.one_way = one_way;
      for (const std::size_t extents : {1, 50, 3000, 3000, 1, 3000}) {
        SCOPED_TRACE(fmt::format("{} nodes, {} ms, {} extents", nodes, to_ms(one_way), extents));
        const auto record = cluster.start(0, extents).second;
        cluster.run_for(1s);
        expect_whole(*record);
      }
    }
  }
}

TEST(Gather, TheWindowSurvivesARoundTripThatGrows) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->one_way = 150ms;
  for (int slice = 0; slice < 6; ++slice) {
    const auto record = cluster->start(0, 4000).second;
    cluster->run_for(1500ms);
    expect_whole(*record);
  }
}

TEST(Gather, TooManyJobsAreRefused) {
  const auto cluster = warm_cluster(2);
  for (std::size_t k = 0; k < Gather::kMaxJobs; ++k) cluster->start(0, 1);
  EXPECT_EQ(error_of(*cluster->start(0, 1).second).code, Code::overloaded);
}

// Random faults and jobs. Whatever happens, a job ends once, soon, and either whole or for a true reason.
class Schedule {
 public:
  Schedule(std::uint64_t seed, std::size_t nodes, int copies = 2)
      : cluster_(seed, nodes, (seed % 3 == 0 ? 40 : 4000) * kKiB), failed_at_(cluster_.nodes.size()) {
    cluster_.copies = copies;
  }
  Schedule& by_cubes(std::uint32_t stripes) {
    cluster_.cube_extents = 7;
    cluster_.stripes = stripes;
    cluster_.nodes[0].revision -= roll(2);
    for (auto& node : cluster_.nodes) node.read_time = roll(3) * 700us;
    return *this;
  }

  void run(std::map<Code, int>& endings) {
    for (int step = 0; step < 30; ++step) {
      act();
      cluster_.run_for(roll(4) == 0 ? roll(900) * 1ms : roll(3000) * 1us);
      for (NodeId id = 0; id < failed_at_.size(); ++id) {
        const auto& node = cluster_.nodes[id];
        if (node.dead || node.frozen || node.empty) failed_at_[id] = cluster_.now;
      }
      check(endings);
    }
    std::ranges::for_each(failed_at_, [&](Time& at) { at += at == cluster_.now ? 1h : 0h; });
    cluster_.run_for(2s);
    check(endings);
    EXPECT_TRUE(jobs_.empty());
    EXPECT_TRUE(cluster_.gather.idle());
  }

 private:
  int roll(std::size_t sides) { return static_cast<int>(cluster_.random() % sides); }

  void act() {
    const NodeId id = roll(cluster_.nodes.size());
    auto& node = cluster_.nodes[id];
    const int action = roll(16);
    if (action == 0) cluster_.kill(id);
    if (action == 1) node.frozen = !node.dead;
    if (action == 2) node.empty = true;
    if (action == 3) node.slow_disk = true;
    cluster_.own_steps = action == 15 ? 3 : 0;
    if (action == 4 && !jobs_.empty()) cluster_.gather.cancel(jobs_.begin()->first, {Code::superseded, ""});
    if (action >= 5 && action < 10) {
      if (node.dead && node.connected()) cluster_.run_for(5ms);  // The reset arrives before the restart.
      node.dead = node.empty = node.slow_disk = false;
      cluster_.thaw(id);
    }
    if (action >= 10)
      jobs_.insert(cluster_.start(roll(100), roll(std::max<std::size_t>(60, 6 * failed_at_.size()))));
  }

  void check(std::map<Code, int>& endings) {
    std::erase_if(jobs_, [&](const auto& entry) {
      const Record& record = *entry.second;
      if (!record.outcome) return false;
      EXPECT_EQ(record.finishes, 1);
      ++endings[error_of(record).code];
      if (succeeded(record)) {
        expect_whole(record);
        EXPECT_EQ(record.stats.extents, record.extents.size());
      } else if (error_of(record).code != Code::superseded) {
        EXPECT_EQ(error_of(record).code, Code::unavailable);
        EXPECT_TRUE(std::ranges::any_of(record.extents, [&](ExtentId extent) {
          const auto failed = [&](NodeId id) { return failed_at_[id] >= record.started; };
          return !record.merges.contains(extent) && std::ranges::all_of(cluster_.holders(extent), failed);
        })) << error_of(record).message;
      }
      return true;
    });
  }

  SimCluster cluster_;
  std::vector<Time> failed_at_;  // When each node was last seen at fault.
  std::map<JobId, std::shared_ptr<Record>> jobs_;
};

TEST(Gather, SurvivesRandomSchedules) {
  std::map<Code, int> endings;
  for (std::uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Schedule(seed, 3 + (seed % 6)).run(endings);
    if (seed % 5 == 0) Schedule(seed, 3 + (seed % 6), 3).run(endings);
    if (seed % 4 == 0) Schedule(seed, 20 + (seed % 29)).run(endings);  // Enough nodes to have stragglers.
  }
  for (const Code code : {Code::internal, Code::unavailable, Code::superseded})
    EXPECT_GT(endings[code], 100) << code_name(code);
}

TEST(Gather, SurvivesRandomSchedulesByCubes) {
  std::map<Code, int> endings;
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const std::size_t nodes = seed % 4 == 0 ? 20 + (seed % 29) : 3 + (seed % 6);
    Schedule(seed, nodes, seed % 5 == 0 ? 3 : 2).by_cubes(seed % 7 < 3 ? 6 : 1).run(endings);
  }
  for (const Code code : {Code::internal, Code::unavailable, Code::superseded})
    EXPECT_GT(endings[code], 100) << code_name(code);
}

}  // namespace
}  // namespace microtome::flow
