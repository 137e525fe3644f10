// MICROTOME_SEEDS=FIRST:COUNT picks the schedules. With a count of 1, every step is logged.
#include "sim/schedule.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "seeds.h"
#include "sim/mistakes.h"

namespace microtome::sim {
namespace {

void check_schedules(const char* seeds) {
  check_seeds(run_schedule, seeds,
              {"committed",
               "removed",
               "undeleted",
               "protected",
               "renamed",
               "corrected",
               "purged",
               "reserved",
               "controller.search",
               "late commit",
               "found behind",
               "refused renewal",
               "holdings.trim",
               "copied",
               "freed",
               "status with gaps",
               "unaccounted",
               "fault: lose for good",
               "fault: empty catalog",
               "fault: clocks differ",
               "fault: a clock jumps",
               "fault: rot an entry",
               "fault: rot one member",
               "fault: restore one member",
               "answer of a diverged member",
               "discard beside an absent disk"});
}

// They are apart so that shards can run them side by side.
TEST(Simulation, RandomSchedulesKeepEveryInvariant) { check_schedules("1:20"); }
TEST(Simulation, SchedulesFrom21KeepEveryInvariant) { check_schedules("21:20"); }
TEST(Simulation, SchedulesFrom41KeepEveryInvariant) { check_schedules("41:20"); }

TEST(Simulation, SchedulesWithFiveVotersKeepEveryInvariant) {
  check_seeds(run_schedule_with_five_voters, "1:15",
              {"renamed", "purged", "replaced outdated records", "late commit", "found behind"});
}

TEST(Simulation, RandomSchedulesOfMistakesKeepEveryInvariant) {
  check_seeds(
      run_mistakes, "1:30",
      {"committed", "removed", "records.ranks", "node.announce", "mistake: reinstall", "mistake: lose a rack",
       "mistake: restore a backup", "mistake: lose every commit record", "mistake: drain at once",
       "mistake: forget", "mistake: change racks", "mistake: swap disks", "mistake: copy the controller"});
}

TEST(Simulation, ASeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  const Outcome first = run_schedule(7);
  EXPECT_NE(first, run_schedule(8));
  EXPECT_EQ(first, run_schedule(7));
}

}  // namespace
}  // namespace microtome::sim
