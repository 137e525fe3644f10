#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

namespace microtome::client {

// The label that a real value stands for, if any. A writer that scales a mask into 8 or 16 bits leaves each
// label a little off its number.
inline std::optional<std::int64_t> label_near(double real) {
  if (std::abs(real) <= 0x1p53 && std::abs(real - std::round(real)) <= 0.05) return std::llround(real);
  return std::nullopt;
}

}  // namespace microtome::client
