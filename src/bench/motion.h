// Simulated people: each scrubs, flings, rotates, pans, zooms, rests and jumps, in gestures of uneven
// length and speed.
#pragma once

#include <string>
#include <vector>

#include "bench/pose.h"
#include "bench/scenario.h"

namespace microtome::bench {

// A time in which three viewers in four look at the first scan, and jump at the same moments.
struct Crowd {
  double start_ms = 0;
  double end_ms = 0;
  bool one_plane = false;  // All keep near one person's plane. Otherwise each has a plane of their own.

  [[nodiscard]] bool has(std::uint32_t viewer, double t_ms) const {
    return viewer % 4 != 3 && t_ms >= start_ms && t_ms < end_ms;
  }
};

// Viewers who all arrive within a second of `start_ms`, and leave together.
struct Newcomers {
  std::uint32_t viewers = 0;
  double start_ms = 0;
  double end_ms = kNoLimit;
};

struct Audience {
  std::uint32_t viewers = 0;
  double end_ms = 0;
  Viewport viewport;
  std::string habits = "reader";  // One of habit_names().
  double arrival_ms = 2000;       // The `viewers` have all begun by then.
  std::vector<Crowd> crowds;
  std::vector<Newcomers> newcomers;  // They are numbered on from `viewers`.
};

std::vector<std::string> habit_names();

// On average 15 requests a second for each viewer, in time order. The popularity of `scans` follows Zipf.
std::vector<Request> make_trace(const Audience& audience, const std::vector<Phantom>& scans,
                                std::uint64_t seed);

}  // namespace microtome::bench
