// Making a scan's name from a template, such as "{modality}-{study_date}-{id}".
#pragma once

#include "base/files.h"
#include "microtome/attributes.h"
#include "microtome/scan.h"

namespace microtome::import {

// Files and folders are often named after patients, and scans' names are logged, so these use neither.
inline constexpr std::string_view kDicomNames = "{modality}-{study_date}-{series_number}-{id}";
inline constexpr std::string_view kOtherNames = "{size}-{id}";

// What those names start with. Rights go by prefix, so that is the tag `project`, or else the token's prefix.
std::string start_of_names(const Attributes& tags, std::string_view token_prefix);

// The attributes, `id`, `size`, and `path`, `folder` and `file` from a path within the archive, without its
// extension.
Attributes name_fields(Attributes attributes, const Path& within, std::string id, const Dims& dims);

// A field that is absent becomes "unknown". The name is valid, and leaves room for a suffix.
std::string fill_template(std::string_view text, const Attributes& fields);

// Refuses a template that names a field which no scan can have.
Result<> check_template(std::string_view text, const Attributes& tags, bool keep_patient);

}  // namespace microtome::import
