// A level of a draft, read back from the nodes. Coarser layers that no single pass over the source could make
// are made from it.
#pragma once

#include "ops/engine.h"

namespace microtome::client {

// The extents that it is asked for must be sealed in the record's layout. `engine` must outlive it.
std::unique_ptr<Source> read_back(ops::Engine& engine, catalog::ScanRecord record, std::uint32_t frame,
                                  std::uint32_t level, std::stop_token stop);

}  // namespace microtome::client
