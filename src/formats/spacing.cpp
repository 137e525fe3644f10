#include "formats/spacing.h"

namespace microtome::formats {

Result<> require_spacing(const Opening& opening, std::string_view cause) {
  if (opening.options.spacing_mm) return {};
  return refuse(opening.path, "{}; for the voxel's size in millimetres, give --spacing X,Y,Z", cause);
}

Result<> check_size(const Opening& opening, const Volume& volume, bool unit_stated) {
  constexpr double kLongestScanMm = 2500;
  constexpr double kWidestScanMm = 1200;
  constexpr double kCoarseVoxelMm = 10;
  if (!volume.spacing_mm) return {};
  const auto [x, y, z] = *volume.spacing_mm;
  Vec3 sides{x * volume.dims[0], y * volume.dims[1], z * volume.dims[2]};
  std::ranges::sort(sides);
  const double longest = sides[2];
  const bool large = longest > kLongestScanMm || sides[1] > kWidestScanMm;
  const bool coarse = std::min({x, y, z}) >= kCoarseVoxelMm;
  if (unit_stated ? !(large && coarse) : !(large || coarse)) return {};
  return require_spacing(
      opening,
      fmt::format("{}, and voxels of {:g} x {:g} x {:g} mm would make it {:.3g} m long, so they may "
                  "be in microns",
                  unit_stated ? "its unit of length may be its writer's default" : "names no unit of length",
                  x, y, z, longest / 1000));
}

void doubt_unit_if_unplaced(const Lattice& stated, Volume& volume) {
  if (volume.spacing_mm && is_upright(stated) && stated.origin == Vec3{})
    volume.doubts.emplace_back(kUnitWasAssumed);
}

Result<> apply_spacing(const Vec3& spacing_mm, Volume& volume) {
  if (!Lattice{}.scaled(spacing_mm).usable() || std::ranges::min(spacing_mm) <= 0)
    return fail(Code::invalid, "--spacing must be three positive numbers of millimetres");
  if (const std::optional<Vec3> stated = volume.spacing_mm) {
    constexpr double kRounding = 1e-5;
    Lattice lattice = Lattice::of(volume);
    Vec3 factors{};
    for (std::size_t i = 0; i < 3; ++i) {
      factors[i] = spacing_mm[i] / (*stated)[i];
      lattice.steps[i] = unit(lattice.steps[i]) * spacing_mm[i];
    }
    const auto [least, most] = std::ranges::minmax(factors);
    if (most > 1 + kRounding || least < 1 - kRounding) {
      // One factor for all three axes is a change of unit, which applies to the origin too.
      if (most < least * (1 + kRounding)) lattice.origin = lattice.origin * least;
      volume.space.reset();
      volume.doubts.emplace_back("--spacing replaced the spacing that the file states");
    }
    if (!lattice.usable()) return fail(Code::invalid, "--spacing is out of range for this file's geometry");
    if (volume.affine) volume.affine = lattice.affine();
    if (volume.origin_mm) volume.origin_mm = lattice.origin;
  }
  volume.spacing_mm = spacing_mm;
  return {};
}

}  // namespace microtome::formats
