// What a client's connections look like from the node's end.
#include "ops/link.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <future>

#include "wire/socket.h"

namespace microtome::client {
namespace {

struct NoPort : flow::Port {
  Bytes& outbox(NodeId /*node*/) override { return unsent; }
  void redial(NodeId /*node*/, flow::Dial /*purpose*/) override {}
  Bytes unsent;
};

Fd next_connection(const Fd& listener) {
  pollfd watched{listener.get(), POLLIN};
  while (::poll(&watched, 1, 30'000) < 0) {
  }
  return wire::accept_from(listener);
}

// The most that the node may put in one packet.
int segment_bytes(const Fd& accepted) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  EXPECT_EQ(::getsockopt(accepted.get(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &size), 0);
  return bytes;
}

int segment_bytes(flow::Dial purpose) {
  const Fd listener = wire::listen_on("127.0.0.1:0", false).value();
  const auto loop = wire::Loop::start("test").value();
  NoPort port;
  flow::Gather gather(port, {});
  ops::LinkContext context{.loop = *loop, .gather = gather, .on_activity = [](std::size_t) {}};
  auto link = std::make_unique<ops::Link>(context, 0);
  link->set_address(fmt::format("127.0.0.1:{}", wire::local_port(listener)));
  loop->run([&] { link->dial(purpose); });

  const int bytes = segment_bytes(next_connection(listener));
  loop->run([&] { link.reset(); });
  loop->stop();
  return bytes;
}

TEST(Link, OnlyANarrowConnectionAsksTheNodeForSmallPackets) {
  EXPECT_LE(segment_bytes(flow::Dial::narrow), 1024);
  EXPECT_GT(segment_bytes(flow::Dial::successor), 1024);
}

// The node greets each connection, and its large reply is then lost.
TEST(Link, CallsFallBackToSmallPacketsToo) {
  const Fd listener = wire::listen_on("127.0.0.1:0", false).value();
  const wire::Peer peer{0, fmt::format("127.0.0.1:{}", wire::local_port(listener))};
  const auto rpc = wire::Rpc::start({}).value();
  int bytes = 0;
  for (int attempt = 0; attempt < 2; ++attempt) {
    auto call = std::async(std::launch::async, [&] { return rpc->call(peer, "cluster.roster", {}, 60s); });
    const Fd accepted = next_connection(listener);
    bytes = segment_bytes(accepted);
    const Bytes pong = wire::number_frame(wire::Kind::pong);
    ::send(accepted.get(), pong.data(), pong.size(), MSG_NOSIGNAL);
    EXPECT_FALSE(call.get());
  }
  EXPECT_LE(bytes, 1024);
}

}  // namespace
}  // namespace microtome::client
