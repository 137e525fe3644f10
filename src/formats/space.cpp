#include "formats/space.h"

#include "formats/text.h"

namespace microtome::formats {

double farthest_apart(const Lattice& a, const Lattice& b, const Dims& dims) {
  double worst = 0;
  for (std::uint32_t i = 0; i < 8; ++i) {
    const Vec3 corner = to_vec({(i & 1) * dims[0], (i >> 1 & 1) * dims[1], (i >> 2) * dims[2]});
    worst = std::max(worst, length(a.point_mm(corner) - b.point_mm(corner)));
  }
  return worst;
}

bool places_alike(const Lattice& stated, const Lattice& other, const Dims& dims) {
  return other.usable() && farthest_apart(stated, other, dims) <= 0.25 * std::ranges::min(stated.spacing());
}

void set_lattice(Volume& volume, const Lattice& lattice) {
  if (!lattice.usable()) {
    volume.doubts.emplace_back("the stated orientation is flat or not finite, and was ignored");
    return;
  }
  volume.affine = lattice.affine();
  volume.spacing_mm = lattice.spacing();
  volume.origin_mm.reset();
}

void set_spacing(Volume& volume, const Vec3& spacing_mm) {
  if (!Lattice{}.scaled(spacing_mm).usable()) {
    volume.doubts.emplace_back("the stated spacing is zero or not finite, and was ignored");
    return;
  }
  volume.spacing_mm = Lattice{}.scaled(spacing_mm).spacing();
}

void set_unoriented(Volume& volume, const Lattice& lattice) {
  set_spacing(volume, lattice.spacing());
  if (!volume.spacing_mm) return;
  if (!is_upright(lattice)) {
    volume.doubts.emplace_back(
        "the axes are turned or mirrored in a space that is not the patient's; "
        "only their spacing was kept");
  } else if (finite(lattice.origin) && lattice.origin != Vec3{}) {
    volume.origin_mm = lattice.origin;
  }
}

std::optional<double> millimetres_in(std::string_view unit_name) {
  struct Unit {
    std::string_view spellings;
    double mm;
  };
  static constexpr std::array<Unit, 8> kUnits{{
      {"m meter metre", 1000},
      {"cm centimeter centimetre", 10},
      {"mm millimeter millimetre", 1},
      {"um \u00B5m \u03BCm \xB5m \\u00b5m \\u03bcm micron micrometer micrometre", 1e-3},
      {"nm nanometer nanometre", 1e-6},
      {"angstrom \u00C5 \u212B \\u00c5 \\u212b", 1e-7},
      {"pm picometer picometre", 1e-9},
      {"in inch inche", 25.4},
  }};
  const std::string name = lower(trim(unit_name));
  for (const Unit& known : kUnits) {
    for (const std::string_view spelling : split(known.spellings, " ")) {
      if (name == spelling || (spelling.size() > 2 && name == std::string(spelling) + "s")) return known.mm;
    }
  }
  return std::nullopt;
}

}  // namespace microtome::formats
