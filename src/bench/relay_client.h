// A viewer behind a gateway. Like a browser, it takes coded tiles over a WebSocket and merges them itself.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "microtome/client.h"

namespace microtome::bench {

struct GatewayAddress {
  std::string url;     // http://HOST:PORT/ or https://HOST:PORT/
  std::string ca_pem;  // For https. If empty, the system's authorities are trusted.
};

// Has a thread of its own. Thread-safe. Its versions never fall. It does not reconnect: once the socket has
// closed, every slice fails as `unavailable`.
class RelayClient {
 public:
  using Done = std::function<void(Result<Slice>)>;

  static Result<std::unique_ptr<RelayClient>> connect(const GatewayAddress& gateway,
                                                      const std::string& token);
  virtual ~RelayClient() = default;  // Ends unfinished slices as `superseded`.

  // These are as in Client, with `supersede`. A slice's `scan` has only its name and version.
  virtual void slice_async(const std::string& name, const SliceRequest& request, WhenBusy when_busy, Done done) = 0;
  virtual void limit_reading(double bytes_per_s) = 0;
  Result<Slice> slice(const std::string& name, const SliceRequest& request);
};

}  // namespace microtome::bench
