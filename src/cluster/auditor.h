#pragma once

#include "audit/service.h"
#include "cluster/ticker.h"

namespace microtome::cluster {

// Runs a node's part in the audit trail.
class Auditor {
 public:
  Auditor(const Path& folder, audit::Service::Site site, wire::Rpc& rpc, wire::Router& router)
      : service_(folder, std::move(site), rpc) {
    service_.install(router);
  }

  void start() {
    sender_.start([this] { return service_.send(); });
    tender_.start([this] { return service_.tend(); });
  }
  // Call it before the server stops, which waits for the handlers.
  void cancel() { service_.cancel(); }
  void stop() {
    sender_.stop();
    tender_.stop();
  }

 private:
  audit::Service service_;
  Ticker sender_;
  Ticker tender_;
};

}  // namespace microtome::cluster
