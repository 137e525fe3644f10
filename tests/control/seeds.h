// Running seeded schedules as a test.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "sim/schedule.h"

namespace microtome::sim {

// Runs the `usual` seeds, or those that MICROTOME_SEEDS=FIRST:COUNT picks. With the usual ones, or `enough`
// others, each of the `rare` events must have happened. Any change to the code deals every schedule anew, so
// further seeds follow the usual ones while an event is missing.
inline void check_seeds(Outcome (*run)(std::uint64_t), const char* usual,
                        const std::vector<const char*>& rare, std::uint64_t enough = 50) {
  const char* chosen = std::getenv("MICROTOME_SEEDS");  // NOLINT(concurrency-mt-unsafe): one thread.
  const std::string text = chosen != nullptr ? chosen : usual;
  const std::uint64_t first = std::stoull(text);
  const std::uint64_t count = std::stoull(text.substr(text.find(':') + 1));
  spdlog::set_level(count == 1 ? spdlog::level::debug : spdlog::level::off);
  std::map<std::string, std::uint64_t> totals;
  const auto goes_on = [&](std::uint64_t done) {
    const bool missing = std::ranges::any_of(rare, [&](const char* event) { return totals[event] == 0; });
    return done < (missing && chosen == nullptr ? 4 * count : count);
  };
  for (std::uint64_t seed = first; goes_on(seed - first); ++seed) {
    const Outcome outcome = run(seed);
    if (outcome.violation) ADD_FAILURE() << "MICROTOME_SEEDS=" << seed << ":1 breaks " << *outcome.violation;
    for (const auto& [what, times] : outcome.counts) totals[what] += times;
  }
  for (const auto& [what, times] : totals) fmt::print("{:>12} {}\n", times, what);
  if (chosen != nullptr && count < enough) return;
  for (const char* event : rare) EXPECT_GT(totals[event], 0) << "no schedule reached: " << event;
}

}  // namespace microtome::sim
