// A rush of handshakes explains a node's silence, but not its refusal.
#include "replicas.h"

namespace microtome::sim {
namespace {

// For 5 s, it reports that handshakes are queueing.
class RushedRpc : public wire::Rpc {
 public:
  RushedRpc(wire::Rpc& rpc, Time now, bool queued = false) : rpc_(rpc), until_(now + 5s), queued_(queued) {}

  void call_async(const wire::Peer& peer, const std::string& method, wire::Message request, Duration timeout,
                  Done done) override {
    rpc_.call_async(peer, method, std::move(request), timeout, std::move(done));
  }
  [[nodiscard]] wire::Delays delays() const override { return {{}, queued_ ? until_ : Time(), until_}; }

 private:
  wire::Rpc& rpc_;
  const Time until_;
  const bool queued_;  // Otherwise the client still turns to further nodes.
};

Duration time_to_fail(Stage& stage) {
  const Time start = stage.admin.process.now();
  RushedRpc rpc(*stage.admin.rpc, start);
  const auto client = catalog::Directory::make(rpc, {"0", "1", "2"}, stage.admin.process, 1600ms);
  EXPECT_EQ(code_of(client->open("a")), Code::unavailable);
  return stage.admin.process.now() - start;
}

TEST(Rush, DoesNotPutOffTheNewsThatThereIsNoQuorum) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.without_quorum = {0, 1, 2, 3};
    EXPECT_LT(time_to_fail(stage), 2s);
  });
}

TEST(Rush, IsWaitedOutWhileANodeThatMayHaveAQuorumIsSilent) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.without_quorum = {0};
    stage.world.weather.cuts = {{kAnyNode, 1}, {kAnyNode, 2}};
    EXPECT_GT(time_to_fail(stage), 2500ms);
  });
}

// Nodes that start together cause a rush. A node's own excuse comes only when its read of the catalog ends.
TEST(Rush, OfAFullRestartDoesNotPutOffTheNewsThatThereIsNoQuorum) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    stage.world.weather.without_quorum = {0, 1, 2, 3};
    stage.world.weather.read_delay = 2500ms;
    for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
    for (int open = 0; open < 4; ++open) EXPECT_LT(to_ms(time_to_fail(stage)), 2000) << open;
    stage.clock.sleep(60s);
    for (int open = 0; open < 4; ++open) EXPECT_LT(to_ms(time_to_fail(stage)), 2000) << open;
  });
}

// The old controller may go on saying that all is well, while the new members elect a leader.
TEST(Rush, AndAnElectionOfACatalogFoundedAnewDoNotPutOffItsRefusal) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.clock.sleep(60s);
    Weather& weather = stage.world.weather;
    weather.read_delay = 2500ms;
    EXPECT_TRUE(stage.directory().open("a"));
    weather.catalog_replaced_at = stage.clock.now();
    EXPECT_LT(to_ms(time_to_fail(stage)), 2000);
    stage.clock.sleep(30s);
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

// Each node says the same in every hello, and gives its hints after 3 s. One with a null hello is silent.
class GreetingRpc : public wire::Rpc {
 public:
  GreetingRpc(Scheduler& clock, Json hellos) : clock_(clock), hellos_(std::move(hellos)) {}

  void call_async(const wire::Peer& peer, const std::string& method, wire::Message, Duration,
                  Done done) override {
    if (method != "cluster.hello") {
      clock_.after(3s, [reply = std::make_shared<Done>(std::move(done))] {
        (*reply)(wire::Message{.fields = {{"hints", Json::array()}}});
      });
    } else if (const Json& hello = hellos_.at(peer.address); !hello.is_null()) {
      done(wire::Message{.fields = hello});
    }
  }

 private:
  Scheduler& clock_;
  const Json hellos_;
};

bool is_served(const Json& one, const Json& other, bool queued = false) {
  bool served = false;
  play(3, [&](Stage& stage) {
    GreetingRpc nodes(stage.clock, {{"a", one}, {"b", other}});
    RushedRpc rpc(nodes, stage.clock.now(), queued);
    served = catalog::Directory::make(rpc, {"a", "b"}, stage.admin.process)->hints({"x"}).has_value();
  });
  return served;
}

TEST(Rush, IsWaitedOutUnlessEveryNodeIsStarting) {
  const Json starting{{"starting", true}, {"voters", {"a", "b"}}};
  const Json adrift{{"controller_silent", true}};
  for (const bool queued : {false, true}) {
    EXPECT_FALSE(is_served(starting, starting, queued));
    EXPECT_TRUE(is_served(starting, Json::object(), queued));
    EXPECT_TRUE(is_served(starting, nullptr, queued));
    EXPECT_TRUE(is_served(adrift, adrift, queued));
  }
}

// A slice may wait for a read that has more time than it has itself.
TEST(Rush, OfAFullRestartPutsOffNothingThatWaitsForARead) {
  play(3, [](Stage& stage) {
    const Json hello{{"starting", true}, {"voters", {"a", "b"}}};
    GreetingRpc nodes(stage.clock, {{"a", hello}, {"b", hello}});
    const Time start = stage.clock.now();
    RushedRpc rpc(nodes, start);
    const auto directory = catalog::Directory::make(rpc, {"a", "b"}, stage.admin.process);
    EXPECT_FALSE(directory->hints({"x"}));
    EXPECT_LT(to_ms(directory->busy_until(start) - start), 2000);
    stage.clock.sleep(1s);
    EXPECT_GT(to_ms(directory->busy_until(start) - start), 2000);
  });
}

}  // namespace
}  // namespace microtome::sim
