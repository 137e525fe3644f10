#include "flow/peers.h"

#include <gtest/gtest.h>

namespace microtome::flow {
namespace {

struct DeafPort : Port {
  Bytes& outbox(NodeId /*node*/) override { return sent; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}
  Bytes sent;
};

// A node tells of a long queue and then freezes. A request that was asked at that moment reaches the client
// late.
bool given_up_after(Duration waited, Duration held_back) {
  DeafPort port;
  Peers peers(port);
  const Time frozen_at = Time() + 1h;
  peers.on_heard(peers[0], frozen_at);
  peers.on_answers(peers[0], 1, {}, 800ms);
  peers.probe(peers[0], frozen_at + held_back);
  return peers.given_up(peers[0], {frozen_at, Deadline::kEarlier}, frozen_at + waited);
}

TEST(Peers, ARecentQueueDoesNotTakeAHeldBackRequestPastTwoSeconds) {
  for (const Duration held_back : {900ms, 1000ms, 1200ms}) {
    EXPECT_FALSE(given_up_after(1750ms, held_back));
    EXPECT_TRUE(given_up_after(1900ms, held_back));
  }
}

// The node is back, but its handshake needs the client, which stands still just after it has dialled.
TEST(Peers, ANodeThatHasReturnedIsHeardOutAfterTheClientStalls) {
  DeafPort port;
  Peers peers(port);
  const Time asked_at = Time() + 1h;
  peers.on_lost(peers[0], {Code::unavailable, "refused"}, asked_at - 10s);
  peers.on_waking(asked_at);
  peers.advance(asked_at, {}, {}, true);
  peers.on_gap(asked_at, asked_at + 1900ms, 1650ms);
  EXPECT_FALSE(peers.given_up(peers[0], {asked_at}, asked_at + 1950ms));
  EXPECT_TRUE(peers.given_up(peers[0], {asked_at}, asked_at + 2900ms));
  peers.on_lost(peers[0], {Code::unavailable, "refused"}, asked_at + 1950ms);
  EXPECT_TRUE(peers.given_up(peers[0], {asked_at}, asked_at + 1950ms));
}

// A long read only pings a node until its extents' turn comes.
TEST(Peers, ABreakLongAgoDoesNotShortenTheWaitAfterAnother) {
  for (const Duration stood : {200ms, 5000ms}) {
    DeafPort port;
    Peers peers(port);
    const Time asked_at = Time() + 1h;
    const Time lost_again_at = asked_at + 2s + stood;
    peers.on_lost(peers[0], {Code::unavailable, "reset"}, asked_at);
    peers.on_lost(peers[0], {Code::unavailable, "refused"}, asked_at + 2s);
    peers.on_heard(peers[0], lost_again_at);
    Peers::on_alive(peers[0], lost_again_at);
    peers.on_lost(peers[0], {Code::unavailable, "reset"}, lost_again_at);
    EXPECT_EQ(peers.given_up(peers[0], {asked_at}, lost_again_at + 100ms), stood < Deadline::kWait);
    EXPECT_TRUE(peers.given_up(peers[0], {asked_at}, lost_again_at + 1600ms));
  }
}

TEST(Peers, ANodeWithSlowDisksGetsLittleOfTheNextSlicesAndRecoversLater) {
  DeafPort port;
  Peers peers(port);
  const Time now = Time() + 1h;
  for (const NodeId node : {1, 2, 0}) {
    const Duration read = node == 0 ? 500ms : 100ms;
    peers.on_heard(peers[node], now);
    peers.on_answers(peers[node], 0, read, {});
    peers.on_ask_ended(peers[node], {}, read, read);
  }
  peers.advance(now + 3s, 3s, 3s, false);
  EXPECT_LT(peers[0].share(), 0.4);
  EXPECT_EQ(peers[1].share(), 1);
  peers.advance(now + 30s, 30s, 27s, false);
  EXPECT_EQ(peers[0].share(), 1);
}

}  // namespace
}  // namespace microtome::flow
