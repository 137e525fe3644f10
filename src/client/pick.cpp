// A click on a 3-D view. The pieces have no depths, so a thin slice along the pixel's ray gives its values.
#include <future>

#include "client/render.h"
#include "geometry/lattice.h"
#include "geometry/plane.h"
#include "render/scene.h"
#include "render/view.h"

namespace microtome::client {
namespace {

using namespace geometry;

constexpr double kMostAcross = 16;    // Voxels in the side of a maximum's pixel.
constexpr double kLeastShown = 0.02;  // Of opacity.

// The slice's rows run along the ray, through the clip box. If the ray misses that, it lies outside the scan.
// A pixel of a maximum shows the brightest of all the voxels behind it, so its slice is a slab of them.
SliceRequest slice_along(const ScanInfo& scan, const ResolvedView& resolved, double column, double row) {
  const render::View& view = resolved.view;
  const render::Sight sight = render::sight_of(scan.volume, view);
  const Vec3 through = sight.origin + (sight.u * column) + (sight.v * row);
  const Vec3 ahead = unit(sight.ahead);
  const Box clip = view.clip.value_or(Box{.size = scan.volume.dims});
  double enter = -std::numeric_limits<double>::max();
  double leave = -enter;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double low = clip.start[axis] - through[axis];
    const double high = low + clip.size[axis] - 1;
    if (ahead[axis] == 0) {
      if (low > 0.5 || high < -0.5) leave = -std::numeric_limits<double>::infinity();
      continue;
    }
    const auto [first, last] = std::ranges::minmax({low / ahead[axis], high / ahead[axis]});
    std::tie(enter, leave) = std::pair(std::max(enter, first), std::min(leave, last));
  }
  if (enter > leave) return {.origin = {-2, -2, -2}, .width = 1, .height = 1};
  const bool maximum = view.look.maximum;
  const std::uint32_t level = maximum ? 0 : resolved.request.level;
  const double step = std::max(std::ranges::min(level_factors(scan.volume, level)) / 2,
                               (leave - enter) / (kMaxImageSide - 1));
  SliceRequest request{
      .origin = through + (ahead * enter),
      .u = ahead * step,
      .v = sight.v,
      .width = std::min(static_cast<std::uint32_t>((leave - enter) / step) + 1, kMaxImageSide),
      .height = 1,
      .interp = maximum ? Interp::nearest : Interp::linear,
      .level = static_cast<std::int32_t>(level)};
  if (!maximum) return request;
  const double across = std::min(std::ceil(1.5 * std::max(length(sight.u), length(sight.v))), kMostAcross);
  request.height = request.samples = static_cast<std::uint32_t>(across);
  request.v = sight.v * (1.5 / across);
  request.w = sight.u * (1.5 / across);
  request.origin = request.origin - (request.v * ((across - 1) / 2));
  request.slab = SlabMode::max;
  return request;
}

double real_at(const Slice& slice, std::size_t index) {
  const Volume& volume = slice.scan->volume;
  ByteReader in(slice.pixels.subspan(index * voxel_bytes(volume.type)));
  const auto stored = [&]() -> double {
    if (volume.type == VoxelType::uint8) return in.get<std::uint8_t>();
    if (volume.type == VoxelType::int16) return in.get<std::int16_t>();
    if (volume.type == VoxelType::uint16) return in.get<std::uint16_t>();
    return volume.type == VoxelType::uint32 ? 1.0 * in.get<std::uint32_t>() : in.get<float>();
  };
  return (stored() * volume.slope) + volume.intercept;
}

// For a shaded view, it is where the ray has gathered half of all its opacity.
std::optional<Vec3> point_in(const Slice& slice, const render::Look& look) {
  const SliceRequest& request = slice.request;
  if (slice.stats.inside_pixels == 0) return std::nullopt;
  const auto point = [&](std::size_t index) {
    const std::size_t row = index / slice.width;
    return request.origin + (request.u * static_cast<double>(index % slice.width)) +
           (request.v * static_cast<double>(row));
  };
  const Vec3 last = to_vec(slice.scan->volume.dims) - Vec3{1, 1, 1};
  const auto is_inside = [&](const Vec3& at) {
    return std::ranges::min(at) > -1e-6 && std::ranges::min(last - at) > -1e-6;
  };
  const double depths = length(Lattice::of(slice.scan->volume).step_mm(request.u)) / look.depth.value_or(1);
  std::vector<double> scores;  // Values, or else the opacity so far.
  double clear = 1;
  for (std::size_t index = 0; index < std::size_t{slice.width} * slice.height; ++index) {
    double value = real_at(slice, index);
    if (std::isnan(value)) value = look.curve.front().value;
    const bool counts = is_inside(point(index));
    if (!look.maximum && counts) clear *= std::pow(1 - render::point_at(look, value).opacity, depths);
    scores.push_back(look.maximum ? (counts ? value : look.curve.front().value) : 1 - clear);
  }
  const auto most = std::ranges::max_element(scores);
  if (*most <= (look.maximum ? look.curve.front().value : kLeastShown)) return std::nullopt;
  return point((look.maximum ? most : std::ranges::lower_bound(scores, *most / 2)) - scores.begin());
}

}  // namespace

Result<Pick> pick_point(const RenderHost& host, const RenderOptions& options, double column, double row) {
  if (const render::View& view = options.view; std::isnan(column + row) || std::min(column, row) < -0.5 ||
                                               column > view.width - 0.5 || row > view.height - 0.5)
    return fail(Code::invalid, "the picked pixel is outside the picture");
  RenderOptions fine = options;
  fine.coarse = false;
  SliceOptions how = slice_options(options);
  how.place = [fine, column, row](const ScanInfo& scan) -> Result<SliceRequest> {
    const ResolvedView resolved = MT_TRY(ResolvedView::of(scan, fine));
    MT_TRY(render::Scene::make(resolved.shape, resolved.request));
    SliceRequest request = slice_along(scan, resolved, column, row);
    request.frame = fine.frame;
    return request;
  };
  const auto promise = std::make_shared<std::promise<Result<Slice>>>();
  auto cut = promise->get_future();
  host.run(slice_operation({}, nullptr), how,
           [promise](Result<Slice> slice) { promise->set_value(std::move(slice)); });
  const Slice slice = MT_TRY(cut.get());
  return Pick{slice.scan, point_in(slice, MT_TRY(ResolvedView::of(*slice.scan, fine)).view.look)};
}

}  // namespace microtome::client
