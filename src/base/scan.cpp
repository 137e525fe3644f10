#include "microtome/scan.h"

#include <cmath>

#include "base/json.h"
#include "base/printable.h"

namespace microtome {
namespace {
constexpr std::size_t kMaxNameBytes = 200;
}  // namespace

Result<VoxelType> parse_type(std::string_view name) {
  for (std::uint8_t type = 0; type <= std::to_underlying(VoxelType::uint32); ++type) {
    if (name == type_name(VoxelType{type})) return VoxelType{type};
  }
  return fail(Code::invalid, "unknown voxel type {}: use uint8, int16, uint16, uint32, float32 or rgb8",
              dump(name));
}

Vec3 level_factors(const Volume& volume, std::uint32_t level) {
  Vec3 factors{1, 1, 1};
  for (std::uint32_t done = 0; done < level; ++done) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (done >= volume.halved_axes.size() || volume.halved_axes[done].contains("xyz"[axis]))
        factors[axis] *= 2;
    }
  }
  return factors;
}

Volume level_volume(const Volume& volume, std::uint32_t level) {
  Volume reduced = volume;
  if (level == 0) return reduced;
  const Vec3 factors = level_factors(volume, level);
  auto& axes = reduced.halved_axes;
  axes.erase(axes.begin(), std::ranges::next(axes.begin(), level, axes.end()));
  if (volume.spacing_mm && !volume.affine) reduced.origin_mm = volume.origin_mm.value_or(Vec3{});
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double factor = factors[axis];
    const double first_centre = (factor - 1) / 2;  // In full-resolution voxels.
    reduced.dims[axis] = static_cast<std::uint32_t>(std::ceil(volume.dims[axis] / factor));
    if (reduced.spacing_mm) {
      if (reduced.origin_mm) (*reduced.origin_mm)[axis] += first_centre * (*reduced.spacing_mm)[axis];
      (*reduced.spacing_mm)[axis] *= factor;
    }
    if (!reduced.affine) continue;
    for (auto& row : *reduced.affine) {
      row[3] += first_centre * row[axis];
      row[axis] *= factor;
    }
  }
  return reduced;
}

Result<> check_scan_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    return fail(Code::invalid, "a scan name must be 1 to {} bytes long", kMaxNameBytes);
  }
  if (!is_plain_text(name) || name.contains('/') || name.contains('\\') || name == "." || name == "..") {
    return fail(Code::invalid, "invalid scan name {}: use UTF-8 text with no slashes or control characters",
                dump(name));
  }
  return {};
}

Result<> check_new_name(std::string_view name) {
  MT_TRY(check_scan_name(name));
  const std::string shown = printable(name);
  if (shown == name) return {};
  return fail(Code::invalid, "invalid scan name \"{}\": it has a control character", shown);
}

}  // namespace microtome
