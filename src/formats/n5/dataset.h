// One N5 dataset: its attributes and its blocks.
#pragma once

#include "formats/chunks/array.h"

namespace microtome::formats::n5 {

inline constexpr const char* kAttributes = "attributes.json";

// Its first axis is the fastest.
Result<chunks::Array> read_dataset(const Path& folder);

}  // namespace microtome::formats::n5
