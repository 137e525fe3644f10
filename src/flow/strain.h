// Past its capacity, a cluster admits viewers and not slices. A moving viewer needs the same extents however
// few slices it takes, so only those who go over to coarse pictures relieve the disks and the caches.
//
// The cluster has one *strain*, which sets the part of the viewers whose turn it is. No node sees enough to
// judge it, and no controller is asked. Viewers who are in turn *vote*: they send a few nodes the strain that
// they last heard, higher if their slices queue and lower if not. A node keeps the mean, and tells it in every
// answer. So nodes that share viewers agree. journal/taking-turns.md has the measurements.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace microtome::flow {

// Past some slack, the part of the viewers who are in turn falls e-fold with each 1,000.
using Strain = std::uint16_t;

// The votes that one node has lately had. Thread-safe.
class MeanStrain {
 public:
  void add(Strain vote, Time now);
  [[nodiscard]] Strain get(Time now) const;

 private:
  mutable std::mutex mutex_;
  Time told_at_;
  double strain_ = 0;  // At that time.
};

// How a slice has fared, or is faring.
struct Ordeal {
  Duration age{};
  Duration queued{};   // Behind other work, at nearly the slowest of its nodes.
  bool paced = false;  // Its viewer rests between slices.
};

// One viewer's part in this. Its *rank* starts at random and goes round, and it is in turn while that is low.
class Turn {
 public:
  explicit Turn(std::uint64_t seed) : seed_(seed) {}

  void hear(Strain strain, Time now);
  [[nodiscard]] bool is_out(Time now);

  // These are for slices that were asked for in turn.
  void on_slice_ended(const Ordeal& slice, Time now);
  [[nodiscard]] bool vote_due(Time now) const { return now >= votes_at_; }
  // `waiting` is its oldest slice. It abstains while all is calm, so that costs no message.
  [[nodiscard]] std::optional<Strain> vote(const Ordeal& waiting, Time now);

 private:
  [[nodiscard]] double strain(Time now) const;

  const std::uint64_t seed_;
  double strain_ = 0;
  Time heard_at_;
  Ordeal last_;
  Time ended_at_;
  double strain_before_last_ = 0;
  double strain_after_last_ = 0;
  Time votes_at_;
  bool out_ = false;
};

}  // namespace microtome::flow
