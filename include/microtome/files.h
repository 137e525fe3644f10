// Scans and slices as files that other tools read. A path's extension picks the format. The output appears
// all at once, when it is whole and on the disk, and takes the permissions of the one that it replaces.
#pragma once

#include <filesystem>

#include "microtome/client.h"

namespace microtome {

// For .nii, .nii.gz, .nrrd, .zarr (OME-Zarr) or .raw. The sink's coordinates are the output's own: (0, 0, 0)
// is the first voxel of `box`, which is in the voxels of `level`. Only the OME-Zarr of a whole scan wants
// more than one level. It replaces a file or an unchanged earlier export, and no other folder.
Result<std::unique_ptr<Sink>> create_sink(const std::filesystem::path& path, const ScanInfo& scan,
                                          const std::optional<Box>& box = {}, std::uint32_t level = 0);

inline Result<ScanInfo> export_file(Client& client, const std::string& name,
                                    const std::filesystem::path& path, const ExportOptions& options = {}) {
  const auto make_sink = [&](const ScanInfo& scan) {
    return create_sink(path, scan, options.box, options.level);
  };
  return client.export_scan(name, make_sink, options);
}

// As .nii, .nii.gz, .nrrd or .tif, which say where the pixels lie, or as .png, .npy or .raw. `window` is in
// real values and matters only to PNG. The default is the scan's, or else the slice's range.
// With `black_outside`, a PNG is black outside the scan, whatever grey the window gives to the fill value.
Result<> save_slice(const std::filesystem::path& path, const Slice& slice,
                    std::optional<DisplayWindow> window = {}, bool black_outside = false);

}  // namespace microtome
