// A node keeps calls off the threads that serve slices.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <latch>

#include "base/priority.h"
#include "wire/frames.h"
#include "wire/server.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

int own_niceness() { return ::getpriority(PRIO_PROCESS, ::gettid()); }

class Crews : public testing::Test {
 protected:
  void SetUp() override {
    const auto authenticate = [this](const std::string& token) -> Result<Principal> {
      if (token == "viewer") serving_niceness = own_niceness();
      return Principal{"tester", Role::read, ""};
    };
    server = Server::bind({.listen = "127.0.0.1:0", .authenticate = authenticate}).value();
    const auto tell = [](const Principal&, const Message&) { return Message{{{"nice", own_niceness()}}}; };
    server->on("quick", Role::read, Lane::quick, tell);
    server->on("control", Role::read, Lane::control, tell);
    server->on("bulk", Role::read, Lane::bulk, tell);
    server->on("block", Role::read, Lane::quick, [this](const Principal&, const Message&) {
      blocked.count_down();
      released.wait();
      return Message{};
    });
    server->start();
    peer = {0, fmt::format("127.0.0.1:{}", server->port())};
  }

  [[nodiscard]] bool greets_a_viewer() const {
    const Fd socket = start_connecting(look_up(peer.address).value().front()).value();
    Bytes hello;
    Hello{0, "viewer"}.append_to(hello);
    pollfd writable{socket.get(), POLLOUT, 0};
    pollfd readable{socket.get(), POLLIN, 0};
    return ::poll(&writable, 1, 30'000) == 1 &&
           ::send(socket.get(), hello.data(), hello.size(), MSG_NOSIGNAL) > 0 &&
           ::poll(&readable, 1, 30'000) == 1;
  }

  std::latch blocked{1};
  std::latch released{1};
  std::atomic<int> serving_niceness = PRIO_MIN;
  std::unique_ptr<Server> server;
  std::unique_ptr<Rpc> rpc = Rpc::start({.token = "caller"}).value();
  Peer peer;
};

TEST_F(Crews, ACallThatHoldsItsThreadHoldsUpNoViewer) {
  rpc->call_async(peer, "block", {}, 60s, [](const auto&) {});
  blocked.wait();
  EXPECT_TRUE(greets_a_viewer());
  released.count_down();
}

TEST_F(Crews, EveryHandlerRunsBelowTheServingThreads) {
  const int lower = std::min(own_niceness() + std::to_underlying(Priority::control), PRIO_MAX - 1);
  for (const char* method : {"quick", "control", "bulk"})
    EXPECT_EQ(rpc->call(peer, method, {}, 30s).value().fields.at("nice"), lower) << method;
  ASSERT_TRUE(greets_a_viewer());
  EXPECT_EQ(serving_niceness, own_niceness());
}

}  // namespace
}  // namespace microtome::wire
