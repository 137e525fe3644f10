#include "geometry/affine_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "geometry/lattice.h"

namespace microtome::geometry {

Result<> check_affine(const Affine& affine, const std::optional<std::string>& space) {
  if (!Lattice::of(affine).usable() || affine[3] != std::array<double, 4>{0, 0, 0, 1})
    return fail(Code::invalid,
                "an affine must be finite, span three dimensions, and end in the row 0, 0, 0, 1");
  if (space && std::ranges::count(kSpaces, *space) == 0)
    return fail(Code::invalid, "the space must be one of {}", fmt::join(kSpaces, ", "));
  return {};
}

}  // namespace microtome::geometry
