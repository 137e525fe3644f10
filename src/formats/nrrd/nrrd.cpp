// NRRD: the meaning of the header's axes, type and space.
#include <numbers>

#include "base/json.h"
#include "formats/frames.h"
#include "formats/label_tables.h"
#include "formats/nrrd/header.h"
#include "formats/space.h"
#include "formats/spacing.h"
#include "formats/text.h"
#include "formats/units.h"

namespace microtome::formats {
namespace {

using nrrd::Header;

bool is_one_of(std::string_view word, std::string_view choices) {
  return std::ranges::count(split(choices, "|"), lower(word)) > 0;
}

Result<Sample> number_type(const Header& header) {
  static constexpr std::array<std::pair<Sample, std::string_view>, 10> kSpellings{{
      {Sample::int8, "signed char|int8|int8_t"},
      {Sample::uint8, "uchar|unsigned char|uint8|uint8_t"},
      {Sample::int16, "short|short int|signed short|signed short int|int16|int16_t"},
      {Sample::uint16, "ushort|unsigned short|unsigned short int|uint16|uint16_t"},
      {Sample::int32, "int|signed int|int32|int32_t"},
      {Sample::uint32, "uint|unsigned int|uint32|uint32_t"},
      {Sample::int64, "longlong|long long|long long int|signed long long|signed long long int|int64|int64_t"},
      {Sample::uint64, "ulonglong|unsigned long long|unsigned long long int|uint64|uint64_t"},
      {Sample::float32, "float"},
      {Sample::float64, "double"},
  }};
  for (const auto& [sample, spellings] : kSpellings) {
    if (is_one_of(header["type"], spellings)) return sample;
  }
  return refuse(header.path, "its type \"{:.30}\" is not one of NRRD's numbers", header["type"]);
}

std::optional<std::size_t> space_axes(const Header& header) {
  const std::string name = lower(header["space"]);
  if (name.empty()) return parse_number<std::size_t>(header["spacedimension"]);
  return name.ends_with("time") || is_one_of(name, "rast|last|lpst") ? 4 : 3;
}

// Reads "none (1,0,0) (0, 1, 0)" as an empty list and two of three numbers.
Result<std::vector<std::vector<double>>> vectors_of(const Header& header, std::string_view field) {
  std::vector<std::vector<double>> vectors;
  for (std::string_view rest = header[field]; !(rest = trim(rest)).empty();) {
    const bool none = lower(rest.substr(0, 4)) == "none";
    const std::size_t close = none ? 3 : rest.find(')');
    vectors.push_back(none ? std::vector<double>() : parse_numbers(rest.substr(1, close - 1), ","));
    if (!none && (rest[0] != '(' || close == std::string_view::npos || vectors.back().empty())) {
      return refuse(header.path, "its space directions or origin are not vectors like (1,0,0)");
    }
    // Decimal commas would otherwise pass for further numbers.
    if (!none && vectors.back().size() != space_axes(header).value_or(vectors.back().size())) {
      return refuse(header.path, "{:.60} is not one number for each axis of its space; decimals need a point",
                    rest.substr(0, close + 1));
    }
    if (!none && std::isnan(vectors.back()[0])) vectors.back().clear();
    rest.remove_prefix(close + 1);
  }
  return vectors;
}

// The entries of a list of strings, each of which may have quotes.
std::vector<std::string_view> strings_of(std::string_view list) {
  std::vector<std::string_view> entries;
  while (!(list = trim(list)).empty()) {
    const bool quoted = list.starts_with('"');
    if (quoted) list.remove_prefix(1);
    entries.push_back(list.substr(0, list.find_first_of(quoted ? "\"" : " \t")));
    list.remove_prefix(std::min(entries.back().size() + 1, list.size()));
  }
  return entries;
}

enum class Role : std::uint8_t { space, time, channel };

struct Axis {
  std::size_t number = 0;
  std::int64_t size = 1;
  std::uint64_t stride = 1;  // In numbers.
  std::string kind;
  std::vector<double> direction;
};

struct Axes {
  std::vector<Axis> space;
  std::optional<Axis> time;
  std::optional<Axis> channel;
  std::uint64_t numbers = 1;
};

Role role_of(const Axis& axis, bool has_directions, const Axes& earlier) {
  const bool in_time = axis.direction.size() == 4 && axis.direction[3] != 0;
  if (axis.kind == "time" || in_time) return Role::time;
  const bool may_be_space =
      has_directions ? !axis.direction.empty() : is_one_of(axis.kind, "domain|space|none|???");
  if (may_be_space && earlier.space.size() < 3) return Role::space;
  // A list after the space axes is a series of volumes; one before them is each voxel's components.
  return !earlier.space.empty() && is_one_of(axis.kind, "domain|list|none|???") ? Role::time : Role::channel;
}

Result<Axes> read_axes(const Header& header) {
  const Path& path = header.path;
  const std::vector<std::int64_t> sizes = parse_numbers<std::int64_t>(header["sizes"]);
  if (sizes.empty() || parse_number<std::size_t>(header["dimension"]) != sizes.size()) {
    return refuse(path, "its header needs \"dimension\", and as many whole numbers in \"sizes\"");
  }
  const std::vector<std::string_view> kinds = split(header["kinds"]);
  const auto directions = MT_TRY(vectors_of(header, "spacedirections"));
  if ((!kinds.empty() && kinds.size() != sizes.size()) ||
      (!directions.empty() && directions.size() != sizes.size())) {
    return refuse(path, "its kinds or space directions are not one for each of its {} axes", sizes.size());
  }
  if (kinds.empty() && directions.empty() && sizes.size() > 3 && sizes[0] <= 4) {
    return refuse(path, "does not say which of its {} axes are space: add \"kinds\" to its header",
                  sizes.size());
  }
  const std::vector<std::string_view> labels = strings_of(header["labels"]);  // As in 3D Slicer's sequences.
  Axes axes;
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    if (sizes[i] < 1 || static_cast<std::uint64_t>(sizes[i]) > (1ULL << 56) / axes.numbers) {
      return refuse(path, "its sizes, {:.80}, are out of range", header["sizes"]);
    }
    const Axis axis{i, sizes[i], axes.numbers, kinds.empty() ? "none" : lower(kinds[i]),
                    directions.empty() ? std::vector<double>() : directions[i]};
    axes.numbers *= sizes[i];
    const Role role = i < labels.size() && labels[i] == "time" && axis.kind == "list"
                          ? Role::time
                          : role_of(axis, !directions.empty(), axes);
    std::optional<Axis>& other = role == Role::time ? axes.time : axes.channel;
    if (role == Role::space) {
      axes.space.push_back(axis);
    } else if (axis.size > 1) {
      if (other) return refuse(path, "has more axes than space, time and channel");
      other = axis;
    }
  }
  if (axes.space.empty()) return refuse(path, "has no space axis");
  return axes;
}

// The signs that turn the named space into LPS, if it is the patient's.
std::optional<Vec3> signs_to_lps(std::string_view space) {
  std::string name = lower(space);
  std::ranges::replace(name, ' ', '-');
  if (name.ends_with("-time")) name.resize(name.size() - 5);
  if (is_one_of(name, "left-posterior-superior|lps|lpst")) return Vec3{1, 1, 1};
  if (is_one_of(name, "right-anterior-superior|ras|rast")) return kSwapRasAndLps;
  if (is_one_of(name, "left-anterior-superior|las|last")) return Vec3{1, -1, 1};
  return std::nullopt;
}

// The units of the three space axes. "units" has one for each axis of the data, "space units" one for each
// coordinate, and some writers give only one in all.
std::array<std::string_view, 3> units_of(const Header& header, const std::vector<Axis>& space,
                                         bool directed) {
  const bool by_coordinate = !header["spaceunits"].empty() && (directed || header["units"].empty());
  const std::vector<std::string_view> names = strings_of(header[by_coordinate ? "spaceunits" : "units"]);
  std::array<std::string_view, 3> units;
  for (std::size_t i = 0; i < 3; ++i) {
    const std::size_t entry = names.size() == 1 ? 0 : by_coordinate ? i : space[i].number;
    if (entry < names.size()) units[i] = names[entry];
  }
  return units;
}

// Without directions, an axis has a spacing, or the two ends between which its samples lie.
Result<Lattice> lattice_of_axes(const Header& header, const std::vector<Axis>& space) {
  const auto numbers = [&](std::string_view field) -> Result<Vec3> {
    const std::vector<double> all = parse_numbers(header[field]);
    if (all.empty() && !header[field].empty()) {
      return refuse(header.path, "its {}, {:.60}, are not numbers; decimals need a point", field,
                    header[field]);
    }
    const auto of = [&](std::size_t i) { return space[i].number < all.size() ? all[space[i].number] : NAN; };
    return Vec3{of(0), of(1), of(2)};
  };
  const Vec3 spacings = MT_TRY(numbers("spacings"));
  const Vec3 lows = MT_TRY(numbers("axismins"));
  const Vec3 highs = MT_TRY(numbers("axismaxs"));
  const auto centres = split(header[header["centers"].empty() ? "centerings" : "centers"]);
  Lattice lattice;
  for (std::size_t i = 0; i < 3; ++i) {
    const bool nodes = space[i].number < centres.size() && centres[space[i].number] == "node";
    const auto intervals = static_cast<double>(space[i].size - (nodes ? 1 : 0));
    const double step = std::isnan(spacings[i]) ? (highs[i] - lows[i]) / intervals : spacings[i];
    lattice.steps[i][i] = step;
    if (!std::isnan(lows[i])) lattice.origin[i] = lows[i] + (nodes ? 0 : step / 2);
  }
  return lattice;
}

// Steps that miss right angles by no more than their rounding have no shear. With under three decimals, a
// real shear is as likely.
void remove_rounding(double digit, Lattice& lattice, Volume& volume) {
  const Vec3 spacing = lattice.spacing();
  const double shear = lattice.shear_degrees() * std::numbers::pi / 180;
  if (digit > 0.005 || shear < 1e-6 || !(shear <= std::numbers::sqrt3 * digit / std::ranges::min(spacing)))
    return;
  Lattice squared = lattice;
  auto& [x, y, z] = squared.steps;
  const Vec3 normal = unit(cross(x, y));
  y = unit(cross(normal, x)) * spacing[1];
  z = normal * std::copysign(spacing[2], dot(z, normal));
  if (places_alike(lattice, squared, volume.dims)) {
    lattice = squared;
  } else if (lattice.shear_degrees() < 1) {
    volume.doubts.emplace_back(
        "a slight shear may be rounding, but was kept so that no voxel moves; ITK may refuse a NIfTI export "
        "of it");
  }
}

Result<> read_geometry(const Opening& opening, const Header& header, const std::vector<Axis>& space,
                       Volume& volume) {
  if (space.size() < 3) return {};
  const bool directed = !space[0].direction.empty();
  Lattice lattice = directed ? Lattice{} : MT_TRY(lattice_of_axes(header, space));
  if (std::ranges::none_of(lattice.steps, finite)) return {};
  for (std::size_t i = 0; directed && i < 3; ++i) {
    if (space[i].direction.size() < 3) return {};
    std::copy_n(space[i].direction.begin(), 3, lattice.steps[i].begin());
  }
  remove_rounding(last_digit(header["spacedirections"]), lattice, volume);
  const auto origin = MT_TRY(vectors_of(header, "spaceorigin"));
  const bool has_origin = origin.size() == 1 && origin[0].size() >= 3;
  if (has_origin) lattice.origin = {origin[0][0], origin[0][1], origin[0][2]};

  const std::array<std::string_view, 3> units = units_of(header, space, directed);
  const bool has_units = units != std::array<std::string_view, 3>{};
  Vec3 mm{1, 1, 1};
  for (std::size_t i = 0; has_units && i < 3; ++i) mm[i] = millimetres_in(units[i]).value_or(NAN);
  if (!finite(mm)) {
    volume.doubts.emplace_back("not every axis has a unit of length, so the geometry was left unknown");
    return {};
  }
  lattice = lattice.scaled(mm);

  if (const std::optional<Vec3> signs = signs_to_lps(header["space"]); signs && directed) {
    set_lattice(volume, lattice.scaled(*signs));
    if (!has_units) doubt_unit_if_unplaced(lattice, volume);
    if (!has_origin) volume.doubts.emplace_back("the file gives no origin; the first voxel was put at zero");
  } else if (has_units || lattice.spacing() != Vec3{1, 1, 1}) {
    set_unoriented(volume, lattice);
    if (!has_units && volume.spacing_mm) volume.doubts.emplace_back(kUnitWasAssumed);
  }
  return check_size(opening, volume, has_units);
}

double time_step_s(const Header& header, const Axis& time) {
  const bool directed = time.direction.size() == 4;
  const std::vector<double> steps = directed ? time.direction : parse_numbers(header["spacings"]);
  const std::vector<std::string_view> units = strings_of(header[directed ? "spaceunits" : "units"]);
  const std::size_t at = directed ? 3 : time.number;
  return at < steps.size() && at < units.size() ? steps[at] * seconds_in(units[at]) : NAN;
}

void read_values(const Header& header, Sample number, bool colour, Volume& volume) {
  volume.labels = header.labels;
  volume.unit = value_unit(trim(header["sampleunits"], "\" "));
  const double low = parse_number(header["oldmin"]).value_or(NAN);
  const double high = parse_number(header["oldmax"]).value_or(NAN);
  if (!std::isfinite(high - low)) return;
  // The type's values stand for the middles of equal parts of the old range.
  const bool scaled = !volume.labels && !colour && visit(number, [&]<class T>(T) {
    const double slope = std::ldexp(high - low, -8 * static_cast<int>(sizeof(T)));
    if (!std::is_integral_v<T> || !std::isnormal(slope)) return false;
    volume.slope = slope;
    volume.intercept = low + (slope * (0.5 - static_cast<double>(std::numeric_limits<T>::min())));
    return true;
  });
  volume.doubts.push_back(fmt::format("the values were quantised from {:g} to {:g}, and {}", low, high,
                                      scaled ? "the scaling undoes that" : "were not scaled back"));
}

}  // namespace

bool is_nrrd(const Path& path) {
  return has_extension(path, ".nrrd") || has_extension(path, ".nhdr") || first_bytes(path, 7) == "NRRD000";
}

Result<Reader> open_nrrd(const Opening& opening) {
  const Header header = MT_TRY(nrrd::read_header(opening.path));
  const Sample number = MT_TRY(number_type(header));
  const Axes axes = MT_TRY(read_axes(header));
  const auto side = [&](std::size_t i) { return i < axes.space.size() ? axes.space[i].size : 1; };
  Reader reader{{.dims = MT_TRY(check_dims(opening.path, side(0), side(1), side(2))), .source = "NRRD"},
                number};

  const Axis time = axes.time.value_or(Axis{});
  const Axis channel = axes.channel.value_or(Axis{});
  if (!moves_depth(opening, time.size, channel.size))
    MT_TRY(read_geometry(opening, header, axes.space, reader.volume));
  // ITK writes colour as a "vector".
  const bool colour = number == Sample::uint8 && channel.stride == 1 && !opening.options.channel &&
                      ((channel.size == 3 && is_one_of(channel.kind, "rgb-color|3-color|vector")) ||
                       (channel.size == 4 && channel.kind == "rgba-color"));
  read_values(header, number, colour, reader.volume);
  const OpenOptions& options = opening.options;
  keep_label_table(reader.volume,
                   parse_segments(header.segments, options.channel ? options.channel : options.time));
  if (colour) reader.sample = channel.size == 3 ? Sample::rgb8 : Sample::uint32;
  const std::size_t width = sample_bytes(number);
  const auto dense = [&](const Axis& axis) { return DenseAxis{axis.size, axis.stride * width}; };
  DenseAxes stored{{}, dense(time), colour ? DenseAxis{} : dense(channel)};
  std::ranges::transform(axes.space, stored.space.begin(), dense);
  const DenseLayout layout = MT_TRY(choose_layout(opening, stored, reader.volume));
  if (opening.options.depth != DepthAxis::time) set_even_times(reader.volume, time_step_s(header, time));
  if (const Result<Volume> own = decode<Volume>(parse_json(header.frames).value_or(Json())))
    restore_frames(opening, *own, reader.volume);
  MT_TRY(nrrd::read_data(header, number, axes.numbers * width, layout, opening.watch, reader));
  if (colour && channel.size == 4) drop_alpha(opening.path, reader);
  return reader;
}

}  // namespace microtome::formats
