// Reads extents from other nodes for all of this node's fills, as PullSchedule directs.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "catalog/record.h"
#include "node/courtesy.h"
#include "node/pull_schedule.h"
#include "ops/engine.h"

namespace microtome::node {

// Thread-safe.
class Puller {
 public:
  struct Part {
    catalog::ScanRecord record;  // Its layout names the nodes to read from.
    std::vector<ExtentId> extents;
  };
  // An ingest has no third node to turn to. So it waits for holders that are out of reach or have stalled,
  // and tries some extent however long that takes. Repair does neither, since the controller asks again.
  enum class Purpose : std::uint8_t { ingest, repair };
  struct Pulled {
    std::vector<ExtentId> read;  // In rising order, as is the next.
    std::vector<ExtentId> unread;
    std::optional<Error> failure;  // The last, of those that are unread.
  };
  // Takes the blobs of one batch, as in ops/blob_batch.h, on the caller's thread. False ends the pull.
  using Keep = std::function<bool(ByteView blobs)>;
  using RosterFor = std::function<Result<catalog::Roster>(const catalog::Layout&)>;

  Puller(NodeId self, wire::Credentials credentials, RosterFor roster_for, Courtesy& courtesy)
      : self_(self),
        credentials_(std::move(credentials)),
        roster_for_(std::move(roster_for)),
        courtesy_(courtesy) {}

  // Reads from all sources at once, and starts no batch after `time`. Each source's extents go in order.
  Result<Pulled> pull(std::span<const Part> parts, Purpose purpose, Duration time, const Keep& keep);

 private:
  class Pull;

  Result<ops::Engine*> engine(const catalog::Layout& sources);

  const NodeId self_;
  const wire::Credentials credentials_;
  const RosterFor roster_for_;
  Courtesy& courtesy_;
  std::mutex mutex_;
  std::list<Pull*> pulls_;
  std::vector<Bytes>
      buffers_;  // That batches have used, while any pull runs. Fresh memory costs more than a copy.
  PullSchedule schedule_;
  std::unique_ptr<ops::Engine> engine_;  // Started by the first pull.
};

}  // namespace microtome::node
