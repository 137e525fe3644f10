// The gate for new stored formats, by which a cluster is upgraded one node at a time.
//
// A release that adds a stored format, or a stored field that earlier releases must not drop, raises
// `readable_format_level`. It writes the format only while the cluster's `FormatLevels::written` is that
// high.
#pragma once

#include <cstdint>

#include "base/json.h"

namespace microtome::control {

// This program reads every format up to this level. Level 1 is all that releases 0.5.0 to 0.7.2
// read, and level 2 came with 0.8.0.
std::uint32_t readable_format_level();

// Neither ever falls. A new cluster begins at the level of the program that founds it.
struct FormatLevels {
  std::uint32_t required = 1;  // Every node has run a program that reads it, so none may go back.
  std::uint32_t written = 1;   // Every node has stored that it is required.

  bool operator==(const FormatLevels&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FormatLevels, required, written)

// Fails as `invalid` if this program is too old to be a node of that cluster.
Result<> check_readable(const FormatLevels& levels);

}  // namespace microtome::control
