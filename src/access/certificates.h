// The certificates of nodes and of gateways, and the authority of each, on P-256 keys.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/json.h"

namespace microtome::access {

// The common name in every node's certificate.
inline constexpr const char* kNodeName = "Microtome node";

struct Identity {
  std::string cert_pem;
  std::string key_pem;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Identity, cert_pem, key_pem)

Result<Identity> make_authority(const std::string& cluster_id);

// For the address's host, as a server and as a client of the catalog. It has the authority's dates, since a
// new machine's clock may be wrong.
Result<Identity> issue_certificate(const Identity& authority, const Address& address);

// An authority for browsers to trust. It can sign only for servers at exactly these hosts, and has nothing
// to do with the cluster's, whose key visits every storage machine.
Result<Identity> make_gateway_authority(const std::string& name, const std::vector<Address>& hosts);

// Apple's systems refuse a server's certificate that lasts over 825 days, and public ones last under 399.
inline constexpr int kGatewayCertificateDays = 396;

// Fails as `invalid` if a browser would refuse the result, as when the authority is for other hosts.
// It is for the key in `key_pem`, or for a new one if that holds none which a gateway could use.
Result<Identity> issue_gateway_certificate(const Identity& authority, const std::vector<Address>& hosts,
                                           const std::string& key_pem = "");

// Of a certificate that was issued here, counting a day of which under an hour has passed. None outlasts its
// authority.
int days_left(const Identity& identity);

// From the system's secure generator.
std::string random_hex(std::size_t bytes);

}  // namespace microtome::access
