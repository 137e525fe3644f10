// The smooth line through a path's points, and the direction across it, as docs/slice-definition.md defines
// them. The order of the floating-point operations is part of that definition.
#pragma once

#include <span>
#include <vector>

#include "geometry/lattice.h"
#include "microtome/slice.h"

namespace microtome::geometry {

// A line is divided into this many chords, or fewer if it has few points, or one for each point.
inline constexpr std::size_t kChordsInAll = 512;

// Refuses a path of too many.
Result<> check_point_count(std::size_t count);

// An angle's cosine and sine. They are rounded, and sent as they are, since libraries differ in the last bit.
struct Turn {
  static Turn of(double degrees);

  double cosine = 1;
  double sine = 0;
};

// A place on the line. Its vectors are in millimetres from voxel (0, 0, 0).
struct Station {
  Vec3 point{};
  Vec3 across{};        // At right angles to the line. It does not twist about it.
  double distance = 0;  // Along the line, from the path's first point.
};

// The line is straight from each station to the next. Past the path's ends it goes straight on, so there is
// one more station beyond each.
class Centreline {
 public:
  // `points` are in voxels. Every argument may be untrusted. Fails as `invalid`, with the reason.
  static Result<Centreline> trace(const Lattice& lattice, std::span<const Vec3> points, Turn turn);

  [[nodiscard]] std::span<const Station> stations() const { return stations_; }
  [[nodiscard]] double length() const { return stations_[stations_.size() - 2].distance; }
  // Its `across` is a little short of a unit vector. Calls with rising distances share a `hint` that starts
  // as 0.
  [[nodiscard]] Station at(double distance, std::size_t& hint) const {
    while (hint + 2 < stations_.size() && stations_[hint + 1].distance <= distance) ++hint;
    const Station& from = stations_[hint];
    const Station& to = stations_[hint + 1];
    const double t = (distance - from.distance) / (to.distance - from.distance);
    return {from.point + (to.point - from.point) * t, from.across + (to.across - from.across) * t, distance};
  }

 private:
  std::vector<Station> stations_;
};

// The side of a reformat's pixels: its own, or else the scan's finest spacing.
double pixel_size(const Volume& volume, const Curve& curve);

// Gives a reformat's request its pixel size and its height, where it leaves them to the scan.
Result<> settle_curve(const Volume& volume, SliceRequest& request);

}  // namespace microtome::geometry
