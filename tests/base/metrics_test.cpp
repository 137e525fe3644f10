#include "base/metrics.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "base/sampler.h"

namespace microtome {
namespace {

TEST(Metrics, AFamilyStandsTogetherAndALabelMayHoldAnyBytes) {
  metrics::Page page;
  page.add("a_total", "First.", 1, {{"path", "\"\\\n\xFF"}});
  page.add("b", "Second.", 0.5);
  page.add("a_total", "First.", 2, {{"path", "x"}});
  EXPECT_EQ(page.text(),
            "# HELP microtome_a_total First.\n# TYPE microtome_a_total counter\n"
            "microtome_a_total{path=\"\\\"\\\\\\n\uFFFD\"} 1\nmicrotome_a_total{path=\"x\"} 2\n"
            "# HELP microtome_b Second.\n# TYPE microtome_b gauge\nmicrotome_b 0.5\n");
}

TEST(Sampler, AReadingThatHangsIsNeitherAwaitedNorRepeated) {
  std::binary_semaphore release(0);
  std::atomic<int> readings = 0;
  Sampler sampler(
      [&] {
        ++readings;
        release.acquire();
        return "done";
      },
      1h);
  for (int scrape = 0; scrape < 3; ++scrape) {
    sampler.refresh();
    EXPECT_EQ(sampler.get(Clock::now() + 1ms), "");
  }
  release.release();
  EXPECT_EQ(sampler.get(Clock::now() + 1h), "done");
  EXPECT_EQ(readings, 1);
}

TEST(Sampler, AnOldReadingIsLeftOut) {
  Sampler sampler([] { return "done"; }, -1s);
  sampler.refresh();
  EXPECT_EQ(sampler.get(Clock::now() + 1h), "");
}

}  // namespace
}  // namespace microtome
