#include "gateway/relay_nodes.h"

#include <algorithm>
#include <numeric>

namespace microtome::gateway {

RelayNodes::RelayNodes(const std::string& presentation)
    : seed_(std::accumulate(presentation.begin(), presentation.end(), std::uint64_t{0},
                            [](std::uint64_t sum, unsigned char byte) { return mix64(sum + byte); })) {}

catalog::Roster RelayNodes::due(const std::shared_ptr<const catalog::Roster>& roster, std::uint64_t serial,
                                Duration period, Time now) {
  if (std::exchange(roster_, roster) != roster) {
    ranked_ = *roster;
    std::ranges::sort(ranked_, {}, [&](const catalog::NodeAddress& node) { return mix64(seed_ ^ node.id); });
  }
  catalog::Roster chosen;
  for (std::size_t sound = 0; const catalog::NodeAddress& node : ranked_) {
    Use& use = uses_[node.id];
    const Duration since = now - use.called_at;
    if (!use.busy && (use.failed ? since >= kRetryAfter : since >= period || use.serial < serial)) {
      use = {.called_at = now, .serial = serial, .busy = true, .failed = use.failed};
      chosen.push_back(node);
    }
    if (!use.failed && ++sound == kCopies) break;
  }
  return chosen;
}

void RelayNodes::ended(NodeId node, bool answered) {
  Use& use = uses_[node];
  use.busy = false;
  use.failed = !answered;
}

}  // namespace microtome::gateway
