// A cluster of processes on this machine, all of whose state is in one folder.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/files.h"
#include "microtome/client.h"
#include "store/store.h"

namespace microtome::cluster {

// Saved when the cluster is made.
struct LocalSettings {
  std::uint32_t nodes = 6;  // From 2 to 2,000.
  std::uint32_t disks = 2;  // Of each node.
  std::uint32_t cache_mb = 256;
  store::Throttle throttle;
  unsigned threads = 0;  // Network threads of each node. 0 shares out this machine's cores.
  bool tls = false;      // The catalog always uses TLS. This is for the nodes' own connections.
  bool gateway = true;
  std::uint32_t replace_after_s = 30;  // A catalog member that is silent for this long is replaced.
  std::uint32_t racks = 0;             // If not 0, node k is in rack 1 + k mod this.
  bool computed_disks = false;         // The cluster's id keeps this. See store/computed_files.h.
};

// A handle on the folder. The processes outlive it, until `down`. Every method is thread-safe.
// They run MICROTOME_BIN if that is set, and otherwise this program.
class LocalCluster {
 public:
  // Makes the cluster in an empty or missing folder, and starts nothing. If the folder already holds
  // a cluster, opens that one with its saved settings.
  static Result<LocalCluster> create(const Path& dir, const LocalSettings& settings);
  // Fails as `invalid` if the folder holds no cluster.
  static Result<LocalCluster> open(const Path& dir);

  // The next `up` starts them. Unlike the other methods, it is not thread-safe.
  Result<> add_nodes(std::uint32_t count);

  // Starts whatever is not running and waits until the cluster serves. Returns one line for each
  // process that could not be started, if the rest serve without it.
  [[nodiscard]] Result<std::vector<std::string>> up() const;
  // Stops every process, paused ones too, and waits for them to end.
  [[nodiscard]] Result<> down() const;
  // Starts a node on its own disks, unless it is running, and returns once it answers calls.
  [[nodiscard]] Result<> start_node(NodeId node) const;
  // Sends SIGKILL and waits until the node and its catalog member have ended.
  [[nodiscard]] Result<> kill_node(NodeId node) const;
  // The same with SIGTERM, as for an upgrade.
  [[nodiscard]] Result<> stop_node(NodeId node) const;

  // Empty if it is not running.
  [[nodiscard]] std::optional<pid_t> node_pid(NodeId node) const;
  [[nodiscard]] std::optional<pid_t> etcd_pid(NodeId node) const;
  // Opens the viewer with a read-only token. Empty if the gateway is not running.
  [[nodiscard]] std::optional<std::string> gateway_url() const;

  // With an admin's token. Seed i is node i's address.
  [[nodiscard]] Result<ClientConfig> client_config() const;
  [[nodiscard]] Path node_dir(NodeId node) const;
  [[nodiscard]] const Path& dir() const { return dir_; }
  [[nodiscard]] const LocalSettings& settings() const { return settings_; }

 private:
  LocalCluster(Path dir, const LocalSettings& settings) : dir_(std::move(dir)), settings_(settings) {}

  Path dir_;
  LocalSettings settings_;
};

}  // namespace microtome::cluster
