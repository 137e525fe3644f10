// What an ask that names cubes adds to the frames.
#pragma once

#include "base/cube_name.h"
#include "wire/frames.h"

namespace microtome::wire {

inline constexpr Revision kCubesSince = 7;
inline constexpr std::size_t kMaxCubes = 1024;  // In one ask.

// A cube is answered by one piece or several, and then perhaps declined for what they lack. This starts the
// bytes of each piece's Answer.
struct PieceHead {
  std::uint16_t extents = 0;  // That the whole cube needs.
  std::uint16_t last = 0;     // Not 0 if the pieces so far make the cube whole.
  std::uint16_t brought = 0;  // Those of the extents that this piece was cut from.
};

// An Answer with this name ends no extent or cube. The job merges it whatever has been answered, so it can
// bring part of a long answer, or one that many extents share. An empty one shows that the node is at work.
inline constexpr ExtentId kAside = ~ExtentId{0};

}  // namespace microtome::wire
