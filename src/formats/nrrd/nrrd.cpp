// NRRD: the meaning of the header's axes, type and space.
#include "formats/nrrd/header.h"
#include "formats/space.h"
#include "formats/text.h"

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

// Entry `index` of a list of quoted strings.
std::string_view quoted(std::string_view list, std::size_t index) {
  for (std::size_t i = 0; i < 2 * index + 1; ++i) {
    const std::size_t quote = list.find('"');
    if (quote == std::string_view::npos) return {};
    list.remove_prefix(quote + 1);
  }
  return list.substr(0, list.find('"'));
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
  Axes axes;
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    if (sizes[i] < 1 || static_cast<std::uint64_t>(sizes[i]) > (1ULL << 56) / axes.numbers) {
      return refuse(path, "its sizes, {:.80}, are out of range", header["sizes"]);
    }
    const Axis axis{i, sizes[i], axes.numbers, kinds.empty() ? "none" : lower(kinds[i]),
                    directions.empty() ? std::vector<double>() : directions[i]};
    axes.numbers *= sizes[i];
    const Role role = role_of(axis, !directions.empty(), axes);
    std::optional<Axis>& other = role == Role::time ? axes.time : axes.channel;
    if (role == Role::space) {
      if (!axes.space.empty() && axis.stride != axes.space.back().stride * axes.space.back().size) {
        return refuse(path, "has another axis between its space axes, which is not supported");
      }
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

// Millimetres in the units of the three entries from `first`. An entry with no unit counts as 1.
std::optional<Vec3> units_of(std::string_view list, std::size_t first) {
  Vec3 mm{};
  for (std::size_t i = 0; i < 3; ++i) {
    const std::string_view name =
        list.contains('"') ? quoted(list, first + i) : list.substr(0, list.find(' '));
    const std::optional<double> length = name.empty() ? 1 : millimetres_in(name);
    if (!length) return std::nullopt;
    mm[i] = *length;
  }
  return mm;
}

Result<> read_geometry(const Header& header, const std::vector<Axis>& space, Volume& volume) {
  if (space.size() < 3) return {};
  const bool directed = !space[0].direction.empty();
  const std::string_view units = header[directed ? "spaceunits" : "units"];
  const std::optional<Vec3> mm = units_of(units, directed ? 0 : space[0].number);
  if (!mm) return {};
  Lattice lattice;
  const std::vector<double> spacings = parse_numbers(header["spacings"]);
  if (!directed && spacings.empty() && !header["spacings"].empty())
    return refuse(header.path, "its spacings, {:.60}, are not numbers; decimals need a point",
                  header["spacings"]);
  for (std::size_t i = 0; i < 3; ++i) {
    const Axis& axis = space[i];
    if (directed ? axis.direction.size() < 3 : axis.number >= spacings.size()) return {};
    lattice.steps[i] = directed ? Vec3{axis.direction[0], axis.direction[1], axis.direction[2]}
                                : lattice.steps[i] * spacings[axis.number];
  }
  const auto origin = MT_TRY(vectors_of(header, "spaceorigin"));
  const bool has_origin = origin.size() == 1 && origin[0].size() >= 3;
  if (has_origin) lattice.origin = {origin[0][0], origin[0][1], origin[0][2]};
  lattice = lattice.scaled(*mm);

  if (const std::optional<Vec3> signs = signs_to_lps(header["space"]); signs && directed) {
    set_lattice(volume, lattice.scaled(*signs));
    if (!has_origin) volume.doubts.emplace_back("the file gives no origin; the first voxel was put at zero");
  } else if (!units.empty() || lattice.spacing() != Vec3{1, 1, 1}) {
    set_spacing(volume, lattice.spacing());
    if (units.empty() && volume.spacing_mm) volume.doubts.emplace_back(kUnitWasAssumed);
  }
  return {};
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
  MT_TRY(read_geometry(header, axes.space, reader.volume));

  const Axis time = axes.time.value_or(Axis{});
  const Axis channel = axes.channel.value_or(Axis{});
  // ITK writes colour as a "vector".
  const bool colour = number == Sample::uint8 && channel.stride == 1 && !opening.options.channel &&
                      ((channel.size == 3 && is_one_of(channel.kind, "rgb-color|3-color|vector")) ||
                       (channel.size == 4 && channel.kind == "rgba-color"));
  if (colour) reader.sample = Sample::rgb8;
  if (colour && channel.size == 4) reader.volume.doubts.emplace_back(kAlphaWasDropped);
  const Choice choice = MT_TRY(choose(opening, time.size, colour ? 1 : channel.size, reader.volume));
  const std::size_t width = sample_bytes(number);
  const DenseLayout layout{(choice.time * time.stride + choice.channel * channel.stride) * width,
                           axes.space[0].stride * width};
  MT_TRY(nrrd::read_data(header, number, axes.numbers * width, layout, reader));
  return reader;
}

}  // namespace microtome::formats
