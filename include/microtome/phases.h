// Where a request's time went. benchmarks/README.md explains the table that `microtome bench` makes of these.
#pragma once

#include <cstdint>
#include <optional>

namespace microtome {

// The time from a request until one node's answer to it. The parts add up to that time.
struct AskPhases {
  float unsent_ms = 0;  // In the client: planning, and waiting for its turn or for credit.
  float unhedged_ms =
      0;                 // In the place of `unsent_ms`, if another node had been asked for the extents first.
  float queued_ms = 0;   // On the node, waiting for its thread.
  float disk_ms = 0;     // On the node, waiting for a disk, or for extents that it borrows.
  float cutting_ms = 0;  // On the node, cutting and coding.
  float network_ms = 0;  // On the way there and back, or in a socket.
};

// All are 0 for a request that asked no node.
struct Phases {
  // These count from the request. Only the nodes that were the first to be asked for some extent count, and
  // one that never finished its answer does so at `last_ms`.
  float planned_ms = 0;
  float sent_ms = 0;    // The first asks left.
  float half_ms = 0;    // Half of the nodes had answered.
  float ninety_ms = 0;  // 90% had.
  float last_ms = 0;    // The last extent came.

  float merging_ms = 0;  // The client's own work on the answers, meanwhile.
  AskPhases most;        // The mean over the first 90% of the nodes.
  AskPhases last;        // Of the answer that held the last extent.
  std::uint32_t last_node = 0;
  std::optional<std::uint32_t> overtaken_node;  // The one that was asked first, if that answer was a hedge's.
};

}  // namespace microtome
