// How files state the names and colours of labels.
#pragma once

#include "base/label_table.h"

namespace microtome::formats {

// A colour table of FreeSurfer, 3D Slicer or ITK-SNAP, or a CSV or TSV file with a header. An error names the
// line, and not the file.
Result<LabelTable> parse_label_file(std::string_view text);

// 3D Slicer's segments, as the key/value lines of a NRRD header. Layers may use one value for different
// segments. Such a value is left out, unless a `layer` is chosen.
LabelTable parse_segments(std::string_view lines, std::optional<std::uint32_t> layer);
std::string segment_lines(const Volume& volume);

// OME-Zarr's "image-label".
LabelTable parse_image_label(const Json& attribute);
Json image_label(const LabelTable& table);

// The `info` of Neuroglancer's segment properties. It may throw Json::exception.
LabelTable parse_segment_properties(const Json& info);

}  // namespace microtome::formats
