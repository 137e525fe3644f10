// Which nodes a borrower asks, and when.
#include "ops/loan.h"

#include <gtest/gtest.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

constexpr NodeId kLender = 0;
constexpr NodeId kOtherHolder = 1;
constexpr NodeId kRelay = 2;
constexpr NodeId kDeputy = 3;

using Counts = std::map<NodeId, std::size_t>;

// The nodes never answer an ask.
class Loans : public testing::Test, Port {
 protected:
  Loans() {
    for (NodeId node = 0; node < 40; ++node) hear(node, {});
  }

  void hear(NodeId node, const wire::Pong& pong) {
    gather_.on_heard(node, kNow);
    EXPECT_TRUE(
        gather_.on_frame(node, wire::Kind::pong, pong.frame().view().subspan(wire::kHeaderBytes), kNow));
  }

  // Returns the extents for which each node is asked at once.
  Counts borrow(const ops::Lenders::Way& way, ExtentId count = 400) {
    ops::Lenders lenders;
    for (ExtentId extent = 0; extent < count; ++extent) lenders.of.emplace(extent, way);
    auto job =
        std::make_unique<ops::LoanJob>(ops::LoanJob::Terms{}, std::move(lenders), [](ExtentId, ByteView) {});
    job->deadline = {kNow};
    gather_.start(std::move(job));
    gather_.pump(kNow);
    Counts asked;
    for (const auto& [node, frames] : std::exchange(outboxes_, {})) {
      for (ByteReader in(frames.view()); !in.done();)
        asked[node] += wire::Ask::parse(in.take(in.get<std::uint32_t>() & 0xFFFFFF)).value().extents.size();
    }
    return asked;
  }

  static inline const ops::Lenders::Way kDirect{{kLender, kOtherHolder}};
  static inline const ops::Lenders::Way kRelayed{{kLender, kOtherHolder}, kRelay, kDeputy};

 private:
  static constexpr Time kNow{1h};

  Bytes& outbox(NodeId node) override { return outboxes_[node]; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}

  std::map<NodeId, Bytes> outboxes_;
  Gather gather_{*this, {}};
};

// The relay may itself be waiting for what this node has to fetch from a holder.
TEST_F(Loans, FromAHolderNeverWaitBehindThoseFromARelay) {
  for (int job = 0; job < 100; ++job) ASSERT_EQ(borrow(kRelayed), (Counts{{kRelay, 400}}));
  EXPECT_EQ(borrow(kDirect), (Counts{{kLender, 400}}));
}

TEST_F(Loans, PassASlowRelayOverForItsDeputyAndThatForTheHolders) {
  hear(kRelay, {.stolen_percent = 28});
  Counts asked = borrow(kRelayed);
  EXPECT_NEAR(asked[kRelay], 200, 40);
  EXPECT_EQ(asked[kRelay] + asked[kDeputy], 400);
  hear(kRelay, {.stolen_percent = 55});
  EXPECT_EQ(borrow(kRelayed), (Counts{{kDeputy, 400}}));
  hear(kDeputy, {.mean_lag_percent = 150});
  EXPECT_EQ(borrow(kRelayed), (Counts{{kLender, 400}}));
  hear(kRelay, {});
  EXPECT_EQ(borrow(kRelayed), (Counts{{kRelay, 400}}));
}

TEST_F(Loans, ComeFromTheOtherHolderUnlessThatIsAsSlow) {
  hear(kLender, {.stolen_percent = 55});
  EXPECT_EQ(borrow(kDirect), (Counts{{kOtherHolder, 400}}));
  hear(kOtherHolder, {.stolen_percent = 55});
  EXPECT_EQ(borrow(kDirect), (Counts{{kLender, 400}}));
}

TEST(StolenTime, ComesWithAnswersAndMovesOnlyLoans) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[0].stolen_percent = 60;
  const auto asked_of_it = [&] {
    cluster->nodes[0].asked = 0;
    const auto record = cluster->start(0, 600).second;
    cluster->run_for(66ms);
    expect_whole(*record);
    return cluster->nodes[0].asked;
  };
  const std::size_t share = asked_of_it();
  EXPECT_GT(share, 25);
  EXPECT_EQ(asked_of_it(), share);
  cluster->prepare = [](Job& job) { job.borrows = true; };
  EXPECT_EQ(asked_of_it(), 0);
}

}  // namespace
}  // namespace microtome::flow
