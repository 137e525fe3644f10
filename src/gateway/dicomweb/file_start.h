#pragma once

#include "gateway/dicomweb/data_set.h"

namespace microtome::gateway::dicomweb {

// An image's DICOM file (PS3.10) up to its first pixel. `pixel_bytes` must be even.
std::string file_start(const DataSet& image, Tag pixels, std::uint32_t pixel_bytes);

}  // namespace microtome::gateway::dicomweb
