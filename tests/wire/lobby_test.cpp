// A node whose key exchanges do not end until the test lets them.
#include "wire/lobby.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "access/certificates.h"
#include "wire/connection.h"
#include "wire/knock.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

class LobbyTest : public testing::Test {
 protected:
  void SetUp() override {
    const access::Identity node = access::issue_certificate(authority, {"127.0.0.1"}).value();
    const TlsContext tls = make_server_context({"", "", node.cert_pem, node.key_pem}).value();
    const auto hold = [](SSL*, int*, void* test) {
      ++static_cast<LobbyTest*>(test)->exchanges;
      static_cast<LobbyTest*>(test)->released.wait(false);
      return SSL_CLIENT_HELLO_SUCCESS;
    };
    SSL_CTX_set_client_hello_cb(tls.get(), hold, this);
    lobby.emplace(Loop::start("lobby").value(), listen_on("127.0.0.1:0", true).value(),
                  Lobby::Options{.tls = tls,
                                 .patience = [] { return 1h; },
                                 .admit = [this](Fd, std::unique_ptr<Tls>, Time) { ++admitted; }});
    lobby->start();
    peer = {0, fmt::format("127.0.0.1:{}", lobby->port())};
  }
  void TearDown() override { release(); }

  void release() {
    released = true;
    released.notify_all();
  }

  static bool eventually(const std::function<bool()>& holds) {
    for (const Time end = Clock::now() + 30s; !holds() && Clock::now() < end;)
      std::this_thread::sleep_for(5ms);
    return holds();
  }

  // Returns once the caller has been told to wait.
  std::unique_ptr<Rpc> queue_up(Duration timeout) {
    auto rpc = Rpc::start({.ca_pem = authority.cert_pem}).value();
    rpc->call_async(peer, "echo", {}, timeout, [this](const Result<Message>&) { ++ended; });
    EXPECT_TRUE(eventually([&] { return rpc->delays().queued_until != Time(); }));
    return rpc;
  }

  void knock(int times) {
    const auto loop = Loop::start("knocker").value();
    std::atomic<int> answers = 0;
    std::optional<Knocker> knocker;
    loop->run([&] {
      knocker.emplace(*loop, peer.address, true,
                      [&](Time) { EXPECT_TRUE(++answers >= times || knocker->knock()); });
    });
    EXPECT_TRUE(eventually([&] { return answers == times; }));
    loop->stop();
  }

  const access::Identity authority = access::make_authority("ours").value();
  std::atomic<bool> released = false;
  std::atomic<int> exchanges = 0;
  std::atomic<int> admitted = 0;
  std::atomic<int> ended = 0;
  std::optional<Lobby> lobby;
  Peer peer;
};

TEST_F(LobbyTest, ACallOutlastsItsTimeoutWhileItsHandshakeIsQueued) {
  const Time start = Clock::now();
  const auto rpc = queue_up(3s);
  EXPECT_TRUE(eventually([&] { return rpc->delays().queued_until > start + 4500ms; }));
  EXPECT_EQ(ended, 0);
  release();
  EXPECT_TRUE(eventually([&] { return admitted == 1; }));
}

TEST_F(LobbyTest, KnocksAreAnsweredAheadOfKeyExchangesAndCostNone) {
  const auto first = queue_up(1h);
  knock(3);
  release();
  EXPECT_TRUE(eventually([&] { return admitted == 1; }));
  EXPECT_EQ(exchanges, 1);
}

TEST_F(LobbyTest, ACallerThatHangsUpInTheQueueCostsNoKeyExchange) {
  const auto first = queue_up(1h);
  for (int caller = 0; caller < 3; ++caller) queue_up(1h);
  const auto last = queue_up(1h);
  release();
  EXPECT_TRUE(eventually([&] { return ended == 5; }));
  EXPECT_EQ(exchanges, 2);
}

TEST_F(LobbyTest, ConnectionsThatShakeHandsTogetherSurviveTheEndOfSome) {
  struct Caller : Connection::Owner {
    Result<> on_frame(Kind /*kind*/, ByteView /*body*/) override { return {}; }
    void on_connected() override { then(); }
    void on_heard(std::size_t /*bytes*/) override {}
    void on_closed(const Error& /*reason*/) override {}

    std::function<void()> then;
    std::unique_ptr<Connection> connection;
  };
  release();
  const auto loop = Loop::start("callers").value();
  const TlsContext tls = make_tls_context({.ca_pem = authority.cert_pem}, Side::client).value();
  std::array<Caller, 32> callers;
  std::vector<Caller*> connected;
  loop->run([&] {
    for (Caller& caller : callers) {
      // The one before has just queued its first step.
      caller.then = [&] {
        if (connected.size() % 4 == 3) connected.back()->connection.reset();
        connected.push_back(&caller);
      };
      caller.connection = Connection::open(*loop, peer, tls, {}, caller);
    }
  });
  EXPECT_TRUE(eventually([&] { return admitted >= 24; }));
  loop->stop();
}

}  // namespace
}  // namespace microtome::wire
