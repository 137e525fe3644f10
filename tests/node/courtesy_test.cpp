#include "node/courtesy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace microtome::node {
namespace {

// How long an ingest of 80 MB takes, one batch at a time, on a machine with a steady load.
Duration ingest_time(std::int64_t tiles_a_sample, std::int64_t busy_percent) {
  Courtesy::Load load;
  Courtesy courtesy([&] {
    return load = {load.tiles + tiles_a_sample, load.ticks + 100, load.idle_ticks + 100 - busy_percent};
  });
  const Time start = Clock::now();
  Time now = start;
  for (int batch = 0; batch <= 200; ++batch) now += courtesy.before_ingest(400'000, now);
  return now - start;
}

TEST(Courtesy, IngestWaitsOnlyForViewersOnABusyMachine) {
  EXPECT_EQ(ingest_time(0, 100), 0s);
  EXPECT_EQ(ingest_time(1000, 25), 0s);
  EXPECT_NEAR(to_ms(ingest_time(1000, 45)), 5'000, 1);
  EXPECT_NEAR(to_ms(ingest_time(1000, 60)), 10'000, 1);
  EXPECT_NEAR(to_ms(ingest_time(1000, 100)), 10'000, 1);
}

TEST(Courtesy, WaitsAreBoundedAndEndWithTheViewers) {
  Courtesy::Load load;
  bool viewers = true;
  Courtesy courtesy([&] { return load = {load.tiles + (viewers ? 1 : 0), load.ticks + 100, 0, 4}; });
  const Time now = Clock::now();
  for (int batch = 0; batch < 400; ++batch) EXPECT_LE(courtesy.before_ingest(500'000, now), 500ms);
  viewers = false;
  EXPECT_EQ(courtesy.before_ingest(500'000, now + 100ms), 0s);
}

TEST(Courtesy, CopyingBesideViewersStartsSlowlyAndGrowsOnlyWhileTheyHaveRoom) {
  Courtesy::Load load;
  Courtesy courtesy([&] { return load; });
  Time now(1h);
  // The rate after a second of such samples, in which fills copy all that they may up to `most`.
  const auto after = [&](Courtesy::Load sample, double most = 1e9) {
    for (int k = 0; k < 10; ++k) {
      load = {load.tiles + sample.tiles, load.ticks + 100, load.idle_ticks + sample.idle_ticks, 4,
              load.dropped + sample.dropped};
      courtesy.on_copied(static_cast<std::size_t>(std::min(courtesy.copy_rate(now += 100ms), most) / 10));
    }
    return courtesy.copy_rate(now);
  };
  const Courtesy::Load roomy{.tiles = 1, .idle_ticks = 90};
  EXPECT_LT(after(roomy), 40e6);
  EXPECT_GT(after(roomy), 100e6);
  EXPECT_LT(after(roomy, 10e6), 25e6);
  EXPECT_EQ(after({.tiles = 1, .idle_ticks = 30}), 8e6);
  EXPECT_EQ(after({.tiles = 1, .idle_ticks = 90, .dropped = 1}), 8e6);
  EXPECT_EQ(after({}), 8e6) << "a viewer may only have paused";
  after({});
  EXPECT_TRUE(std::isinf(after({})));
}

}  // namespace
}  // namespace microtome::node
