#include "gateway/shared_cuts.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

namespace microtome::gateway {
namespace {

constexpr std::size_t kCapacity = 64 * kMiB;

// Each cut waits until the test ends it.
class SharedCutsTest : public testing::Test {
 protected:
  using Answer = std::optional<Result<Parcel>>;

  Answer& ask(const std::string& likeness, SliceOrder order = {}, const std::string& account = "class") {
    Answer& answer = answers.emplace_back();
    boost::asio::co_spawn(
        io,
        shared.get({account, answers.size()}, likeness, std::move(order),
                   std::bind_front(&SharedCutsTest::cut, this),
                   std::bind_front(&SharedCutsTest::is_current, this)),
        [&answer](const std::exception_ptr&, Result<Parcel> parcel) { answer = std::move(parcel); });
    run();
    return answer;
  }

  void end(std::size_t cut, const std::optional<Error>& error = {}) {
    Parcel parcel{.lease = std::make_shared<Budget::Lease>(budget, Party{"class", 0})};
    ASSERT_TRUE(parcel.lease->grow(pixels.size()));
    parcel.slice.pixels = pixels;
    parcel.slice.width = static_cast<std::uint32_t>(cut);
    cuts.at(cut)(error ? Result<Parcel>(std::unexpected(*error)) : std::move(parcel));
    run();
  }

  static std::int64_t cut_of(const Answer& answer) {
    return answer && *answer ? std::int64_t{(*answer)->slice.width} : -1;
  }

  std::vector<std::byte> pixels = std::vector<std::byte>(kMiB);
  Budget budget{kCapacity};
  SharedCuts shared{budget};
  boost::asio::io_context io;
  std::vector<std::function<void(Result<Parcel>)>> cuts;
  std::deque<Answer> answers;
  bool current = true;

 private:
  void run() {
    io.restart();
    io.poll();
  }
  Async<Result<Parcel>> cut(SliceOrder /*order*/) {
    Future<Result<Parcel>> ended(io.get_executor());
    cuts.push_back(ended.setter());
    co_return co_await ended.get();
  }
  Async<bool> is_current(std::shared_ptr<const ScanInfo> /*scan*/) const { co_return current; }
};

TEST_F(SharedCutsTest, OnlyTheSamePlaneOfTheSameAccountIsShared) {
  for (const char* likeness : {"a", "a", "b"}) ask(likeness);
  ask("a", {}, "another class");
  ASSERT_EQ(cuts.size(), 3);
  for (std::size_t cut = 0; cut < 3; ++cut) end(cut);
  ask("a");
  std::vector<std::int64_t> got;
  std::ranges::transform(answers, std::back_inserter(got), cut_of);
  EXPECT_EQ(got, (std::vector<std::int64_t>{0, 0, 1, 2, 0}));
}

TEST_F(SharedCutsTest, ASliceWhoseVersionIsNotConfirmedIsCutAgain) {
  ask("a");
  end(0);
  current = false;
  const Answer& later = ask("a");
  end(1);
  EXPECT_EQ(cut_of(later), 1);
}

TEST_F(SharedCutsTest, OneFollowersCancellationEndsOnlyItsOwnRequest) {
  std::stop_source first;
  std::stop_source second;
  ask("a", {.stop = first.get_token()});
  const Answer& leaving = ask("a", {.stop = second.get_token()});
  second.request_stop();
  const Answer& staying = ask("a");
  ASSERT_TRUE(leaving);
  EXPECT_EQ(leaving->error().code, Code::superseded);
  first.request_stop();
  end(0, Error{Code::superseded, ""});
  end(1);
  EXPECT_EQ(cut_of(staying), 1);
}

TEST_F(SharedCutsTest, AnOutageIsReportedToAllAfterTwoCuts) {
  for (int follower = 0; follower < 20; ++follower) ask("a");
  for (std::size_t cut = 0; cut < 2; ++cut) end(cut, Error{Code::unavailable, ""});
  for (const Answer& answer : answers) EXPECT_TRUE(answer && answer->error().code == Code::unavailable);
}

TEST_F(SharedCutsTest, NobodyWhoIsWatchingWaitsForABulkCut) {
  ask("a", {.bulk = true});
  const Answer& watching = ask("a");
  end(1);
  EXPECT_EQ(cut_of(watching), 1);
  end(0);
}

TEST_F(SharedCutsTest, KeptSlicesTakeOnlySpareMemoryAndNotForLong) {
  for (std::size_t cut = 0; cut < 100; ++cut) {
    ask(std::to_string(cut));
    end(cut);
    ASSERT_EQ(cut_of(answers.back()), cut);
    answers.clear();
    ASSERT_GT(budget.spare(), 0);
  }
  shared.trim(Clock::now() + SharedCuts::kLife + 1s);
  EXPECT_EQ(budget.spare(), kCapacity / 2);
}

TEST(Likeness, IgnoresOnlyWhatLeavesTheAnswerAsItIs) {
  const Json plane({{"scan", "a"}, {"origin", {1, 2, 3}}, {"id", 1}, {"pane", 0}});
  const auto with = [&](const Json& more) {
    Json message = plane;
    message.update(more);
    return likeness_of(message);
  };
  EXPECT_EQ(with({{"id", 2}, {"pane", 7}, {"bulk", true}}), likeness_of(plane));
  EXPECT_NE(with({{"time", 1}}), likeness_of(plane));
}

}  // namespace
}  // namespace microtome::gateway
