// Decides when a node asks each other node for extents to copy, and for how many. Each source has one batch
// out at a time, sized to add only milliseconds to the queue of its link. So viewers pass, and a slow source
// holds up no other. A state machine without clock or thread. journal/repair-beside-viewers.md has the
// figures.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace microtome::node {

class PullSchedule {
 public:
  static constexpr Duration kStallMemory = 3min;

  struct Wanted {
    ExtentId extent = 0;
    Holders holders;
  };
  // What one fill still wants from one source. It must stay in place until it is empty or has left.
  struct Strand {
    NodeId source = 0;
    bool skips_stalled = true;  // Extents whose holders have stalled within kStallMemory are passed over.
    std::deque<Wanted> left{};
  };
  struct Turn {
    std::vector<Wanted> batch;
    std::vector<Wanted> passed_over;
    Time retry_at =
        Time::max();  // If there is no batch. Any `finish`, `leave` or `take` may end the wait too.
  };

  // Takes the strand's next batch, or else keeps its place in the source's queue.
  Turn take(Strand& strand, Time now);
  // Ends the source's batch. `transit` is the longest that an answer spent in the network.
  void finish(NodeId source, std::span<const Wanted> unread, const Result<>& outcome,
              std::optional<Duration> transit, Time now);
  // The source gets no batch before then.
  void rest(NodeId source, Time until);
  void leave(const Strand& strand);
  // Whether a strand may be waiting for another source's batch to end.
  [[nodiscard]] bool is_full() const { return batches_ == kMostBatches; }

 private:
  // Others' load can delay every answer, and repair must not then dwindle. This takes 1 ms at 1 Gbit/s.
  static constexpr double kLeastBatch = 4;
  static constexpr std::size_t kMostBatches = 32;  // Their blobs are in memory.

  struct Source {
    std::deque<const Strand*> waiting;
    double size = kLeastBatch;  // Of the next batch.
    std::size_t out = 0;
    Time asked_at;
    Time rests_until;
    Duration least_transit = Duration::max();
    Duration last_transit = Duration::max();
    Duration distance{};  // The part of a transit that is taken to be no queue.
  };

  [[nodiscard]] bool has_stalled(const Holders& holders, Time now) const;

  std::map<NodeId, Source> sources_;
  std::size_t batches_ = 0;
  // Holders that answered pings and sent no data, as over a link that drops large packets.
  std::map<Holders, Time> stalled_until_;
};

}  // namespace microtome::node
