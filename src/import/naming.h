// Making a scan's name from a template, such as "{modality}-{study_date}-{id}".
#pragma once

#include "base/files.h"
#include "microtome/attributes.h"

namespace microtome::import {

// A DICOM archive's folders are often named after patients, so its scans are named without them.
inline constexpr std::string_view kDicomNames = "{modality}-{study_date}-{series_number}-{id}";
inline constexpr std::string_view kOtherNames = "{path}";

// The attributes, and `path`, `folder` and `file` from a path within the archive, without its extension.
Attributes name_fields(Attributes attributes, const Path& within, std::string id);

// A field that is absent becomes "unknown". The name is valid, and leaves room for a suffix.
std::string fill_template(std::string_view text, const Attributes& fields);

// Refuses a template that names a field which no scan can have.
Result<> check_template(std::string_view text, const Attributes& tags, bool keep_patient);

}  // namespace microtome::import
