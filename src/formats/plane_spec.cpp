#include "microtome/plane.h"

#include <cfloat>
#include <charconv>
#include <ranges>

#include "base/json.h"
#include "formats/levels.h"
#include "formats/plane.h"
#include "formats/space.h"

namespace microtome {
namespace {

using namespace formats;

Result<Interp> interp_named(const std::string& name) {
  if (name == "auto") return Interp::automatic;
  if (name == "linear") return Interp::linear;
  if (name == "nearest") return Interp::nearest;
  return fail(Code::invalid, "interp must be auto, linear or nearest, not {}", dump(name));
}

Result<SlabMode> slab_named(const std::optional<std::string>& name) {
  if (!name) return SlabMode::none;
  if (name == "max") return SlabMode::max;
  if (name == "min") return SlabMode::min;
  if (name == "mean") return SlabMode::mean;
  return fail(Code::invalid, "slab must be max, min or mean, not {}", dump(*name));
}

// The stored value that shows darkest. In a CT, 0 is as bright as water.
double darkest(const Volume& volume) {
  const bool highest = volume.inverted != (volume.slope < 0);
  switch (volume.type) {
    case VoxelType::uint8:
      return highest ? UINT8_MAX : 0;
    case VoxelType::int16:
      return highest ? INT16_MAX : INT16_MIN;
    case VoxelType::uint16:
      return highest ? UINT16_MAX : 0;
    case VoxelType::uint32:
      return highest ? UINT32_MAX : 0;
    case VoxelType::float32:
      return highest ? FLT_MAX : -FLT_MAX;
    default:
      return 0;
  }
}

Result<SliceRequest> plane_of(const PlaneSpec& spec, const Volume& volume) {
  const auto [width, height] = spec.size.value_or(std::array<std::uint32_t, 2>{});
  if (spec.path) {
    Curve curve{*spec.path, spec.pixel.value_or(0), spec.angle.value_or(0), spec.start.value_or(0),
                spec.offset.value_or(0)};
    if (spec.mm) curve.path = MT_TRY(path_from_patient(volume, curve.path));
    if (spec.width) return reformat_of_width(volume, std::move(curve), *spec.width);
    return SliceRequest{.width = width, .height = height, .curve = std::move(curve)};
  }
  if (spec.origin && spec.u && spec.v) {
    const SliceRequest plane{*spec.origin, *spec.u, *spec.v, width, height};
    return spec.mm ? plane_from_patient(volume, plane) : plane;
  }
  const Framing framing{width, height, spec.pixel.value_or(0)};
  if (spec.view || (!spec.normal && volume.affine)) {
    const View view = MT_TRY(parse_view(spec.view.value_or("axial")));
    if (!spec.centre) return plane_from_view(volume, view, spec.position, framing);
    return view_through(volume, view, spec.mm ? *spec.centre : Lattice::of(volume).point_mm(*spec.centre),
                        framing);
  }
  return plane_from_normal(volume, spec.mm ? Space::patient : Space::voxels, spec.centre,
                           spec.normal.value_or(Vec3{0, 0, 1}), framing);
}

std::vector<std::string_view> words_of(std::string_view text) {
  constexpr std::string_view kSeparators = ",;[]\"' \t\r\n";
  std::vector<std::string_view> words;
  for (std::size_t at = 0; (at = text.find_first_not_of(kSeparators, at)) != std::string_view::npos;
       at += words.back().size()) {
    words.push_back(text.substr(at, text.find_first_of(kSeparators, at) - at));
  }
  return words;
}

// Brackets, or else lines, or else semicolons may set the points apart. Each group must then have three
// numbers, since a table of two or four columns would be read as other points. One number to a group is a
// flat list.
Result<> check_groups(std::string_view text) {
  for (const char end : {']', '\n', ';'}) {
    std::vector<std::size_t> counts;
    for (const auto group : std::views::split(text, end)) {
      if (const std::size_t count = words_of(std::string_view(group)).size()) counts.push_back(count);
    }
    if (counts.size() < 2 || std::ranges::max(counts) == 1) continue;
    const auto wrong = std::ranges::find_if(counts, [](std::size_t count) { return count != 3; });
    if (wrong == counts.end()) break;
    return fail(Code::invalid, "the path's point {} needs x, y and z, not {} numbers",
                wrong - counts.begin() + 1, *wrong);
  }
  return {};
}

}  // namespace

Result<> PlaneSpec::check() const {
  const bool vectors = origin || u || v;
  const std::optional<double> depth = thickness ? thickness : thickness_voxels;
  const std::initializer_list<std::pair<bool, const char*>> faults{
      {(vectors && (normal || view)) || (normal && view),
       "give a plane in one way: origin, u and v; or normal; or view"},
      {path && (vectors || normal || view), "a path does not go with origin, u, v, normal or view"},
      {path && width.has_value() == size.has_value(), "a path needs either a width or a size"},
      {!path && (width || angle || start || offset), "width, angle, start and offset need a path"},
      {width && !(*width > 0), "width must be above 0"},
      {path && in_level > 0, "a path is in full-resolution voxels: cut it from the scan itself, with level"},
      {path && slab, "a curved reformat cannot be a slab"},
      {vectors && !(origin && u && v && size), "origin, u, v and size go together"},
      {vectors && pixel, "pixel does not go with u and v, which set the pixel's size"},
      {in_level > 0 && level.value_or(0) != 0 && level != in_level,
       "level does not go with another in_level"},
      {centre && (vectors || path || position),
       "centre goes with a normal or a view, and not with a position"},
      {position && !view, "position needs a view"},
      {size && ((*size)[0] == 0 || (*size)[1] == 0), "a slice's width and height must be at least 1"},
      {pixel && !(*pixel > 0), "pixel must be above 0"},
      {thickness && thickness_voxels, "give a thickness in millimetres or in voxels, not both"},
      {depth && !(*depth > 0), "a slab's thickness must be a positive number"},
      {!slab && (samples || w || depth), "samples, w and thickness need a slab: max, min or mean"},
      {slab && (depth ? samples || w : samples.has_value() != w.has_value()),
       "a slab takes either samples and w, or a thickness"},
  };
  for (const auto& [found, message] : faults) {
    if (found) return fail(Code::invalid, "{}", message);
  }
  (void)MT_TRY(interp_named(interp));
  (void)MT_TRY(slab_named(slab));
  if (view) (void)MT_TRY(parse_view(*view));
  return {};
}

Result<PlaneSpec> PlaneSpec::on_grid_of(const Volume& other, const Volume& volume) const {
  if (coordinates_of(other) != coordinates_of(volume) || coordinates_of(other) == "voxels") {
    return fail(Code::invalid,
                "to share a grid, two scans must both have an affine, or both have only a spacing");
  }
  if (path || thickness_voxels)
    return fail(Code::invalid, "a grid that two scans share is a plane, and its thickness is in millimetres");
  const SliceRequest cut = MT_TRY(resolve(other));
  const Lattice lattice = Lattice::of(other);
  PlaneSpec shared = *this;
  shared.centre = shared.normal = std::nullopt;
  shared.position = shared.pixel = std::nullopt;
  shared.view.reset();
  shared.mm = true;
  shared.origin = lattice.point_mm(cut.origin);
  shared.u = lattice.step_mm(cut.u);
  shared.v = lattice.step_mm(cut.v);
  shared.size = {cut.width, cut.height};
  if (w) shared.w = lattice.step_mm(cut.w);
  return shared;
}

Result<SliceRequest> PlaneSpec::resolve(const Volume& volume) const {
  MT_TRY(check());
  SliceRequest request = MT_TRY(plane_of(*this, volume));
  request.interp = MT_TRY(interp_named(interp));
  request.frame = {time, channel};
  request.fill = fill.value_or(for_display ? darkest(volume) : 0);
  const bool whole = slab && !samples && !thickness && !thickness_voxels;
  request.level = level.value_or(whole ? kFinestLevel : 0);
  request.slab = MT_TRY(slab_named(slab));
  request.thickness = thickness.value_or(thickness_voxels.value_or(whole ? INFINITY : 0));
  if (thickness_voxels) request.thickness_unit = LengthUnit::voxels;
  request.samples = samples.value_or(1);
  request.w = w.value_or(Vec3{});
  if (w && mm) request.w = MT_TRY(plane_from_patient(volume, request)).w;
  return request;
}

Result<SliceRequest> PlaneSpec::resolve_in(const ScanInfo& scan) const {
  if (in_level >= scan.levels) return fail(Code::invalid, "the scan has levels 0 to {}", scan.levels - 1);
  return from_level(MT_TRY(resolve(level_volume(scan, in_level))), scan, in_level);
}

Result<std::vector<Vec3>> parse_path(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<Vec3> path;
  std::size_t count = 0;
  for (const std::string_view word : words_of(text)) {
    if (count % 3 == 0) path.emplace_back();
    const auto [end, error] = std::from_chars(word.begin(), word.end(), path.back()[count % 3]);
    if (error != std::errc() || end != word.end() || !std::isfinite(path.back()[count % 3])) {
      return fail(Code::invalid, "the path's point {} has {}, which is not a finite number", path.size(),
                  dump(std::string(word.substr(0, 40))));
    }
    ++count;
  }
  MT_TRY(check_groups(text));
  if (count % 3 != 0)
    return fail(Code::invalid, "a path needs x, y and z for each point, not {} numbers", count);
  return path;
}

}  // namespace microtome
