// A job that has waited in the queue ends nothing unless its reason still holds.
#include "control/repair/grounds.h"

#include <gtest/gtest.h>

namespace microtome::control {
namespace {

class Overdue : public testing::Test {
 protected:
  bool has_grounds(const ControllerJob& job) {
    return Grounds::if_overdue(Planner(mirror, view, now), job).has_value();
  }

  Mirror mirror;
  ClusterView view;
  const Time now{1000h};
};

TEST_F(Overdue, ADeletedVersionIsOnlyWhileItAndAllBeforeItHaveBeenKeptLongEnough) {
  view.settings.keep_deleted_s = 3600;
  const ControllerJob job{.kind = ControllerJob::Kind::expire, .subject = "a", .id = 8, .version = 2};
  EXPECT_FALSE(has_grounds(job));
  mirror.deletions["a"] = {{7, 1, now - 3h}, {8, 2, now - 2h}};
  EXPECT_TRUE(has_grounds(job));
  view.settings.keep_deleted_s = 9000;
  EXPECT_FALSE(has_grounds(job)) << "the setting was raised";
  view.settings.keep_deleted_s = 3600;
  mirror.deletions["a"][1].since = now;
  EXPECT_FALSE(has_grounds(job)) << "it was brought back, and removed again";
  mirror.deletions["a"] = {{7, 1, now}, {8, 2, now - 2h}};
  EXPECT_FALSE(has_grounds(job)) << "the one before it would end too";
}

TEST_F(Overdue, ADraftIsOnlyOnceItsOwnTimeIsUp) {
  view.settings.abandon_after_s = 60;
  view.settings.keep_drafts_s = 7200;
  const ControllerJob job{.kind = ControllerJob::Kind::abandon, .subject = "p"};
  EXPECT_FALSE(has_grounds(job));
  mirror.pending["p"].since = now - 1h;
  EXPECT_TRUE(has_grounds(job));
  mirror.pending["p"].row.value.draft = "d";
  EXPECT_FALSE(has_grounds(job));
}

}  // namespace
}  // namespace microtome::control
