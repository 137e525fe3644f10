#include "wire/rpc.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "wire/frames.h"
#include "wire/server.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

class RpcTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto authenticate = [this](const std::string& token) -> Result<Principal> {
      if (token == "confined") return Principal{"tester", {Role::admin, "trial-"}};
      if (token != "good" || revoked) return fail(Code::denied, "bad token");
      return Principal{"tester", Role::ingest};
    };
    server =
        Server::bind({.id = 7, .listen = "127.0.0.1:0", .threads = 2, .authenticate = authenticate}).value();
    const auto echo = [](const Principal&, Message message) -> Result<Message> { return message; };
    server->on("echo", Role::read, Lane::bulk, echo);
    server->on("admin", Role::admin, Lane::quick, echo);
    server->on("revoke and pause", Role::read, Lane::quick,
               [this](const Principal&, Message message) -> Result<Message> {
                 revoked = true;
                 std::this_thread::sleep_for(3s);
                 return message;
               });
    server->on("sleep", Role::read, Lane::control, [](const Principal&, Message message) -> Result<Message> {
      std::this_thread::sleep_for(message.fields.at("ms").get<int>() * 1ms);
      return Message{};
    });
    for (const auto& [method, lane] : {std::pair("wait", Lane::control), std::pair("copy", Lane::bulk)}) {
      server->on(method, Role::read, lane, [this](const Principal&, Message message) -> Result<Message> {
        released.wait(false);
        return message;
      });
    }
    server->start();
    peer = {7, fmt::format("127.0.0.1:{}", server->port())};
  }

  Code failure(const std::string& method, Json fields = Json::object(), Duration timeout = 30s) {
    const auto reply = rpc->call(peer, method, {std::move(fields)}, timeout);
    EXPECT_FALSE(reply);
    return reply ? Code::internal : reply.error().code;
  }

  // Whether the server answers this token with a pong, on a connection that has said nothing yet.
  static bool welcomes(const Fd& socket, const std::string& token) {
    Bytes frame;
    Hello{7, token}.append_to(frame);
    pollfd ready{socket.get(), POLLIN, 0};
    std::uint32_t header = 0;
    return ::send(socket.get(), frame.data(), frame.size(), MSG_NOSIGNAL) > 0 &&
           ::poll(&ready, 1, 30'000) == 1 && ::recv(socket.get(), &header, sizeof header, 0) > 0 &&
           static_cast<Kind>(header >> 24) == Kind::pong;
  }

  // Whether a client that is silent for too long is let in, if another gave this token late meanwhile.
  bool patient_after(const std::string& token) {
    const Fd late = start_connecting(look_up(peer.address).value().front()).value();
    const Fd later = start_connecting(look_up(peer.address).value().front()).value();
    std::this_thread::sleep_for(6s);
    EXPECT_EQ(welcomes(late, token), token == "good");
    pollfd closed{later.get(), POLLRDHUP, 0};
    ::poll(&closed, 1, token == "good" ? 6'000 : 40'000);
    return welcomes(later, "good");
  }

  std::atomic<bool> revoked = false;
  std::atomic<bool> released = false;
  std::unique_ptr<Server> server;
  std::unique_ptr<Rpc> rpc = Rpc::start({.token = "good"}).value();
  Peer peer;
};

TEST_F(RpcTest, CarriesMessagesOfEverySizeFromManyThreads) {
  std::vector<std::jthread> callers;
  for (const std::size_t size : {0UL, 1UL, 70'000UL, 300'000UL, 8'000'000UL, 8'000'001UL, 8'000'002UL}) {
    callers.emplace_back([this, size] {
      std::string text(size, 0);
      std::ranges::generate(text, std::minstd_rand(size + 1));
      const auto reply = rpc->call(peer, "echo", {{{"size", size}}, Bytes(bytes_of(text))}, 60s);
      ASSERT_TRUE(reply) << reply.error().message;
      EXPECT_EQ(reply->fields["size"], size);
      EXPECT_TRUE(text_of(reply->data.view()) == text);
    });
  }
}

TEST_F(RpcTest, NamesEachKindOfFailure) {
  EXPECT_EQ(failure("admin"), Code::denied);
  EXPECT_EQ(failure("nothing"), Code::invalid);
  EXPECT_EQ(failure("sleep"), Code::invalid);
  EXPECT_EQ(failure("wait", Json::object(), 20ms), Code::unavailable);
  released = true;
  released.notify_all();
  EXPECT_EQ(failure("echo", {{"text", std::string(kMaxMessageBytes, 'x')}}), Code::invalid);
  peer.id = 8;
  EXPECT_EQ(failure("echo"), Code::unavailable);
  peer.id = 7;
  server->stop();
  EXPECT_EQ(failure("echo"), Code::unavailable);
}

TEST_F(RpcTest, AnAdminWithAPrefixHasNoneOfAnAdminsMethods) {
  rpc = Rpc::start({.token = "confined"}).value();
  EXPECT_TRUE(rpc->call(peer, "echo", {}, 30s));
  EXPECT_EQ(failure("admin"), Code::denied);
}

// As opens do without a quorum, and as ingests do when each must copy a dead node's share.
TEST_F(RpcTest, CallsThatBlockHoldUpNoOtherMethod) {
  std::vector<std::unique_ptr<Rpc>> callers;
  for (const char* method : {"wait", "copy"}) {
    Rpc& caller = *callers.emplace_back(Rpc::start({.token = "good"}).value());
    for (int call = 0; call < 100; ++call) caller.call_async(peer, method, {}, 1h, [](const auto&) {});
    EXPECT_EQ(caller.call(peer, "nothing", {}, 30s).error().code, Code::invalid);  // The others have arrived.
  }
  EXPECT_TRUE(rpc->call(peer, "sleep", {{{"ms", 0}}}, 10s));
  EXPECT_TRUE(rpc->call(peer, "echo", {}, 10s));
  released = true;
  released.notify_all();
}

TEST_F(RpcTest, RevokingATokenClosesItsConnections) {
  ASSERT_TRUE(rpc->call(peer, "echo", {}, 30s));
  revoked = true;
  EXPECT_EQ(failure("sleep", {{"ms", 6000}}), Code::denied);
  EXPECT_EQ(failure("echo"), Code::denied);
}

TEST_F(RpcTest, APauseDoesNotPutOffTheCheckOfAToken) {
  std::ignore = rpc->call(peer, "revoke and pause", {}, 30s);
  EXPECT_EQ(failure("echo"), Code::denied);
}

// A call may be a gateway's check of a new user, for whom the connection is not an open one.
TEST_F(RpcTest, ARevokedTokenIsRefusedAtOnceOnASharedConnection) {
  const auto gateway = Rpc::start({.shared = true}).value();
  const auto call = [&] {
    return gateway->call(peer, "echo", {.caller = std::make_shared<Caller>("good")}, 30s);
  };
  for (int round = 0; round < 3; ++round) {
    revoked = false;
    ASSERT_TRUE(call());
    revoked = true;
    const auto reply = call();
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code, Code::denied);
  }
}

TEST_F(RpcTest, WaitsForASlowCallButNotForASilentPeer) {
  const Fd silent = listen_on("127.0.0.1:0", false).value();
  const std::jthread slow([this] { EXPECT_TRUE(rpc->call(peer, "sleep", {{{"ms", 4500}}}, 1h)); });
  const auto reply = rpc->call({1, fmt::format("127.0.0.1:{}", local_port(silent))}, "echo", {}, 1h);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, Code::unavailable);
}

TEST_F(RpcTest, AMalformedFrameClosesOnlyItsConnection) {
  ASSERT_TRUE(rpc->call(peer, "echo", {}, 30s));
  for (const bool greet : {false, true}) {
    const Fd socket = start_connecting(look_up(peer.address).value().front()).value();
    Bytes frames;
    if (greet) Hello{7, "good"}.append_to(frames);
    frames.append(number_frame(Kind::call).view());
    pollfd ready{socket.get(), POLLOUT, 0};
    ASSERT_EQ(::poll(&ready, 1, 30'000), 1);
    ASSERT_EQ(::send(socket.get(), frames.data(), frames.size(), 0), frames.size());
    ready.events = POLLRDHUP;
    EXPECT_EQ(::poll(&ready, 1, 30'000), 1);
  }
  EXPECT_TRUE(rpc->call(peer, "echo", {}, 30s));
}

TEST_F(RpcTest, AClientOfTheLastProtocolIsToldWhatToDo) {
  const Fd socket = start_connecting(look_up(peer.address).value().front()).value();
  Bytes hello;
  Hello{7, "good"}.append_to(hello);
  hello.patch(kHeaderBytes, kProtocolVersion - 1);
  pollfd ready{socket.get(), POLLOUT, 0};
  ASSERT_EQ(::poll(&ready, 1, 30'000), 1);
  ASSERT_EQ(::send(socket.get(), hello.data(), hello.size(), 0), hello.size());
  ready.events = POLLRDHUP;
  ASSERT_EQ(::poll(&ready, 1, 30'000), 1);
  std::array<std::byte, 1024> reply{};
  const ssize_t length = ::recv(socket.get(), reply.data(), reply.size(), 0);
  ASSERT_GT(length, kHeaderBytes);
  EXPECT_EQ(static_cast<Kind>(reply[kHeaderBytes - 1]), Kind::refused);
  const Error error = Failure::parse(ByteView(reply).first(length).subspan(kHeaderBytes)).value().error;
  EXPECT_TRUE(error.message.contains("install the cluster's release")) << error.message;
}

TEST(Rpc, ANodeOfAnotherReleaseCountsAsDown) {
  const auto server = Server::bind({.listen = "127.0.0.1:0",
                                    .threads = 1,
                                    .authenticate = [](const std::string&) -> Result<Principal> {
                                      return fail(Code::invalid, "the node speaks protocol 1, not 2");
                                    }})
                          .value();
  server->start();
  const auto answer = Rpc::start({"good"}).value()->call(
      {.address = fmt::format("127.0.0.1:{}", server->port())}, "echo", {}, 30s);
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().code, Code::unavailable);
  EXPECT_TRUE(answer.error().message.contains("protocol 1"));
}

TEST_F(RpcTest, ALateGoodTokenEarnsOthersMoreTime) { EXPECT_TRUE(patient_after("good")); }

TEST_F(RpcTest, AStrangerCannotEarnMoreTime) { EXPECT_FALSE(patient_after("bad")); }

TEST_F(RpcTest, CatchingUpCountsTheTimeThatItsThreadIsHeldUp) {
  std::promise<void> held;
  std::atomic<bool> released = false;
  rpc->call_async(peer, "echo", {}, 30s, [&](const Result<Message>&) {
    held.set_value();
    std::this_thread::sleep_for(100ms);
    released = true;
  });
  held.get_future().wait();
  EXPECT_GT(rpc->catch_up(), 0s);
  EXPECT_TRUE(released);
}

TEST(Server, RefusesPlainConnectionsOffLoopback) {
  const auto listener = listen_on("0.0.0.0:0", false);
  ASSERT_FALSE(listener);
  EXPECT_EQ(listener.error().code, Code::invalid);
}

}  // namespace
}  // namespace microtome::wire
