// The checksum of a JSON object in the catalog or in a roster.
#pragma once

#include <string>
#include <string_view>

#include "base/json.h"

namespace microtome::control {

// The object's text, with a last field `crc32` that covers `key` and the text before it.
std::string seal(std::string_view key, const Json& object);

// False for what earlier releases wrote, and for values that are not objects.
bool is_sealed(std::string_view text);

// Whether the text has its checksum, or has none and is JSON.
bool is_intact(std::string_view key, std::string_view text);

}  // namespace microtome::control
