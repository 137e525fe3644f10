// Reads a long range of the catalog on several threads. journal/loading-a-million.md has the measurements.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "catalog/kv.h"

namespace microtome::control {

using PageVisitor = std::function<void(std::span<const catalog::Entry>)>;

// Gives `visit` each entry once, in linearizable pages that come in any order and on several threads at once.
// A range that fits in one page starts no thread.
Result<> scan_in_parallel(Runtime& runtime, catalog::Kv& kv, catalog::Range range, const PageVisitor& visit);

}  // namespace microtome::control
