#include <algorithm>

#include "base/json.h"
#include "geometry/lattice.h"
#include "render/view.h"

namespace microtome::render {
namespace {

constexpr Vec3 kSkin{0.87, 0.65, 0.53};
constexpr Vec3 kFlesh{0.75, 0.22, 0.18};
constexpr Vec3 kSoftBone{0.78, 0.62, 0.46};
constexpr Vec3 kBone{0.86, 0.82, 0.72};

// A point of a preset stands at some Hounsfield units, or at a share of the display window.
struct Stop {
  double hounsfield;
  double share;
  double opacity;
  Vec3 colour;
};

// A surface has one colour, and is opaque by the middle of its edge. Otherwise a pixel depends on where the
// edge lies between two samples, which draws rings.
std::vector<Stop> stops_of(std::string_view name) {
  if (name == "bone") return {{150, 0.55, 0, kBone}, {320, 0.7, 1, kBone}, {900, 1, 1, kBone}};
  if (name == "skin") return {{-600, 0.12, 0, kSkin}, {-450, 0.25, 1, kSkin}, {200, 0.6, 1, kSkin}};
  // A window leaves out the brightest voxels, and nearly every ray meets one of those.
  if (name == "maximum") return {{-200, 0, 0, {}}, {2200, 2, 1, {1, 1, 1}}};
  if (name != "translucent") return {};
  return {{-600, 0.1, 0, kSkin},    {-350, 0.2, 0.03, kSkin}, {-120, 0.3, 0.004, kSkin},
          {40, 0.5, 0.008, kFlesh}, {180, 0.7, 0.02, kFlesh}, {400, 0.85, 0.06, kSoftBone},
          {1200, 1, 0.25, kBone}};
}

// A share beyond 1 stops at the greatest value that a voxel of 8 or 16 bits can have.
double in_window(const Volume& volume, const DisplayWindow& window, double share) {
  const auto at = [&](double part) { return window.centre + ((part - 0.5) * window.width); };
  if (voxel_bytes(volume.type) > 2) return at(share);
  const double least = volume.type == VoxelType::int16 ? INT16_MIN : 0;
  const double most = least + (volume.type == VoxelType::uint8 ? UINT8_MAX : UINT16_MAX);
  const double greatest = std::max(least * volume.slope, most * volume.slope) + volume.intercept;
  return std::min(at(share), std::max(at(1), greatest));
}

}  // namespace

Result<Look> preset(std::string_view name, const Volume& volume, Look own) {
  const std::vector<Stop> stops = stops_of(name);
  if (stops.empty())
    return fail(Code::invalid, "there is no preset {}: use bone, skin, translucent or maximum", dump(name));
  const bool is_ct = volume.unit == "HU";
  own.maximum |= name == "maximum";
  if (own.curve.empty()) {
    if (!is_ct && !volume.window)
      return fail(Code::invalid,
                  "a preset needs Hounsfield units or a display window, and the scan has neither");
    for (const Stop& stop : stops) {
      const double value = is_ct ? stop.hounsfield : in_window(volume, *volume.window, stop.share);
      own.curve.push_back({value, stop.opacity, stop.colour});
    }
  }
  // Other scans than a CT may be of any size. A surface is a voxel deep, and a haze is a share of the whole.
  const Vec3 spacing = geometry::Lattice::of(volume).spacing();
  const auto side = [&](std::size_t axis) { return spacing[axis] * volume.dims[axis]; };
  const double depth =
      name == "translucent" ? std::max({side(0), side(1), side(2)}) / 256 : std::ranges::min(spacing);
  own.depth = own.depth.value_or(is_ct && volume.spacing_mm ? 1 : depth);
  return own;
}

}  // namespace microtome::render
