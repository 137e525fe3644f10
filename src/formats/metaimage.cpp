// MetaImage, as ITK writes it: a .mha file, or a .mhd header and its data files.
#include <set>

#include "formats/nrrd/header.h"
#include "formats/space.h"
#include "formats/spacing.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

// The two formats place their data in the same ways, so a header is read into NRRD's form.
using nrrd::Header;

constexpr std::size_t kMaxHeaderBytes = 8 * kMiB;
constexpr std::size_t kMaxAxes = 4;

// Whether a line that starts with `name` states a field that bears on the voxels' place, order or value.
bool matters(std::string_view name, std::string_view line) {
  // Free text may start with these too.
  if (std::ranges::count(split("Offset Position Origin Rotation Orientation"), name) > 0)
    return trim(line.substr(name.size()), " \t:=([").find_first_of("+-.0123456789") == 0;
  constexpr std::string_view kFields =
      "NDims DimSize Kinds ElementType ElementNumberOfChannels ElementSpacing ElementSize DistanceUnits "
      "ElementOrigin ElementDirection FileFormatVersion TransformMatrix AnatomicalOrientation BinaryData "
      "CompressedData "
      "BinaryDataByteOrderMSB ElementByteOrderMSB ElementToIntensityFunctionSlope "
      "ElementToIntensityFunctionOffset HeaderSize ElementDataFile";
  return std::ranges::count(split(kFields), name) > 0;
}

// ElementDataFile ends the header, unless it is LIST, and the names of the files follow.
Result<Header> read_header(const Path& path) {
  const std::string text = first_bytes(path, kMaxHeaderBytes);
  Header header{path};
  if (text.starts_with("\xEF\xBB\xBF"))
    header.end = 3;  // Notepad's byte order mark would hide the first field.
  while (header.end < text.size()) {
    const std::size_t end = std::min(text.find('\n', header.end), text.size());
    const std::string_view line = trim(std::string_view(text).substr(header.end, end - header.end));
    header.end = end + 1;
    if (line.empty()) continue;
    // ITK takes a colon for an equals sign. Other lines may be free text, which writers do not escape.
    const std::string_view name = line.substr(0, line.find_first_of(" \t:="));
    const std::size_t equals = line.find_first_of(matters(name, line) ? ":=" : "=");
    if (!header["ElementDataFile"].empty()) {
      header.listed_files.emplace_back(line);
    } else if (equals == std::string_view::npos) {
      if (matters(name, line)) return refuse(path, "its header has no equals sign after {}", name);
    } else {
      const std::string_view value = trim(line.substr(equals + 1));
      const auto field = header.fields.try_emplace(std::string(trim(line.substr(0, equals))), value).first;
      if (field->second != value && field->first != "Comment")
        return refuse(path, "its header gives {:.40} two different values", field->first);
      if (const auto data = split(header["ElementDataFile"]); !data.empty() && data[0] != "LIST")
        return header;
    }
  }
  if (header.listed_files.empty() || text.size() == kMaxHeaderBytes)
    return refuse(path, "is truncated or is not MetaImage: its header does not end with ElementDataFile");
  return header;
}

bool is_true(std::string_view value) { return lower(value).starts_with('t') || value == "1"; }

// The value of a field that has several names. Where the header has two, `meaning` must give the same for
// both.
template <class Meaning>
Result<std::string_view> one_of(const Header& header, std::string_view names, const Meaning& meaning) {
  std::string_view found;
  for (const std::string_view name : split(names)) {
    if (header[name].empty()) continue;
    if (!found.empty() && meaning(header[name]) != meaning(header[found]))
      return refuse(header.path, "its {} and its {} mean the same, but differ: remove the wrong one", found,
                    name);
    found = name;
  }
  return found.empty() ? found : header[found];
}

// Empty if the header has none of the names.
Result<std::vector<double>> numbers(const Header& header, std::string_view names, std::size_t count) {
  const auto parse = [](std::string_view text) { return parse_numbers(text); };
  const std::string_view text = MT_TRY(one_of(header, names, parse));
  if (std::vector<double> all = parse(text); text.empty() || all.size() == count) return all;
  return refuse(header.path, "its {} is not {} numbers; decimals need a point", split(names)[0], count);
}

// ElementSize stands in for an absent ElementSpacing. Beside one, its third number may be the slices'
// thickness.
Result<std::vector<double>> read_spacing(const Opening& opening, const Header& header, std::size_t axes,
                                         Volume& volume) {
  std::vector<double> spacing = MT_TRY(numbers(header, "ElementSpacing", axes));
  std::vector<double> size = MT_TRY(numbers(header, "ElementSize", axes));
  if (spacing.empty()) return size;
  const std::vector ones(axes, 1.0);
  if (size.empty() || size == spacing || size == ones) return spacing;
  const auto differ = [&](std::size_t i) { return !(std::abs(size[i] / spacing[i] - 1) < 1e-3); };
  if (differ(0) || differ(1) || spacing == ones)
    MT_TRY(require_spacing(opening, "its ElementSpacing and its ElementSize differ"));
  volume.doubts.emplace_back("ElementSize differs from ElementSpacing, and was not used");
  return spacing;
}

Result<Sample> number_type(const Header& header) {
  // MET_LONG has four bytes on every system.
  const std::vector<std::string_view> names = split("CHAR SHORT INT LONG LONG_LONG FLOAT DOUBLE");
  constexpr std::array<std::size_t, 7> kBytes{1, 2, 4, 4, 8, 4, 8};
  std::string_view type = header["ElementType"];
  if (type.ends_with("_ARRAY")) type.remove_suffix(6);
  for (std::size_t i = 0; i < names.size(); ++i) {
    const bool is_unsigned = i < 5 && type == fmt::format("MET_U{}", names[i]);
    if (!is_unsigned && type != fmt::format("MET_{}", names[i])) continue;
    if (const auto sample = find_sample(is_unsigned ? 'u' : i < 5 ? 'i' : 'f', kBytes[i])) return *sample;
  }
  return refuse(header.path, "its ElementType \"{:.30}\" is not one of MetaImage's numbers", type);
}

// Positions are LPS, and each row of the matrix is the direction of an axis.
Result<> read_geometry(const Opening& opening, const Header& header, std::size_t axes, Volume& volume) {
  const std::vector<double> spacing = MT_TRY(read_spacing(opening, header, axes, volume));
  // From version 1 on, the voxels have fields of their own, and the older ones place an object in its parent.
  const auto overrules = [&](std::string_view name) {
    return parse_number(header["FileFormatVersion"]) > 0 && !header[name].empty();
  };
  const std::string_view of_origin = overrules("ElementOrigin") ? "ElementOrigin"
                                     : parse_numbers(header["ImagePosition"]).size() == axes
                                         ? "ImagePosition"
                                         : "Offset Position Origin";
  const std::vector<double> origin = MT_TRY(numbers(header, of_origin, axes));
  const std::vector<double> matrix = MT_TRY(numbers(
      header, overrules("ElementDirection") ? "ElementDirection" : "TransformMatrix Rotation Orientation",
      axes * axes));
  if (axes < 3 || spacing.empty()) return {};
  Lattice lattice;
  for (std::size_t i = 0; i < 3; ++i) {
    if (!matrix.empty()) std::copy_n(&matrix[i * axes], 3, lattice.steps[i].begin());
    lattice.steps[i] = lattice.steps[i] * spacing[i];
    if (!origin.empty()) lattice.origin[i] = origin[i];
  }
  const std::string_view unit_name = trim(header["DistanceUnits"], "?");
  const std::optional<double> stated_mm = millimetres_in(unit_name);
  if (!stated_mm && !unit_name.empty())
    MT_TRY(require_spacing(opening, "its DistanceUnits is no known unit of length"));
  const double mm = stated_mm.value_or(1);
  lattice = lattice.scaled({mm, mm, mm});
  // Writers fill in AnatomicalOrientation whether or not they know it, and some name the ends where the axes
  // start (RAI) and others where they lead (LPS). Any other code shows that an identity matrix is only a
  // default.
  const std::string_view code = trim(header["AnatomicalOrientation"], "?");
  const bool contradicted =
      !matrix.empty() && is_upright(lattice) && code.size() == 3 && code != "RAI" && code != "LPS";
  if (contradicted)
    volume.doubts.emplace_back(
        "AnatomicalOrientation contradicts the matrix, so the orientation was left unknown");
  (matrix.empty() || contradicted ? set_unoriented : set_lattice)(volume, lattice);
  if (!stated_mm) doubt_unit_if_unplaced(lattice, volume);
  return check_size(opening, volume, stated_mm.has_value());
}

Result<> read_scaling(const Header& header, Volume& volume) {
  const auto number = [&](std::string_view name, double otherwise) {
    return header[name].empty() ? otherwise : parse_number(header[name]).value_or(NAN);
  };
  volume.slope = number("ElementToIntensityFunctionSlope", 1);
  volume.intercept = number("ElementToIntensityFunctionOffset", 0);
  if (std::isnormal(volume.slope) && std::isfinite(volume.intercept)) return {};
  return refuse(header.path, "its ElementToIntensityFunction is not a slope and an offset");
}

// PLUS and Slicer save frames along the last axis, each with a time and a pose of its own. A volume that was
// taken from a sequence may keep the fields of its one frame.
bool is_sequence(const Header& header) {
  const std::string kinds = lower(header["Kinds"]);
  std::set<std::string_view> frames;
  for (const auto& [name, value] : header.fields) {
    if (name.starts_with("Seq_Frame")) frames.insert(split(name, "_")[1]);
  }
  return kinds.ends_with("list") || kinds.ends_with("time") || (kinds.empty() && frames.size() > 1);
}

Result<> state_as_nrrd(Header& header) {
  const bool text = !header["BinaryData"].empty() && !is_true(header["BinaryData"]);
  header.fields["encoding"] = text ? "text" : is_true(header["CompressedData"]) ? "zlib" : "raw";
  header.fields["endian"] =
      is_true(MT_TRY(one_of(header, "BinaryDataByteOrderMSB ElementByteOrderMSB", is_true))) ? "big"
                                                                                             : "little";
  header.fields["byteskip"] = header["HeaderSize"];
  const bool attached = lower(header["ElementDataFile"]) == "local";
  header.fields["datafile"] = attached ? "" : header["ElementDataFile"];
  header.fields.erase("lineskip");
  // HeaderSize counts from the start of the file.
  if (attached && parse_number<std::int64_t>(header["HeaderSize"]) > 0) header.end = 0;
  return {};
}

}  // namespace

bool is_metaimage(const Path& path) { return has_extension(path, ".mha") || has_extension(path, ".mhd"); }

Result<Reader> open_metaimage(const Opening& opening) {
  const Path& path = opening.path;
  Header header = MT_TRY(read_header(path));
  std::vector<std::int64_t> sizes = parse_numbers<std::int64_t>(header["DimSize"]);
  const std::size_t axes = sizes.size();
  if (axes < 2 || axes > kMaxAxes || parse_number<std::size_t>(header["NDims"]) != axes)
    return refuse(path, "its header needs an NDims from 2 to 4, and as many whole numbers in DimSize");
  sizes.resize(kMaxAxes, 1);
  const bool flat_frames = axes == 3 && is_sequence(header);
  if (flat_frames) std::swap(sizes[2], sizes[3]);
  const Sample number = MT_TRY(number_type(header));
  Reader reader{{.dims = MT_TRY(check_dims(path, sizes[0], sizes[1], sizes[2])), .source = "MetaImage"},
                number};
  Volume& volume = reader.volume;
  MT_TRY(read_scaling(header, volume));

  const std::string_view stated = header["ElementNumberOfChannels"];
  const std::int64_t channels = stated.empty() ? 1 : parse_number<std::int64_t>(stated).value_or(0);
  const bool colour = number == Sample::uint8 && channels == 3 && !opening.options.channel;
  if (colour) reader.sample = Sample::rgb8;
  if (!flat_frames && !moves_depth(opening, sizes[3], channels))
    MT_TRY(read_geometry(opening, header, axes, volume));
  const std::size_t width = sample_bytes(number);
  DenseAxes stored{.channel = {colour ? 1 : channels, width}};
  std::uint64_t bytes = channels * width;
  for (std::size_t i = 0; i < kMaxAxes; ++i)
    (i < 3 ? stored.space[i] : stored.time) = {sizes[i], std::exchange(bytes, bytes * sizes[i])};
  const DenseLayout layout = MT_TRY(choose_layout(opening, stored, volume));
  MT_TRY(state_as_nrrd(header));
  MT_TRY(nrrd::read_data(header, number, bytes, layout, opening.watch, reader));
  return reader;
}

}  // namespace microtome::formats
