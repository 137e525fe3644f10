#include "node/courtesy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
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

// The MB/s at which eight sources end up being read, on a machine of four threads that `viewers` keep so
// busy.
double repair_rate(double viewers, double busy_for_each_mb_s) {
  constexpr int kBatchMb = 1;
  const Time start = Clock::now();
  Time now = start;
  double copied_mb = 0;
  Courtesy::Load load{.threads = 4};
  Courtesy courtesy([&, sampled_at = start - 1s, sampled_mb = 0.0]() mutable {
    const double mb_s = (copied_mb - std::exchange(sampled_mb, copied_mb)) * 1000 /
                        to_ms(now - std::exchange(sampled_at, now));
    const double idle = std::max(1 - viewers - (mb_s * busy_for_each_mb_s), 0.0);
    return load = {load.tiles + 1, load.ticks + 1000, load.idle_ticks + std::lround(1000 * idle), 4};
  });
  std::array<Time, 8> ready_at{};
  double settled_mb = 0;
  while (now < start + 20s) {
    Time& next = *std::ranges::min_element(ready_at);
    now = std::max(now, next);
    copied_mb += kBatchMb;
    settled_mb += now >= start + 10s ? kBatchMb : 0;
    next = courtesy.after_repair(kBatchMb * 1'000'000, now) + 1ms;
  }
  return settled_mb / 10;
}

TEST(Courtesy, RepairUsesWhatViewersLeave) {
  EXPECT_NEAR(repair_rate(0.4, 0.001), 200, 20);
  EXPECT_NEAR(repair_rate(0.4, 0.003), 67, 7);
  EXPECT_NEAR(repair_rate(0.1, 0.001), 500, 50);
  EXPECT_NEAR(repair_rate(0.9, 0.001), 56, 1);
}

TEST(Courtesy, WaitsAreBoundedAndEndWithTheViewers) {
  Courtesy::Load load;
  bool viewers = true;
  Courtesy courtesy([&] { return load = {load.tiles + (viewers ? 1 : 0), load.ticks + 100, 0, 4}; });
  const Time now = Clock::now();
  for (int batch = 0; batch < 400; ++batch) EXPECT_LE(courtesy.before_ingest(500'000, now), 500ms);
  for (int batch = 0; batch < 40; ++batch)
    EXPECT_NEAR(to_ms(courtesy.after_repair(1'400'000, now) - now), std::min(25 * batch, 500), 0.01);
  viewers = false;
  EXPECT_EQ(courtesy.before_ingest(500'000, now + 100ms), 0s);
  EXPECT_EQ(courtesy.after_repair(1'000'000, now + 100ms), now + 100ms);
}

}  // namespace
}  // namespace microtome::node
