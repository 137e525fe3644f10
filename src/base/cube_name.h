// A cube is named by its first extent, with a bit that no extent's number has. So one list can hold both.
#pragma once

#include "base/types.h"

namespace microtome {

inline constexpr ExtentId kCubeBit = 1U << 30;

constexpr bool names_cube(ExtentId name) { return (name & kCubeBit) != 0; }
constexpr ExtentId cube_from(ExtentId first) { return first | kCubeBit; }
// Of a cube. An extent is its own.
constexpr ExtentId first_extent(ExtentId name) { return name & ~kCubeBit; }

}  // namespace microtome
