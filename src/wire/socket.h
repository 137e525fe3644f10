// Non-blocking TCP sockets, tuned for bursts of replies.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/types.h"

namespace microtome::wire {

// An IP address and a port.
struct Endpoint {
  sockaddr_storage address{};
  socklen_t size = 0;

  [[nodiscard]] std::string host() const;  // In brackets for IPv6.
};
using Endpoints = std::vector<Endpoint>;

// Addresses are host:port, or [host]:port for IPv6. It may wait for a name server.
Result<Endpoints> look_up(const std::string& address);
// Nothing unless the host is an IP address. Never blocks.
std::optional<Endpoint> parse_endpoint(const std::string& address);
// Without `tls`, only those on loopback. Fails as `invalid` if that leaves none.
Result<Endpoints> allowed(const std::string& address, Endpoints endpoints, bool tls);

// Small packets pass a path that drops large ones without a word. The choice holds for both directions.
enum class Packets : std::uint8_t { full, small };
inline constexpr std::size_t kLargePacketsPass = 16384;  // So many bytes on one connection show that they do.

// Once the socket is writable, `finish_connecting` tells the outcome.
Result<Fd> start_connecting(const Endpoint& endpoint, Packets packets = Packets::full);
Result<> finish_connecting(const Fd& socket);

// [::] means every interface of both families. A name means the first of its addresses that this machine has.
Result<Fd> listen_on(const std::string& address, bool tls);

// The next waiting connection. If there is none, the result is empty and errno says why.
Fd accept_from(const Fd& listener);

// Whether what the socket sends waits for other traffic, in those of this machine's queues that have bands.
void yield_link(const Fd& socket, bool yields);

// As `recv`. On an accepted socket, `age` becomes the time since the last of those bytes reached this
// machine.
ssize_t receive_dated(const Fd& socket, std::span<std::byte> buffer, Duration& age);

std::uint16_t local_port(const Fd& socket);
// The IP address of the other end. Empty if it has gone.
std::string remote_host(int socket);

}  // namespace microtome::wire
