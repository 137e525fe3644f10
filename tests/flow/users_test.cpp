// How a gateway's users share one Gather. No node answers, so a job runs until it is cancelled.
#include <gtest/gtest.h>

#include "flow/gather.h"

namespace microtome::flow {
namespace {

class Users : public testing::Test, Port {
 protected:
  void start(const std::string& token, std::size_t count) {
    for (; count > 0; --count) {
      auto job = std::make_unique<UsersJob>(*this, token);
      JobId& id = job->id;
      id = gather.start(std::move(job));
    }
    gather.pump(kNow);
  }

  // Ends the job that began first, and returns its token.
  std::string end_oldest() {
    const auto oldest = running.front();
    running.pop_front();
    gather.cancel(oldest.second, {Code::superseded, "done"});
    gather.pump(kNow);
    return oldest.first;
  }

  std::deque<std::pair<std::string, JobId>> running;
  std::map<std::string, int> refused;
  Gather gather{*this, {}};

 private:
  static constexpr Time kNow = Time(1h);

  struct UsersJob : Job {
    UsersJob(Users& owner, const std::string& token) : test(owner) {
      user = token;
      deadline = {kNow};
    }
    std::vector<ExtentId> split() override { return {0}; }
    [[nodiscard]] std::vector<Route> route(std::span<const ExtentId> extents) const override {
      return std::vector(extents.size(), Route{holders});
    }
    [[nodiscard]] std::span<const NodeId> nodes() const override { return holders; }
    std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
      test.running.emplace_back(user, id);
      return {};
    }
    Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
    void finish(Result<> outcome) override {
      if (!outcome && outcome.error().code == Code::overloaded) ++test.refused[user];
    }

    Users& test;
    Holders holders{0, 1};
    JobId id = 0;
  };

  Bytes& outbox(NodeId /*node*/) override { return sent_; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}

  Bytes sent_;
};

TEST_F(Users, OneWhoFillsEveryPlaceNeitherRefusesNorDelaysAnother) {
  start("flood", Gather::kMaxJobs + 100);
  start("other", 3);
  EXPECT_EQ(refused["flood"], 100);
  EXPECT_EQ(refused["other"], 0);
  EXPECT_EQ(std::ranges::count(running, "other", [](const auto& job) { return job.first; }), 3);
  start("other", Gather::kMaxJobs);
  EXPECT_EQ(refused["other"], (Gather::kMaxJobs / 2) + 3);
}

TEST_F(Users, BusyOnesGetEqualSharesHoweverManyJobsTheyHave) {
  start("many", 800);
  const std::size_t head_start = running.size();
  start("few", 200);
  for (std::size_t k = 0; k < head_start; ++k) end_oldest();
  int few = 0;
  for (int k = 0; k < 256; ++k) few += end_oldest() == "few" ? 1 : 0;
  EXPECT_EQ(few, 128);
}

}  // namespace
}  // namespace microtome::flow
