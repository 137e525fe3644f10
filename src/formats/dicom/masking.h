// Keeping a patient's name and id out of the free text that describes a scan.
#pragma once

#include <string>
#include <string_view>

namespace microtome::formats::dicom {

// Replaces the id, and each part of the name but its initials, with "#", whatever their case. All three texts
// are UTF-8, and the name is in DICOM's form: family^given^middle^prefix^suffix.
std::string masked(std::string_view text, std::string_view name, std::string_view id);

}  // namespace microtome::formats::dicom
