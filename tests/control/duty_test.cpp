// Stories in which a confirmed drain, or its undoing, meets an older account of the same node.
#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace microtome::sim {
namespace {

constexpr NodeId kNodes = 5;

Result<Json> set_duty(Stage& stage, const char* duty) {
  return stage.directory().call("cluster.drain", {{"node", 2}, {"duty", duty}});
}

// Node 2 has the duty `before` and then `after`. `lose` is given the catalog from between the two.
void expect_kept(const std::function<void(Stage&)>& meanwhile,
                 const std::function<void(Stage&, const Catalog&)>& lose) {
  for (const auto& [before, after] : {std::pair{"draining", "active"}, std::pair{"active", "draining"}}) {
    play(kNodes, [&](Stage& stage) {
      stage.start_all();
      EXPECT_TRUE(set_duty(stage, before));
      stage.clock.sleep(3s);
      const Catalog backup = stage.world.catalog;
      meanwhile(stage);
      EXPECT_TRUE(set_duty(stage, after));
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      lose(stage, backup);
      stage.start_all();
      stage.clock.sleep(15s);
      EXPECT_EQ(stage.status().at("nodes").at(2).at("duty"), after);
      EXPECT_EQ(Json::parse(stage.world.catalog.entries.at(control::key::member(2)).value).at("duty"), after);
    });
  }
}

TEST(Duty, OutlastsAnEmptyCatalogThoughTheNodeItselfMissedTheChange) {
  expect_kept([](Stage& stage) { stage.world.kill(2); },
              [](Stage& stage, const Catalog&) { stage.world.replace_catalog({}); });
}

TEST(Duty, OutlastsACatalogFromABackup) {
  expect_kept([](Stage&) {},
              [](Stage& stage, const Catalog& backup) { stage.world.replace_catalog(backup); });
}

TEST(Duty, OutlastsAnEmptyCatalogBesideOldDisks) {
  for (NodeId node = 0; node < kNodes; ++node) {
    Disks old;
    expect_kept([&](Stage& stage) { old = stage.world.machines[node].disks; },
                [&](Stage& stage, const Catalog&) {
                  stage.world.replace_disks(node, old);
                  stage.world.replace_catalog({});
                });
  }
}

// It is expected to fail. The five that stay keep each commit record only three times.
TEST(Drain, OfOneOfSixStillOpensWithoutTwoAfterAFullRestart) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    EXPECT_TRUE(set_duty(stage, "draining"));
    stage.clock.sleep(30s);
    for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
    stage.world.replace_catalog(stage.world.catalog);
    for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
    stage.clock.sleep(15s);
    const auto refusal = code_of(stage.directory().open("a"));
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, std::nullopt), "refusal");
  });
}

TEST(Duty, IsNotConfirmedWhileOnlyOneNodeHasStoredIt) {
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    for (NodeId node = 1; node < kNodes; ++node) stage.world.kill(node);
    EXPECT_EQ(code_of(set_duty(stage, "draining")), Code::unavailable);
    stage.start_all();
    EXPECT_TRUE(set_duty(stage, "draining"));
  });
}

TEST(Duty, OfAForgottenNodeIsChangedOnlyByTakingItBack) {
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    stage.world.kill(2);
    EXPECT_TRUE(set_duty(stage, "forgotten"));
    EXPECT_EQ(code_of(set_duty(stage, "draining")), Code::invalid);
    EXPECT_EQ(stage.status().at("nodes").size(), kNodes - 1);
    EXPECT_TRUE(set_duty(stage, "active"));
    EXPECT_TRUE(set_duty(stage, "draining"));
  });
}

TEST(Duty, OfANodeWithOnlyCopiesIsForgottenWithAWarningEachTime) {
  for (const bool loses : {false, true}) {
    play(kNodes, [&](Stage& stage) {
      stage.start_all();
      const auto record = stage.ingest("a");
      const auto holders = record.placement()->holders(0);
      const NodeId dead = holders[0];
      if (loses) stage.world.machines[holders[1]].disks.rotten.emplace(record.id(), 0);
      stage.world.kill(dead);
      const auto needed_by = [&](const char* duty) {
        stage.clock.sleep(100s);
        return stage.directory().call("cluster.drain", {{"node", dead}, {"duty", duty}}).value()["needed_by"];
      };
      EXPECT_EQ(needed_by("forgotten"), loses ? 1 : 0);
      EXPECT_EQ(needed_by("forgotten"), loses ? 1 : 0);
      needed_by("active");
      EXPECT_EQ(needed_by("forgotten"), loses ? 1 : 0);
    });
  }
}

}  // namespace
}  // namespace microtome::sim
