// What a DICOM file says that it is a scan of.
#pragma once

#include "formats/dicom/elements.h"
#include "microtome/scan.h"

namespace microtome::formats::dicom {

// The modality, dates, descriptions, body part and UIDs, in UTF-8. With `keep_patient` it adds the patient's
// name and id. Either way they are masked in the descriptions, where operators sometimes type them. What the
// file lacks has an empty value.
microtome::Attributes attributes_of(const Elements& elements, bool keep_patient);

// The names and colours of a segmentation's segments, by their numbers. The patient is masked in them too.
LabelTable segments_of(const Elements& elements);

}  // namespace microtome::formats::dicom
