#include "cluster/etcd/membership.h"

#include <gtest/gtest.h>

namespace microtome::cluster {
namespace {

Membership three() { return {.generation = 7, .index = 10, .voters = {"a", "b", "c"}}; }

MemberStatus seated(const std::string& address, std::uint64_t beat,
                    std::map<std::string, Incarnation> witnessed = {}) {
  return {.address = address,
          .view = three(),
          .seat = Seat{.address = address, .mark = {7, 0, beat}, .witnessed = std::move(witnessed)}};
}

MemberStatus unseated(const std::string& address) { return {.address = address, .view = three()}; }

TEST(Membership, AFolderIsOldIfAnyPeerSawALaterMark) {
  const Seat seat{.address = "a", .mark = {7, 0, 5}};
  EXPECT_FALSE(why_void(seat, three(), {{"b", seated("b", 9, {{"a", {7, 0, 5}}})}}));
  EXPECT_TRUE(why_void(seat, three(), {{"b", seated("b", 9)}, {"c", seated("c", 9, {{"a", {7, 0, 6}}})}}));
  // It has been given another seat since, whose beats started again.
  EXPECT_TRUE(why_void(seat, three(), {{"b", seated("b", 9, {{"a", {7, 40, 1}}})}}));
}

TEST(Membership, AnOldFolderThatHasRunOnPastWhatAPeerSawIsStillOld) {
  const Seat backup = seated("a", 5).seat.value();
  Seat original = backup;
  original.skip(1000);
  Seat restored = backup;
  restored.skip(2000);
  const MemberStatus witness = seated("c", 9, {{"a", original.mark}});
  EXPECT_TRUE(why_void(restored, three(), {{"c", witness}}));
  EXPECT_FALSE(why_void(restored, three(), {{"c", seated("c", 9, {{"a", backup.mark}})}}));
  EXPECT_FALSE(may_start(three(), {{"a", {.seat = restored}}, {"c", witness}}, true));
  for (int run = 0; run < 100; ++run) {
    EXPECT_FALSE(why_void(original, three(), {{"c", witness}}));
    original.skip(run);
  }
}

TEST(Membership, OnlyAViewFromAfterASeatCanTakeItAway) {
  EXPECT_FALSE(why_void({.address = "d", .mark = {7, 11}}, three(), {}));
  EXPECT_TRUE(why_void({.address = "d", .mark = {7, 10}}, three(), {}));
  EXPECT_TRUE(why_void({.address = "a", .mark = {6, 99}}, three(), {}));
}

TEST(Membership, AMemberWaitsForEveryWitnessAndThenForAQuorum) {
  MemberStatuses statuses{{"a", seated("a", 1)}};
  EXPECT_FALSE(may_start(three(), statuses, true));
  statuses["b"] = seated("b", 1);
  EXPECT_FALSE(may_start(three(), statuses, false));
  EXPECT_TRUE(may_start(three(), statuses, true));
  statuses["c"] = unseated("c");
  EXPECT_TRUE(may_start(three(), statuses, false));
}

TEST(Membership, ALearnerThatMayHaveBeenPromotedHelpsToMakeAQuorum) {
  const Membership view{.generation = 7, .voters = {"a", "c"}, .learners = {"b"}};
  EXPECT_TRUE(may_start(view, {{"b", seated("b", 1)}, {"c", seated("c", 1)}}, true));
}

TEST(Membership, SilenceNeverLosesTheQuorum) {
  MemberStatuses statuses{{"a", unseated("a")}};
  EXPECT_FALSE(quorum_is_lost(three(), statuses));
  statuses["b"] = {.address = "b"};  // From before it heard of this catalog.
  EXPECT_FALSE(quorum_is_lost(three(), statuses));
  statuses["b"] = unseated("b");
  EXPECT_TRUE(quorum_is_lost(three(), statuses));
}

TEST(Membership, VotersThatAreGoneAreLostWhileTheyAreSilent) {
  const MemberStatuses statuses{{"a", seated("a", 1)}};
  EXPECT_FALSE(quorum_is_lost(three(), statuses, {"b"}));
  EXPECT_TRUE(quorum_is_lost(three(), statuses, {"b", "c"}));
  EXPECT_FALSE(quorum_is_lost(three(), {{"b", seated("b", 1)}, {"c", seated("c", 1)}}, {"b", "c"}));
}

TEST(Membership, ACardWithoutTheLaterFieldsIsRead) {
  Json member_status = unseated("a");
  for (const char* later : {"remembers", "rewound"}) member_status.erase(later);
  EXPECT_EQ(decode<MemberStatus>(member_status).value_or(MemberStatus()).view, three());
}

TEST(Membership, AMemberCountsOnlyWithAQuorumThatHoldsTheSame) {
  EXPECT_EQ(accord_of(three(), {}, {}), Accord::unknown);
  EXPECT_EQ(accord_of(three(), {}, {{"b", false}}), Accord::disputed);
  EXPECT_EQ(accord_of(three(), {}, {{"b", false}, {"c", true}}), Accord::agreed);
  EXPECT_EQ(accord_of(three(), {}, {{"b", false}, {"c", false}}), Accord::outvoted);
  EXPECT_EQ(accord_of(three(), {{"c", unseated("c")}}, {{"b", false}}), Accord::outvoted);
  EXPECT_EQ(accord_of({.generation = 7, .voters = {"a"}}, {}, {}), Accord::agreed);
}

TEST(Membership, ARemovalThatWasNeverPublishedLowersTheQuorumButAnOldLogDoesNot) {
  Membership four = three();
  four.voters.insert("d");
  Membership listed = three();
  EXPECT_EQ(accord_of(after_removal(four, listed), {}, {{"b", true}}), Accord::unknown);
  ++listed.index;
  EXPECT_EQ(accord_of(after_removal(four, listed), {}, {{"b", true}}), Accord::agreed);
  listed.voters.erase("c");
  EXPECT_EQ(after_removal(four, listed), four);
  const Membership last{.index = listed.index + 1, .voters = {"a"}};
  EXPECT_EQ(accord_of(after_removal(listed, last), {}, {}), Accord::agreed);
}

TEST(Membership, AClusterThatIsDeclaredNewAgainDisplacesNoCatalog) {
  const std::uint64_t first = first_generation(1'800'000'000'000);
  const std::uint64_t rival = first_generation(1'800'000'000'001);
  EXPECT_GT(first, rival);
  EXPECT_GT(rival, 0U);
  EXPECT_GT(next_generation(0, 0), first);
}

TEST(Membership, ASuccessorDisplacesTheLastCatalogWhateverTheClockSays) {
  const std::uint64_t last = next_generation(0, 1'900'000'000'000);
  EXPECT_GT(next_generation(last, 5), last);
  EXPECT_NE(next_generation(last, 5), next_generation(last, 6));
  EXPECT_GT(next_generation(0, 1'900'000'000'001), last);  // It need not know of that one.
}

}  // namespace
}  // namespace microtome::cluster
