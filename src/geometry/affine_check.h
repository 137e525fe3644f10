#pragma once

#include "base/result.h"
#include "microtome/scan.h"

namespace microtome::geometry {

// Whether a scan may be given this affine, and this space for it to lead to.
Result<> check_affine(const Affine& affine, const std::optional<std::string>& space);

}  // namespace microtome::geometry
