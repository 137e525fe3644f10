// The text header of a NRRD file, and the data that it points to.
#pragma once

#include <map>
#include <string>

#include "formats/dense.h"

namespace microtome::formats::nrrd {

// NRRD has no field that says so.
inline constexpr std::string_view kLabelsLine = "microtome_labels:=true";

// Starts a line with the times, and the channels' names and colours, as the JSON of a volume.
inline constexpr std::string_view kFramesKey = "microtome_frames:=";

struct Header {
  Path path;
  // By name, in lower case and without spaces. Comments and key/value pairs, where names hide, are dropped.
  std::map<std::string, std::string, std::less<>> fields;
  std::vector<std::string> listed_files;  // The lines after "data file: LIST".
  bool labels = false;                    // A key of 3D Slicer's or MITK's says that it is a label map.
  std::string frames;                     // What follows kFramesKey.
  std::string segments;                   // The lines in which 3D Slicer describes them.
  std::uint64_t end = 0;                  // Where attached data starts.

  [[nodiscard]] std::string_view operator[](std::string_view name) const {
    const auto found = fields.find(name);
    return found == fields.end() ? std::string_view() : found->second;
  }
};

Result<Header> read_header(const Path& path);

// Sets the reader's `read`, for data of `total_bytes` whose numbers are each a `number`.
Result<> read_data(const Header& header, Sample number, std::uint64_t total_bytes, DenseLayout layout,
                   Watch& watch, Reader& reader);

}  // namespace microtome::formats::nrrd
