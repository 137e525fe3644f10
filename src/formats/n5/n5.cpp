// An N5 container: which dataset is the image, and what its writers' conventions say of its axes.
#include <ranges>

#include "formats/chunks/axes.h"
#include "formats/n5/dataset.h"
#include "formats/paths.h"
#include "formats/space.h"
#include "formats/spacing.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

using chunks::may_exist;
using n5::kAttributes;

constexpr int kDeepestGroup = 8;
constexpr std::size_t kMostGroups = 100'000;
constexpr std::size_t kMostLevels = 64;

// The functions here may throw Json::exception.

Result<Json> attributes_of(const Path& group) {
  return may_exist(group / kAttributes) ? chunks::read_metadata(group / kAttributes) : Json::object();
}

// An image's levels are the datasets s0, s1 and so on.
std::optional<std::size_t> level_of(const Path& folder) {
  const std::string name = (folder / "").lexically_normal().parent_path().filename();
  return name.starts_with('s') ? parse_number<std::size_t>(name.substr(1)) : std::nullopt;
}

// Adds each dataset, or for a group of levels, its s0.
Result<> find_images(const Path& group, int depth, std::size_t& groups, std::vector<Path>& images) {
  if (MT_TRY(attributes_of(group)).contains("dimensions")) {
    images.push_back(group);
    return {};
  }
  if (++groups > kMostGroups)
    return refuse(group, "is among too many N5 groups: name the folder of one dataset");
  std::vector<Path> inner;
  Result<std::vector<Entry>> entries = entries_of(group);
  if (!entries && entries.error().code == Code::not_found) {
    if (!may_exist(group / "s0" / kAttributes))
      return refuse(group, "is an N5 group that cannot be listed: name the folder of one dataset");
    entries = std::vector<Entry>(1, {group / "s0", true});
  }
  for (const Entry& entry : MT_TRY(entries)) {
    if (entry.is_folder && depth < kDeepestGroup) inner.push_back(entry.path);
  }
  if (std::ranges::any_of(inner, [](const Path& folder) { return level_of(folder).has_value(); })) {
    images.push_back(group / "s0");
    return {};
  }
  std::ranges::sort(inner);
  for (const Path& folder : inner) MT_TRY(find_images(folder, depth + 1, groups, images));
  return {};
}

Result<Path> choose_dataset(const Opening& opening) {
  std::vector<Path> images;
  std::size_t groups = 0;
  MT_TRY(find_images(opening.path, 0, groups, images));
  if (images.empty()) return refuse(opening.path, "holds no N5 dataset: the copy may be incomplete");
  for (const Path& image : images) {
    if (image != opening.path)
      opening.series.push_back({image.lexically_relative(opening.path), "N5 dataset"});
  }
  const Path& chosen = images[opening.series.empty() ? 0 : MT_TRY(choose_series(opening))];
  if (!may_exist(chosen / kAttributes))
    return refuse(chosen / kAttributes, "is missing: the copy may be incomplete");
  return chosen;
}

// A group's attributes hold for the datasets in it, unless those have their own.
Result<Json> inherited_attributes(const Path& dataset, Watch& watch) {
  Json all = Json::object();
  Path group = MT_TRY(real_path(dataset));
  for (int depth = 0; depth < 4 && !all.contains("n5"); ++depth, group = parent_of(group)) {
    if (depth > 0 && may_exist(group / kAttributes)) watch.add(group / kAttributes);
    Json outer = MT_TRY(attributes_of(group));
    outer.update(all);
    all = std::move(outer);
  }
  return all;
}

// COSEM's transform, with its lists in N5's order. Unless it says "F", it has the slowest axis first.
Result<Json> transform_of(const Path& dataset, const Json& attributes) {
  Json transform = attributes.value("transform", Json());
  if (!transform.is_object()) return Json::object();
  const std::string order = lower(transform.value("order", transform.value("ordering", "C")));
  if (order != "c" && order != "f") return refuse(dataset, "the order of its transform is not C or F");
  for (Json& list : transform) {
    if (order == "c" && list.is_array()) std::ranges::reverse(list.get_ref<Json::array_t&>());
  }
  return transform;
}

// A level may have been copied under another name, or be named through a link or as ".".
bool is_coarser(const Path& dataset, const Json& attributes) {
  const auto factors = decode<std::vector<double>>(attributes.value("downsamplingFactors", Json()));
  return level_of(dataset) > 0 || level_of(real_path(dataset).value_or(dataset)) > 0 ||
         (factors && std::ranges::count(*factors, 1) != std::ssize(*factors));
}

// Whether OME's attributes, whose order in N5 writers differ on, call one of only three axes time or channel.
bool has_other_axis(const Json& attributes, std::size_t count) {
  const Json::json_pointer place("/multiscales/0/axes");
  const Json axes = attributes.contains(place) ? attributes[place] : Json::array();
  return count == 3 && axes.size() == 3 && std::any_of(axes.begin(), axes.end(), [](const Json& axis) {
           return axis.contains("type") && (axis["type"] == "time" || axis["type"] == "channel");
         });
}

Result<Json> axis_names(const chunks::Array& array, const Json& attributes) {
  const std::size_t axes = array.shape.size();
  std::vector<Json> stated;
  if (attributes.contains("axes")) stated.push_back(attributes["axes"]);
  if (const Json transform = MT_TRY(transform_of(array.folder, attributes)); transform.contains("axes"))
    stated.push_back(transform["axes"]);
  if (attributes.contains("numSlices")) {  // ImageJ leaves out the axes of length 1.
    Json& names = stated.emplace_back(Json::array({"x", "y"}));
    for (const auto& [count, name] :
         {std::pair("numChannels", "c"), {"numSlices", "z"}, {"numFrames", "t"}}) {
      if (attributes.value(count, 1) > 1) names.push_back(name);
    }
  }
  std::erase(stated, Json(std::vector<std::string>(axes)));  // TensorStore's way to name none.
  std::erase_if(stated, [](const Json& names) { return names.empty(); });
  if (std::ranges::adjacent_find(stated, std::not_equal_to()) != stated.end())
    return refuse(array.folder, "its attributes name its axes in different orders");
  if (!stated.empty()) return stated[0];
  if (has_other_axis(attributes, axes) ||
      std::ranges::any_of(array.shape | std::views::drop(3), [](std::uint64_t side) { return side > 1; }))
    return refuse(array.folder,
                  "does not say which of its {} axes are space: name them in the attribute axes", axes);
  std::vector<std::string> usual{"x", "y", "z"};
  usual.resize(axes);
  return usual;
}

// One statement of the voxel's size, with an item for each axis.
struct Resolution {
  Json steps;
  Json units;  // Or one for all.
  Json origin{};
  bool space_only = false;  // The items are of x, y and z, whatever the axes are.

  [[nodiscard]] std::optional<Lattice> lattice(const chunks::View& view) const {
    Vec3 spacing{};
    Vec3 start{};
    for (std::size_t i = 0; i < 3; ++i) {
      const auto at = space_only || steps.size() < view.array.shape.size() ? i : view.axes[i];
      if (!at || *at >= steps.size()) return std::nullopt;
      const Json& name = units.is_array() ? units.at(*at) : units;
      const auto mm = name.is_string() ? millimetres_in(name.get<std::string>()) : std::nullopt;
      if (!mm) return std::nullopt;
      spacing[i] = steps.at(*at).get<double>() * *mm;
      start[i] = origin.empty() ? 0 : origin.at(*at).get<double>() * *mm;
    }
    Lattice lattice = Lattice{}.scaled(spacing);
    lattice.origin = start;
    return lattice;
  }
};

// On a coarser level, only COSEM's transform is known to be of that level and not of s0.
std::vector<Resolution> resolutions(const Json& attributes, const Json& transform, bool coarser) {
  std::vector<Resolution> stated;
  if (transform.contains("scale"))
    stated.push_back(
        {transform["scale"], transform.at("units"), transform.value("translate", Json::array())});
  if (coarser) return stated;
  if (const Json own = attributes.value("pixelResolution", Json()); own.is_object())
    stated.push_back({own.at("dimensions"), own.value("unit", Json())});
  if (attributes.contains("resolution"))
    stated.push_back({attributes["resolution"], attributes.value("units", Json())});
  if (attributes.contains("pixelWidth")) {
    stated.push_back({.steps = Json::array({attributes["pixelWidth"], attributes.at("pixelHeight"),
                                            attributes.at("pixelDepth")}),
                      .units = attributes.value("pixelUnit", attributes.value("unit", Json())),
                      .space_only = true});
  }
  return stated;
}

Result<> read_geometry(const Opening& opening, const Json& attributes, const chunks::View& view,
                       Volume& volume) {
  const bool coarser = is_coarser(view.array.folder, attributes);
  const Json transform = MT_TRY(transform_of(view.array.folder, attributes));
  if (coarser) volume.doubts.emplace_back("this is a coarser level of an image; s0 is the finest");
  std::optional<Lattice> first;
  for (const Resolution& resolution : resolutions(attributes, transform, coarser)) {
    std::optional<Lattice> lattice = resolution.lattice(view);
    if (!first) first = lattice;
    if (!first || !lattice) continue;
    lattice->origin = first->origin;
    if (!places_alike(*first, *lattice, volume.dims))
      return require_spacing(opening, "its attributes give the voxel two sizes");
  }
  if (first) set_unoriented(volume, *first);
  if (!first && !opening.options.spacing_mm)
    volume.doubts.emplace_back("the attributes give no voxel size with a unit; --spacing states one");
  // Writers differ on its unit and on the order of its axes.
  if (const Json offset = attributes.value("offset", Json());
      !transform.contains("translate") && std::count(offset.begin(), offset.end(), 0) != std::ssize(offset)) {
    volume.origin_mm.reset();
    volume.doubts.emplace_back("the offset was not applied, so the origin is unknown");
  }
  if (attributes.contains("affineTransform"))
    volume.doubts.emplace_back("the affineTransform was not applied");
  return {};
}

std::vector<Result<chunks::Array>> coarser_levels(const Path& dataset) {
  std::vector<Result<chunks::Array>> levels;
  for (std::size_t level = 1; level_of(dataset) == 0 && level < kMostLevels; ++level) {
    const Path folder = shown((dataset / ".." / fmt::format("s{}", level)).lexically_normal());
    if (chunks::may_be_group(folder, {kAttributes})) {
      levels.push_back(n5::read_dataset(folder));
    } else if (is_url(folder)) {
      break;  // Each look takes a round trip.
    }
  }
  return levels;
}

}  // namespace

bool is_n5(const Path& path) {
  const auto says_so = [](const Path& group) {
    const std::string text = first_bytes(group / kAttributes, 64 * kKiB);
    return text.contains("\"n5\"") || text.contains("\"dataType\"");
  };
  return says_so(path) || says_so(path / "s0") ||
         (has_extension((path / "").parent_path(), ".n5") && is_folder(path));
}

Result<Reader> open_n5(const Opening& opening) try {
  const Path dataset = MT_TRY(choose_dataset(opening));
  opening.watch.add_tree(dataset);
  const Json attributes = MT_TRY(inherited_attributes(dataset, opening.watch));
  chunks::View view{MT_TRY(n5::read_dataset(dataset))};
  Reader reader{{.source = "N5"}, view.array.sample};
  Volume& volume = reader.volume;
  const Json names = MT_TRY(axis_names(view.array, attributes));
  const chunks::Axes axes(opening, MT_TRY(chunks::axis_letters(dataset, names, view.array, volume)),
                          view.array.shape);
  MT_TRY(axes.set_space(dataset, view, volume));
  if (!axes.moved()) MT_TRY(read_geometry(opening, attributes, view, volume));
  return axes.read(opening, std::move(view), std::move(reader), coarser_levels(dataset));
} catch (const Json::exception& error) {
  return refuse(opening.path, "its N5 attributes are not valid: {}", error.what());
}

}  // namespace microtome::formats
