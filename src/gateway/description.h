#pragma once

#include "catalog/record.h"

namespace microtome::gateway {

// A scan or one of its levels, in the form of a listing's row.
inline Json description_of(const ScanInfo& scan) {
  return catalog::description_of({.info = scan, .layout_epoch = scan.layout_epoch});
}

}  // namespace microtome::gateway
