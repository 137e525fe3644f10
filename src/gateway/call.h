// What a route is given, and how it opens scans.
#pragma once

#include "gateway/commons.h"
#include "gateway/reply.h"
#include "gateway/request.h"

namespace microtome::gateway {

// A request whose token the cluster has accepted.
struct Call {
  Request& request;
  std::shared_ptr<Readers> readers;
  std::uint64_t connection = 0;
  Commons& commons;

  // The newest version of the scan that the path names.
  [[nodiscard]] Async<Result<ops::Version>> open() const;
  // As `open`, but it gives null and reads no catalog if the user has this version or a later one open.
  [[nodiscard]] Async<Result<ops::Version>> reach(std::uint64_t version) const;
  // Takes the parameter `version`, which must be the last one left, and fails as `conflict` if another
  // version is the newest.
  [[nodiscard]] Async<Result<ScanInfo>> open_expected() const;
};

// The newest version of a scan. Callers that wait together share one read of the catalog.
Async<Result<ops::Version>> open_scan(const std::shared_ptr<User>& user, const std::string& name,
                                      Time asked_at);

// Null if the user has `floor` or a later version open, which takes no read of the catalog. It looks again
// when its turn in the pool comes, so that a crowd does not read the catalog once each.
Async<Result<ops::Version>> open_if_below(std::shared_ptr<User> user, std::string name, std::uint64_t floor,
                                          Time asked_at);

// Takes the parameter `version`. 0 if the caller expects none.
std::uint64_t expected_version(Params& params);

}  // namespace microtome::gateway
