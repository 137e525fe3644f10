// The cluster's certificate authority and its nodes' certificates, on P-256 keys.
#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "cluster/address.h"

namespace microtome::cluster {

// The common name in every node's certificate.
inline constexpr const char* kNodeName = "Microtome node";

struct Identity {
  std::string cert_pem;
  std::string key_pem;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Identity, cert_pem, key_pem)

Result<Identity> make_authority(const std::string& cluster_id);

// For the address's host, as a server and as a client of the catalog.
Result<Identity> issue_certificate(const Identity& authority, const Address& address);

// For a server that browsers visit. The catalog does not accept it from a client.
Result<Identity> issue_server_certificate(const Identity& authority, const std::vector<Address>& hosts);

// From the system's secure generator.
std::string random_hex(std::size_t bytes);

}  // namespace microtome::cluster
