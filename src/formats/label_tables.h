// How files state the names and colours of labels.
#pragma once

#include "base/label_table.h"

namespace microtome::formats {

// A colour table of FreeSurfer or 3D Slicer, or ITK-SNAP's label descriptions.
Result<LabelTable> parse_lookup_table(std::string_view text);

// 3D Slicer's segments, as the key/value lines of a NRRD header. A value that several layers use is left out.
LabelTable parse_segments(std::string_view header);
std::string segment_lines(const Volume& volume);

// OME-Zarr's "image-label".
LabelTable parse_image_label(const Json& attribute);
Json image_label(const LabelTable& table);

}  // namespace microtome::formats
