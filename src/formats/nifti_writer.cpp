#include "base/json.h"
#include "formats/nifti_forms.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

std::int16_t space_code(const Volume& volume) {
  if (!volume.affine) return NIFTI_XFORM_ALIGNED_ANAT;
  const auto* found = std::ranges::find(kSpaces, volume.space.value_or(""));
  if (found == kSpaces.end()) return NIFTI_XFORM_SCANNER_ANAT;
  return static_cast<std::int16_t>(NIFTI_XFORM_ALIGNED_ANAT + (found - kSpaces.begin()));
}

// The lattice with right angles and the same spacing that moves the voxels least. Its middle stays in place,
// and the longer an axis is, the less it is turned.
Lattice squared(const Lattice& lattice, const Dims& dims) {
  const Vec3 spacing = lattice.spacing();
  std::array<Vec3, 3> weighted{};
  for (std::size_t i = 0; i < 3; ++i) weighted[i] = lattice.steps[i] * (spacing[i] * dims[i] * dims[i]);
  const auto axes =
      std::bit_cast<std::array<Vec3, 3>>(nifti_dmat33_polar(std::bit_cast<nifti_dmat33>(weighted)));
  Lattice rigid = lattice;
  for (std::size_t i = 0; i < 3; ++i) {
    rigid.steps[i] = axes[i] * spacing[i];
    rigid.origin = rigid.origin + ((lattice.steps[i] - rigid.steps[i]) * ((dims[i] - 1) / 2.0));
  }
  return rigid;
}

// The header leaves out the quaternion's first number, and readers take it from the length of the others.
// Near a half turn, as for any nearly axial scan, their rounding becomes a visible turn. So this tries the
// neighbouring numbers too.
template <class Header>
void round_quaternion(const Lattice& lattice, const Dims& dims, Header& header) {
  using Real = decltype(header.quatern_b);
  const auto error = [&](const Header& tried) { return farthest_apart(lattice, qform_of(tried), dims); };
  if (error(header) < 0.01 * std::ranges::min(lattice.spacing())) return;
  const auto around = [](Real number) {
    return std::array{number, std::nextafter(number, 2 * number), std::nextafter(number, Real{0})};
  };
  Header tried = header;
  const std::array choices{around(header.quatern_b), around(header.quatern_c), around(header.quatern_d)};
  for (std::size_t i = 0; i < 27; ++i) {
    tried.quatern_b = choices[0][i % 3];
    tried.quatern_c = choices[1][i / 3 % 3];
    tried.quatern_d = choices[2][i / 9];
    // Some readers refuse a quaternion that is too long.
    const bool valid = std::hypot(double{tried.quatern_b}, double{tried.quatern_c}, double{tried.quatern_d}) <
                       1 + std::numeric_limits<Real>::epsilon();
    if (valid && error(tried) < error(header)) header = tried;
  }
}

template <class Header>
void write_geometry(const Volume& volume, const Lattice& lps, Header& header) {
  using Real = decltype(header.qoffset_x);
  const Lattice lattice = lps.scaled(kSwapRasAndLps);
  for (std::size_t i = 0; i < 8; ++i) header.pixdim[i] = 1;
  for (std::size_t i = 0; i < 3; ++i) header.pixdim[i + 1] = static_cast<Real>(lattice.spacing()[i]);
  if (volume.affine || volume.spacing_mm) header.xyzt_units = NIFTI_UNITS_MM;
  if (!volume.affine && !volume.origin_mm) return;
  // NIfTI has no position without an orientation. LPS is what ITK assumes of a file that states neither.
  if (!volume.affine) std::ranges::copy(kOrientationUnknown, header.descrip);

  const Affine ras = lattice.affine();
  header.sform_code = space_code(volume);
  for (std::size_t i = 0; i < 4; ++i) {
    header.srow_x[i] = static_cast<Real>(ras[0][i]);
    header.srow_y[i] = static_cast<Real>(ras[1][i]);
    header.srow_z[i] = static_cast<Real>(ras[2][i]);
  }
  // A quaternion cannot hold a shear, and ITK reads no sheared file without one.
  const Lattice rigid = lattice.shear_degrees() > 0.005 ? squared(lattice, volume.dims) : lattice;
  if (!places_alike(lattice, rigid, volume.dims)) return;

  std::array<double, 10> q{};
  nifti_dmat44_to_quatern(std::bit_cast<nifti_dmat44>(rigid.affine()), q.data(), &q[1], &q[2], &q[3], &q[4],
                          &q[5], &q[6], &q[7], &q[8], &q[9]);
  header.quatern_b = static_cast<Real>(q[0]);
  header.quatern_c = static_cast<Real>(q[1]);
  header.quatern_d = static_cast<Real>(q[2]);
  header.qoffset_x = static_cast<Real>(q[3]);
  header.qoffset_y = static_cast<Real>(q[4]);
  header.qoffset_z = static_cast<Real>(q[5]);
  header.pixdim[0] = static_cast<Real>(q[9]);
  round_quaternion(lattice, volume.dims, header);
  if (places_alike(sform_of(header), qform_of(header), volume.dims)) header.qform_code = space_code(volume);
}

// Whether the header's own fields would give the same scan back.
template <class Real>
bool fits_header(const Volume& volume) {
  const DisplayWindow window = volume.window.value_or(DisplayWindow{0, 0});
  std::vector<double> numbers{volume.slope,
                              volume.intercept,
                              window.centre,
                              window.width,
                              window.centre - window.width / 2,
                              window.centre + window.width / 2};
  for (const auto& row : Lattice::of(volume).affine()) numbers.insert(numbers.end(), row.begin(), row.end());
  // Readers narrow uint32 and uint64, and scale no colours.
  return volume.frames() == 1 && window.curve.empty() && !volume.inverted && !volume.unit &&
         volume.label_table.empty() && !is_wide(sample_of(volume.type)) &&
         (volume.type != VoxelType::rgb8 || (volume.slope == 1 && volume.intercept == 0)) &&
         std::ranges::all_of(numbers, [](double number) { return static_cast<Real>(number) == number; });
}

// The four bytes that say whether extensions follow, and a comment with what the header cannot hold.
template <class Real>
Bytes make_extensions(Volume volume, std::optional<std::uint32_t> voxels_crc32) {
  Bytes out;
  const bool extended = !fits_header<Real>(volume);
  out.put<std::uint32_t>(extended ? 1 : 0);
  if (!extended) return out;
  volume.source.clear();
  volume.doubts.clear();
  Json comment{{"microtome", volume}};
  if (voxels_crc32 && (volume.unit || volume.inverted)) comment["voxels_crc32"] = *voxels_crc32;
  std::string text = dump(comment);
  text.resize(((text.size() + 8 + 15) / 16 * 16) - 8, ' ');
  out.put(std::array<std::uint32_t, 2>{static_cast<std::uint32_t>(text.size() + 8), NIFTI_ECODE_COMMENT});
  out.append(bytes_of(text));
  return out;
}

template <class Header>
Bytes make_header(const Volume& volume, const Lattice& lattice, std::optional<std::uint32_t> voxels_crc32,
                  std::string_view magic) {
  using Real = decltype(Header::scl_slope);
  constexpr std::array<std::int16_t, 7> kCodes{DT_UINT8, DT_INT16,  DT_UINT16, DT_FLOAT32,
                                               DT_RGB24, DT_UINT32, DT_UINT64};
  Header header{};
  header.sizeof_hdr = sizeof header;
  const Bytes extensions = make_extensions<Real>(volume, voxels_crc32);
  header.vox_offset = static_cast<decltype(header.vox_offset)>(sizeof header + extensions.size());
  std::ranges::copy(magic, header.magic);
  header.dim[0] = volume.channels > 1 ? 5 : volume.time_points > 1 ? 4 : 3;
  for (std::size_t i = 0; i < 7; ++i) header.dim[i + 1] = i < 3 ? volume.dims[i] : 1;
  header.dim[4] = volume.time_points;
  header.dim[5] = volume.channels;
  header.datatype = kCodes.at(std::to_underlying(volume.type));
  header.bitpix = static_cast<std::int16_t>(8 * voxel_bytes(volume.type));
  header.scl_slope = static_cast<Real>(volume.slope);
  header.scl_inter = static_cast<Real>(volume.intercept);
  if (volume.labels) header.intent_code = NIFTI_INTENT_LABEL;
  if (volume.window) {
    header.cal_min = static_cast<Real>(volume.window->centre - volume.window->width / 2);
    header.cal_max = static_cast<Real>(volume.window->centre + volume.window->width / 2);
  }
  write_geometry(volume, lattice, header);
  if (volume.time_step && volume.time_unit == "s") {
    header.xyzt_units |= NIFTI_UNITS_SEC;
    header.pixdim[4] = static_cast<Real>(*volume.time_step);
    header.toffset = static_cast<Real>(volume.times.empty() ? 0 : volume.times[0]);
  }
  Bytes out;
  out.put(header);
  out.append(extensions.view());
  return out;
}

}  // namespace

// More tools read NIfTI-1, so NIfTI-2 is only for sizes that need it.
Bytes nifti_header(const Volume& volume, const Lattice& lattice, std::optional<std::uint32_t> voxels_crc32) {
  if (std::ranges::max(volume.dims) <= INT16_MAX)
    return make_header<nifti_1_header>(volume, lattice, voxels_crc32, "n+1");
  return make_header<nifti_2_header>(volume, lattice, voxels_crc32, {"n+2\0\r\n\x1A\n", 8});
}

}  // namespace microtome::formats
