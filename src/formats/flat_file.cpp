#include "formats/flat_file.h"

#include "formats/reader.h"
#include "formats/space.h"
#include "formats/writer.h"

namespace microtome::formats {
namespace {

// The first type that holds the real value of every stored one. Fractions are rounded to float32, as other
// tools do with DICOM's. Few programs read TIFFs of 32-bit integers.
Sample real_sample(const Volume& volume, FlatFormat format) {
  return visit(sample_of(volume.type), [&]<class T>(T) {
    const auto [low, high] =
        std::minmax({volume.intercept + volume.slope * static_cast<double>(std::numeric_limits<T>::lowest()),
                     volume.intercept + volume.slope * static_cast<double>(std::numeric_limits<T>::max())});
    const bool whole = std::is_integral_v<T> && volume.slope == std::trunc(volume.slope) &&
                       volume.intercept == std::trunc(volume.intercept);
    if (whole && low >= INT16_MIN && high <= INT16_MAX) return Sample::int16;
    if (whole && low >= INT32_MIN && high <= INT32_MAX && format == FlatFormat::nrrd) return Sample::int32;
    // Beside so large an intercept, float32 would give neighbouring stored values the same real one.
    if (format == FlatFormat::nrrd && std::abs(volume.intercept / volume.slope) > 0x1p22)
      return Sample::float64;
    return volume.type == VoxelType::uint32 ? Sample::float64 : Sample::float32;
  });
}

}  // namespace

FlatFile::FlatFile(FlatFormat format, const Volume& volume, const Lattice& lattice,
                   std::optional<std::uint32_t> voxels_crc32)
    : format_(format),
      stored_(sample_of(volume.type)),
      slope_(volume.slope),
      intercept_(volume.intercept),
      real_((format == FlatFormat::nrrd || format == FlatFormat::tiff) && stored_ != Sample::rgb8 &&
            (slope_ != 1 || intercept_ != 0)),
      written_(real_ ? real_sample(volume, format) : stored_) {
  if (format == FlatFormat::nifti) header_ = nifti_header(volume, lattice, voxels_crc32);
  if (format == FlatFormat::nrrd) header_ = nrrd_header(volume, lattice, written_);
  if (format == FlatFormat::tiff) header_ = tiff_header(volume, lattice, written_);
}

FlatFile::FlatFile(FlatFormat format, const ScanInfo& scan, const Volume& part)
    : FlatFile(
          format, part, Lattice::of(part),
          part.dims == scan.volume.dims && part.frames() == scan.volume.frames() && scan.voxels_crc32 != 0
              ? std::optional(scan.voxels_crc32)
              : std::nullopt) {}

ByteView FlatFile::convert(ByteView voxels, Bytes& room) const {
  if (!real_) return voxels;
  const std::size_t count = voxels.size() / sample_bytes(stored_);
  room.resize(count * bytes_per_voxel());
  visit(stored_, [&]<class From>(From) {
    visit(written_,
          [=, slope = slope_, intercept = intercept_, in = voxels.data(), out = room.data()]<class To>(To) {
            for (std::size_t i = 0; i < count; ++i)
              store(out, i, static_cast<To>(static_cast<double>(load<From>(in, i)) * slope + intercept));
          });
  });
  return room.view();
}

Result<Volume> part_of(const ScanInfo& scan, std::uint32_t level, const std::optional<Box>& box) {
  if (level >= scan.levels) return fail(Code::invalid, "{} has levels 0 to {}", scan.name, scan.levels - 1);
  Volume volume = level_volume(scan, level);
  if (!box) return volume;
  if (std::ranges::min(box->size) == 0 || !within(*box, volume.dims)) {
    return fail(Code::invalid, "the box is empty or reaches outside the {} x {} x {} voxels", volume.dims[0],
                volume.dims[1], volume.dims[2]);
  }
  if (box->size == volume.dims) return volume;
  volume.dims = box->size;
  Lattice lattice = Lattice::of(volume);
  lattice.origin = lattice.point_mm(to_vec(box->start));
  if (volume.affine) {
    volume.affine = lattice.affine();
  } else {
    volume.origin_mm = lattice.origin;  // In voxels if the spacing is unknown, and then written with no unit.
  }
  return volume;
}

}  // namespace microtome::formats
