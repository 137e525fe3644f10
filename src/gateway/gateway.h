// The gateway: merges or relays slices for clients that cannot reach the nodes, and serves the viewer.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "gateway/links.h"
#include "microtome/client.h"

namespace microtome::gateway {

struct GatewayOptions {
  ClientConfig cluster;  // Its token only begins sessions: every caller brings their own.
  std::string listen;    // host:port. Port 0 takes a free one.
  // With a certificate it speaks only TLS, and each connection gets what the two PEM files then hold.
  // Without one it listens only on loopback.
  std::string cert_file;
  std::string key_file;
  std::size_t memory_bytes = 4096 * kMiB;      // For slices being merged or sent.
  std::vector<std::string> allowed_origins;    // Sites whose pages may read OME-Zarr and DICOMweb.
  std::string neuroglancer = kNoNeuroglancer;  // As in LinkSites. Its site may read links.
  std::string provider_file{};                 // Describes an OpenID provider. Without one nobody signs on.
};

// Returns only if it cannot start. At SIGINT or SIGTERM it closes its WebSockets and ends the process, since
// a gateway holds nothing worth saving. `listening` is given its URL.
Result<> serve(const GatewayOptions& options, const std::function<void(const std::string&)>& listening);

}  // namespace microtome::gateway
