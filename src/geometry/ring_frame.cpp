#include "geometry/ring_frame.h"

#include <algorithm>
#include <cmath>
#include "geometry/trial.h"

namespace microtome::geometry {
namespace {

double voxels(std::int64_t fixed) { return static_cast<double>(fixed) / kOne; }

std::int64_t floor_of(std::int64_t over, std::int64_t under) {
  return (over / under) - (over % under != 0 && (over < 0) != (under < 0) ? 1 : 0);
}

}  // namespace

bool RingFrame::find(const Plane& plane) {
  if (plane.u == u && plane.v == v) return found_;
  u = plane.u;
  v = plane.v;
  c = plane.up;
  columns = 0;
  found_ = choose_axes();
  if (!found_) return false;
  const Vec3& normal = plane.depth.slope;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    step[axis] = voxels(u[axis]) - (voxels(v[axis]) * voxels(u[b]) / voxels(v[b]));
    rise[axis] = normal[axis] / normal[c] * (c == 0 ? -kHeightsAVoxel : kHeightsAVoxel);
  }
  // A sample reads no voxel whose height is 1 + this or more, either way. The rest is for rounding.
  steep = (std::abs(rise[a]) + std::abs(rise[b])) / kHeightsAVoxel > 0.99;
  place_bricks();
  return true;
}

// Takes the b that needs the fewest vectors.
bool RingFrame::choose_axes() {
  double fewest = INFINITY;
  for (const std::size_t along : {(c + 1) % 3, (c + 2) % 3}) {
    const std::size_t other = 3 - c - along;
    const double down = std::abs(voxels(v[along]));
    // The limits keep a line within three voxels along b, a vector's columns within 64 rows, and its
    // coordinates from wrapping round.
    if (down == 0 || down >= 2 || std::abs(u[along]) > 2 * std::abs(v[along])) continue;
    const double across =
        std::abs(voxels(u[other]) - (voxels(v[other]) * voxels(u[along]) / voxels(v[along])));
    if (across > 4 || std::abs(voxels(v[other])) > 4) continue;
    const double pixels = (kExtentStep + (u[along] == 0 ? 0 : std::abs(voxels(v[other])))) / across;
    const double whole = std::floor(pixels / kLanes);
    const double vectors = (whole + std::min(1.0, pixels - (whole * kLanes))) / std::min(down, 1.0);
    if (vectors >= fewest) continue;
    fewest = vectors;
    a = other;
    b = along;
  }
  return fewest != INFINITY;
}

// A brick takes two registers, each with two rows. In each, from the lowest bit, a word's number has the
// second bits of c and of a, the first bits of c and of a, and the first of b. A transposition of eight such
// registers along a then leaves two rows of the ring.
void RingFrame::place_bricks() {
  const auto height = [&](const Dims& at, double scale, double centre) {
    double sum = 0;
    for (std::size_t axis = 0; axis < 3; ++axis) sum += ((at[axis] * scale) - centre) * rise[axis];
    return static_cast<std::int16_t>(sum + std::copysign(0.5, sum));
  };
  for (std::uint32_t brick = 0; brick < kBricks; ++brick) {
    const Dims at{static_cast<std::uint32_t>(brick_x(brick)), static_cast<std::uint32_t>(brick_y(brick)),
                  static_cast<std::uint32_t>(brick_z(brick))};
    heights[brick] = static_cast<std::uint16_t>(height(at, kBrickSide, 14)) * 0x10001U;
    homes[brick] =
        (at[a] * kLineBytes) + (at[b] * kBrickSide * kRingRowBytes) + (steep ? at[c] % 2 * kRingSetBytes : 0);
  }
  // Bricks come in rising order, so a place in the ring ends with its highest voxel below the ceiling.
  const auto ceiling = static_cast<std::int16_t>((steep ? 3.5 : 2) * kHeightsAVoxel);
  for (std::uint32_t turn = 0; turn < turns.size(); ++turn) {
    for (std::uint32_t word = 0; word < kLineBytes; ++word) {
      Dims at{};
      at[a] = (word & 2) + (word / 8 % 2);
      at[b] = word / 16;
      at[c] = ((word % 2 * 2) + (word / 4 % 2) + (steep ? 0 : turn)) % kBrickSide;
      const std::size_t byte = at[0] + (kBrickSide * (at[1] + (kBrickSide * at[2])));
      turns[turn].bytes[word] = byte | ((byte + kLineBytes) << 8);
      turns[turn].ceilings[word] = static_cast<std::int16_t>(ceiling - height(at, 1, 1.5));
    }
  }
}

void RingFrame::widen(std::int32_t wanted) {
  if (wanted <= columns) return;
  columns = wanted + (wanted / 2);
  const std::int32_t count = columns + kLanes;
  shifts.reserve(count);
  if (variant & 0x200000) {
    const std::int64_t whole = floor_of(-u[b], v[b]);
    const std::int64_t under = std::abs(v[b]);
    const std::int64_t part = std::abs(-u[b] - (whole * v[b]));
    for (std::int64_t i = 0, shift = 0, rest = 0; i < count; ++i) {
      shifts[i] = static_cast<std::int16_t>(shift);
      const bool carries = (rest += part) >= under;
      rest -= carries ? under : 0;
      shift += whole + (carries ? 1 : 0);
    }
    for (std::size_t axis = 0; axis < 3; ++axis) {
      std::uint32_t* const plain = offsets[axis].reserve(count);
      std::uint32_t* const raised = raised_offsets[axis].reserve(count);
      const auto across = static_cast<std::uint32_t>(u[axis]);
      const auto down = static_cast<std::uint32_t>(v[axis]);
      const std::int16_t* const moved = shifts.data();
      for (std::int32_t i = 0; i < count; ++i) {
        plain[i] = (i * across) + (moved[i] * down);
        raised[i] = plain[i] << kRaise;
      }
    }
    const auto down = static_cast<std::int32_t>(u[b] == 0 ? 0 : v[b]);
    b_offsets = {std::min(0, 1 - down), std::max(1, -down)};
    return;
  }
  for (std::int32_t i = 0; i < count; ++i) shifts[i] = static_cast<std::int16_t>(floor_of(-i * u[b], v[b]));
  for (std::size_t axis = 0; axis < 3; ++axis) {
    std::uint32_t* const plain = offsets[axis].reserve(count);
    std::uint32_t* const raised = raised_offsets[axis].reserve(count);
    for (std::int32_t i = 0; i < count; ++i) {
      plain[i] = static_cast<std::uint32_t>((i * u[axis]) + (shifts[i] * v[axis]));
      raised[i] = plain[i] << kRaise;
    }
  }
  const auto down = static_cast<std::int32_t>(u[b] == 0 ? 0 : v[b]);
  b_offsets = {std::min(0, 1 - down), std::max(1, -down)};
}

}  // namespace microtome::geometry
