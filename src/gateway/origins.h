// The other sites whose pages may read a gateway's OME-Zarr and DICOMweb, as CORS defines it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace microtome::gateway {

// As browsers write it: scheme://host or scheme://host:port, in lower case. Fails as `invalid`.
Result<std::string> parse_origin(std::string text);

struct Origins {
  using Headers = std::vector<std::pair<std::string, std::string>>;

  std::vector<std::string> allowed;
  // This one may read by a link. So may a page from the reader's own machine, whose server could fetch the
  // link itself.
  std::optional<std::string> neuroglancer;

  // The headers that let a page read a reply, or none if it may not. An error needs them too, since a page
  // that cannot read it may take the chunk for absent.
  [[nodiscard]] Headers headers_for(const std::string& origin, bool by_link) const;
};

}  // namespace microtome::gateway
