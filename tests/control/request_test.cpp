// A request's one deadline and stop in the directory, and what hints are worth in a split.
#include "control/kv/shared_read.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

void pause_all(Stage& stage, Duration duration) {
  for (auto& [node, machine] : stage.world.machines) machine.running->process.pause(duration);
}

TEST(Request, ItsEarlierStepsCountAgainstAnOpen) {
  for (const Duration lost : {0ms, 400ms, 1000ms, 1500ms, 1750ms}) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      pause_all(stage, 10s);
      const Time asked_at = stage.clock.now() - lost;
      EXPECT_EQ(code_of(stage.directory().within({.asked_at = asked_at})->open("a")), Code::unavailable);
      EXPECT_LE(stage.clock.now() - asked_at, std::max<Duration>(lost + 100ms, 1650ms) + 1ms) << lost / 1ms;
    });
  }
}

TEST(Request, OneThatIsLongPastItsTimeStillGetsAnAnswer) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.read_delay = 300ms;
    EXPECT_TRUE(stage.directory().within({.asked_at = stage.clock.now() - 4s})->open("a"));
  });
}

TEST(Request, AStopOrAClosingEndsEveryKindOfCallAtOnce) {
  using Call = std::function<std::optional<Code>(catalog::Directory&, const catalog::PendingIngest&)>;
  const std::vector<Call> calls{
      [](auto& directory, auto&) { return code_of(directory.open("a")); },
      [](auto& directory, auto&) { return code_of(directory.list({})); },
      [](auto& directory, auto&) { return code_of(directory.begin_ingest("b", false)); },
      [](auto& directory, auto& ingest) { return code_of(directory.renew_ingest(ingest)); },
      [](auto& directory, auto& ingest) { return code_of(directory.commit_ingest(ingest, small_scan())); }};
  for (std::size_t k = 0; k < 2 * calls.size(); ++k) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      const auto ingest = stage.directory().begin_ingest("a", false).value();
      EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
      stage.world.weather.read_delay = 5s;
      std::stop_source stop;
      const auto stopper = stage.admin.process.spawn([&] {
        stage.admin.process.sleep(300ms);
        if (k % 2 == 0) stop.request_stop();
        if (k % 2 == 1) stage.directory().close();
      });
      const Time start = stage.clock.now();
      EXPECT_EQ(calls[k / 2](*stage.directory().within({stop.get_token()}), ingest), Code::superseded) << k;
      EXPECT_LE(stage.clock.now() - start, 320ms) << k;
    });
  }
}

TEST(Request, ItLeavesFrozenNodesLittleWorkForWhenTheyWake) {
  play(12, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.counts.clear();
    pause_all(stage, 5s);
    for (int k = 0; k < 3; ++k) EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    stage.clock.sleep(3s);
    EXPECT_EQ(stage.world.counts["scan.open"], 2);
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

TEST(Request, ACrowdThatOpensOneScanSharesItsReads) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.read_delay = 50ms;
    stage.world.counts.clear();
    std::vector<std::unique_ptr<Thread>> crowd;
    while (crowd.size() < 60)
      crowd.push_back(stage.admin.process.spawn([&] { EXPECT_TRUE(stage.directory().open("a")); }));
    crowd.clear();
    EXPECT_GE(stage.world.counts["scan.open"], 60);
    EXPECT_LE(stage.world.counts["kv.read"], 15);
  });
}

TEST(SharedReads, GiveAReadOfTheCallersKeyThatBeganSoonAfterTheCall) {
  for (const Duration takes : {20ms, 290ms, 2000ms}) {
    play(3, [&](Stage& stage) {
      Process& process = stage.admin.process;
      using Read = std::pair<std::string, Time>;
      int count = 0;
      const auto read = [&](const std::string& key) {
        const Read begun(key, process.now());
        ++count;
        process.sleep(takes);
        return begun;
      };
      control::SharedReads<Read> reads(process, read, 300ms);
      std::vector<std::unique_ptr<Thread>> callers;
      for (int k = 0; k < 500; ++k) {
        callers.push_back(process.spawn([&, key = std::to_string(k % 2)] {
          const Time asked_at = process.now();
          const auto [read_key, began_at] = reads.get(key);
          EXPECT_EQ(read_key, key);
          EXPECT_GE(began_at, asked_at);
          EXPECT_LE(began_at - asked_at, std::min<Duration>(takes, 300ms) + 1ms);
        }));
        process.sleep(2ms);
      }
      callers.clear();
      EXPECT_LE(count, 2 * (2 + (1s / std::min<Duration>(takes, 300ms))) + 2);
    });
  }
}

// The seeds are joined first, and so may share a rack, while the catalog's voters spread.
TEST(Request, ANewClientLooksPastSeedsThatAreCutOffFromTheRest) {
  constexpr NodeId kNodes = 10;
  for (const NodeId cut_off : {9, 7, 6}) {
    play(kNodes, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      for (NodeId small = cut_off; small < kNodes; ++small) {
        stage.world.weather.without_quorum.insert(small);
        for (NodeId large = 0; large < cut_off; ++large)
          stage.world.weather.cuts.insert({{small, large}, {large, small}});
      }
      stage.clock.sleep(15s);
      const auto new_client = [&] {
        return catalog::Directory::make(*stage.admin.rpc, {"9", "8", "7"}, stage.admin.process, 1450ms,
                                        {"6", "5", "4", "3", "2", "1", "0"});
      };
      for (int command = 0; command < 10; ++command) {
        const Time start = stage.clock.now();
        EXPECT_TRUE(new_client()->open("a")) << cut_off;
        EXPECT_TRUE(new_client()->list({})) << cut_off;
        EXPECT_LT(stage.clock.now() - start, 2s) << cut_off;
        EXPECT_EQ(new_client()->call("cluster.status", Json::object()).value().at("catalog"), "ok")
            << cut_off;
      }
    });
  }
}

// Until they have missed the controller, the seeds look like nodes that wait for a busy catalog. The voters
// are nodes 0 to 2, and the controller is node 0.
TEST(Request, ANewClientLooksPastSeedsThatHaveJustBeenCutOff) {
  constexpr NodeId kNodes = 10;
  const std::vector<std::string> remembered{"6", "5", "4", "3", "2", "1", "0"};
  for (const NodeSet& small : {NodeSet{7, 8, 9}, NodeSet{0, 7, 8, 9}, NodeSet{1, 6, 7, 8, 9}}) {
    for (Duration since = 0s; since < 8s; since += 1s) {
      play(kNodes, [&](Stage& stage) {
        stage.start_all();
        stage.ingest("a");
        stage.world.weather.without_quorum = small;
        for (NodeId large = 0; large < kNodes; ++large) {
          for (const NodeId node : small.contains(large) ? NodeSet() : small)
            stage.world.weather.cuts.insert({{node, large}, {large, node}});
        }
        stage.clock.sleep(since);
        for (const auto& spares : {remembered, {}}) {
          const auto client = catalog::Directory::make(*stage.admin.rpc, {"9", "8", "7"}, stage.admin.process,
                                                       1450ms, spares);
          EXPECT_EQ(code_of(client->open("a")), std::nullopt) << dump(small) << " " << since / 1ms;
        }
      });
    }
  }
}

TEST(Request, OnlyThreeNodesAreSentAnOpenThatWaitsForABusyCatalog) {
  play(10, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.read_delay = 5s;
    stage.world.counts.clear();
    const auto client = catalog::Directory::make(*stage.admin.rpc, {"9", "8", "7"}, stage.admin.process);
    // After 2 s, a node that has to relay its read gives up, and another is asked in its place.
    stage.world.scheduler.after(2s, [&] { EXPECT_EQ(stage.world.counts["scan.open"], 3); });
    EXPECT_TRUE(client->open("a"));
    EXPECT_LE(stage.world.counts["scan.open"], 4);
  });
}

// Its first attempt goes to a node that has yet to miss the controller.
TEST(Request, ARemovalEarlyInASplitIsNotRetriedOnTheSmallSide) {
  constexpr NodeId kNodes = 11;
  constexpr NodeId kFirstCutOff = 6;
  for (Duration since = 0s; since < 5s; since += 500ms) {
    play(kNodes, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      for (NodeId small = kFirstCutOff; small < kNodes; ++small) {
        stage.world.weather.without_quorum.insert(small);
        for (NodeId large = 0; large < kFirstCutOff; ++large)
          stage.world.weather.cuts.insert({{small, large}, {large, small}});
      }
      stage.clock.sleep(since);
      const auto client =
          catalog::Directory::make(*stage.admin.rpc, {"10", "9", "8", "7", "6"}, stage.admin.process, 1450ms,
                                   {"5", "4", "3", "2", "1", "0"});
      EXPECT_TRUE(client->remove("a")) << since / 1ms;
    });
  }
}

TEST(Request, WithoutAControllerOnlyThreeNodesAreSentAnOpen) {
  play(20, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    ASSERT_TRUE(stage.directory().roster());
    for (NodeId node = 0; node < 20; ++node) stage.world.weather.without_quorum.insert(node);
    stage.clock.sleep(15s);
    stage.world.weather.read_delay = 5s;
    stage.world.counts.clear();
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_EQ(stage.world.counts["scan.open"], 3);
    EXPECT_LE(stage.world.counts["cluster.hello"], 12);
  });
}

// Some names have two or three of their metadata replicas on the small side.
TEST(Hints, TheSmallSideOfASplitNeverVouchesForAReplacedVersion) {
  constexpr NodeId kNodes = 8;
  constexpr NodeId kFirstCutOff = 5;
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    std::vector<std::string> names;
    while (names.size() < 40) stage.ingest(names.emplace_back(std::to_string(names.size())));
    for (NodeId small = kFirstCutOff; small < kNodes; ++small) {
      stage.world.weather.without_quorum.insert(small);
      for (NodeId large = 0; large < kFirstCutOff; ++large)
        stage.world.weather.cuts.insert({{small, large}, {large, small}});
    }
    stage.clock.sleep(15s);
    for (const std::string& name : names) stage.ingest(name);
    for (NodeId node = 0; node < kNodes; ++node) {
      const auto only =
          catalog::Directory::make(*stage.admin.rpc, {std::to_string(node)}, stage.admin.process);
      const auto hints = only->hints(names).value();
      for (const catalog::ScanHint& hint : hints) {
        EXPECT_TRUE(hint.version == 2 || hint.unsure) << node;
        EXPECT_TRUE(node >= kFirstCutOff || !hint.unsure) << node;
      }
    }
  });
}

TEST(Hints, ManyLongNamesGoInSmallCalls) {
  play(3, [](Stage& stage) {
    stage.start_all();
    std::vector<std::string> names;
    while (names.size() < 100) names.push_back(fmt::format("{:0200}", names.size()));
    stage.ingest(names.back());
    stage.world.counts.clear();
    const auto hints = stage.directory().hints(names).value();
    EXPECT_GE(stage.world.counts["scan.hints"], 3) << "a new connection may send 8 KiB";
    EXPECT_EQ(hints.size(), names.size());
    EXPECT_EQ(hints.back().version, 1);
  });
}

}  // namespace
}  // namespace microtome::sim
