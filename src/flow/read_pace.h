// How long a node's disks will keep one ask, by how fast its extents have come so far. A disk takes turns
// among clients, so that pace is steady.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/types.h"

namespace microtome::flow {

class ReadPace {
 public:
  // A cube has so many more extents than the client had estimated.
  void correct(std::ptrdiff_t extents) { settled_ -= extents; }
  // A frame has brought or declined so many extents. `read` is whether any read of the ask had ended by then.
  void on_frame(std::size_t extents, bool read) {
    settled_ += static_cast<std::ptrdiff_t>(extents);
    read_ += read ? static_cast<std::ptrdiff_t>(extents) : 0;
  }
  [[nodiscard]] bool has_read() const { return read_ > 0; }
  // The whole wait of an ask of `size` extents, which the node has kept for so long. If no read has
  // ended, it is taken to be half over.
  [[nodiscard]] Duration foresee(std::size_t size, Duration kept) const {
    const std::ptrdiff_t owed = std::max(static_cast<std::ptrdiff_t>(size) - settled_, 0Z);
    return kept + (has_read() ? kept * owed / read_ : kept);
  }

 private:
  std::ptrdiff_t settled_ = 0;
  std::ptrdiff_t read_ = 0;
};

}  // namespace microtome::flow
