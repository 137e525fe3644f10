#include "microtome/scan.h"

#include <cmath>

#include "base/frame_info.h"
#include "base/json.h"
#include "base/printable.h"

namespace microtome {
namespace {
constexpr std::size_t kMaxNameBytes = 200;
}  // namespace

Result<VoxelType> parse_type(std::string_view name) {
  for (std::uint8_t type = 0; type <= std::to_underlying(VoxelType::uint64); ++type) {
    if (name == type_name(VoxelType{type})) return VoxelType{type};
  }
  return fail(Code::invalid,
              "unknown voxel type {}: use uint8, int16, uint16, uint32, uint64, float32 or rgb8", dump(name));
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

Result<Volume> picked_volume(const Volume& volume, const FramePick& pick) {
  MT_TRY(check_frame(pick.in_scan(), volume.time_points, volume.channels));
  Volume picked = volume;
  if (pick.time) {
    picked.time_points = 1;
    picked.times.clear();
    picked.time_step.reset();
    picked.time_unit.reset();
  }
  if (pick.channel) {
    picked.window = channel_window(volume, *pick.channel);
    picked.channels = 1;
    picked.channel_info.clear();
  }
  return picked;
}

std::string describe_size(const Volume& volume) {
  std::string text = fmt::format("{} x {} x {}", volume.dims[0], volume.dims[1], volume.dims[2]);
  if (volume.time_points > 1) text += fmt::format(" x {}t", volume.time_points);
  if (volume.channels > 1) text += fmt::format(" x {}c", volume.channels);
  return text;
}

Result<> check_frame_info(const Volume& volume) {
  const auto finite = [](double number) { return std::isfinite(number); };
  if (!volume.times.empty() &&
      (volume.times.size() != volume.time_points || volume.time_points > kMaxListedTimes))
    return fail(Code::invalid, "there must be one time for each time point, and at most {}", kMaxListedTimes);
  if (!std::ranges::all_of(volume.times, finite) || !finite(volume.time_step.value_or(0)))
    return fail(Code::invalid, "times must be finite");
  if (volume.time_unit && volume.time_unit != "s" && volume.time_unit != "%")
    return fail(Code::invalid, "the unit of times must be s or %");
  if (!volume.channel_info.empty() && volume.channel_info.size() != volume.channels)
    return fail(Code::invalid, "{} channels are described, and the scan has {}", volume.channel_info.size(),
                volume.channels);
  for (const auto& [name, colour, window] : volume.channel_info) {
    if (name.size() > kMaxChannelNameBytes || !is_plain_text(name))
      return fail(Code::invalid, "a channel's name must be at most {} bytes of text", kMaxChannelNameBytes);
    if (!colour.empty() && !is_colour(colour))
      return fail(Code::invalid, "a channel's colour must be like #00ff00, not {}", dump(colour));
    if (window && !(finite(window->centre) && finite(window->width)))
      return fail(Code::invalid, "a channel's window must be finite");
  }
  return {};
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
