#include "cluster/etcd/voters.h"

#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <ranges>

namespace microtome::cluster {
namespace {

using Names = std::vector<std::string>;

// Nodes "a", "b" and so on, in these racks. The first three are the seeds.
Hosts in_racks(const std::vector<std::uint32_t>& racks) {
  Hosts hosts;
  for (NodeId id = 0; id < racks.size(); ++id)
    hosts[{static_cast<char>('a' + id)}] = {.id = id, .rack = racks[id], .present = true, .seed = id < 3};
  return hosts;
}

MemberStatuses running(const Membership& view) {
  MemberStatuses statuses;
  for (const std::string& voter : view.voters)
    statuses[voter] = {.seat = Seat(), .running = true, .ready = true};
  return statuses;
}

Membership abc() { return {.generation = 1, .voters = {"a", "b", "c"}}; }

TEST(Voters, ANewMemberGoesToAnotherRackAndThenToAFounder) {
  const Membership view{.voters = {"a"}};
  EXPECT_EQ(rank_hosts(view, in_racks({1, 1, 2, 2})), (Names{"c", "d", "b"}));
  EXPECT_EQ(choose_host({"c", "d", "b"}, {{"b", {}}, {"d", {}}}), "d");
  EXPECT_EQ(choose_host({"c"}, {{"a", {}}}), std::nullopt);
}

TEST(Voters, ANodeThatFailedToVoteComesLast) {
  Hosts hosts = in_racks({1, 2, 3, 1});
  hosts["c"].failures = 1;
  EXPECT_EQ(rank_hosts({.voters = {"a", "b"}}, hosts), (Names{"d", "c"}));
}

TEST(Voters, TheyMoveOnlyForAGain) {
  EXPECT_EQ(rank_hosts(abc(), in_racks({0, 0, 0, 0})), Names());
  EXPECT_EQ(rank_hosts(abc(), in_racks({1, 1, 2, 2})), Names());
  Hosts hosts = in_racks({1, 1, 2, 3, 3});
  hosts["e"].present = false;
  EXPECT_EQ(rank_hosts(abc(), hosts), Names{"d"});
}

TEST(Voters, AMoveDoesNotGiveOneRackHalfOfThemOnTheWay) {
  Hosts hosts = in_racks({1, 2, 3, 1, 1, 2, 2, 3, 3});
  hosts["d"].leaving = true;
  EXPECT_EQ(rank_hosts({.voters = {"a", "b", "c", "d", "f"}}, hosts).front(), "h");
}

// Expected to fail: members change one at a time, and either order leaves a rack with half of them.
TEST(Voters, NoRackHasHalfOfThemOnTheWayThoughTheThirdHasOneNode) {
  Hosts hosts = in_racks({1, 2, 3, 1, 1, 2, 2});
  hosts["d"].leaving = true;
  Membership view{.voters = {"a", "b", "c", "d", "f"}};
  view.voters.insert(rank_hosts(view, hosts).at(0));
  const auto in_first_rack =
      std::ranges::count(view.voters, 1U, [&](const std::string& voter) { return hosts[voter].rack; });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(in_first_rack, 3), "in_first_rack");
}

TEST(Voters, ADrainedNodeDoesNotHideTheNodeThatTookItsAddress) {
  Hosts hosts = in_racks({0, 0, 0, 0, 0, 0});
  add_host(hosts, "f", {.id = 6, .present = true, .leaving = true});
  EXPECT_EQ(wanted_voters(hosts), 5);
}

TEST(Voters, SixNodesHaveFiveWhileFiveAreLeft) {
  EXPECT_EQ(wanted_voters(in_racks({0, 0, 0, 0, 0})), 3);
  Hosts hosts = in_racks({0, 0, 0, 0, 0, 0});
  hosts["a"] = {.registered = true};
  EXPECT_EQ(wanted_voters(hosts), 5);
  hosts["b"] = {.registered = true};
  EXPECT_EQ(wanted_voters(hosts), 3);
}

TEST(Voters, ADrainingNodeCountsTowardsSix) {
  Hosts hosts = in_racks({0, 0, 0, 0, 0, 0});
  hosts["f"].leaving = true;
  EXPECT_EQ(wanted_voters(hosts), 5);
  hosts["f"].forgotten = true;
  EXPECT_EQ(wanted_voters(hosts), 3);
}

TEST(Voters, TheLeadGoesToAnotherRackAndToNoNodeThatIsStopping) {
  MemberStatuses statuses = running(abc());
  EXPECT_EQ(next_leader(abc(), in_racks({1, 1, 2}), statuses, "a"), "c");
  statuses["c"].stopping = true;
  EXPECT_EQ(next_leader(abc(), in_racks({1, 1, 2}), statuses, "a"), "b");
  statuses["b"].ready = false;
  EXPECT_EQ(next_leader(abc(), in_racks({1, 1, 2}), statuses, "a"), std::nullopt);
}

TEST(Voters, AVoterThatIsNotRunningIsTheSurplusOne) {
  const Membership view{.voters = {"a", "b", "c", "d"}};
  MemberStatuses statuses = running(view);
  EXPECT_EQ(surplus_voter(view, in_racks({1, 1, 2, 3}), statuses, "a"), "b");
  statuses.erase("c");
  EXPECT_EQ(surplus_voter(view, in_racks({1, 1, 2, 3}), statuses, "a"), "c");
}

TEST(Voters, MovesEndOnAsManyRacksAsThereAreAndOffLeavingNodes) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::uint32_t> racks(3 + (random() % 8));
    std::ranges::generate(racks, [&, count = 1 + (random() % 4)] { return 1 + (random() % count); });
    Hosts hosts = in_racks(racks);
    std::set<std::uint32_t> staying_racks;
    std::size_t staying = 0;
    for (auto& [address, host] : hosts) {
      host.leaving = random() % 4 == 0;
      if (!host.leaving) staying_racks.insert(host.rack);
      staying += host.leaving ? 0 : 1;
    }
    const std::size_t wanted = racks.size() < 6 || staying < 5 ? 3 : 5;
    Membership view = abc();
    for (std::size_t moves = 0; !rank_hosts(view, hosts).empty(); ++moves) {
      ASSERT_LT(moves, wanted) << seed;
      view.voters.insert(rank_hosts(view, hosts).front());
      if (view.voters.size() > wanted)
        view.voters.erase(surplus_voter(view, hosts, running(view), *view.voters.begin()));
    }
    if (staying < 3) continue;
    std::map<std::uint32_t, int> used;
    for (const std::string& voter : view.voters) {
      EXPECT_FALSE(hosts[voter].leaving) << seed;
      ++used[hosts[voter].rack];
    }
    EXPECT_EQ(used.size(), std::min(wanted, staying_racks.size())) << seed;
    EXPECT_EQ(view.voters.size(), wanted) << seed;
    const int most = std::ranges::max(used | std::views::values);
    for (const auto& [address, host] : hosts) {
      if (!host.leaving && !view.has(address)) EXPECT_LE(most, used[host.rack] + 1) << seed;
    }
    EXPECT_EQ(catalog_health(view, hosts, running(view)).problems, Names()) << seed;
  }
}

TEST(Voters, HealthNamesAMissingVoterAnAlarmAndACrowdedRack) {
  const auto problems = [](const Membership& view, const Hosts& hosts, const MemberStatuses& statuses) {
    return fmt::format("{}", fmt::join(catalog_health(view, hosts, statuses).problems, " "));
  };
  const Membership two{.generation = 1, .voters = {"a", "b"}};
  EXPECT_EQ(problems(two, in_racks({0, 0}), running(two)), "");
  EXPECT_TRUE(problems(two, in_racks({0, 0, 0}), running(two)).contains("2 running voters"));
  EXPECT_TRUE(problems(abc(), in_racks({0, 0, 0}), running(two)).contains("on c is silent"));
  EXPECT_TRUE(problems(abc(), in_racks({1, 1, 1, 2}), running(abc())).contains("share a rack"));
  MemberStatuses statuses = running(abc());
  statuses["b"].alarms = {"NOSPACE"};
  EXPECT_TRUE(problems(abc(), in_racks({0, 0, 0}), statuses).contains("NOSPACE"));
}

TEST(Voters, HealthNamesARackThatHasMostOfThemThoughNoneCanMove) {
  const Membership five{.generation = 1, .voters = {"a", "b", "c", "e", "f"}};
  const auto health = [&](const std::vector<std::uint32_t>& racks) {
    return catalog_health(five, in_racks(racks), running(five));
  };
  EXPECT_TRUE(health({1, 1, 1, 1, 2, 3}).warnings.at(0).contains("Rack 1 has 3 of the catalog's 5"));
  EXPECT_EQ(health({1, 1, 1, 1, 2, 3}).unsafe_racks, Names());
  Hosts two_away = in_racks({1, 1, 1, 1, 2, 3, 2, 3});
  two_away["g"].present = two_away["h"].present = false;
  EXPECT_TRUE(catalog_health(five, two_away, running(five)).unsafe_racks.at(0).contains("Rack 1 has 3"));
  EXPECT_EQ(health({1, 1, 1, 2, 2, 2}).unsafe_racks, Names());
  EXPECT_EQ(health({1, 1, 1, 2, 2, 2}).warnings.size(), 1);
  for (const CatalogHealth& safe : {health({1, 1, 2, 2, 3, 3}), health({0, 0, 0, 0, 0, 0})})
    EXPECT_EQ(safe.unsafe_racks.size() + safe.warnings.size(), 0);
}

// One more stop would then lose the quorum.
TEST(Voters, HealthNamesASilentVoterOfFour) {
  const Membership four{.generation = 1, .voters = {"a", "b", "c", "d"}};
  const Hosts hosts = in_racks({0, 0, 0, 0});
  EXPECT_EQ(catalog_health(four, hosts, running(four)).problems, Names());
  EXPECT_EQ(catalog_health(four, hosts, running(abc())).problems,
            Names{"The catalog has 3 running voters, and should have 4. The one on d is silent."});
}

}  // namespace
}  // namespace microtome::cluster
