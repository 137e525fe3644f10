// Stories of opens and ingests while the catalog is slow or has no leader.
#include "catalog/behind.h"
#include "replicas.h"
#include "wire/calls.h"

namespace microtome::sim {
namespace {

void stop_catalog(Stage& stage, Duration duration) {
  for (const auto& [node, machine] : stage.world.machines) stage.world.weather.without_quorum.insert(node);
  stage.clock.after(duration, [&stage] { stage.world.weather.without_quorum.clear(); });
}

TEST(SlowCatalog, EachStepOfAnIngestRidesOutHalfAMinuteWithoutALeader) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stop_catalog(stage, 33s);
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    stop_catalog(stage, 33s);
    stage.clock.sleep(43s);
    EXPECT_TRUE(stage.directory().renew_ingest(pending));
    stop_catalog(stage, 33s);
    EXPECT_EQ(stage.directory().commit_ingest(pending, small_scan()).value().info.version, 1);
  });
}

TEST(SlowCatalog, TheNodesOfManyIngestsShareTheirReads) {
  static constexpr NodeId kNodes = 24;
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    std::vector<catalog::PendingIngest> ingests(64);
    for (auto& ingest : ingests) ingest = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.directory().abandon_ingest(ingests.back()));
    stage.world.weather.read_delay = 300ms;
    stage.world.counts.clear();
    Client caller(stage.world, {"node", wire::Role::node});
    wire::Calls calls(*caller.rpc, caller.process);
    for (NodeId node = 0; node < kNodes; ++node) {
      for (const auto& ingest : ingests)
        calls.start({node, std::to_string(node)}, "ingest.renew", {{"ingest", ingest}}, 10s);
    }
    std::size_t refused = 0;
    while (const auto answer = calls.next()) refused += answer->fields ? 0 : 1;
    EXPECT_EQ(refused, kNodes);
    EXPECT_LT(stage.world.counts["kv.read"], 30);
    EXPECT_LT(stage.world.counts["catalog.pending"], 3 * kNodes);
  });
}

// Its nodes have a quorum, and refuse every open. Those of "slow" take 200 ms, as do all from `slow_from` on.
class RefusingRpc : public wire::Rpc {
 public:
  RefusingRpc(Stage& stage, Duration slow_from, std::string excuse = catalog::behind_error().error().message)
      : clock_(stage.clock), slow_at_(clock_.now() + slow_from), excuse_(std::move(excuse)) {}

  void call_async(const wire::Peer&, const std::string& method, wire::Message request, Duration,
                  Done done) override {
    if (method == "cluster.hello") return done(wire::Message{.fields = {{"quorum_seen_ms_ago", 0}}});
    const bool slow = clock_.now() >= slow_at_ || request.fields.at("name") == "slow";
    clock_.after(slow ? 200ms : 1ms, [reply = std::make_shared<Done>(std::move(done)), excuse = excuse_] {
      (*reply)(wire::Message{.fields = {{"catalog_unavailable", excuse}}});
    });
  }
  Duration catch_up() override { return {}; }

 private:
  Scheduler& clock_;
  const Time slow_at_;
  const std::string excuse_;
};

Duration time_to_refuse(Stage& stage, catalog::Directory& directory, const std::string& name) {
  const Time start = stage.clock.now();
  EXPECT_EQ(code_of(directory.open(name)), Code::unavailable);
  return stage.clock.now() - start;
}

TEST(SlowCatalog, IsNotAwaitedOnceItHasRefusedTheOpen) {
  for (Duration slow_from = 0s; slow_from < 2s; slow_from += 50ms) {
    play(3, [&](Stage& stage) {
      RefusingRpc rpc(stage, slow_from);
      const auto directory = catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process);
      EXPECT_LT(to_ms(time_to_refuse(stage, *directory, "x")), 2000) << to_ms(slow_from);
    });
  }
}

TEST(SlowCatalog, IsNotAwaitedOnceTooFewNodesCanKeepTheCommitRecord) {
  play(3, [](Stage& stage) {
    RefusingRpc rpc(stage, 900ms, "cannot sync the commit record of \"x\" on 4 nodes");
    const auto directory = catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process);
    EXPECT_LT(to_ms(time_to_refuse(stage, *directory, "x")), 2000);
  });
}

TEST(SlowCatalog, ThatAnotherOpenMeetsPutsOffNoRefusal) {
  play(3, [](Stage& stage) {
    RefusingRpc rpc(stage, 1h);
    const auto directory = catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process);
    const auto other = stage.admin.process.spawn([&] {
      stage.clock.sleep(1s);
      time_to_refuse(stage, *directory, "slow");
    });
    EXPECT_LT(to_ms(time_to_refuse(stage, *directory, "quick")), 2000);
  });
}

// Its four nodes know of the scan "a", and its catalog does not.
void stop_with_an_old_catalog(Stage& stage) {
  stage.start_all();
  const Catalog backup = stage.world.catalog;
  stage.ingest("a");
  for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
  stage.world.replace_catalog(backup);
}

// After a full restart, the catalog may turn out to be of no use once it has a leader.
TEST(SlowCatalog, IsNotAwaitedThroughItsFirstElection) {
  play(4, [](Stage& stage) {
    stop_with_an_old_catalog(stage);
    stop_catalog(stage, 2200ms);
    for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
    stage.clock.after(1300ms, [&] { stage.world.weather.tie_seen_at = stage.clock.now(); });
    EXPECT_LT(to_ms(time_to_refuse(stage, stage.directory(), "a")), 2000);
  });
}

// Its first controller is heard long before it has compared the catalog with the commit records.
TEST(SlowCatalog, IsNotAwaitedUntilItHasBeenFoundSound) {
  play(4, [](Stage& stage) {
    stop_with_an_old_catalog(stage);
    stage.world.weather.read_delay = 1100ms;
    for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
    for (int open = 0; open < 8; ++open)
      EXPECT_LT(to_ms(time_to_refuse(stage, stage.directory(), "a")), 2000) << open;
  });
}

TEST(SlowCatalog, IsAwaitedSoonAfterAFullRestartWithoutOneNode) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    for (NodeId node = 1; node < 4; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    stage.world.weather.read_delay = 3s;
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

TEST(SlowCatalog, ThatIsBehindGivesBackNoTimeThatAnOpenHadLost) {
  play(3, [](Stage& stage) {
    RefusingRpc rpc(stage, 1h);
    const auto directory = catalog::Directory::make(rpc, {"a", "b", "c"}, stage.admin.process);
    const auto late = directory->within({.asked_at = stage.clock.now()});
    stage.clock.sleep(1300ms);
    EXPECT_LT(to_ms(time_to_refuse(stage, *late, "x")), 700);
  });
}

}  // namespace
}  // namespace microtome::sim
