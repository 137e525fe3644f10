// Reads a node's events from its log files, in order and across rotations and restarts. The log is the only
// outbox: a change's line is synced there before the change is made, and whoever logs never meets this
// reader.
//
// So that a loss shows, a reader has an id, which it adds to the trail as a mark at each start and each day.
// It takes a new id whenever it may have missed lines.
#pragma once

#include <vector>

#include "audit/event.h"
#include "base/files.h"
#include "base/json.h"
#include "base/types.h"

namespace microtome::audit {

// Not thread-safe.
class LogReader {
 public:
  struct Place {
    std::string id;
    // The checksums of the file's first line and of the line before `offset`. A file has no lasting name, and
    // a power cut can shorten it. No file has been read while `offset` is 0.
    std::uint32_t first_crc = 0;
    std::uint32_t last_crc = 0;
    std::uint64_t last_offset = 0;
    std::uint64_t offset = 0;
    // Each node logs a use, so all of the old ones that a new reader finds could crowd out the trail.
    std::int64_t uses_since_ms = 0;

    bool operator==(const Place&) const = default;
  };

  struct Batch {
    std::string lines;  // Of the trail.
    bool more = false;
    Place next;
    std::int64_t marked_ms = 0;
  };

  // `logs` has the newest first, and some may be absent. `place_file` is where `save` keeps the place.
  LogReader(std::vector<Path> logs, Path place_file, NodeId node, std::int64_t now_ms);

  // The next events, which are given again until `pass` is called. Fails if a log cannot be read.
  Result<Batch> read(std::int64_t now_ms);
  void pass(const Batch& batch);
  // A place that is older only makes the next run send events again.
  Result<> save();

 private:
  const std::vector<Path> logs_;
  const Path place_file_;
  const NodeId node_;
  Place place_;
  Place saved_;
  std::int64_t marked_ms_ = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogReader::Place, id, first_crc, last_crc, last_offset, offset,
                                   uses_since_ms)

}  // namespace microtome::audit
