// A node's page of metrics. Every node reports itself and its disks, the catalog's voters report the catalog,
// and the controller reports the scans and the other nodes. So each fact has one source, or three.
#pragma once

#include "base/sampler.h"
#include "cluster/config.h"
#include "store/store.h"

namespace microtome::cluster {

// Not thread-safe. Every argument must outlive it.
class Health {
 public:
  // Neither may block.
  struct Roles {
    std::function<bool()> is_controller;
    std::function<bool()> is_voter;
  };

  Health(const NodeConfig& config, store::Store& store, wire::Rpc& rpc, Roles roles);

  // Waits for 2 s at most. A part that takes longer is given as it last was, and soon left out.
  std::string page();

 private:
  // Sends this node a request that `microtome status` sends.
  [[nodiscard]] Result<Json> ask(const std::string& method, const Json& fields = Json::object()) const;

  wire::Rpc& rpc_;
  const wire::Peer self_;
  const Roles roles_;
  const std::string fixed_;
  Sampler disks_;
  Sampler catalog_;
  Sampler cluster_;
};

}  // namespace microtome::cluster
