// The phantom of docs/slice-definition.md, as a volume to ingest.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "formats/open.h"

namespace microtome::formats {

// Its voxels are uint16. `seed` is below 2^31.
std::unique_ptr<Source> phantom_source(std::uint32_t seed, const Dims& dims);

inline bool names_phantom(const std::string& input) { return input.starts_with("phantom:"); }

// Opens what a user typed: "phantom:SEED", which needs `options.dims`, or else a path for open_source.
Result<std::unique_ptr<Source>> open_input(const std::string& input, const OpenOptions& options);

}  // namespace microtome::formats
