// Loopback ports for local clusters.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/files.h"

namespace microtome::cluster {

// Holds blocks of a node's ports on 127.0.0.1 until it is destroyed. A server can listen on a held
// port, but no other PortHolder, in any process, will choose it.
class PortHolder {
 public:
  // The first port of a free block that is not in `taken`. It is outside the range that the kernel gives
  // to outgoing connections, which could otherwise take it while its node is down.
  Result<std::uint16_t> hold_free(const std::set<std::uint16_t>& taken);

  // Holds a block that was chosen earlier, unless something listens on it.
  bool hold_again(std::uint16_t first) { return hold(first, true); }

 private:
  bool hold(std::uint16_t first, bool again);

  std::vector<Fd> sockets_;
};

bool is_listening(std::uint16_t port);

}  // namespace microtome::cluster
