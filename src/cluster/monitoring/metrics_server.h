// GET /metrics for Prometheus. It needs a bearer token of any role, and not a link.
#pragma once

#include <memory>

#include "access/token_book.h"
#include "cluster/monitoring/health.h"

namespace microtome::cluster {

class MetricsServer {
 public:
  // On a thread of its own. It speaks HTTP on loopback and HTTPS elsewhere, with the certificate in
  // the node's folder. `book` and `health` must outlive it.
  static Result<std::unique_ptr<MetricsServer>> start(const Address& listen, const Path& node_dir,
                                                      access::TokenBook& book, Health& health);
  virtual ~MetricsServer() = default;
};

}  // namespace microtome::cluster
