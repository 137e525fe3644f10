// When a slice that waits for a few stragglers may ask their extents' other holders too.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/types.h"

namespace microtome::flow {

// One job's watch on its last nodes.
class Tail {
 public:
  // `waited` has passed, and `owing` of the `asked` nodes have not finished. True once, when most have
  // finished and then none has for longer than a queue on the client's own link could explain.
  bool lags(Duration waited, std::size_t owing, std::size_t asked) {
    if (std::exchange(owing_, owing) != owing) {
      head_ += waited + std::exchange(tail_, {});
      return false;
    }
    tail_ += waited;
    const bool few = asked >= kLeastAsked && owing > 0 && owing <= asked / 4;
    return few && tail_ >= std::max(kLeastLag, head_ / 4) && !std::exchange(reported_, true);
  }
  // Of a job that has ended: whether a lag would have shown, and none did.
  [[nodiscard]] bool was_prompt(std::size_t asked) const { return asked >= kLeastAsked && !reported_; }

 private:
  static constexpr std::size_t kLeastAsked = 16;
  static constexpr Duration kLeastLag = 10ms;

  Duration head_{};  // Until a node last finished.
  Duration tail_{};
  std::size_t owing_ = 0;
  bool reported_ = false;
};

// Bounds a client's repeated asks to a small share of its answers, so that they cannot feed an overload.
class HedgeRation {
 public:
  void earn() { saved_ = std::min(saved_ + 1, kMostSaved); }
  bool spend(std::size_t extents) {
    if (extents * kAnswersPerExtent > saved_) return false;
    saved_ -= extents * kAnswersPerExtent;
    return true;
  }

 private:
  static constexpr std::size_t kAnswersPerExtent = 64;
  static constexpr std::size_t kMostSaved = 4096 * kAnswersPerExtent;

  std::size_t saved_ = kMostSaved;
};

}  // namespace microtome::flow
