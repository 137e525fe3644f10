// The cluster under test, as an admin reaches it. Thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "bench/scenario.h"
#include "catalog/directory.h"
#include "cluster/local/local.h"

namespace microtome::bench {

struct Testbed {
  std::string path;  // What --cluster takes.
  ClientConfig config;
  std::optional<cluster::LocalCluster> local;  // Set if the benchmark owns the processes.
  std::unique_ptr<wire::Rpc> rpc;
  std::unique_ptr<catalog::Directory> directory;
  catalog::Roster roster;

  static Result<Testbed> reach(const std::string& path);

  [[nodiscard]] Result<Json> call(NodeId node, const std::string& method, Json fields = Json::object(),
                                  Duration timeout = 10s) const;
};

}  // namespace microtome::bench
