// How far the catalog can be believed. docs/guarantees.md has the diagram.
#pragma once

#include <cstdint>

#include "base/json.h"

namespace microtome::control {

enum class CatalogState : std::uint8_t {
  unknown,      // No controller has read it yet.
  not_founded,  // It is absent or empty, and no node remembers a cluster.
  no_quorum,    // Too few voters answer.
  behind,       // It is empty, or older than a commit record. It is closed until it is rebuilt.
  unproven,     // It may have forgotten something, so each read must hear enough of the nodes.
  proven,       // It agreed with the commit records, and has run without a break since.
};
NLOHMANN_JSON_SERIALIZE_ENUM(CatalogState, {{CatalogState::unknown, "unknown"},
                                            {CatalogState::not_founded, "not founded"},
                                            {CatalogState::no_quorum, "no quorum"},
                                            {CatalogState::behind, "needs rebuild"},
                                            {CatalogState::unproven, "unproven"},
                                            {CatalogState::proven, "proven"}})

}  // namespace microtome::control
