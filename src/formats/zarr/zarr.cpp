// OME-Zarr 0.1 to 0.6, and bare Zarr arrays: which array is the image, and what its axes mean.
#include <fmt/ranges.h>

#include <map>

#include "formats/chunks/axes.h"
#include "formats/exported_values.h"
#include "formats/frames.h"
#include "formats/label_tables.h"
#include "formats/paths.h"
#include "formats/text.h"
#include "formats/zarr/metadata.h"

namespace microtome::formats {
namespace {

using chunks::axis_letters;
using chunks::may_exist;
using zarr::Array;
using zarr::View;

// The functions here may throw Json::exception.

bool has(const Path& folder, std::string_view name) { return is_there(folder / name); }

// Version 0.5 moved them into zarr.json, under "ome".
Result<Json> attributes_of(const Path& folder) {
  if (!may_exist(folder / "zarr.json"))
    return may_exist(folder / ".zattrs") ? zarr::read_metadata(folder / ".zattrs") : Json::object();
  Json attributes = MT_TRY(zarr::read_metadata(folder / "zarr.json")).value("attributes", Json::object());
  attributes.update(attributes.value("ome", Json::object()));
  return attributes;
}

// bioformats2raw puts its images in groups named 0, 1 and so on.
Result<Path> image_group(const Opening& opening) {
  if (!MT_TRY(attributes_of(opening.path)).contains("bioformats2raw.layout")) return opening.path;
  for (std::size_t i = 0; chunks::may_be_group(opening.path / std::to_string(i), {".zattrs", "zarr.json"});
       ++i) {
    opening.series.push_back({std::to_string(i), "OME-Zarr image"});
  }
  if (opening.series.empty()) return refuse(opening.path, "holds no image: name the folder of one");
  return opening.path / opening.series[MT_TRY(choose_series(opening))].id;
}

Result<Path> level_folder(const Path& folder, const Json& dataset) {
  const Path inner = Path(dataset.at("path").get<std::string>()).lexically_normal();
  if (inner.is_absolute() || inner.native().starts_with(".."))
    return refuse(folder, "its array's path leads outside it");
  return folder / inner;
}

// The arrays of an image's levels. The standard lists them from the largest down, and some writers do not, so
// this sorts its datasets. One that cannot be read stays in front if it is first, and otherwise goes last.
Result<std::vector<Result<Array>>> sort_levels(const Path& folder, Json& image, Volume& volume) {
  constexpr std::size_t kMostLevels = 64;
  Json& datasets = image.at("datasets");
  if (datasets.empty() || datasets.size() > kMostLevels)
    return refuse(folder, "lists {} levels", datasets.size());
  std::multimap<double, std::pair<Json, Result<Array>>, std::greater<>> by_size;
  for (const Json& dataset : datasets.get<Json::array_t>()) {
    Result<Array> array = zarr::read_array(MT_TRY(level_folder(folder, dataset)));
    const double size = array ? array->values() : by_size.empty() ? INFINITY : 0;
    by_size.emplace(size, std::pair(dataset, std::move(array)));
  }
  if (by_size.begin()->second.first != datasets.at(0))
    volume.doubts.emplace_back("the levels are listed out of order; the largest was read");
  datasets.clear();
  std::vector<Result<Array>> arrays;
  for (auto& [size, level] : by_size) {
    datasets.push_back(level.first);
    arrays.push_back(std::move(level.second));
  }
  return arrays;
}

// The label images that a group lists, as in "nuclei", "cells". Empty if there are none.
Result<std::string> listed_labels(const Path& group) {
  constexpr std::size_t kMostNamed = 20;
  std::vector<std::string> names;
  for (const Json listed = MT_TRY(attributes_of(group)).value("labels", Json()); const Json& name : listed) {
    if (!listed.is_array() || !name.is_string()) continue;
    names.push_back(names.size() < kMostNamed ? dump(name.get<std::string>().substr(0, 100)) : "and more");
    if (names.size() > kMostNamed) break;
  }
  return fmt::to_string(fmt::join(names, ", "));
}

Result<Array> finest_array(const Path& folder, const Json& image, Watch& watch) {
  if (image.empty()) {
    const bool is_array =
        has(folder, ".zarray") ||
        zarr::read_metadata(folder / "zarr.json").value_or(Json::object()).contains("shape");
    if (const std::string names = is_array ? "" : MT_TRY(listed_labels(folder)); !names.empty())
      return refuse(folder, "is a group of label images: name the folder of one, of {}", names);
    if (!is_array)
      return refuse(folder, "is a Zarr group with no \"multiscales\": name an image or array in it");
  }
  const Path inner = image.empty() ? folder : MT_TRY(level_folder(folder, image.at("datasets").at(0)));
  watch.add_tree(inner);
  return zarr::read_array(inner);
}

// A group may describe one array in several ways, such as with levels from different filters, or hold
// several.
Result<Json> choose_image(const Opening& opening, const Path& folder, const Json& attributes) {
  if (!attributes.contains("multiscales")) return Json::object();
  const Json& images = attributes["multiscales"];
  const auto array_of = [](const Json& image) { return image.at("datasets").at(0).at("path"); };
  const auto like_first = [&](const Json& image) { return array_of(image) == array_of(images.at(0)); };
  if (images.size() <= 1 || std::all_of(images.begin(), images.end(), like_first)) return images.at(0);
  if (!opening.series.empty())
    return refuse(folder, "holds several images: name this folder, and give --series");
  for (std::size_t i = 0; i < images.size(); ++i)
    opening.series.push_back({std::to_string(i), "OME-Zarr image"});
  return images.at(MT_TRY(choose_series(opening)));
}

// A label image need not say that it is one, since the group "labels" lists it, perhaps through further
// groups.
bool is_listed_as_labels(const Path& array) {
  constexpr int kDeepest = 4;
  const Path folder = real_path(array).value_or("");
  Path group = folder.parent_path();
  for (int depth = 1; depth < kDeepest && group.filename() != "labels"; ++depth) group = group.parent_path();
  if (group.filename() != "labels") return false;
  const Json names = attributes_of(group).value_or(Json::object()).value("labels", Json::array());
  return std::any_of(names.begin(), names.end(), [&](const Json& name) {
    return name.is_string() &&
           (folder / "").native().starts_with((group / name.get<std::string>() / "").native());
  });
}

// What is said of a level by the image that it belongs to.
struct Parent {
  Json attributes = Json::object();
  Json axes;
};

// Other conventions than OME's have "multiscales" too, in forms of their own.
bool lists_level(const Path& group, const Json& image, const Path& level) {
  if (!image.contains("datasets")) return false;
  const Json& datasets = image["datasets"];
  return std::any_of(datasets.begin(), datasets.end(), [&](const Json& dataset) {
    return dataset.contains("path") && dataset["path"].is_string() &&
           (group / Path(dataset["path"].get<std::string>()).relative_path() / "").lexically_normal() ==
               (level / "").lexically_normal();
  });
}

// For an array that is named without its group. A level's path may be as deep as "scale0/image".
Result<Parent> find_parent(const Array& level, Watch& watch) {
  const Path folder = MT_TRY(real_path(level.folder));
  for (const Path& group : {parent_of(folder), parent_of(parent_of(folder))}) {
    for (const char* name : {".zattrs", "zarr.json"}) {
      if (may_exist(group / name)) watch.add_unlisted(group / name);
    }
    const Json attributes = MT_TRY(attributes_of(group));
    for (const Json& image : attributes.value("multiscales", Json::array())) {
      if (lists_level(group, image, folder))
        return Parent{attributes, MT_TRY(zarr::image_axes(group, attributes, image))};
    }
    if (group == parent_of(folder) &&
        (attributes.contains("multiscales") || attributes.contains("image-label")))
      return Parent{attributes, {}};
  }
  return Parent{};
}

// An edited export may hold stored values or real ones. Only its array can say which.
Result<> check_no_scaling_lost(const Path& folder, const Json& attributes, const Json& of_array) {
  const Result<Volume> exported = decode<Volume>(attributes.value("microtome", Json()));
  if (!exported || (exported->slope == 1 && exported->intercept == 0) || of_array.contains("scale_factor") ||
      of_array.contains("add_offset"))
    return {};
  return refuse(
      folder,
      "was changed after its export with a slope of {:g} and an intercept of {:g}: state the scaling "
      "that now holds in its attributes scale_factor and add_offset",
      exported->slope, exported->intercept);
}

// A unit that the array states itself is not the export's, and holds whatever the values are.
Result<> check_own_values(const Opening& opening, const Json& attributes, const Json& of_array,
                          Reader& reader) {
  const std::string sum =
      decode<std::string>(attributes["microtome"].value("values_sum", Json())).value_or("");
  std::optional<std::string> stated;
  if (of_array.contains("units")) stated.swap(reader.volume.unit);
  MT_TRY(check_meaning(opening, parse_number<std::uint64_t>(sum), add_unordered, reader));
  if (stated) reader.volume.unit = stated;
  return {};
}

Result<Reader> open_image(const Opening& opening, const Path& folder) {
  for (const char* name : {".zattrs", "zarr.json"}) opening.watch.add(folder / name);
  const Json attributes = MT_TRY(attributes_of(folder));
  Json image = MT_TRY(choose_image(opening, folder, attributes));
  Reader reader{{.source = image.empty() ? "Zarr array" : "OME-Zarr"}};
  Volume& volume = reader.volume;
  Json axes = MT_TRY(zarr::image_axes(folder, attributes, image));
  const auto levels =
      image.empty() ? std::vector<Result<Array>>() : MT_TRY(sort_levels(folder, image, volume));
  View view{MT_TRY(finest_array(folder, image, opening.watch))};
  const Array& array = view.array;
  reader.sample = array.sample;
  const Json of_array = MT_TRY(attributes_of(array.folder));
  const Parent parent = image.empty() ? MT_TRY(find_parent(array, opening.watch)) : Parent{attributes, axes};
  axes = parent.axes;
  const Json names = axes.is_null() ? of_array.value("_ARRAY_DIMENSIONS", Json(array.axis_names)) : axes;
  const std::string letters = MT_TRY(axis_letters(folder, names, array, volume));
  if (!axes.is_null()) {
    Volume unused;
    const Json own_names = of_array.value("_ARRAY_DIMENSIONS", Json(array.axis_names));
    if (!own_names.empty() && axis_letters(folder, own_names, array, unused).value_or(letters) != letters)
      return refuse(folder, "the image and its array name their axes in different orders");
  }
  const chunks::Axes named(opening, letters, array.shape);
  MT_TRY(named.set_space(folder, view, volume));
  volume.labels = parent.attributes.contains("image-label") || is_listed_as_labels(array.folder);
  if (image.empty() && parent.attributes.contains("multiscales")) {
    volume.doubts.emplace_back("this is one level of an image; name the folder above it for its geometry");
  }
  const bool forwards = !named.moved() && MT_TRY(zarr::read_placement(opening, image, axes, view, volume));
  const std::optional<Volume> own = zarr::read_own_attribute(attributes, image, view, forwards, reader);
  if (!own) MT_TRY(check_no_scaling_lost(array.folder, attributes, of_array));
  if (!volume.affine && !image.empty()) zarr::read_orientation(opening, axes, view, forwards, volume);
  MT_TRY(zarr::read_values(array, of_array, volume));
  keep_label_table(volume, parse_image_label(parent.attributes.value("image-label", Json())));
  if (const std::string names = image.empty() ? "" : MT_TRY(listed_labels(folder / "labels"));
      !names.empty()) {
    volume.doubts.push_back(fmt::format(
        "its labels {} are scans of their own: ingest each from its folder labels/NAME, or import the image",
        names));
  }

  const bool colour = own && own->type == VoxelType::rgb8 && array.sample == Sample::uint8 &&
                      named.size('c') == 3 && !opening.options.channel;
  if (colour) {
    reader.sample = Sample::rgb8;
    view.axes[3] = named.find('c');
  }
  Reader all = MT_TRY(named.read(opening, std::move(view), std::move(reader),
                                 {levels.begin() + (levels.empty() ? 0 : 1), levels.end()}, own.has_value()));
  if (own && sample_of(own->type) == all.sample) MT_TRY(check_own_values(opening, attributes, of_array, all));
  if (own) restore_frames(opening, *own, all.volume);
  if (named.moved()) return all;
  if (const auto axis = named.find('t'); axis && !axes.is_null())
    zarr::read_times(image, axes, *axis, all.volume);
  if (all.volume.channel_info.empty()) zarr::read_channels(attributes, all.volume);
  return all;
}

}  // namespace

bool is_zarr(const Path& path) {
  return has(path, ".zattrs") || has(path, ".zarray") || has(path, ".zgroup") || has(path, "zarr.json") ||
         (has_extension((path / "").parent_path(), ".zarr") && is_folder(path));
}

Result<Reader> open_zarr(const Opening& opening) try {
  return open_image(opening, MT_TRY(image_group(opening)));
} catch (const Json::exception& error) {
  return refuse(opening.path, "its OME-Zarr metadata is not valid: {}", error.what());
}

}  // namespace microtome::formats
