// A node's answer to a heartbeat.
#pragma once

#include <cstdint>
#include <vector>

#include "base/json.h"
#include "base/types.h"

namespace microtome::control {

struct Vitals {
  std::uint64_t loss_stamp = 0;   // See Store::loss_stamp.
  std::uint64_t view_digest = 0;  // See ClusterView::digest.
  bool readable = false;          // It has a disk that works.
  bool writable = false;          // It has one with room.
  std::uint64_t catalog_run = 0;  // See AgentOptions.
  bool newcomer = false;          // See Newcomer.
  bool read_only = false;    // It has a disk that works, and none that takes even a note, as a full one does.
  bool failed_disk = false;  // It has a disk that it cannot read.
  std::int64_t unix_ms = 0;  // By its own clock.
  std::uint64_t discards = 0;    // See CommitStore::discards.
  std::uint64_t used_bytes = 0;  // On the disks that can free anything.
  std::uint64_t room_bytes = 0;
  std::uint32_t disks = 0;          // Whatever their state.
  std::size_t catalog_members = 0;  // See AgentOptions.
  std::uint32_t format_level = 0;   // See readable_format_level.
  bool hidden_room = false;  // It has a failed or read-only disk, which may soon be back with its room.
  std::vector<VersionId> viewed{};  // While some node is down, a sample of what viewers are reading.

  // Moves and repairs leave this much, so that they never close the cluster to ingests.
  [[nodiscard]] std::uint64_t room_for_ingests() const { return (used_bytes + room_bytes) / 50; }
  // The room for which deleted versions give way: a tenth of the node, or what is about to be written to it.
  [[nodiscard]] std::uint64_t wanted_room(std::uint64_t coming_bytes) const {
    return read_only || !readable ? 0 : std::max((used_bytes + room_bytes) / 10, coming_bytes);
  }
  [[nodiscard]] bool cramped(std::uint64_t coming_bytes = 0) const {
    return room_bytes < wanted_room(coming_bytes);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Vitals, loss_stamp, view_digest, readable, writable,
                                                catalog_run, newcomer, read_only, failed_disk, unix_ms,
                                                discards, used_bytes, room_bytes, disks, catalog_members,
                                                format_level, hidden_room, viewed)

}  // namespace microtome::control
