// From a PET's real values to standardised uptake values, by body weight. docs/pet.md has the rules.
#pragma once

#include "formats/dicom/frame.h"

namespace microtome::formats::dicom {

// Null unless the frame is a PET's. Its scaling must have been read.
std::shared_ptr<const Uptake> read_uptake(const Lookup& own, const Frame& frame);

// The attributes of base/suv.h for the scan that these slices make. There are none unless it is a PET.
microtome::Attributes suv_attributes(std::span<const Frame> slices);

}  // namespace microtome::formats::dicom
