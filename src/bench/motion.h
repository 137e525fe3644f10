// Simulated people: each scrubs, flings, rotates, pans, zooms, rests and jumps, in gestures of uneven
// length and speed.
#pragma once

#include <string>
#include <vector>

#include "bench/pose.h"
#include "bench/scenario.h"

namespace microtome::bench {

// A time in which three viewers in four, or some of those, look at one scan and jump at the same moments.
struct Crowd {
  double start_ms = 0;
  double end_ms = 0;
  bool one_plane = false;  // All keep near one person's plane. Otherwise each has a plane of their own.
  bool declared = false;   // Their requests say how many they are, as a presenter's followers do.
  std::size_t scan = 0;
  // Its members, counted among those three in four.
  std::uint32_t first = 0;
  std::uint32_t size = UINT32_MAX;
  std::uint32_t latecomers = 0;  // The last so many come one by one, in the first 5 s.

  [[nodiscard]] bool has(std::uint32_t viewer, double t_ms) const;
};

// Four classes, each on a plane of its own scan. Of 400 viewers they have 100, 90, 70 and 40, and a fifth of
// each comes late. They begin, and so jump, in turn. All else is as in `crowd`.
std::vector<Crowd> classes_of(Crowd crowd, std::uint32_t viewers);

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
