#include "catalog/group_commit.h"

#include <gtest/gtest.h>

#include <latch>
#include <list>
#include <thread>

namespace microtome::catalog {
namespace {

using Group = std::span<const Transaction* const>;

TEST(GroupCommit, SharesRequestsAndGivesEachCallerItsOwnOutcome) {
  constexpr int kCallers = 40;
  GroupCommit commits(1h);
  std::latch started(kCallers);
  std::atomic<int> requests = 0;
  const auto send = [&](Group group) {
    ++requests;
    started.wait();
    std::this_thread::sleep_for(50ms);
    etcd::Reply reply{.revision = 7};
    for (const Transaction* one : group) reply.committed.push_back(one->guards.empty());
    return reply;
  };
  std::list<std::jthread> callers;
  for (int caller = 0; caller < kCallers; ++caller) {
    callers.emplace_back([&, caller] {
      Transaction own{.puts = {{std::to_string(caller), ""}}};
      if (caller % 3 == 0) own.guards.push_back({"only read"});
      started.count_down();
      EXPECT_EQ(commits.commit(own, send).value_or(0), own.guards.empty() ? 7 : 0);
    });
  }
  callers.clear();
  EXPECT_LT(requests, kCallers);
}

TEST(GroupCommit, RivalsAndThoseThatEtcdWouldRefuseShareNoRequest) {
  const Transaction plain{.puts = {{"a", std::string(300 * kKiB, 'v')}}};
  Transaction many;
  for (int key = 0; key < 65; ++key) many.deletes.push_back(std::to_string(key));
  const std::vector<Transaction> others{{.guards = {{"a"}}},
                                        {.deletes = {"a"}},
                                        {.puts = {{"b", plain.puts[0].second}}},
                                        {.puts = {{"b", ""}}, .deletes = {"b"}},
                                        {.deletes = {""}},
                                        many};
  for (const Transaction& other : others) {
    GroupCommit commits(1h);
    std::list<std::jthread> callers;
    const auto alone = [&](Group group) {
      EXPECT_EQ(group.size(), 1) << &other - others.data();
      return etcd::Reply{.committed = {true}};
    };
    EXPECT_TRUE(commits.commit({}, [&](Group group) {
      for (const Transaction* own : {&plain, &other})
        callers.emplace_back([&, own] { EXPECT_TRUE(commits.commit(*own, alone)); });
      std::this_thread::sleep_for(30ms);
      return alone(group);
    }));
    callers.clear();
  }
}

TEST(GroupCommit, ARequestThatHangsHoldsUpNoLaterOne) {
  GroupCommit commits(1ms);
  std::latch sent(1);
  std::latch overtaken(1);
  const std::jthread first([&] {
    EXPECT_FALSE(commits.commit({.deletes = {"a"}}, [&](Group) -> Result<etcd::Reply> {
      sent.count_down();
      overtaken.wait();
      return fail(Code::unavailable, "no answer");
    }));
  });
  sent.wait();
  EXPECT_TRUE(commits.commit({.deletes = {"b"}}, [](Group) { return etcd::Reply{.committed = {true}}; }));
  overtaken.count_down();
}

}  // namespace
}  // namespace microtome::catalog
