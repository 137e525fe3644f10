// How long an undo lasts, and the order of an operator's changes, when clocks differ or jump.
#include "control/members/clocks.h"

#include "edits.h"
#include "seeds.h"

namespace microtome::sim {
namespace {

using control::AgreedClock;
using control::ClockComparison;
using control::compare_clocks;

TEST(Clocks, AgreeOnlyIfMostNodesDo) {
  const auto agreed = [](const std::map<NodeId, std::int64_t>& unix_ms, const NodeSet& asked,
                         Duration took = 1s) {
    const auto found = compare_clocks(1, asked, unix_ms, took);
    return found && found->agreed ? std::optional(found->median_ms) : std::nullopt;
  };
  EXPECT_EQ(agreed({{0, 50'000}, {1, 51'500}, {2, 50'700}}, {0, 1, 2}), 50'700);
  EXPECT_EQ(agreed({{0, 50'000}, {1, 50'000}, {2, 90'000}}, {0, 1, 2}), 50'000);
  EXPECT_EQ(agreed({{0, 10'000}, {1, 50'000}, {2, 50'000}}, {0, 1, 2}), 50'000);
  EXPECT_EQ(agreed({{0, 50'000}, {1, 50'000}, {2, 90'000}}, {0, 1, 2, 3}), std::nullopt);
  EXPECT_EQ(agreed({{0, 50'000}, {1, 90'000}}, {0, 1}), std::nullopt);
  EXPECT_EQ(agreed({}, {0}), std::nullopt);
  EXPECT_EQ(agreed({{0, 50'000}, {1, 50'000}, {2, 90'000}}, {0, 1, 2}, 40s), std::nullopt);
}

TEST(Clocks, OnlyAComparisonOfItsOwnAnswerConfirmsANodesTime) {
  Scheduler scheduler(1);
  Process process(scheduler);
  const std::int64_t true_ms = process.unix_ms();
  process.advance_clock(48h);
  AgreedClock clock;
  const auto hear = [&](std::uint64_t round, const NodeSet& unheard = {}) {
    clock.hear(process, 0, round, ClockComparison{round - 1, true_ms, true, unheard});
    return clock.confirmed(process);
  };
  EXPECT_FALSE(hear(1));
  EXPECT_TRUE(hear(2));
  EXPECT_FALSE(hear(3, {0}));  // Its answer was late.
  EXPECT_EQ(clock.unix_ms(process), true_ms);
  EXPECT_TRUE(hear(4));
  EXPECT_FALSE(hear(9));
  EXPECT_TRUE(hear(10));
  process.advance_clock(-96h);
  EXPECT_FALSE(hear(11));
  EXPECT_EQ(clock.unix_ms(process), true_ms);
  EXPECT_TRUE(hear(12));
  EXPECT_EQ(clock.unix_ms(process), true_ms);
}

TEST(Clocks, StatusNamesAWrongOneUntilItIsSet) {
  play_keeping([](Stage& stage) {
    for (const Duration ahead : {-30min, 45min, 0min}) {
      stage.world.machines[3].set_clock(ahead);
      stage.clock.sleep(5s);
      const Json nodes = stage.status().at("nodes");
      for (const Json& node : nodes)
        EXPECT_NEAR(node.value("clock_ahead_s", 0), node.at("id") == 3 ? ahead / 1s : 0, 1) << node;
    }
  });
}

TEST(Clocks, AJumpOfAllEndsNoUndoUnderTheNextController) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().remove("a"));
    for (auto& [node, machine] : stage.world.machines) machine.set_clock(48h);
    stage.clock.sleep(5s);
    stage.world.kill(controller(stage));
    stage.clock.sleep(200s);
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
  });
}

// Two clocks of five are wrong and jump, while any node is paused or restarted, and removes scans just
// afterwards.
Outcome remove_by_wrong_clocks(std::uint64_t seed) {
  constexpr Duration kKeep = 600s;
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] {
    clock.sleep(100h);  // No clock is set to before 1970.
    Stage stage(clock, kNodes);
    World& world = stage.world;
    world.first_settings = {.keep_deleted_s = kKeep / 1s};
    const std::array wrong{static_cast<NodeId>(clock.below(kNodes)),
                           static_cast<NodeId>(clock.below(kNodes))};
    const auto jump = [&](NodeId node) { world.machines[node].set_clock(clock.between(0s, 96h) - 48h); };
    for (const NodeId node : wrong) jump(node);
    stage.start_all();
    std::vector<std::string> names;
    for (char letter = 'a'; letter <= 'l'; ++letter) stage.ingest(names.emplace_back(1, letter));
    const Time start = clock.now();
    std::vector<std::string> removed;
    for (const std::string& name : names) {
      const NodeId node = wrong.at(clock.below(2));
      if (clock.chance(0.3)) jump(node);
      const Duration away = clock.between(0s, 8s);
      const bool pauses = clock.chance(0.7);
      if (pauses) world.machines[node].running->process.pause(away);
      const auto term = world.catalog.entries.at(control::key::kController).value;
      const NodeId killed = pauses ? static_cast<NodeId>(std::stoul(term)) : node;
      if (!pauses || (killed != node && clock.chance(0.5))) world.kill(killed);
      clock.sleep(away);
      if (clock.chance(0.2)) jump(node);
      world.start(killed);
      clock.sleep(clock.between(0s, 2s));
      const auto reply = stage.admin.rpc->call({node, std::to_string(node)}, "scan.remove",
                                               {Json{{"name", name}, {"version", 1}}}, 10s);
      if (reply && !reply->fields.contains("unavailable")) removed.push_back(name);
      clock.sleep(clock.between(0s, 8s));
    }
    outcome.counts["removed"] = removed.size();
    clock.sleep(start + kKeep - 10s - clock.now());
    for (const std::string& name : removed) {
      if (deleted(stage, name).empty()) stage.oracle.violate("an undo lasts its time", name);
    }
    clock.sleep(kKeep);
    for (const std::string& name : removed) {
      if (!deleted(stage, name).empty()) stage.oracle.violate("an undo ends", name);
    }
    outcome.violation = stage.oracle.violation;
  });
  return outcome;
}

TEST(Clocks, WrongAndJumpingOnesEndNoUndo) { check_seeds(remove_by_wrong_clocks, "1:10", {"removed"}); }

// What befalls nodes 3 and 4 once they are alone.
enum class Then : std::uint8_t { nothing, clocks_are_set, restart };

// Only nodes 3 and 4, whose clocks are `ahead`, store the `first` change. They die, and the catalog goes back
// to a backup. The others confirm the `second`, and then the two return. Returns the cluster's status.
Json status_after_two_changes(Duration ahead, Then then, const std::string& method, const Json& first,
                              const Json& second) {
  Json status;
  play(5, [&](Stage& stage) {
    for (const NodeId node : {3, 4}) stage.world.machines[node].clock_ahead = ahead;
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    for (const NodeId node : {0, 1, 2}) stage.world.kill(node);
    for (const NodeId node : {3, 4}) {
      if (then == Then::clocks_are_set) stage.world.machines[node].running->process.advance_clock(-ahead);
      if (then == Then::restart) stage.world.kill(node);
      stage.world.start(node);
    }
    EXPECT_TRUE(stage.directory().call(method, first));
    for (const NodeId node : {3, 4}) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 1, 2}) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().call(method, second));
    for (const NodeId node : {3, 4}) stage.world.start(node);
    stage.clock.sleep(20s);
    status = stage.status();
  });
  return status;
}

std::string last_duty(Duration ahead, Then then = Then::nothing) {
  const Json status = status_after_two_changes(
      ahead, then, "cluster.drain", {{"node", 2}, {"duty", "draining"}}, {{"node", 2}, {"duty", "active"}});
  return status.at("nodes").at(2).at("duty");
}

int last_grace_s(Duration ahead, Then then = Then::nothing) {
  const Json status =
      status_after_two_changes(ahead, then, "cluster.settings", {{"grace_s", 5}}, {{"grace_s", 900}});
  return status.at("settings").at("grace_s");
}

TEST(Clocks, ADrainFromAFastClockUndoesNoLaterChange) {
  EXPECT_EQ(last_duty(0s), "active");
  EXPECT_EQ(last_duty(1h), "active");
}

TEST(Clocks, ASettingFromAFastClockUndoesNoLaterChange) {
  EXPECT_EQ(last_grace_s(0s), 900);
  EXPECT_EQ(last_grace_s(1h), 900);
}

TEST(Clocks, OneThatIsSetIsNotCorrectedTwice) { EXPECT_EQ(last_grace_s(-1h, Then::clocks_are_set), 900); }

TEST(Clocks, ASkewFromBeforeAClockWasSetIsNotApplied) {
  play(5, [](Stage& stage) {
    stage.world.machines[4].clock_ahead = -1h;
    stage.start_all();
    stage.world.machines[4].running->process.advance_clock(1h);
    for (int grace_s = 1; grace_s <= 30; ++grace_s) {
      ask(stage, 4, "cluster.settings", {{"grace_s", grace_s}});
      stage.clock.sleep(100ms);
    }
    const std::int64_t stamp_ms = ask(stage, 4, "cluster.stamp", Json::object()).at("after");
    EXPECT_LT(std::abs(stamp_ms - stage.admin.process.unix_ms()), 3000);
  });
}

TEST(Clocks, AFastOneThatHasNotMetMostNodesUndoesNoLaterChange) {
  for (const Duration ahead : {0h, 1h}) {
    EXPECT_EQ(last_duty(ahead, Then::restart), "active");
    EXPECT_EQ(last_grace_s(ahead, Then::restart), 900);
  }
}

// Twelve changes are more than a value remembers of those before it.
TEST(Clocks, ARestoredCatalogUndoesNoChangeThatFollowedItsOwn) {
  for (const int changes : {1, 12}) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 900}}));
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 2}, {"duty", "draining"}}));
      const Catalog backup = stage.world.catalog;
      for (NodeId node = 0; node < 5; ++node) stage.world.kill(node);
      for (const NodeId node : {3, 4}) stage.world.start(node);
      for (int count = 1; count <= changes; ++count) {
        EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", count}}));
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 2}, {"duty", "active"}}));
      }
      stage.world.replace_catalog(backup);
      stage.start_all();
      stage.clock.sleep(20s);
      const Json status = stage.status();
      EXPECT_EQ(status.at("settings").at("grace_s"), changes);
      EXPECT_EQ(status.at("nodes").at(2).at("duty"), "active");
    });
  }
}

}  // namespace
}  // namespace microtome::sim
