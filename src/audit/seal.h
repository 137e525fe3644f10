// Encrypts parts for a backup, which a token may make that is not allowed to read the trail.
#pragma once

#include <string>

#include "base/result.h"

namespace microtome::audit {

// `key` is any secret text. These two also compress and uncompress.
std::string seal(const std::string& key, const std::string& part, std::string_view lines);
// Fails as `damaged` unless it is that part, under that key.
Result<std::string> unseal(const std::string& key, const std::string& part, std::string_view sealed);

// Tells keys apart, and gives nothing of them away.
std::string id_of_key(const std::string& key);

}  // namespace microtome::audit
