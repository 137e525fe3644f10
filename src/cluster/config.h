// The files that define a cluster, a node and a client.
#pragma once

#include <string>
#include <vector>

#include "access/certificates.h"
#include "access/tokens.h"
#include "base/files.h"
#include "catalog/record.h"
#include "cluster/etcd/voters.h"
#include "microtome/client.h"
#include "store/store.h"

namespace microtome::store {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Throttle, mb_per_s, latency_ms, serial)
}

namespace microtome::cluster {

// In a node's folder.
inline constexpr const char* kNodeFile = "node.json";
inline constexpr const char* kNodeLock = "node.lock";
inline constexpr const char* kEtcdLock = "etcd.lock";
inline constexpr const char* kCaFile = "ca.pem";  // These three are written from the node file at each start.
inline constexpr const char* kCertFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";

// All of a cluster's secrets: the content of a join file.
struct Charter {
  std::string cluster_id;
  access::Identity authority;
  std::string token_key;
  std::vector<std::string> founders;  // The addresses of nodes 0, 1 and 2.
  access::Grant admin;
  access::Grant viewer;

  static Result<Charter> make(std::vector<std::string> founders, bool computed_disks = false);
  static Result<Charter> load(const Path& join_file);
  [[nodiscard]] ClientConfig client(const access::Grant& grant) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Charter, cluster_id, authority, token_key, founders, admin, viewer)

// A node's file. It lacks the authority's key, so a node cannot admit another.
struct NodeConfig {
  NodeId id = 0;
  // Set if a `join` of release 0.4 left the id unconfirmed. See confirm_id.
  std::string join_nonce;
  std::string address;                    // Where others reach it.
  std::string listen_ip;                  // Where it and its catalog member listen.
  std::string metrics_ip;                 // Where it serves metrics.
  std::optional<std::uint32_t> rack;      // By default the one that the cluster or its disks remember.
  std::vector<std::string> disks;         // Absolute, or relative to the node's folder.
  std::int64_t disks_stamp_ms = 0;        // Of its last `join`. See store::DiskList.
  std::optional<std::uint32_t> cache_mb;  // By default a quarter of the memory that it may use at its start.
  unsigned threads = 0;                   // 0 is one for each core.
  store::Throttle throttle;
  bool tls = true;
  bool local = false;  // Part of a local cluster, whose status shows pids and folders.
  std::uint32_t replace_after_s = 120;

  std::string cluster_id;
  std::vector<std::string> founders;
  catalog::Roster known;
  std::vector<std::string> seeds;  // From `join --seed`, for when the other nodes' addresses have changed.
  std::vector<access::Grant> grants;
  std::string token_key;
  std::string ca_pem;
  access::Identity identity;

  // The part that is the same on all nodes.
  static NodeConfig under(const Charter& charter);
  // Of the node whose folder is `dir`.
  static Result<NodeConfig> load(const Path& dir);
  [[nodiscard]] Result<> save(const Path& dir) const;
  // With a fresh token of the role `node`.
  [[nodiscard]] wire::Credentials credentials() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeConfig, id, join_nonce, address, listen_ip, metrics_ip,
                                                rack, disks, disks_stamp_ms, cache_mb, threads, throttle, tls,
                                                local, replace_after_s, cluster_id, founders, known, seeds,
                                                grants, token_key, ca_pem, identity)

// Call it before writing to a path that a user chose. It fails for a file that holds a cluster's or a
// certificate's keys, which cannot be made again, and for anything but an ordinary file.
Result<> check_replaceable(const Path& path);

// Writes what ClientConfig::load reads.
Result<> save_client_file(const Path& path, const ClientConfig& config);

Result<> check_throttle(const store::Throttle& throttle);

}  // namespace microtome::cluster
