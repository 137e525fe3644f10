#pragma once

#include "audit/service.h"
#include "base/runtime.h"
#include "cluster/ticker.h"
#include "wire/audit.h"

namespace microtome::cluster {

// Feeds all that this process logs as audited to the audit trail, and runs the trail's background work.
class Auditor {
 public:
  Auditor(const Path& folder, audit::Service::Site site, wire::Rpc& rpc, wire::Router& router)
      : service_(folder, std::move(site), rpc) {
    service_.install(router);
    wire::set_audit_witness([this](const wire::Principal& who, const wire::Deed& deed, bool repeats) {
      service_.add({Runtime::real().unix_ms(), repeats ? audit::kUse : audit::kChange, who.name, deed.action,
                    deed.scan, deed.detail + (who.linked_version == 0 ? "" : " (by a link)"), who.token_id,
                    who.address, who.origin});
    });
  }
  Auditor(const Auditor&) = delete;
  Auditor& operator=(const Auditor&) = delete;

  // The server must have stopped.
  ~Auditor() {
    cancel();
    sender_.stop();
    tender_.stop();
    wire::set_audit_witness({});
    service_.close();
  }

  void start() {
    sender_.start([this] { return service_.send(); });
    tender_.start([this] { return service_.tend(); });
  }
  void cancel() { service_.cancel(); }

 private:
  audit::Service service_;
  Ticker sender_;
  Ticker tender_;
};

}  // namespace microtome::cluster
