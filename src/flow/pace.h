// How much a client may have asked for and not yet received. On a slow link that is little, so that the queue
// stays short and a node's silence still means something.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <utility>

#include "base/types.h"

namespace microtome::flow {

// Amounts are bytes of credit.
class Pace {
 public:
  static constexpr Duration kLongQueue = 450ms;

  explicit Pace(std::size_t most) : most_(most), window_(std::min(most, kFirstWindow)) {}

  [[nodiscard]] std::size_t most() const { return most_; }
  // Waiting for half of the window keeps batches large.
  [[nodiscard]] bool has_room() const { return out_ <= window_ / 2; }
  // How many more answers of this size may be asked for. The last may overshoot, so that any size fits.
  [[nodiscard]] std::size_t room(std::size_t each) const {
    return out_ <= window_ ? ((window_ - out_) / each) + 1 : 0;
  }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  void lend(std::size_t bytes) {
    if (out_ == 0) {
      timing_ = true;
      dry_for_ = {};
    }
    out_ += bytes;
  }
  void refund(std::size_t bytes) { out_ -= bytes; }

  // Something came from a node that was asked. After a start on an empty link, that took a round trip.
  void stirred() {
    if (std::exchange(timing_, false)) round_trip_ = std::min(dry_for_, kLongestRoundTrip);
    dry_for_ = {};
  }
  // Any answer, by its real size. One that is not `wanted` was asked for by a job that has moved on.
  void received(std::size_t bytes, bool wanted) {
    waste_ += static_cast<double>(bytes) * (wanted ? -1 : 1);
    stirred();
  }
  // Before the refund. A window that is in use grows with each round trip.
  void answered(std::size_t bytes) {
    recent_ += static_cast<double>(bytes);
    if (!has_room()) window_ = std::min(most_, window_ + (growth_ * bytes));
  }

  // While replies queue, the window is what the link has just delivered. A link that delivers nothing, or is
  // asked for little, shows nothing of its speed.
  void advance(Duration passed, bool crowded) {
    const double kept = dry_for_ < kQueue ? std::exp(-to_ms(passed) / to_ms(horizon())) : 1;
    recent_ *= kept;
    waste_ *= kept;
    dry_for_ += passed;
    const auto delivered = static_cast<std::size_t>(std::max(recent_, kLeastWindow));
    if (!crowded || out_ <= delivered / 2) return;
    window_ = std::min(most_, delivered);
    growth_ = 1;
  }

  // Whether a crowded link may still hold much that was asked for before it proved slow.
  [[nodiscard]] bool backlogged() const {
    const double rounds = static_cast<double>(out_) / std::max(recent_, kLeastWindow);
    return dry_for_ < kQueue && rounds * horizon() > kLongQueue;
  }
  // Whether most of what arrives is not wanted.
  [[nodiscard]] bool wasteful() const { return dry_for_ < kQueue && waste_ > 0; }

 private:
  static constexpr Duration kQueue = 150ms;
  static constexpr Duration kLongestRoundTrip = 500ms;
  static constexpr std::size_t kFirstWindow = kMiB;
  static constexpr double kLeastWindow = 16 * kKiB;

  // On average a quarter of the window is not in use, so it must cover more than a round trip.
  [[nodiscard]] Duration horizon() const { return (round_trip_ * 3 / 2) + kQueue; }

  const std::size_t most_;
  std::size_t window_;
  std::size_t growth_ = 3;  // For each byte answered. Less once the link has proved slow.
  std::size_t out_ = 0;
  Duration dry_for_{};  // Since something came. While nothing does, answers are not what fills the link.
  bool timing_ = false;
  Duration round_trip_{};
  double recent_ = 0;  // Answered in about the last `horizon`.
  double waste_ = 0;   // Likewise, how much more was unwanted than wanted.
};

}  // namespace microtome::flow
