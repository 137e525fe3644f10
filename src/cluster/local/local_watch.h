// Waiting for a local cluster's processes to serve.
#pragma once

#include <map>
#include <memory>

#include "cluster/etcd/membership.h"
#include "cluster/local/local_plan.h"

namespace microtome::cluster {

inline constexpr const char* kStderrFile = "node.err";

// Why each node that is not serving is not.
using Failures = std::map<NodeId, std::string>;

// Not thread-safe. `cluster` and `plan` must outlive it.
class LocalWatch {
 public:
  static Result<LocalWatch> start(const LocalCluster& cluster, const LocalPlan& plan);

  // Waits until each process answers calls or has ended, and adds those that do not answer to `failures`.
  void await_nodes(std::map<NodeId, pid_t> started, Failures& failures);
  // Waits until the catalog has all the voters that it can have, with their runs recorded, every node outside
  // `failures` is registered, and scans can be listed. If there is no catalog, or the failures have taken its
  // quorum with them, it has one founded.
  Result<> await_service(const Failures& failures);

 private:
  LocalWatch(const LocalCluster& cluster, const LocalPlan& plan, std::unique_ptr<wire::Rpc> rpc)
      : cluster_(cluster), plan_(plan), rpc_(std::move(rpc)) {}

  Result<> found_if_lost(const Membership& view, const MemberStatuses& statuses, const Failures& failures);
  Result<> check_catalog(const std::set<std::string>& live, const Failures& failures, bool patient);
  Result<> check_registered(const Failures& failures, bool patient);
  [[nodiscard]] Duration timeout() const;

  const LocalCluster& cluster_;
  const LocalPlan& plan_;
  std::unique_ptr<wire::Rpc> rpc_;
};

// Fails if nodes that `up` must not start beside answer at the plan's ports: those of another release, or of
// a copy of the folder.
Result<> check_no_rivals(const LocalCluster& cluster, const LocalPlan& plan);

// The last line of a process's output, which names the cause of its end.
std::string last_words(const Path& output);

}  // namespace microtome::cluster
