// Only a client knows which node kept its slice waiting. It tells that node, which counts.
#pragma once

#include <map>
#include <optional>

#include "microtome/phases.h"
#include "wire/frames.h"

namespace microtome::wire {

// Why a node was last: the longest stage of its answer, or that a hedge came first. Add new ones at the end.
enum class Lag : std::uint8_t { overtaken, queue, disk, cutting, network };

struct LastNode {
  NodeId node = 0;
  Lag lag{};

  // Empty if the slice ended soon after half of its nodes had answered, or if the client itself held it up.
  static std::optional<LastNode> of(const Phases& phases);
  [[nodiscard]] Bytes frame() const { return number_frame(Kind::last, std::to_underlying(lag)); }
};

// Takes the body of a `last` frame. Thread-safe.
void count_last(ByteView body);
// The slices that this process has ended last, by the lag's name. Thread-safe.
std::map<std::string, std::int64_t> last_counts();

}  // namespace microtome::wire
