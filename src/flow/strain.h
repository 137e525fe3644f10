// Past its capacity, a cluster admits viewers and not slices. A moving viewer needs the same extents however
// few slices it takes, so only those who go over to coarse pictures relieve the disks and the caches.
//
// The cluster has one *strain*, which sets the part of the viewers whose turn it is. No node sees enough to
// judge it, and no controller is asked. With each ask, a viewer proposes the strain that it last heard, a
// step higher if its last slice queued and a step lower if not. A node keeps the mean, and tells it in every
// answer. So nodes that share viewers agree. journal/taking-turns.md has the measurements.
#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace microtome::flow {

// In thousandths. The part of the viewers who are admitted falls e-fold with each whole unit.
using Strain = std::uint16_t;

// What viewers have lately proposed to one node. Thread-safe.
class MeanStrain {
 public:
  void add(Strain proposal, Time now);
  [[nodiscard]] Strain get(Time now) const;

 private:
  mutable std::mutex mutex_;
  Time told_at_;
  double strain_ = 0;  // At that time.
};

// One viewer's part in this. Its *rank* starts at random and goes round, and it is in turn while that is low.
class Turn {
 public:
  explicit Turn(std::uint64_t seed) : seed_(seed) {}

  void hear(Strain strain, Time now);
  // A slice that was asked for in turn has ended. `queued` is how long most of its nodes kept it waiting.
  void on_slice(Duration took, Duration queued, bool paced, Time now);
  [[nodiscard]] std::optional<Strain> proposal(Time now) const;
  [[nodiscard]] bool is_out(Time now);

 private:
  [[nodiscard]] double strain(Time now) const;

  const std::uint64_t seed_;
  double strain_ = 0;
  Time heard_at_;
  double step_ = 0;
  double from_ = 0;
  std::deque<std::pair<Time, double>> past_;
  Time stepped_at_;
  bool out_ = false;
};

}  // namespace microtome::flow
