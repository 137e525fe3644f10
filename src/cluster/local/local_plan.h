// A local cluster's cluster.json, from which each node's folder can be made again.
#pragma once

#include "cluster/config.h"
#include "cluster/local/local.h"

namespace microtome::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalSettings, nodes, disks, cache_mb, throttle, threads, tls,
                                                gateway, replace_after_s, racks)

inline constexpr const char* kGatewayLock = "gateway.lock";

struct LocalPlan {
  LocalSettings settings;
  Charter charter;
  access::Identity identity;         // All nodes have one host, so they share a certificate.
  std::vector<std::uint16_t> ports;  // Each node's first port, or 0 until it is chosen.
  std::uint16_t gateway_port = 0;

  static Result<LocalPlan> make(const LocalSettings& settings);
  static Result<LocalPlan> load(const Path& dir);
  // Writes the client file too.
  [[nodiscard]] Result<> save(const Path& dir) const;

  [[nodiscard]] std::string address(NodeId node) const;
  [[nodiscard]] ClientConfig client_config() const;
  [[nodiscard]] NodeConfig node_config(NodeId node) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalPlan, settings, charter, identity, ports, gateway_port)

Result<> check_settings(const LocalSettings& settings);

}  // namespace microtome::cluster
