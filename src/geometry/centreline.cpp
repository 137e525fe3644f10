#include "geometry/centreline.h"

#include <numbers>

#include "base/result.h"
#include "geometry/plane.h"

namespace microtome::geometry {
namespace {

constexpr std::size_t kMaxPoints = 2048;
constexpr std::size_t kMostChords = 32;  // From one point to the next.
constexpr double kHair = 1e-4;  // Of a pixel. A path that misses a whole number of them by less has it.
constexpr double kLeastOnward = 1e-12;

// These take the place of `length` and `unit`, whose std::hypot differs between libraries.
double norm(const Vec3& a) { return std::sqrt(dot(a, a)); }
Vec3 normalised(const Vec3& a) { return a * (1 / norm(a)); }

// To the nearest multiple of 2^-24, ties to even, below 2^27. On plain x86-64 std::rint is a call.
double snapped(double x) { return (x + 0x1.8p28) - 0x1.8p28; }

// The points in millimetres, less any that repeats the one before.
Result<std::vector<Vec3>> distinct_points(const Lattice& lattice, std::span<const Vec3> points) {
  MT_TRY(check_point_count(points.size()));
  std::vector<Vec3> distinct;
  distinct.reserve(points.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    const auto& [x, y, z] = points[index];
    if (!std::isfinite(x + y + z)) return fail(Code::invalid, "the path's point {} is not finite", index + 1);
    if (std::max({std::abs(x), std::abs(y), std::abs(z)}) > kOne)
      return fail(Code::invalid, "the path's point {} is beyond the limit of {} voxels", index + 1, kOne);
    const Vec3 point = lattice.step_mm({snapped(x), snapped(y), snapped(z)});
    if (distinct.empty() || point != distinct.back()) distinct.push_back(point);
  }
  if (distinct.size() < 2) return fail(Code::invalid, "the path is too short: it needs two different points");
  return distinct;
}

// The line's direction at each point: half way between the straight ways in and out. At an end it mirrors the
// neighbour's, so that points on a circle give nearly that circle.
Result<std::vector<Vec3>> tangents_at(std::span<const Vec3> points) {
  const auto way = [&](std::size_t from) { return normalised(points[from + 1] - points[from]); };
  Vec3 before = way(0);
  std::vector<Vec3> tangents(points.size(), before);
  for (std::size_t index = 1; index + 1 < points.size(); ++index) {
    const Vec3 out = way(index);
    const Vec3 onward = std::exchange(before, out) + out;
    if (dot(onward, onward) < kLeastOnward)
      return fail(Code::invalid, "the path turns straight back on itself, so it has no direction there");
    tangents[index] = normalised(onward);
  }
  if (points.size() == 2) return tangents;
  const auto mirrored = [](const Vec3& tangent, const Vec3& in) {
    return in * (2 * dot(tangent, in)) - tangent;
  };
  tangents.front() = mirrored(tangents[1], way(0));
  tangents.back() = mirrored(tangents[points.size() - 2], way(points.size() - 2));
  return tangents;
}

Vec3 first_across(const Vec3& tangent, Turn turn) {
  const Vec3 axis = main_axis(tangent) == 0 ? Vec3{0, 1, 0} : Vec3{1, 0, 0};
  const Vec3 across = normalised(axis - tangent * dot(axis, tangent));
  return across * turn.cosine + cross(tangent, across) * turn.sine;
}

}  // namespace

Result<> check_point_count(std::size_t count) {
  if (count <= kMaxPoints) return {};
  return fail(Code::invalid, "the path is too long: it has {} points, and the limit is {}", count,
              kMaxPoints);
}

Turn Turn::of(double degrees) {
  const double radians = std::fmod(degrees, 360) * (std::numbers::pi / 180);
  return {snapped(std::cos(radians)), snapped(std::sin(radians))};
}

// A cubic Hermite curve joins each point to the next. `across` follows the least rotation between tangents.
Result<Centreline> Centreline::trace(const Lattice& lattice, std::span<const Vec3> points, Turn turn) {
  const std::vector<Vec3> knots = MT_TRY(distinct_points(lattice, points));
  const std::vector<Vec3> tangents = MT_TRY(tangents_at(knots));
  const std::size_t spans = knots.size() - 1;
  const std::size_t chords = std::clamp<std::size_t>(kChordsInAll / spans, 1, kMostChords);
  Centreline line;
  line.stations_.reserve((spans * chords) + 3);
  Vec3 tangent = tangents.front();
  Station last{knots.front(), first_across(tangent, turn), 0};
  line.stations_ = {{last.point - tangent, last.across, -1}, last};
  for (std::size_t span = 0; span < spans; ++span) {
    const Vec3 gap = knots[span + 1] - knots[span];
    const Vec3 a = tangents[span] * norm(gap);
    const Vec3 c = a + tangents[span + 1] * norm(gap) - gap * 2;
    const Vec3 b = gap - a - c;
    for (std::size_t chord = 1; chord <= chords; ++chord) {
      const double t = static_cast<double>(chord) / static_cast<double>(chords);
      const Vec3 point = knots[span] + (a + (b + c * t) * t) * t;
      const Vec3 next = normalised(a + (b * 2 + c * (3 * t)) * t);
      last = {point, last.across - (tangent + next) * (dot(last.across, next) / (1 + dot(tangent, next))),
              last.distance + norm(point - last.point)};
      line.stations_.push_back(last);
      tangent = next;
    }
  }
  line.stations_.push_back({last.point + tangent, last.across, last.distance + 1});
  return line;
}

double pixel_size(const Volume& volume, const Curve& curve) {
  if (curve.pixel != 0) return curve.pixel;
  const auto [x, y, z] = Lattice::of(volume).steps;
  return std::min({norm(x), norm(y), norm(z)});
}

Result<> settle_curve(const Volume& volume, SliceRequest& request) {
  if (!request.curve) return {};
  Curve& curve = *request.curve;
  if (request.slab != SlabMode::none || request.thickness != 0)
    return fail(Code::invalid, "a curved reformat cannot be a slab");
  if (!std::isfinite(curve.pixel) || curve.pixel < 0)
    return fail(Code::invalid, "the pixel size must be a positive number");
  if (!std::isfinite(curve.angle + curve.start + curve.offset))
    return fail(Code::invalid, "a reformat's angle, start and offset must be finite");
  curve.pixel = pixel_size(volume, curve);
  if (request.height != 0) return {};
  const double length = MT_TRY(Centreline::trace(Lattice::of(volume), curve.path, {})).length();
  const double rows = std::floor(((length - curve.start) / curve.pixel) + kHair) + 1;
  if (!(rows >= 2)) {
    return fail(Code::invalid,
                "the path is too short: its length of {:.6g} leaves less than a pixel of {:.6g} after the "
                "start at {:.6g}",
                length, curve.pixel, curve.start);
  }
  if (rows > kMaxImageSide) {
    return fail(
        Code::invalid,
        "the path is too long: its length of {:.6g} takes {:.6g} pixels of {:.6g}, and the limit is {}",
        length, rows, curve.pixel, kMaxImageSide);
  }
  request.height = static_cast<std::uint32_t>(rows);
  return {};
}

}  // namespace microtome::geometry
