#include "node/courtesy.h"

#include <gtest/gtest.h>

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
  for (int batch = 0; batch < 40; ++batch)
    EXPECT_NEAR(to_ms(courtesy.after_repair(1'000'000, now) - now), std::min(25 * batch, 500), 0.01);
  viewers = false;
  EXPECT_EQ(courtesy.before_ingest(500'000, now + 100ms), 0s);
  EXPECT_EQ(courtesy.after_repair(1'000'000, now + 100ms), now + 100ms);
}

}  // namespace
}  // namespace microtome::node
