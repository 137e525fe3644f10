#include "cluster/presentation_board.h"

#include <gtest/gtest.h>

namespace microtome::cluster {
namespace {

using wire::Attendance, wire::ShowView, wire::WatchPresentation;

constexpr Time kStart = Time() + 1h;

TEST(PresentationBoard, TheHighestNumberCountsAndIsSentOnce) {
  PresentationBoard board;
  ASSERT_TRUE(board.show("a", ShowView("", 2, "second"), kStart));
  ASSERT_TRUE(board.show("a", ShowView("", 1, "late"), kStart));
  ASSERT_TRUE(board.show("b", ShowView("", 9, "foreign"), kStart));
  EXPECT_EQ(board.watch("a", WatchPresentation(1, 0, {}), kStart)->view, "second");
  EXPECT_EQ(board.watch("a", WatchPresentation(1, 2, {}), kStart)->view, "");
}

TEST(PresentationBoard, ThoseWhoFallSilentStopCountingAndTheViewStays) {
  PresentationBoard board;
  ASSERT_TRUE(board.show("a", ShowView("", 1, "view"), kStart));
  ASSERT_TRUE(board.watch("a", WatchPresentation(1, 0, Attendance(5, 4, 2)), kStart));
  const WatchPresentation second(2, 0, Attendance(30, 20, 1));
  const auto early = board.watch("a", second, kStart + 1s);
  EXPECT_EQ(early->all, Attendance(35, 24, 3));
  EXPECT_TRUE(early->live);
  const auto late = board.watch("a", second, kStart + PresentationBoard::kLapse);
  EXPECT_EQ(late->all, second.own);
  EXPECT_FALSE(late->live);
  EXPECT_EQ(late->view, "view");
}

TEST(PresentationBoard, EverythingIsBounded) {
  PresentationBoard board;
  EXPECT_EQ(board.show("0", ShowView("", 1, std::string(wire::kMaxViewBytes + 1, 'x')), kStart).error().code,
            Code::invalid);
  for (std::uint64_t watcher = 0; watcher < 2 * PresentationBoard::kMaxWatchers; ++watcher) {
    ASSERT_LE(board.watch("0", WatchPresentation(watcher, 0, Attendance(1, 1, 1)), kStart)->all.joined,
              PresentationBoard::kMaxWatchers);
  }
  const ShowView view("", 1, "view");
  for (std::size_t id = 0; id < PresentationBoard::kMaxPresentations; ++id)
    ASSERT_TRUE(board.show(std::to_string(id), view, kStart));
  EXPECT_EQ(board.show("more", view, kStart).error().code, Code::overloaded);
  EXPECT_TRUE(board.show("more", view, kStart + PresentationBoard::kForgetAfter + 1s));
}

}  // namespace
}  // namespace microtome::cluster
