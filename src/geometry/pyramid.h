// Which levels a new version gets, and which of them suits a slice, as docs/slice-definition.md defines.
#pragma once

#include "microtome/slice.h"

namespace microtome::geometry {

// A scan of this volume, with the levels that ingest builds for it.
ScanInfo with_levels(const Volume& volume);

std::int32_t automatic_level(const ScanInfo& scan, const SliceRequest& request);

}  // namespace microtome::geometry
