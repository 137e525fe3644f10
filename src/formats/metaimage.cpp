// MetaImage, as ITK writes it: a .mha file, or a .mhd header and its data files.
#include "formats/nrrd/header.h"
#include "formats/space.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

// The two formats place their data in the same ways, so a header is read into NRRD's form.
using nrrd::Header;

constexpr std::size_t kMaxHeaderBytes = 8 * kMiB;
constexpr std::size_t kMaxAxes = 4;

// ElementDataFile ends the header, unless it is LIST, and the names of the files follow.
Result<Header> read_header(const Path& path) {
  const std::string text = first_bytes(path, kMaxHeaderBytes);
  Header header{path};
  while (header.end < text.size()) {
    const std::size_t end = std::min(text.find('\n', header.end), text.size());
    const std::string_view line = trim(std::string_view(text).substr(header.end, end - header.end));
    header.end = end + 1;
    if (line.empty()) continue;
    if (!header["ElementDataFile"].empty()) {
      header.listed_files.emplace_back(line);
    } else if (const std::size_t equals = line.find('='); equals != std::string_view::npos) {
      header.fields[std::string(trim(line.substr(0, equals)))] = trim(line.substr(equals + 1));
      if (const auto data = split(header["ElementDataFile"]); !data.empty() && data[0] != "LIST")
        return header;
    }
  }
  if (header.listed_files.empty() || text.size() == kMaxHeaderBytes)
    return refuse(path, "is truncated or is not MetaImage: its header does not end with ElementDataFile");
  return header;
}

// The value of the first of these names that the header has.
std::string_view first_of(const Header& header, std::string_view names) {
  for (const std::string_view name : split(names)) {
    if (!header[name].empty()) return header[name];
  }
  return {};
}

bool is_true(std::string_view value) { return lower(value).starts_with('t') || value == "1"; }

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

// Positions are LPS, and each row of the matrix is the direction of an axis. As in ITK, AnatomicalOrientation
// is not used: writers fill it in whether or not they know it.
Result<> read_geometry(const Header& header, std::size_t axes, Volume& volume) {
  const auto numbers = [&](std::string_view names, std::size_t count) -> Result<std::vector<double>> {
    const std::string_view text = first_of(header, names);
    if (std::vector<double> all = parse_numbers(text); text.empty() || all.size() == count) return all;
    return refuse(header.path, "its {} is not {} numbers; decimals need a point", split(names)[0], count);
  };
  const std::vector<double> spacing = MT_TRY(numbers("ElementSpacing ElementSize", axes));
  const std::vector<double> origin = MT_TRY(numbers("Offset Position Origin", axes));
  const std::vector<double> matrix = MT_TRY(numbers("TransformMatrix Rotation Orientation", axes * axes));
  if (axes < 3 || spacing.empty()) return {};
  Lattice lattice;
  for (std::size_t i = 0; i < 3; ++i) {
    if (!matrix.empty()) std::copy_n(&matrix[i * axes], 3, lattice.steps[i].begin());
    lattice.steps[i] = lattice.steps[i] * spacing[i];
    if (!origin.empty()) lattice.origin[i] = origin[i];
  }
  const double mm = millimetres_in(header["DistanceUnits"]).value_or(1);
  lattice = lattice.scaled({mm, mm, mm});
  (matrix.empty() ? set_unoriented : set_lattice)(volume, lattice);
  return {};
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

void state_as_nrrd(Header& header) {
  const bool text = !header["BinaryData"].empty() && !is_true(header["BinaryData"]);
  header.fields["encoding"] = text ? "text" : is_true(header["CompressedData"]) ? "zlib" : "raw";
  header.fields["endian"] =
      is_true(first_of(header, "BinaryDataByteOrderMSB ElementByteOrderMSB")) ? "big" : "little";
  header.fields["byteskip"] = header["HeaderSize"];
  const bool attached = lower(header["ElementDataFile"]) == "local";
  header.fields["datafile"] = attached ? "" : header["ElementDataFile"];
  header.fields.erase("lineskip");
  // HeaderSize counts from the start of the file.
  if (attached && parse_number<std::int64_t>(header["HeaderSize"]) > 0) header.end = 0;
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
  const Sample number = MT_TRY(number_type(header));
  Reader reader{{.dims = MT_TRY(check_dims(path, sizes[0], sizes[1], sizes[2])), .source = "MetaImage"},
                number};
  Volume& volume = reader.volume;
  MT_TRY(read_geometry(header, axes, volume));
  MT_TRY(read_scaling(header, volume));

  const std::string_view stated = header["ElementNumberOfChannels"];
  const std::int64_t channels = stated.empty() ? 1 : parse_number<std::int64_t>(stated).value_or(0);
  const bool colour = number == Sample::uint8 && channels == 3 && !opening.options.channel;
  if (colour) reader.sample = Sample::rgb8;
  const Choice choice = MT_TRY(choose(opening, sizes[3], colour ? 1 : channels, volume));
  const std::size_t width = sample_bytes(number);
  const std::uint64_t volume_bytes = Box{{}, volume.dims}.voxels() * channels * width;
  state_as_nrrd(header);
  MT_TRY(nrrd::read_data(header, number, volume_bytes * sizes[3],
                         {choice.time * volume_bytes + choice.channel * width, channels * width},
                         opening.watch, reader));
  return reader;
}

}  // namespace microtome::formats
