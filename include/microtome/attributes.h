#pragma once

#include <map>
#include <string>
#include <string_view>

#include "microtome/error.h"

namespace microtome {

// What a version is a scan of, such as "modality": "CT", and the tags that users gave it.
using Attributes = std::map<std::string, std::string>;

// A key is 1 to 64 lower-case letters, digits, '_', '-' or '.'. A value is 1 to 1,024 bytes of UTF-8 with no
// control characters. A version has at most 64 attributes, of 8 KiB in all.
Result<> check_attributes(const Attributes& attributes);

// `attributes` with `tags` laid over them, checked. A tag with an empty value removes its key.
Result<Attributes> with_tags(Attributes attributes, const Attributes& tags);

// Leaves out the keys that start with "patient". Whatever goes into a log, a link or an export passes here.
Attributes without_patient(Attributes attributes);

}  // namespace microtome
