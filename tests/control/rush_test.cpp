// A rush of handshakes explains a node's silence, but not its refusal.
#include "replicas.h"

namespace microtome::sim {
namespace {

// For 5 s, it reports that handshakes are queueing.
class RushedRpc : public wire::Rpc {
 public:
  RushedRpc(wire::Rpc& rpc, Time now) : rpc_(rpc), until_(now + 5s) {}

  void call_async(const wire::Peer& peer, const std::string& method, wire::Message request, Duration timeout,
                  Done done) override {
    rpc_.call_async(peer, method, std::move(request), timeout, std::move(done));
  }
  [[nodiscard]] wire::Delays delays() const override { return {{}, {}, until_}; }

 private:
  wire::Rpc& rpc_;
  const Time until_;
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

}  // namespace
}  // namespace microtome::sim
