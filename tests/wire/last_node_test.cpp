#include "wire/last_node.h"

#include <gtest/gtest.h>

namespace microtome::wire {
namespace {

std::optional<std::pair<NodeId, Lag>> verdict(const Phases& phases) {
  return LastNode::of(phases).transform([](LastNode last) { return std::pair(last.node, last.lag); });
}

TEST(LastNode, IsBlamedOnlyForALagOfItsOwnMaking) {
  Phases phases{
      .half_ms = 5, .last_ms = 40, .last = {.queued_ms = 8, .disk_ms = 30, .network_ms = 2}, .last_node = 4};
  EXPECT_EQ(verdict(phases), std::pair(NodeId{4}, Lag::disk));
  phases.half_ms = 35;  // All were about as slow.
  EXPECT_EQ(verdict(phases), std::nullopt);
  phases.half_ms = 5;
  phases.last = {.unsent_ms = 36, .network_ms = 4};  // The client's window held its ask back.
  EXPECT_EQ(verdict(phases), std::nullopt);
  phases.overtaken_node = 7;
  EXPECT_EQ(verdict(phases), std::pair(NodeId{7}, Lag::overtaken));
}

TEST(LastNode, ACauseFromALaterReleaseIsSkipped) {
  auto expected = last_counts();
  count_last(LastNode{.lag = Lag::queue}.frame().view().subspan(kHeaderBytes));
  count_last(number_frame(Kind::last, 5).view().subspan(kHeaderBytes));
  ++expected["queue"];
  EXPECT_EQ(last_counts(), expected);
}

}  // namespace
}  // namespace microtome::wire
