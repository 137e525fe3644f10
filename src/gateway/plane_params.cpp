#include "gateway/plane_params.h"

#include "geometry/plane.h"

namespace microtome::gateway {

PlaneSpec read_plane(Params& params) {
  PlaneSpec plane{.origin = params.numbers<double, 3>("origin"),
                  .u = params.numbers<double, 3>("u"),
                  .v = params.numbers<double, 3>("v"),
                  .centre = params.numbers<double, 3>("centre"),
                  .normal = params.numbers<double, 3>("normal"),
                  .view = params.text("view"),
                  .position = params.number<double>("position"),
                  .mm = params.choice<bool>("mm", {"false", "true"}).value_or(false),
                  .size = params.numbers<std::uint32_t, 2>("viewport"),
                  .pixel = params.number<double>("pixel"),
                  .width = params.number<double>("width"),
                  .angle = params.number<double>("angle"),
                  .start = params.number<double>("start"),
                  .offset = params.number<double>("offset"),
                  .interp = params.text("interp").value_or("auto"),
                  .fill = params.number<double>("fill", /*finite=*/false),
                  .level = params.strip("level", "auto")
                               ? kAutoLevel
                               : std::optional<std::int32_t>(params.number<std::uint8_t>("level")),
                  .in_level = params.number<std::uint8_t>("in_level").value_or(0),
                  .slab = params.text("slab"),
                  .samples = params.number<std::uint32_t>("samples"),
                  .w = params.numbers<double, 3>("w"),
                  .thickness = params.number<double>("thickness", /*finite=*/false),
                  .thickness_voxels = params.number<double>("thickness_voxels", /*finite=*/false),
                  .time = params.number<std::uint32_t>("time").value_or(0),
                  .channel = params.number<std::uint32_t>("channel").value_or(0)};
  if (const auto text = params.text("path")) {
    const auto path = parse_path(*text);
    if (!path) params.reject(path.error().message);
    plane.path = path.value_or(std::vector<Vec3>());
  }
  if (plane.path && !plane.width == !plane.size) params.reject("a path needs either a width or a viewport");
  if (plane.origin && !plane.size) params.reject("origin, u, v and viewport go together");
  if (const auto checked = plane.check(); !checked) params.reject(checked.error().message);
  return plane;
}

std::optional<Box> read_box(Params& params) {
  const auto start = params.numbers<std::uint32_t, 3>("start");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  if (start && !size) params.reject("start needs a size");
  return size ? std::optional(Box{start.value_or(Dims{}), *size}) : std::nullopt;
}

std::size_t most_bytes(const SliceRequest& request) {
  const std::size_t pixels = std::size_t{request.width} * request.height;
  return pixels > geometry::kMaxSlicePixels ? 0 : pixels * voxel_bytes(VoxelType::float32);
}

}  // namespace microtome::gateway
