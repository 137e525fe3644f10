#include "cluster/local/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "base/address.h"

namespace microtome::cluster {
namespace {

constexpr int kLowestPort = 10100;  // Browsers refuse many lower ones, up to 10080.

sockaddr_in loopback(int port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

std::vector<std::uint16_t> candidate_blocks() {
  int low = 0;
  int high = 0;
  std::istringstream(read_file("/proc/sys/net/ipv4/ip_local_port_range").value_or("32768 60999")) >> low >>
      high;
  std::vector<std::uint16_t> outside;
  std::vector<std::uint16_t> all;
  for (int first = kLowestPort; first + kPortsPerNode <= 65536; first += kPortsPerNode) {
    all.push_back(first);
    if (first + kPortsPerNode <= low || first > high) outside.push_back(first);
  }
  constexpr std::size_t kTooFew = 256;  // The range has been widened to nearly every port.
  return outside.size() < kTooFew ? all : outside;
}

}  // namespace

Result<std::uint16_t> PortHolder::hold_free(const std::set<std::uint16_t>& taken) {
  static const std::vector<std::uint16_t> blocks = candidate_blocks();
  const std::size_t start = std::random_device()();
  for (std::size_t step = 0; step < blocks.size(); ++step) {
    const std::uint16_t first = blocks[(start + step) % blocks.size()];
    if (!taken.contains(first) && hold(first, false)) return first;
  }
  return fail_errno(Code::internal, "no loopback ports are free");
}

// A bind without SO_REUSEADDR fails if any socket has the port. Setting it afterwards lets a server,
// which sets it too, bind beside this socket, since this one never listens.
bool PortHolder::hold(std::uint16_t first, bool again) {
  std::vector<Fd> held;
  for (int port = first; port < first + kPortsPerNode; ++port) {
    const int on = 1;
    const sockaddr_in address = loopback(port);
    const int fd = held.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
    if (fd < 0) return false;
    if (again) ::setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    if (::bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
    ::setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  }
  std::ranges::move(held, std::back_inserter(sockets_));
  return true;
}

bool is_listening(std::uint16_t port) {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = loopback(port);
  return socket && ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace microtome::cluster
