// A thin extent's words with its axes in order of size, so that its rows of 32 have the least padding.
#pragma once

#include <algorithm>

#include "geometry/channels.h"

namespace microtome::geometry {

class Turning {
 public:
  // Of an extent with 1 to 32 voxels on each axis. Equal axes keep their order.
  explicit Turning(const Dims& size) {
    std::array<std::size_t, 3> axes{0, 1, 2};
    std::ranges::sort(axes, {}, [&](std::size_t axis) { return std::pair(kExtentSide - size[axis], axis); });
    for (std::size_t k = 0; k < 3; ++k) {
      size_[k] = size[axes[k]];
      pitch_[k] = std::size_t{1} << (5 * axes[k]);
    }
  }

  [[nodiscard]] std::size_t words() const { return std::size_t{kExtentSide} * size_[1] * size_[2]; }

  // From a channel of the extent to `words()` words. A short row repeats its last.
  void turn(const std::uint16_t* flat, std::uint16_t* rows) const {
    for_each_row([&](std::size_t in_flat, std::size_t in_rows) {
      copy(flat + in_flat, pitch_[0], rows + in_rows, 1);
      std::fill(rows + in_rows + size_[0], rows + in_rows + kExtentSide, rows[in_rows + size_[0] - 1]);
    });
  }
  // It writes only the extent's own voxels.
  void turn_back(const std::uint16_t* rows, std::uint16_t* flat) const {
    for_each_row([&](std::size_t in_flat, std::size_t in_rows) {
      copy(rows + in_rows, 1, flat + in_flat, pitch_[0]);
    });
  }

 private:
  void for_each_row(const auto& visit) const {
    for (std::size_t sheet = 0; sheet < size_[2]; ++sheet) {
      for (std::size_t row = 0; row < size_[1]; ++row)
        visit((sheet * pitch_[2]) + (row * pitch_[1]), ((sheet * size_[1]) + row) * kExtentSide);
    }
  }
  void copy(const std::uint16_t* from, std::size_t from_pitch, std::uint16_t* to,
            std::size_t to_pitch) const {
    if (from_pitch == to_pitch) return void(std::copy_n(from, size_[0], to));
    for (std::size_t at = 0; at < size_[0]; ++at) to[at * to_pitch] = from[at * from_pitch];
  }

  Dims size_{};
  std::array<std::size_t, 3> pitch_{};  // In the channel, of each turned axis.
};

}  // namespace microtome::geometry
