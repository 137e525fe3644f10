// The output formats that are a header and then the voxels in order, so that they can be written as a stream.
#pragma once

#include "base/bytes.h"
#include "base/files.h"
#include "formats/sample.h"
#include "geometry/lattice.h"

namespace microtome::formats {

enum class FlatFormat : std::uint8_t { raw, nifti, nrrd, tiff };

class FlatFile {
 public:
  // `lattice` places the voxels, in the coordinates that the volume has: see `coordinates_of`. TIFF takes
  // only one plane. NIfTI keeps the voxels' checksum beside their unit.
  FlatFile(FlatFormat format, const Volume& volume, const geometry::Lattice& lattice,
           std::optional<std::uint32_t> voxels_crc32 = {});
  // For what `part_of` gives.
  FlatFile(FlatFormat format, const ScanInfo& scan, const Volume& part);

  [[nodiscard]] ByteView header() const { return header_.view(); }
  [[nodiscard]] std::size_t bytes_per_voxel() const { return sample_bytes(written_); }
  [[nodiscard]] bool converts() const { return real_; }
  [[nodiscard]] bool time_runs_fastest() const { return format_ == FlatFormat::nifti; }

  // Stored voxels as the file holds them: themselves, or else in `room`. NRRD and TIFF have no place for a
  // slope or an intercept that other tools heed, so they hold real values.
  ByteView convert(ByteView voxels, Bytes& room) const;

 private:
  FlatFormat format_;
  Sample stored_;
  double slope_;
  double intercept_;
  bool real_;
  Sample written_;
  Bytes header_;
};

// The volume that a box of a level is, with its own place. Fails as `invalid` unless the scan has both.
Result<Volume> part_of(const ScanInfo& scan, std::uint32_t level, const std::optional<Box>& box);

}  // namespace microtome::formats
