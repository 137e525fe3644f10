// How much a client may have asked for and not yet received. It is what the link delivers in a round trip and
// a short queue, so a slow link stays full, and a node's silence still means something there.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/result.h"
#include "base/types.h"

namespace microtome::flow {

// Amounts are bytes of credit.
class CongestionWindow {
 public:
  static constexpr Duration kQueue = 150ms;

  explicit CongestionWindow(std::size_t most, std::size_t least = kLeastSize, Duration queue = kQueue)
      : most_(most), least_(least), queue_(queue), size_(std::min(most, kFirstSize)) {}

  [[nodiscard]] std::size_t most() const { return most_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  // Waiting for a quarter of the window keeps asks large. The least window waits for all, in case it has
  // shrunk only because the round trip has grown.
  [[nodiscard]] bool has_room() const { return out_ <= (size_ > kLeastSize ? size_ / 4 * 3 : 0); }
  // How many more answers of this cost may be asked for. The last may overshoot, so that any cost fits.
  [[nodiscard]] std::size_t room(std::size_t each) const {
    return out_ <= size_ ? ((size_ - out_) / each) + 1 : 0;
  }
  // The same for a quarter of the window that is kept beyond the reach of `background`, whose credit also
  // counts here. That work may lie in the disks' queues for seconds.
  [[nodiscard]] std::size_t reserve(std::size_t each, const CongestionWindow& background) const {
    const std::size_t used = out_ - background.out_;
    return background.out_ > 0 && used <= size_ / 8 ? (((size_ / 4) - used) / each) + 1 : 0;
  }
  [[nodiscard]] std::size_t delivered() const { return delivered_; }

  void lend(std::size_t bytes, Time now) {
    if (out_ == 0) timing_since_ = now;
    out_ += bytes;
  }
  void refund(std::size_t bytes) {
    MT_CHECK(bytes <= out_);
    out_ -= bytes;
  }

  // Bytes came. The first after a start on an empty link have taken a round trip, unless they answer
  // something earlier, such as a ping. So `least` is what else is known of the round trip.
  void on_heard(Time now, Duration least) {
    if (const auto since = std::exchange(timing_since_, {}))
      round_trip_ = std::min(std::max(now - *since, least), kLongestRoundTrip);
  }

  void open_wide() { size_ = most_; }
  // The link has slowed so much that nothing is known of it.
  void restart() { size_ = std::min(size_, kLeastSize); }

  // A node that had seemed silent was heard. If many are, their bytes queue for the link, and it can be long
  // until a whole answer shows that.
  void on_held_up() { size_ = std::max(std::min(size_, kLeastSize), size_ - (size_ / 16)); }

  // Answers worth `bytes` came `waited` after their ask, and the node kept the ask for `held` of that time.
  // `before` had been delivered when it was sent.
  void deliver(std::size_t bytes, std::size_t before, Duration waited, Duration held) {
    const Duration in_transit = std::max(waited - held, Duration(1us));
    round_trip_ = std::min(round_trip_, in_transit);
    delivered_ += bytes;
    // Part of the window is always waiting to be used, so it must cover more than a round trip.
    const Duration goal = (round_trip_ * 3 / 2) + queue_;
    const double gain = std::min(to_ms(goal + held) / to_ms(in_transit + held), kMostGain);
    const auto fitting =
        std::min(most_, std::max(least_, static_cast<std::size_t>(gain * double(delivered_ - before))));
    // A client that asks for little learns nothing of its link's limit.
    if (in_transit <= goal ? fitting > size_ : fitting < out_) size_ = fitting;
  }

 private:
  static constexpr Duration kLongestRoundTrip = 500ms;
  static constexpr std::size_t kFirstSize = kMiB;
  static constexpr std::size_t kLeastSize = 16 * kKiB;
  static constexpr double kMostGain = 8;  // A link may pass a short burst much faster than it can keep up.

  const std::size_t most_;
  const std::size_t least_;
  const Duration queue_;
  std::size_t size_;
  std::size_t out_ = 0;
  std::size_t delivered_ = 0;
  Duration round_trip_{};
  std::optional<Time> timing_since_;
};

}  // namespace microtome::flow
