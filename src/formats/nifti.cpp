// NIfTI-1 and NIfTI-2, as one file or a .hdr and .img pair, gzipped or not, and Analyze 7.5.
#include <fmt/ranges.h>

#include "base/checksum.h"
#include "base/json.h"
#include "formats/dense.h"
#include "formats/exported_values.h"
#include "formats/frames.h"
#include "formats/nifti_forms.h"
#include "formats/paths.h"
#include "formats/spacing.h"
#include "formats/text.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

constexpr std::int32_t kNifti1Bytes = sizeof(nifti_1_header);
constexpr std::int32_t kNifti2Bytes = sizeof(nifti_2_header);
static_assert(kNifti1Bytes == 348 && kNifti2Bytes == 540);

Encoding encoding_of(const Path& path) {
  // A bare .img may start with any bytes at all.
  return !has_extension(path, ".img") && is_gzip(first_bytes(path, 2)) ? Encoding::gzip : Encoding::plain;
}

// The file of the pair that has this extension. It is gzipped if this one is, unless only the other form is
// there and has no partner of its own. Any other path is returned as it is.
Path partner(const Path& path, std::string extension) {
  const bool zipped = has_extension(path, ".gz");
  const Path stem = zipped ? Path(path).replace_extension() : path;
  if (!has_extension(stem, ".hdr") && !has_extension(stem, ".img")) return path;
  if (has_extension(stem, extension)) return path;
  if (stem.extension() == ".HDR" || stem.extension() == ".IMG") {
    std::ranges::transform(extension, extension.begin(), ::toupper);
  }
  const auto form = [](Path name, bool gzip) { return gzip ? name += ".gz" : name; };
  const Path other = Path(stem).replace_extension(extension);
  const bool mixed =
      !is_there(form(other, zipped)) && is_there(form(other, !zipped)) && !is_there(form(stem, !zipped));
  return form(other, zipped != mixed);
}

std::optional<Sample> sample_of_code(int datatype) {
  constexpr std::array<std::pair<int, Sample>, 12> kCodes{{{DT_UINT8, Sample::uint8},
                                                           {DT_INT8, Sample::int8},
                                                           {DT_INT16, Sample::int16},
                                                           {DT_UINT16, Sample::uint16},
                                                           {DT_INT32, Sample::int32},
                                                           {DT_UINT32, Sample::uint32},
                                                           {DT_INT64, Sample::int64},
                                                           {DT_UINT64, Sample::uint64},
                                                           {DT_FLOAT32, Sample::float32},
                                                           {DT_FLOAT64, Sample::float64},
                                                           {DT_RGB24, Sample::rgb8},
                                                           {DT_RGBA32, Sample::rgb8}}};
  const auto* found = std::ranges::find(kCodes, datatype, &std::pair<int, Sample>::first);
  return found == kCodes.end() ? std::nullopt : std::optional(found->second);
}

// The sform and pixdim both state the size of a voxel, and tools differ in which they follow. Ones in pixdim
// state nothing. Beside a qform, the sform may lead to a template, which is a little larger or smaller than
// the patient.
Result<> check_sizes_agree(const Opening& opening, const Vec3& by_sform, const Vec3& pixdim, bool has_qform) {
  if (pixdim == Vec3{1, 1, 1} || !Lattice{}.scaled(pixdim).usable()) return {};
  const bool registered = has_qform && length(by_sform - Vec3{1, 1, 1}) > 1e-5;
  for (std::size_t i = 0; i < 3; ++i) {
    const auto [least, most] = std::minmax({by_sform[i], std::abs(pixdim[i])});
    if (most <= least * (registered ? 2 : 1.02)) continue;
    return require_spacing(opening, fmt::format("its sform has voxels of {:.4g}, but its pixdim has {:.4g}",
                                                fmt::join(by_sform, " x "), fmt::join(pixdim, " x ")));
  }
  return {};
}

// Whether the patient's left lies at opposite ends of the volume. Unlike a swap of head and feet, or of front
// and back, that does not show in the picture.
bool swaps_sides(const Lattice& a, const Lattice& b) {
  const auto leftwards = [](const Lattice& lattice) {
    return unit({unit(lattice.steps[0])[0], unit(lattice.steps[1])[0], unit(lattice.steps[2])[0]});
  };
  return dot(leftwards(a), leftwards(b)) < -0.5;
}

template <class Header>
Result<> read_geometry(const Opening& opening, const Header& header, bool analyze, Volume& volume) {
  const int units = analyze ? NIFTI_UNITS_UNKNOWN : XYZT_TO_SPACE(header.xyzt_units);
  std::optional<double> stated_mm;
  if (units >= NIFTI_UNITS_METER && units <= NIFTI_UNITS_MICRON)
    stated_mm = units == NIFTI_UNITS_METER ? 1000 : units == NIFTI_UNITS_MICRON ? 0.001 : 1;
  // Analyze spells its unit in the four bytes that NIfTI gave to the first parameter of the intent.
  if (analyze)
    stated_mm =
        millimetres_in(text_of(std::as_bytes(std::span(&header, 1))).substr(offsetof(Header, intent_p1), 4));
  const double mm = stated_mm.value_or(1);
  const Lattice sform = sform_of(header).scaled(kSwapRasAndLps * mm);
  const Lattice qform = qform_of(header).scaled(kSwapRasAndLps * mm);
  const Vec3 pixdim{header.pixdim[1], header.pixdim[2], header.pixdim[3]};
  // Our own export of an unoriented box, unless someone has since turned it or named its space.
  if (!analyze && header.sform_code == NIFTI_XFORM_ALIGNED_ANAT &&
      std::string_view(header.descrip, sizeof header.descrip).starts_with(kOrientationUnknown) &&
      (is_upright(sform) || volume.dims[2] == 1)) {
    if (stated_mm) set_unoriented(volume, sform);
    return {};
  }
  Lattice by_pixdim = sform;
  for (std::size_t i = 0; i < 3; ++i) by_pixdim.steps[i] = unit(sform.steps[i]) * std::abs(pixdim[i] * mm);
  // The two forms are one volume, so only one that the user names is listed as a series.
  const std::string& named = opening.options.series;
  const bool has_sform = !analyze && header.sform_code > 0 && named != "qform";
  const bool has_qform = !analyze && header.qform_code > 0 && named != "sform";
  if ((named == "sform" && has_sform) || (named == "qform" && has_qform))
    opening.series.push_back({named, "NIfTI", "", true});
  const Lattice& other = has_qform ? qform : by_pixdim;
  const bool disagree = has_sform && named.empty() && sform.usable() && other.usable() &&
                        !places_alike(sform, other, volume.dims);
  if (disagree && sform_of(header).affine() == Lattice{}.affine()) {
    volume.doubts.emplace_back("the sform is only the identity, and was ignored");
  } else if (has_sform) {
    set_lattice(volume, sform);
  }
  const int code = volume.affine ? header.sform_code : header.qform_code;
  if (disagree && volume.affine) {
    const bool blank_qform = is_upright(qform_of(header)) && qform.origin == Vec3{};
    if (has_qform && !blank_qform && swaps_sides(sform, qform)) {
      return refuse(opening.path,
                    "its sform and its qform swap left and right; give --series sform or --series qform for "
                    "the one that is right");
    }
    MT_TRY(check_sizes_agree(opening, sform_of(header).spacing(), pixdim, has_qform));
    volume.doubts.push_back(
        fmt::format("the {} and the sform disagree by up to {:.3g} mm; the sform was used",
                    has_qform ? "qform" : "pixdim", farthest_apart(sform, other, volume.dims)));
  }
  // libnifti takes a spacing of zero for 1, which would be a guess.
  if (has_qform && !volume.affine)
    set_lattice(volume, Lattice{}.scaled(pixdim).usable() ? qform : qform.scaled({}));
  if (volume.affine && code >= 2 && code < 2 + std::ssize(kSpaces)) volume.space = kSpaces[code - 2];
  // With no unit, ones are what writers put when they know nothing.
  if (!volume.affine && (stated_mm || pixdim != Vec3{1, 1, 1})) {
    set_spacing(volume, pixdim * mm);
  }
  if (volume.spacing_mm && !stated_mm) {
    volume.doubts.emplace_back(kUnitWasAssumed);
  }
  return check_size(opening, volume, stated_mm.has_value());
}

template <class Header>
Result<> read_values(const Path& path, const Header& header, bool analyze, Reader& reader) {
  const std::optional<Sample> sample = sample_of_code(header.datatype);
  if (!sample) {
    return refuse(path, "its data type {} ({}) cannot be stored", +header.datatype,
                  nifti_datatype_string(header.datatype));
  }
  reader.sample = *sample;
  Volume& volume = reader.volume;
  if (*sample != Sample::rgb8 && std::isfinite(header.scl_slope) && header.scl_slope != 0) {
    volume.slope = header.scl_slope;
    volume.intercept = std::isfinite(header.scl_inter) ? header.scl_inter : 0;
  }
  if (const double width = header.cal_max - header.cal_min; std::isfinite(width) && width > 0) {
    volume.window = {header.cal_min + width / 2, width};
  }
  volume.labels =
      !analyze && (header.intent_code == NIFTI_INTENT_LABEL || header.intent_code == NIFTI_INTENT_NEURONAME);
  return {};
}

// What an export of ours says in its first extension.
struct Exported {
  Volume volume;
  std::optional<std::uint32_t> voxels_crc32;
};

// It must lie within the `room` before the voxels.
std::optional<Exported> read_own_extension(ByteStream& stream, double room) {
  constexpr std::uint32_t kMostBytes = 1 << 18;
  std::array<std::uint32_t, 3> head{};  // Whether there are extensions, and the first one's size and code.
  if (!(room >= sizeof head) || !stream.read(std::as_writable_bytes(std::span(head)))) return std::nullopt;
  const auto [extended, size, code] = head;
  if (extended == 0 || code != NIFTI_ECODE_COMMENT || size <= 8 || size > kMostBytes || size + 4 > room)
    return std::nullopt;
  Bytes text(size - 8);
  if (!stream.read(text.span())) return std::nullopt;
  const Json json = parse_json(trim(text_of(text.view()))).value_or(Json());
  if (!json.contains("microtome")) return std::nullopt;
  const Result<Volume> own = decode<Volume>(json["microtome"]);
  if (!own || own->slope == 0) return std::nullopt;
  const auto crc = decode<std::uint32_t>(json.value("voxels_crc32", Json()));
  return Exported{*own, crc ? std::optional(*crc) : std::nullopt};
}

// Tools keep an extension when they edit the header, so each part of it counts only while the header's own
// fields are as they were exported.
template <class Header>
void restore(const Volume& own, const Header& header, Reader& reader) {
  Volume& volume = reader.volume;
  const Bytes exported = nifti_header(own, Lattice::of(own));
  if (own.dims != volume.dims || load<std::int32_t>(exported.data(), 0) != sizeof header) return;
  const auto was = load<Header>(exported.data(), 0);
  if (was.datatype == header.datatype && was.scl_slope == header.scl_slope &&
      was.scl_inter == header.scl_inter) {
    const auto window = volume.window;
    restore_values(own, reader);
    if (was.cal_min != header.cal_min || was.cal_max != header.cal_max) volume.window = window;
  } else if (has_meaning(own)) {
    volume.doubts.emplace_back(kValuesWereChanged);
  }
  const bool by_sform = !volume.affine || places_alike(Lattice::of(volume),
                                                       sform_of(header).scaled(kSwapRasAndLps), volume.dims);
  if (by_sform && sform_of(was).affine() == sform_of(header).affine() &&
      was.sform_code == header.sform_code && was.xyzt_units == header.xyzt_units &&
      std::ranges::equal(was.pixdim, header.pixdim) && volume.spacing_mm &&
      own.affine.has_value() == volume.affine.has_value() && own.spacing_mm && Lattice::of(own).usable()) {
    // Like the sform, it takes three rows. Releases before 0.7.2 stored any fourth that a program gave.
    if (own.affine) std::copy_n(own.affine->begin(), 3, volume.affine->begin());
    volume.spacing_mm = own.spacing_mm;
    volume.origin_mm = own.origin_mm;
  }
}

std::uint64_t add_crc32(std::uint64_t before, ByteView voxels, std::size_t /*width*/) {
  return crc32(voxels, static_cast<std::uint32_t>(before));
}

template <class Header>
Result<Reader> open_with(const Opening& opening, const Header& header, bool big_endian,
                         const std::optional<Exported>& own) {
  const Path& path = opening.path;
  const int version = NIFTI_VERSION(header);
  const bool analyze = version == 0;
  const Path data = partner(path, ".img");
  const bool one_file = data == partner(path, ".hdr");
  if (one_file && (analyze || !NIFTI_ONEFILE(header))) return refuse(path, "lacks NIfTI's magic number");
  if (header.dim[0] < 1 || header.dim[0] > 7) return refuse(path, "claims {} dimensions", +header.dim[0]);
  const auto dim = [&](int i) { return i <= header.dim[0] ? std::int64_t{header.dim[i]} : 1; };
  if (dim(6) != 1 || dim(7) != 1) return refuse(path, "has more than five dimensions");

  Reader reader{{.dims = MT_TRY(check_dims(path, dim(1), dim(2), dim(3))),
                 .source = analyze ? "Analyze 7.5" : fmt::format("NIfTI-{}", version)}};
  MT_TRY(read_values(path, header, analyze, reader));
  const bool alpha = header.datatype == DT_RGBA32;
  const std::size_t stride = alpha ? 4 : sample_bytes(reader.sample);
  const std::uint64_t volume_bytes = Box{{}, reader.volume.dims}.voxels() * stride;
  DenseAxes axes{{{{dim(1), stride}, {dim(2), stride * dim(1)}, {dim(3), stride * dim(1) * dim(2)}}},
                 {dim(4), volume_bytes},
                 {dim(5), volume_bytes * dim(4)}};
  if (alpha && dim(5) == 1 && opening.options.channel) {
    axes.channel = {4, 1};
    reader.sample = Sample::uint8;
  } else if (alpha) {
    reader.sample = Sample::uint32;
  }
  if (!moves_depth(opening, axes.time.size, axes.channel.size))
    MT_TRY(read_geometry(opening, header, analyze, reader.volume));
  if (own) restore(own->volume, header, reader);
  DenseLayout layout = MT_TRY(choose_layout(opening, axes, reader.volume));
  if (!analyze && opening.options.depth != DepthAxis::time) {
    const int unit = XYZT_TO_TIME(header.xyzt_units);
    const double seconds = unit == NIFTI_UNITS_SEC    ? 1
                           : unit == NIFTI_UNITS_MSEC ? 1e-3
                           : unit == NIFTI_UNITS_USEC ? 1e-6
                                                      : NAN;
    set_even_times(reader.volume, header.pixdim[4] * seconds, header.toffset * seconds);
  }
  if (own && (!reader.volume.time_step ||
              static_cast<float>(header.pixdim[4]) == static_cast<float>(own->volume.time_step.value_or(0))))
    restore_frames(opening, own->volume, reader.volume);

  const auto offset = static_cast<double>(header.vox_offset);
  if (!(offset >= 0 && offset < 0x1p40)) return refuse(path, "its voxel offset, {}, is out of range", offset);
  // The standard reads a smaller offset as "right after the header and its four extension bytes".
  const auto start =
      std::max<std::uint64_t>(static_cast<std::uint64_t>(offset), one_file * (sizeof header + 4));
  const std::uint64_t end = start + volume_bytes * dim(4) * dim(5);
  // Padding is harmless, but another plane means that the header describes some other volume.
  layout.most_bytes = end + (volume_bytes / dim(3)) - 1;
  layout.offset_bytes += start;
  layout.big_endian = big_endian;
  if (encoding_of(data) == Encoding::plain) {
    MT_TRY(read_from_file(reader, data, layout, end));
  } else {
    MT_TRY(
        read_from_stream(reader, [data, end] { return open_stream(data, 0, Encoding::gzip, end); }, layout));
  }
  if (alpha && reader.sample == Sample::uint32) drop_alpha(path, reader);
  if (own) MT_TRY(check_meaning(opening, own->voxels_crc32, add_crc32, reader));
  return reader;
}

template <class Header>
Result<Reader> open_as(const Opening& opening, ByteStream& stream, bool big_endian) {
  Header header{};
  MT_TRY(stream.read(std::as_writable_bytes(std::span(&header, 1)).subspan(sizeof header.sizeof_hdr)));
  const std::optional<Exported> own =
      big_endian ? std::nullopt
                 : read_own_extension(stream, static_cast<double>(header.vox_offset) - sizeof header);
  // A file that also has the voxels reaches its checksum when they are read.
  if (stream.path() != partner(opening.path, ".img")) (void)MT_TRY(stream.finish());
  const auto unit_name = header.intent_p1;  // In Analyze it is text.
  if (big_endian) swap_nifti_header(&header, sizeof header == kNifti1Bytes ? 1 : 2);
  if (NIFTI_VERSION(header) == 0) header.intent_p1 = unit_name;
  return open_with(opening, header, big_endian, own);
}

}  // namespace

bool is_nifti(const Path& path) {
  if (has_extension(path, ".nii") || has_extension(path, ".nii.gz")) return true;
  const Path header = partner(path, ".hdr");
  if (!has_extension(header, ".hdr") && !has_extension(header, ".hdr.gz")) return false;
  // ENVI and Interfile have the same extensions, and a header of text.
  const std::string start = first_bytes(header, 4);
  return is_there(header) && (start.size() < 4 || printable(start) != start);
}

Result<Reader> open_nifti(const Opening& opening) {
  const Path path = partner(opening.path, ".hdr");
  opening.watch.add(path);
  opening.watch.add(partner(opening.path, ".img"));
  const auto stream = MT_TRY(open_stream(path, 0, encoding_of(path), kNifti1Bytes));
  std::int32_t size = 0;
  MT_TRY(stream->read(std::as_writable_bytes(std::span(&size, 1))));
  for (const bool big_endian : {false, true}) {
    const std::int32_t bytes = big_endian ? std::byteswap(size) : size;
    if (bytes == kNifti1Bytes) return open_as<nifti_1_header>(opening, *stream, big_endian);
    if (bytes == kNifti2Bytes) return open_as<nifti_2_header>(opening, *stream, big_endian);
  }
  return refuse(
      path,
      "does not start with a NIfTI header; for bare voxels, name their file and give --dims and --type");
}

}  // namespace microtome::formats
