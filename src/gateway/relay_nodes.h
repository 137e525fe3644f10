// Which nodes a gateway calls for a presentation. It knows no sockets, threads or clocks.
#pragma once

#include <map>

#include "catalog/record.h"

namespace microtome::gateway {

// Every gateway ranks the nodes alike by the presentation's id, and uses the first two that answer it. So the
// loss of one node delays nothing. A node that has failed is tried again beside those two.
class RelayNodes {
 public:
  static constexpr std::size_t kCopies = 2;
  static constexpr Duration kRetryAfter = 1s;

  explicit RelayNodes(const std::string& presentation);

  // The nodes to call now, each of which is then busy until `ended`. A node is due once `period` has passed
  // since its last call began, or at once if that call's `serial` was lower.
  catalog::Roster due(const std::shared_ptr<const catalog::Roster>& roster, std::uint64_t serial,
                      Duration period, Time now);
  void ended(NodeId node, bool answered);

 private:
  struct Use {
    Time called_at{};
    std::uint64_t serial = 0;
    bool busy = false;
    bool failed = false;
  };

  const std::uint64_t seed_;
  std::shared_ptr<const catalog::Roster> roster_;
  catalog::Roster ranked_;
  std::map<NodeId, Use> uses_;
};

}  // namespace microtome::gateway
