#include "gateway/scrubber.h"

#include <gtest/gtest.h>

namespace microtome::gateway {
namespace {

Wanted wanted(std::uint64_t id, std::uint32_t pane, std::uint32_t side = 16) {
  return {.id = id, .pane = pane, .request = {.width = side, .height = side}};
}

Wanted started(Scrubber& scrubber) { return scrubber.next().value_or(Wanted()); }

TEST(Scrubber, CutsNothingWithoutCreditAndThenTheNewest) {
  Scrubber scrubber;
  for (std::uint64_t id = 1; id <= 1000; ++id) scrubber.want(wanted(id, 0));
  EXPECT_FALSE(scrubber.next());
  scrubber.grant(5);
  const Wanted only = started(scrubber);
  EXPECT_EQ(only.id, 1000);
  scrubber.cut(only);
  EXPECT_FALSE(scrubber.next());
}

TEST(Scrubber, ABusyPaneWaitsForItsOwnSliceAndStarvesNoOther) {
  Scrubber scrubber;
  scrubber.grant(2);
  scrubber.want(wanted(1, 0));
  const Wanted first = started(scrubber);
  scrubber.want(wanted(2, 0));
  EXPECT_FALSE(scrubber.next());
  scrubber.want(wanted(3, 1));
  scrubber.want(wanted(4, 0));
  scrubber.want(wanted(5, 2));
  EXPECT_EQ(started(scrubber).id, 3);
  scrubber.cut(first);
  scrubber.grant(1);
  const Wanted second = started(scrubber);
  EXPECT_EQ(second.id, 4);
  scrubber.cut(second);
  scrubber.want(wanted(6, 0));
  scrubber.grant(1);
  EXPECT_EQ(started(scrubber).id, 5);
}

TEST(Scrubber, BulkRequestsQueueInOrderWithinBoundsAndHoldUpNoOther) {
  Scrubber scrubber;
  scrubber.grant(100);
  const auto bulk = [&](std::uint64_t id) {
    return scrubber.want({.id = id, .urgency = Urgency::bulk, .queued = true});
  };
  for (std::uint64_t id = 1; id <= Scrubber::kMaxWaitingQueued; ++id) EXPECT_FALSE(bulk(id));
  EXPECT_EQ(bulk(99).value_or(Wanted()).id, 1);
  std::vector<std::uint64_t> ids;
  for (std::optional<Wanted> next; (next = scrubber.next()); scrubber.cut(*next)) ids.push_back(next->id);
  EXPECT_EQ(ids, (std::vector<std::uint64_t>{2, 3, 4, 5}));
  EXPECT_EQ(scrubber.hurry(9), 0);
  EXPECT_EQ(started(scrubber).id, 9);
  for (std::uint32_t pane = 1; pane <= Scrubber::kMaxHeld; ++pane) {
    scrubber.want(wanted(100, pane));
    EXPECT_EQ(started(scrubber).id, 100);
  }
}

TEST(Scrubber, BackgroundRequestsGoLastAndWaitingOnesCanBeCancelled) {
  Scrubber scrubber;
  scrubber.want({.id = 1, .pane = 0, .urgency = Urgency::background});
  scrubber.want(wanted(2, 1));
  scrubber.want(wanted(3, 2));
  EXPECT_EQ(scrubber.want(wanted(4, 2)).value_or(Wanted()).id, 3);
  EXPECT_TRUE(scrubber.cancel(2));
  EXPECT_FALSE(scrubber.cancel(2));
  scrubber.grant(3);
  EXPECT_EQ(started(scrubber).id, 4);
  EXPECT_EQ(started(scrubber).id, 1);
  EXPECT_FALSE(scrubber.next());
}

TEST(Scrubber, AFailureCostsNoCredit) {
  Scrubber scrubber;
  scrubber.grant(1);
  scrubber.want(wanted(1, 0));
  scrubber.failed(started(scrubber));
  scrubber.want(wanted(2, 0));
  EXPECT_EQ(started(scrubber).id, 2);
}

TEST(Scrubber, HoldsLittleForAReaderWhoGrantsMuchAndReadsNothing) {
  for (const auto& [side, most] : {std::pair{16U, Scrubber::kMaxHeld}, {4096U, 2U}, {8192U, 1U}}) {
    Scrubber scrubber;
    scrubber.grant(1000);
    std::uint32_t held = 0;
    for (scrubber.want(wanted(1, 0, side)); const auto next = scrubber.next(); scrubber.want(*next)) {
      scrubber.cut(*next);
      ++held;
    }
    EXPECT_EQ(held, most);
    scrubber.sent(wanted(1, 0, side));
    EXPECT_TRUE(scrubber.next());
  }
}

TEST(Wanted, KeepsEveryBitOfItsNumbers) {
  const Vec3 origin{0.1 + 0.2, -1e-7, 16777215.999999998};
  const Json message{{"type", "slice"}, {"id", 7},        {"scan", "a"},        {"origin", origin},
                     {"u", {1, 0, 0}},  {"v", {0, 1, 0}}, {"viewport", {3, 2}}, {"level", "auto"}};
  const Wanted parsed = Wanted::parse(message, {}).value();
  EXPECT_EQ(parsed.request.origin, origin);
  EXPECT_EQ(parsed.request.level, kAutoLevel);
  for (const Json& change :
       {Json{{"pane", 80}}, Json{{"id", -1}}, Json{{"u", nullptr}}, Json{{"scan", "a/b"}}, Json{{"mm", true}},
        Json{{"viewport", {1.5, 2}}}, Json{{"level", "1auto"}}}) {
    Json changed = message;
    changed.update(change);
    EXPECT_FALSE(Wanted::parse(changed, {})) << change;
  }
}

}  // namespace
}  // namespace microtome::gateway
