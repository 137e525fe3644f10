// Telling what a file is without opening it as a volume, for callers that sort a whole archive.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"

namespace microtome::formats {

enum class FileKind : std::uint8_t {
  other,
  volume,  // It can be opened by itself, or is in a format that opening names in its refusal.
  dicom,   // Even if it is damaged.
  tiff_slice,
  picture,
};

struct Identity {
  FileKind kind = FileKind::other;
  // Of a DICOM file, as far as they can be read.
  std::string study_uid{};
  std::string series_uid{};
  std::string instance_uid{};
  bool several_frames = false;
  bool no_image = false;  // It is a report or the like, or an image that was cut off before its size.
  bool whole = false;     // It is an image, with all its pixels.
};

Identity identify(const Path& file);

// Whether the folder and all below it is one volume, as a Zarr is.
bool is_volume_folder(const Path& folder);

// The attributes that a reader may give, and that are stored.
std::vector<std::string> attribute_keys();

}  // namespace microtome::formats
