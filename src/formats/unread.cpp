// Formats that users bring and that we do not read, so that a refusal can say what to do.
#include "formats/reader.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

struct Unread {
  std::string_view name;
  std::string_view extensions;
  std::string_view magic;
  std::size_t magic_offset;
  std::string_view remedy;
};

constexpr std::string_view kNibabel = "convert it to NIfTI with nibabel's `nib-convert IN OUT.nii`";
constexpr std::string_view kBioFormats =
    "convert it to OME-TIFF with Bio-Formats' `bfconvert IN OUT.ome.btf`";
constexpr std::string_view kUnpack = "unpack it, and name the folder. Only zip files are read as they are";

// An extension counts before any magic number, since MINC 2 and Imaris files are also HDF5.
constexpr std::array kUnread{
    Unread{"MINC", ".mnc .mnc.gz", "CDF\x01", 0,
           "convert it to NIfTI with the MINC tools' `mnc2nii IN OUT.nii`"},
    Unread{"FreeSurfer's MGH or MGZ", ".mgz .mgh .mgh.gz", "", 0, kNibabel},
    Unread{"an Imaris file", ".ims", "", 0, kBioFormats},
    Unread{"HDF5", ".h5 .hdf5 .hdf .nxs", "\x89HDF\r\n", 0,
           "write its dataset as bare voxels with `h5dump -d DATASET -b LE -o OUT.raw IN`, and give --dims "
           "and --type"},
    Unread{"MRC", ".mrc .mrcs .mrc.gz .ccp4", "MAP ", 208, kBioFormats},
    Unread{"a microscope maker's format", ".czi .nd2 .lif .oib .oir .vsi .dm3 .dm4", "ZISRAWFILE", 0,
           kBioFormats},
    Unread{"Philips' PAR/REC", ".par", "", 0, "convert it to NIfTI with nibabel's `parrec2nii IN`"},
    Unread{"a NumPy array", ".npy .npz", "\x93NUMPY", 0, "load it in Python, and pass the array to `ingest`"},
    Unread{"an archive", ".tar .tar.gz .tgz .tar.bz2 .tar.xz .tar.zst .7z .rar .iso", "ustar", 257, kUnpack},
};

}  // namespace

std::optional<Error> unread_format(const Path& path) {
  const Path name = path.has_filename() ? path : path.parent_path();
  const auto* found = std::ranges::find_if(kUnread, [&](const Unread& format) {
    return std::ranges::any_of(split(format.extensions), std::bind_front(has_extension, name));
  });
  if (found == kUnread.end()) {
    found = std::ranges::find_if(kUnread, [start = first_bytes(path, 512)](const Unread& format) {
      return !format.magic.empty() && start.find(format.magic, format.magic_offset) == format.magic_offset;
    });
  }
  if (found == kUnread.end()) return std::nullopt;
  return refuse(path, "is {}, which is not read: {}", found->name, found->remedy).error();
}

}  // namespace microtome::formats
