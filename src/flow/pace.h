// How much a client may have asked for and not yet received. On a slow link that is little, so that the queue
// stays short and a node's silence still means something.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/types.h"

namespace microtome::flow {

// Amounts are bytes of credit.
class Pace {
 public:
  static constexpr Duration kLongQueue = 450ms;

  explicit Pace(std::size_t most) : most_(most), window_(std::min(most, kFirstWindow)) {}

  // Waiting for half of the window keeps batches large.
  [[nodiscard]] bool has_room() const { return out_ <= window_ / 2; }
  // How many more answers of this size may be asked for. The last may overshoot, so that any size fits.
  [[nodiscard]] std::size_t room(std::size_t each) const {
    return out_ <= window_ ? ((window_ - out_) / each) + 1 : 0;
  }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  void lend(std::size_t bytes) { out_ += bytes; }
  void refund(std::size_t bytes) { out_ -= bytes; }
  // Before the refund, `since_begun` after the job began. A window that is in use doubles with each round
  // trip.
  void answered(std::size_t bytes, Duration since_begun) {
    round_trip_ = std::min(round_trip_, since_begun);
    recent_ += static_cast<double>(bytes);
    if (!has_room()) window_ = std::min(most_, window_ + bytes);
  }
  // Any answer, by its real size. One that is not `wanted` was asked for by a job that has moved on.
  void received(std::size_t bytes, bool wanted) {
    waste_ += static_cast<double>(bytes) * (wanted ? -1 : 1);
    dry_for_ = {};
  }

  // While replies queue, the window is what the link has just delivered. A link that delivers nothing, or is
  // asked for little, shows nothing of its speed.
  void advance(Duration passed, bool crowded) {
    const double kept = dry_for_ < kQueue ? std::exp(-to_ms(passed) / to_ms(horizon())) : 1;
    recent_ *= kept;
    waste_ *= kept;
    dry_for_ += passed;
    const auto delivered = static_cast<std::size_t>(std::max(recent_, kLeastWindow));
    if (crowded && out_ > delivered / 2) window_ = std::min(most_, delivered);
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
  static constexpr std::size_t kFirstWindow = kMiB;
  static constexpr double kLeastWindow = 16 * kKiB;

  // On average a quarter of the window is not in use, so it must cover more than a round trip.
  [[nodiscard]] Duration horizon() const { return (round_trip_ * 3 / 2) + kQueue; }

  const std::size_t most_;
  std::size_t window_;
  std::size_t out_ = 0;
  Duration dry_for_{};           // Since an answer came. While none does, they are not what fills the link.
  Duration round_trip_ = 500ms;  // The quickest answer so far.
  double recent_ = 0;            // Answered in about the last `horizon`.
  double waste_ = 0;             // Likewise, how much more was unwanted than wanted.
};

}  // namespace microtome::flow
