// How busy a node is, and on whose behalf.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/request.h"

namespace microtome::node {

// The running totals of one token's name. Thread-safe.
struct Account {
  std::atomic<std::int64_t> viewed_extents = 0;
  std::atomic<std::int64_t> background_extents = 0;
  std::atomic<std::int64_t> sent_bytes = 0;
  std::atomic<std::int64_t> dropped_slices = 0;
};

// Past a thousand names, those that no session uses are forgotten. Thread-safe.
std::shared_ptr<Account> account_of(const std::string& user);

struct UserLoad {
  std::string user;
  std::int64_t viewed_extents;
  std::int64_t background_extents;
  std::int64_t sent_bytes;
  std::int64_t dropped_slices;
  MT_FIELDS(UserLoad, user, viewed_extents, background_extents, sent_bytes, dropped_slices)
};

std::vector<UserLoad> user_loads();

// A small sample of the versions that viewers have read since it was last taken. Each take draws afresh, so a
// few takes show them all. Thread-safe, and neither blocks.
void note_viewed(VersionId version);
std::vector<VersionId> take_viewed();

// Running totals. Two readings give the rates.
struct Load {
  double clock_s;
  double thread_busy_s;  // These two are means, over the node's threads and disks.
  double disk_busy_s;
  std::vector<UserLoad> users;
  std::map<std::string, std::int64_t> ended_last;  // Slices, by cause.
  MT_FIELDS(Load, clock_s, thread_busy_s, disk_busy_s, users, ended_last)
};

struct ReadLoad {
  MT_REQUEST(ReadLoad, "tiles.load", Load)
};

}  // namespace microtome::node
