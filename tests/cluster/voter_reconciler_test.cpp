#include "cluster/etcd/voter_reconciler.h"

#include <gtest/gtest.h>

#include "base/address.h"

namespace microtome::cluster {
namespace {

using Ids = std::vector<std::uint64_t>;

constexpr Duration kReplaceAfter = 120s;

std::string address_of(std::uint64_t member) { return fmt::format("node-{}:7000", member); }

struct FakeEtcd final : catalog::EtcdAdmin {
  using EtcdAdmin::EtcdAdmin;

  Result<std::vector<catalog::EtcdMember>> members() override {
    std::vector<catalog::EtcdMember> all;
    all.reserve(voters.size());
    for (const std::uint64_t id : voters)
      all.push_back({id, Address::parse(address_of(id)).value().url(Service::catalog_peer)});
    if (learner)
      all.push_back(
          {*learner, Address::parse(address_of(*learner)).value().url(Service::catalog_peer), true});
    return all;
  }
  Result<> remove(std::uint64_t id) override {
    std::erase(voters, id);
    if (learner == id) learner.reset();
    ends_with_removal = true;
    return {};
  }
  Result<> fill_log(std::size_t /*bytes*/) override {
    ends_with_removal = false;
    return {};
  }

  Result<> hand_over(std::uint64_t id) override {
    leader = id;
    return {};
  }

  Ids voters{1, 2, 3};
  std::optional<std::uint64_t> learner;
  std::uint64_t leader = 1;
  bool ends_with_removal = false;  // Of its log.
};

// Member 1 leads at first, and no node but the `spare` could take a seat.
struct Reconciling : testing::Test {
  Reconciling() {
    for (const std::uint64_t id : etcd.voters) set_status(id, true);
  }

  void set_status(std::uint64_t member, bool ready) {
    statuses[address_of(member)] = {.seat = Seat{.mark = {1}}, .running = true, .ready = ready};
  }

  // Looks at the members after a wait, and returns those that remain.
  Ids look_after(Duration wait) {
    now += wait;
    Membership view{.generation = 1};
    for (const std::uint64_t id : etcd.voters) view.voters.insert(address_of(id));
    if (etcd.learner) view.learners.insert(address_of(*etcd.learner));
    EXPECT_TRUE(reconciler.step({.self = etcd.leader, .leader = etcd.leader}, 1, view, statuses));
    return etcd.voters;
  }

  Time now;
  MemberStatuses statuses;
  Hosts hosts;
  std::optional<std::string> spare;
  catalog::EtcdHttp http{{}};
  FakeEtcd etcd{http, ""};
  VoterReconciler reconciler{etcd,
                             kReplaceAfter,
                             {.hosts = [this] { return hosts; },
                              .find_host = [this](const auto&) { return spare; },
                              .now = [this] { return now; }}};
};

TEST_F(Reconciling, AnOldLeaderThatHasJustHeardOfANewCatalogPublishesNothing) {
  std::vector<Membership> published;
  VoterReconciler old(etcd, kReplaceAfter,
                      {.publish = [&](const Membership& view) { published.push_back(view); }});
  const Membership known{.generation = 2, .voters = {address_of(3), address_of(4), address_of(5)}};
  EXPECT_TRUE(old.step({.self = 1, .leader = 1}, 1, known, statuses));
  EXPECT_TRUE(published.empty());
  EXPECT_TRUE(old.step({.self = 1, .leader = 1}, 2, known, statuses));
  EXPECT_EQ(published.size(), 1);
}

TEST_F(Reconciling, NoRemovalLeavesOneVoter) {
  for (const std::uint64_t id : {2, 3}) statuses[address_of(id)].failing = true;
  EXPECT_EQ(look_after(1s), (Ids{1, 3}));
  EXPECT_EQ(look_after(1s), (Ids{1, 3}));
}

TEST_F(Reconciling, TheLeadersOwnPauseCountsAgainstNoVoter) {
  look_after(1s);
  set_status(3, false);
  EXPECT_EQ(look_after(2 * kReplaceAfter), (Ids{1, 2, 3}));
}

TEST_F(Reconciling, AVoterWhoseNodeReturnsAfterALongSilenceHasTimeToRejoin) {
  statuses.erase(address_of(3));
  look_after(1s);
  look_after(2 * kReplaceAfter);
  set_status(3, false);
  EXPECT_EQ(look_after(1s), (Ids{1, 2, 3}));
  statuses.erase(address_of(3));  // A node that comes and goes gains no more time.
  look_after(kReplaceAfter);
  set_status(3, false);
  EXPECT_EQ(look_after(1s), (Ids{1, 2}));
}

TEST_F(Reconciling, OneOfFiveIsReplacedOnceItsNodeIsLost) {
  etcd.voters = {1, 2, 3, 4, 5};
  for (std::uint64_t id = 1; id <= 6; ++id) hosts[address_of(id)] = {.present = true, .registered = true};
  set_status(4, true);
  spare = address_of(6);
  EXPECT_EQ(look_after(1s).size(), 5);
  hosts[address_of(5)].present = false;
  EXPECT_EQ(look_after(1s), (Ids{1, 2, 3, 4}));
}

TEST_F(Reconciling, ASilentVoterGoesWithoutASuccessorOnlyIfItIsForgotten) {
  statuses.erase(address_of(3));
  look_after(1s);
  EXPECT_EQ(look_after(2 * kReplaceAfter), (Ids{1, 2, 3}));
  hosts[address_of(3)].forgotten = true;
  EXPECT_EQ(look_after(1s), (Ids{1, 2}));
}

TEST_F(Reconciling, ForgottenVotersGoWithoutSuccessorsOnceAQuorumNeedsThem) {
  hosts[address_of(1)] = {.leaving = true, .forgotten = true};
  hosts[address_of(2)] = {.leaving = true};
  EXPECT_EQ(look_after(1s), (Ids{1, 2, 3}));
  hosts[address_of(2)].forgotten = true;
  spare = address_of(1);  // It answers, but must not get its seat back.
  for (int step = 0; step < 4; ++step) look_after(1s);
  EXPECT_EQ(etcd.voters, Ids{3});
  EXPECT_EQ(etcd.leader, 3);
  EXPECT_FALSE(etcd.ends_with_removal);
}

TEST_F(Reconciling, ButNotWhileTheOneThatStaysIsUnwell) {
  for (const std::uint64_t id : {1, 2}) hosts[address_of(id)] = {.leaving = true, .forgotten = true};
  set_status(3, false);
  for (int step = 0; step < 4; ++step) EXPECT_EQ(look_after(1s), (Ids{1, 2, 3}));
}

TEST_F(Reconciling, ALearnerThatMakesNoLogIsNotGivenTheTimeToCatchUp) {
  for (const bool unborn : {false, true}) {
    etcd.learner = unborn ? 5 : 4;
    set_status(*etcd.learner, false);
    statuses[address_of(*etcd.learner)].unborn = unborn;
    look_after(1s);
    look_after(31s);
    EXPECT_EQ(etcd.learner.has_value(), !unborn);
  }
}

}  // namespace
}  // namespace microtome::cluster
