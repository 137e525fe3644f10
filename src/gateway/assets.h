// The viewer's files and the OpenAPI description, compiled in by embed.cmake.
#pragma once

#include <optional>
#include <string_view>

namespace microtome::gateway {

struct Asset {
  std::string_view plain;
  std::string_view gzipped;
};

std::optional<Asset> find_asset(std::string_view name);

}  // namespace microtome::gateway
