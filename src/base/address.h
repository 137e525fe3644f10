// A node's address, and the ports that follow it.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace microtome {

inline constexpr std::uint16_t kDefaultPort = 7470;

// A node uses four ports in a row, from the one in its address.
enum class Service : std::uint8_t { node, catalog, catalog_peer, metrics };
inline constexpr int kPortsPerNode = 4;

struct Address {
  std::string host;  // A name, or an IP address without brackets.
  std::uint16_t port = kDefaultPort;

  // HOST, HOST:PORT or [IPV6]:PORT.
  static Result<Address> parse(std::string_view text);
  // The node whose catalog member has this peer URL.
  static Result<Address> of_peer_url(std::string_view url);

  [[nodiscard]] std::uint16_t port_of(Service service) const;
  [[nodiscard]] std::string text(Service service = Service::node) const;
  [[nodiscard]] std::string url(Service service) const { return "https://" + text(service); }
  [[nodiscard]] bool is_ip() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
};

}  // namespace microtome
