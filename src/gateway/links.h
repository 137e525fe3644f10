// A link is a URL with a token in its path, which reads one version of one scan until it expires.
#pragma once

#include "base/json.h"

namespace microtome::gateway {

inline constexpr std::int64_t kLinkLifeS = 86400;  // By default.
inline constexpr const char* kNoNeuroglancer = "none";

// Fails as `invalid`, naming `what`, unless the text is an HTTP or HTTPS URL that ends with its path.
Result<> check_site(std::string_view what, const std::string& text);

// The URLs at which a link's reader reaches the gateway and Neuroglancer's page.
struct LinkSites {
  std::string gateway;
  std::string neuroglancer = kNoNeuroglancer;

  [[nodiscard]] Result<> check() const;
};

// Completes a node's answer to `token.link` for `scan`. It adds the `path` and the `url` of the OME-Zarr, and
// a `neuroglancer_url` that shows it.
Json describe_link(Json link, const ScanInfo& scan, const LinkSites& sites);

// The account to which a gateway charges a token's work. A link has that of the token that made it, so making
// links gains no larger share. Anyone can write such claims, so use it only once a node has accepted the
// token.
std::string account_of(const std::string& token);
// Whether an accepted token is a presentation's link.
bool is_guest(const std::string& token);
// An accepted token may read every scan whose name starts with this. A link has none.
std::optional<std::string> prefix_of(const std::string& token);

}  // namespace microtome::gateway
