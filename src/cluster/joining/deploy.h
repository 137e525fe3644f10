// Setting up a cluster on separate machines.
#pragma once

#include <string>
#include <vector>

#include "cluster/config.h"
#include "cluster/waiting.h"

namespace microtome::cluster {

// Writes join.json, admin.json, viewer.json and gateway.json. `seeds` are the addresses of the
// first one to three nodes.
Result<Charter> init_cluster(const Path& dir, const std::vector<std::string>& seeds, bool computed_disks);

// A setting that is left out stays as the node's folder has it.
struct JoinOptions {
  std::string join_file;
  std::string dir;
  std::string address;
  std::vector<std::string> disks;
  std::vector<std::string> seeds;         // Running nodes to ask for an id, besides the first nodes.
  std::string listen_ip;                  // By default the address's own IP, or every interface for a name.
  std::string metrics_ip;                 // By default loopback.
  std::optional<std::uint32_t> rack;      // By default the one that the node had.
  std::optional<std::uint32_t> cache_mb;  // 0 is a quarter of the memory that the node may use.
  std::optional<unsigned> threads;
  store::Throttle throttle;
  std::optional<std::uint32_t> replace_after_s;
};

// Writes the node's folder, and starts nothing. Repeating it keeps the id, and changes the settings or the
// address. Without a folder, the disks tell the id. A new node, unless it is one of the first, waits for the
// catalog to give it one.
Result<NodeConfig> join_cluster(const JoinOptions& options, const Waiting& waiting);

// Release 0.4 let machines join before the cluster was founded, with an id to be confirmed at the first
// start. For such a folder this waits until the cluster or the disks tell the id.
Result<> confirm_id(NodeConfig& config);

}  // namespace microtome::cluster
