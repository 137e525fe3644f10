#include "formats/zarr/metadata.h"

#include "formats/frames.h"
#include "formats/space.h"
#include "formats/spacing.h"
#include "formats/text.h"
#include "formats/units.h"

namespace microtome::formats::zarr {
namespace {

constexpr std::string_view kOrientationDropped =
    "the placement was edited after the export, whose orientation was dropped";

const Json& finest(const Json& image) { return image.at("datasets").at(0); }
Json steps_of(const Json& owner) { return owner.value("coordinateTransformations", Json::array()); }

// position = index * scale + shift, along x, y and z.
struct Placement {
  Vec3 scale{1, 1, 1};
  Vec3 shift{};
  bool scaled = false;

  // Returns false if a step is anything but a scale or a translation with one number for each axis.
  bool follow(const Json& steps, const View& view) {
    for (const Json& step : steps) {
      const std::string type = step.at("type");
      if (type == "identity" || (type == "sequence" && follow(step.at("transformations"), view))) continue;
      if ((type != "scale" && type != "translation") || !step.contains(type)) return false;
      if (step[type].size() != view.array.shape.size()) return false;
      scaled |= type == "scale";
      for (std::size_t i = 0; i < 3; ++i) {
        const std::optional<std::size_t> axis = view.axes[i];
        if (!axis) continue;
        const double number = step[type].at(*axis);
        if (type == "scale") scale[i] *= number;
        shift[i] = type == "scale" ? shift[i] * number : shift[i] + number;
      }
    }
    return true;
  }
};

std::optional<Vec3> units_mm(const Json& axes, const View& view) {
  Vec3 mm{};
  for (std::size_t i = 0; i < 3; ++i) {
    const std::optional<std::size_t> axis = view.axes[i];
    if (!axis || axes.is_null() || !axes.at(*axis).is_object()) return std::nullopt;
    const auto length = millimetres_in(decode<std::string>(axes[*axis].value("unit", Json())).value_or(""));
    if (!length) return std::nullopt;
    mm[i] = *length;
  }
  return mm;
}

// Tools that rewrite the metadata may keep only the digits of a float32.
bool alike(const Vec3& a, const Vec3& b) { return length(a - b) <= 1e-6 * length(a); }

// `volume` has the standard metadata's spacing and origin. Where those are not what we wrote, they win.
void restore_affine(const Lattice& exported, const Json& written_steps, const View& view, Volume& volume) {
  const Vec3 origin = volume.origin_mm.value_or(Vec3{});
  const bool upright = is_upright(exported);
  // An export that does not record its steps had the affine's origin, or else its place in the scan.
  Placement written;
  if (written_steps.is_null() || !written.follow(written_steps, view)) {
    written.shift = upright ? exported.origin : origin;
  }
  const bool moved = !alike(written.shift, origin);
  if (!volume.spacing_mm || (moved && !upright)) {
    volume.doubts.emplace_back(kOrientationDropped);
    return;
  }
  const Vec3 spacing = *volume.spacing_mm;
  const bool rescaled = !alike(exported.spacing(), spacing);
  Lattice lattice = exported;
  for (std::size_t i = 0; rescaled && i < 3; ++i) lattice.steps[i] = unit(exported.steps[i]) * spacing[i];
  if (moved) lattice.origin = origin;
  if (moved || rescaled) {
    volume.doubts.emplace_back("the scale or translation was edited after the export; the edit was followed");
  }
  set_lattice(volume, lattice);
}

template <class T>
T field_or(const Json& object, const char* key, const T& otherwise) {
  return object.contains(key) ? decode<T>(object[key]).value_or(otherwise) : otherwise;
}

}  // namespace

Result<Json> image_axes(const Path& folder, const Json& attributes, const Json& image) {
  if (image.empty()) return Json();
  const Json stated =
      image.value("version", attributes.value("ome", Json::object()).value("version", Json()));
  const std::string version = stated.is_string() ? stated.get<std::string>() : "";
  const std::string_view digits =
      std::string_view(version).substr(0, version.find_first_not_of("0123456789."));
  if (parse_numbers<int>(digits, ".") >= std::vector{0, 7}) {
    return refuse(folder, "is OME-Zarr {:.20}, and only versions up to 0.6 are read", version);
  }
  if (image.contains("axes") || image.value("coordinateSystems", Json()).empty())
    return image.value("axes", Json());
  // From 0.6 on, each level's transformation names the system that it leads to.
  const Json output = steps_of(finest(image)).at(0).at("output");
  const Json name = output.is_object() ? output.at("name") : output;
  for (const Json& system : image["coordinateSystems"]) {
    if (system.at("name") == name) return system.at("axes");
  }
  return refuse(folder, "its first level leads to a coordinate system that it does not describe");
}

Result<bool> read_placement(const Opening& opening, const Json& image, const Json& axes, const View& view,
                            Volume& volume) {
  if (image.empty()) return false;
  const auto unplaced = [&]() -> Result<bool> {
    MT_TRY(require_spacing(opening,
                           fmt::format("is placed by something other than scales and translations, with one "
                                       "number for each of its {} axes",
                                       view.array.shape.size())));
    return false;
  };
  Placement placement;
  if (!placement.follow(steps_of(finest(image)), view)) return unplaced();
  const auto size = [](const Placement& level) {
    return std::abs(level.scale[0] * level.scale[1] * level.scale[2]);
  };
  for (const Json& dataset : image.at("datasets")) {
    if (Placement level; level.follow(steps_of(dataset), view) && level.scaled && placement.scaled &&
                         size(level) < 0.99 * size(placement))
      return refuse(view.array.folder, "is the largest level of its image, but another has a finer scale");
  }
  // Before 0.6 the image's own steps follow each level's. From then on they lead to further systems.
  if (const Json steps = steps_of(image); !steps.empty()) {
    if (image.contains("coordinateSystems")) {
      volume.doubts.emplace_back("the image's transformations to other coordinate systems were not applied");
    } else if (!placement.follow(steps, view)) {
      return unplaced();
    }
  }
  const std::optional<Vec3> mm = units_mm(axes, view);
  if (mm && placement.scaled) {
    set_unoriented(volume, Lattice{Lattice{}.scaled(placement.scale).steps, placement.shift}.scaled(*mm));
  } else if (placement.scale != Vec3{1, 1, 1} && view.axes[2]) {
    volume.doubts.push_back(
        fmt::format("the scale of {:g} x {:g} x {:g} lacks a unit of length; see --spacing",
                    placement.scale[0], placement.scale[1], placement.scale[2]));
  }
  return std::ranges::min(placement.scale) > 0;
}

void read_orientation(const Opening& opening, const Json& axes, const View& view, bool forwards,
                      Volume& volume) {
  // Along LPS and against it. Words such as dorsal and rostral mean other directions in a head than in a
  // trunk.
  constexpr std::array<std::string_view, 6> kWays{"right-to-left",         "left-to-right",
                                                  "anterior-to-posterior", "posterior-to-anterior",
                                                  "inferior-to-superior",  "superior-to-inferior"};
  const std::optional<Vec3> spacing = volume.spacing_mm ? volume.spacing_mm : opening.options.spacing_mm;
  Lattice lattice = Lattice{}.scaled({});
  bool stated = false;
  for (std::size_t i = 0; i < 3; ++i) {
    const std::optional<std::size_t> axis = view.axes[i];
    if (!axis || axes.is_null() || !axes.at(*axis).is_object()) continue;
    // The RFC's first draft had the second name, and a bare string.
    const Json way = axes[*axis].value("orientation", axes[*axis].value("anatomicalOrientation", Json()));
    stated |= !way.is_null();
    const Json name = way.is_object() ? way.value("value", Json()) : way;
    const std::size_t found =
        std::ranges::find(kWays, decode<std::string>(name).value_or("")) - kWays.begin();
    if (found == kWays.size() || !spacing) continue;
    const double sign = found % 2 == 0 ? 1 : -1;
    lattice.steps[i][found / 2] = sign * (*spacing)[i];
    lattice.origin[found / 2] += sign * volume.origin_mm.value_or(Vec3{})[i];
  }
  if (forwards && lattice.usable()) {
    set_lattice(volume, lattice);
  } else if (stated) {
    volume.doubts.emplace_back(
        "the axes' orientation was not used: it needs a spacing, and one axis each from left or right, "
        "anterior or posterior, and inferior or superior");
  }
}

std::optional<Volume> read_own_attribute(const Json& attributes, const Json& image, const View& view,
                                         bool forwards, Reader& reader) {
  Volume& volume = reader.volume;
  if (!attributes.contains("microtome")) return std::nullopt;
  const Json& stated = attributes["microtome"];
  const Result<Volume> own = decode<Volume>(stated);
  if (!own || stated.value("format", 0) != 1 || own->dims != volume.dims || own->slope == 0 ||
      image.empty() || !(view.axes[2] < view.axes[1] && view.axes[1] < view.axes[0])) {
    volume.doubts.emplace_back(
        "the orientation and scaling under \"microtome\" do not fit, and were ignored");
    return std::nullopt;
  }
  const Json axes = image.value("axes", Json::array());
  const bool turned = !forwards || std::any_of(axes.begin(), axes.end(), [](const Json& axis) {
    return axis.contains("orientation") || axis.contains("anatomicalOrientation");
  });
  if (own->affine && turned) {
    volume.doubts.emplace_back(kOrientationDropped);
  } else if (own->affine) {
    restore_affine(Lattice::of(*own->affine), stated.value("placed", Json()), view, volume);
  }
  if (volume.affine && own->space && std::ranges::count(kSpaces, *own->space) > 0) volume.space = own->space;
  volume.labels |= own->labels;
  if (view.array.sample != (own->type == VoxelType::rgb8 ? Sample::uint8 : sample_of(own->type))) {
    volume.doubts.emplace_back("the values changed type after the export, whose scaling was ignored");
    return std::nullopt;
  }
  restore_values(*own, reader);
  return *own;
}

void read_times(const Json& image, const Json& axes, std::size_t axis, Volume& volume) {
  if (axis >= axes.size()) return;
  View along{.axes = {axis}};
  along.array.shape.resize(axes.size());
  Placement placement;
  if (!placement.follow(steps_of(finest(image)), along) ||
      (!image.contains("coordinateSystems") && !placement.follow(steps_of(image), along)))
    return;
  const double seconds = seconds_in(field_or<std::string>(axes.at(axis), "unit", ""));
  if (placement.scaled) set_even_times(volume, placement.scale[0] * seconds, placement.shift[0] * seconds);
}

void read_channels(const Json& attributes, Volume& volume) {
  std::vector<ChannelInfo> channels;
  for (const Json& stated : field_or(field_or(attributes, "omero", Json()), "channels", Json::array_t())) {
    const Json window = field_or(stated, "window", Json());
    const auto real = [&](const char* end) {
      return (field_or<double>(window, end, NAN) * volume.slope) + volume.intercept;
    };
    channels.push_back({field_or<std::string>(stated, "label", ""),
                        '#' + field_or<std::string>(stated, "color", ""),
                        DisplayWindow{(real("start") + real("end")) / 2, real("end") - real("start")}});
  }
  set_channel_info(volume, std::move(channels));
}

Result<> read_values(const Array& array, const Json& attributes, Volume& volume) {
  const Path& folder = array.folder;
  if (attributes.contains("scale_factor") || attributes.contains("add_offset")) {
    const auto slope = decode<double>(attributes.value("scale_factor", Json(1)));
    const auto intercept = decode<double>(attributes.value("add_offset", Json(0)));
    if (!slope || !intercept || *slope == 0) {
      return refuse(folder, "its scale_factor or add_offset is not a number, or is a factor of zero");
    }
    volume.slope = *slope;
    volume.intercept = *intercept;
  }
  if (attributes.contains("_Unsigned")) return refuse(folder, "overrules its type's sign with _Unsigned");
  if (const auto name = decode<std::string>(attributes.value("units", Json())))
    volume.unit = value_unit(*name);
  // In Zarr 2, xarray keeps its _FillValue as the array's own.
  const Json fill =
      attributes.contains("_ARRAY_DIMENSIONS") && std::isnormal(array.fill) ? Json(array.fill) : Json();
  for (const Json& missing :
       {attributes.value("_FillValue", fill), attributes.value("missing_value", Json())}) {
    if (const auto value = decode<double>(missing)) {
      volume.doubts.push_back(fmt::format("stored values of {} mean \"missing\", and were kept", *value));
    }
  }
  if (attributes.contains("flag_values") || attributes.contains("image-label")) volume.labels = true;
  return {};
}

}  // namespace microtome::formats::zarr
