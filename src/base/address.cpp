#include "base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>
#include <charconv>

namespace microtome {
namespace {

constexpr int kMaxPort = 65536 - kPortsPerNode;

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && std::ranges::all_of(host, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.' || letter == '_';
  });
}

// `text` has the port of one of the node's services.
Result<Address> parse_service(std::string_view text, Service service) {
  const auto offset = static_cast<std::uint16_t>(service);
  Address address;
  std::string_view host = text;
  if (const auto colon = text.rfind(':'); colon != std::string_view::npos && !text.ends_with(']')) {
    host = text.substr(0, colon);
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
    if (error != std::errc() || end != text.end() || address.port <= offset ||
        address.port > kMaxPort + offset) {
      return fail(Code::invalid, "the port in {:?} must be from 1 to {}", text, kMaxPort);
    }
    address.port -= offset;
  }
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  address.host = bracketed ? host.substr(1, host.size() - 2) : host;
  if (bracketed ? !address.is_ip() : !is_host_name(host)) {
    return fail(Code::invalid, "{:?} is not an address: write HOST, HOST:PORT or [IPV6]:PORT", text);
  }
  return address;
}

}  // namespace

Result<Address> Address::parse(std::string_view text) { return parse_service(text, Service::node); }

Result<Address> Address::of_peer_url(std::string_view url) {
  return parse_service(url.substr(url.rfind('/') + 1), Service::catalog_peer);
}

std::uint16_t Address::port_of(Service service) const { return port + static_cast<std::uint16_t>(service); }

std::string Address::text(Service service) const {
  return fmt::format("{}:{}", host.contains(':') ? "[" + host + "]" : host, port_of(service));
}

bool Address::is_ip() const {
  in6_addr parsed{};
  return ::inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &parsed) == 1;
}

bool Address::is_loopback() const { return is_ip() && (host.starts_with("127.") || host == "::1"); }

}  // namespace microtome
