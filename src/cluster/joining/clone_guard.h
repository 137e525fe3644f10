// Keeps two processes from running as one node, as they would after a machine or a node's folder was copied.
//
// A node claims its id with the catalog members' nodes, before it touches its disks and then every few
// seconds. When the process behind an id changes, they call the addresses at which that node has been known.
// A claim is refused if another process answers at the claimant's own address, or one that has run for longer
// answers elsewhere. Silence refuses nobody, so the guard needs no quorum.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "cluster/config.h"

namespace microtome::cluster {

// One run of a node, as "node.process" describes it.
struct Process {
  NodeId id = 0;
  std::string address;
  std::string nonce;
  std::int64_t uptime_ms = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, id, address, nonce, uptime_ms)

// The processes that answer at these addresses, by address.
std::map<std::string, Process> processes_at(wire::Rpc& rpc, const std::set<std::string>& addresses,
                                            Duration timeout);

// Serves "node.process" and "node.claim" to nodes. Thread-safe. Every argument must outlive it.
class CloneGuard {
 public:
  CloneGuard(const NodeConfig& config, wire::Rpc& rpc) : config_(config), rpc_(rpc) {}

  void install(wire::Router& router, std::function<catalog::Roster()> roster);

  // Returns whether any of the nodes answered. Fails as `conflict` if this process is a copy.
  Result<bool> claim(const std::set<std::string>& judges);

 private:
  [[nodiscard]] Process own() const;
  Result<> judge(const Process& claimant, const catalog::Roster& roster);

  const NodeConfig& config_;
  wire::Rpc& rpc_;
  const std::string nonce_ = access::random_hex(8);
  const Time started_ = Clock::now();
  std::mutex mutex_;
  std::map<NodeId, Process> accepted_;
};

}  // namespace microtome::cluster
