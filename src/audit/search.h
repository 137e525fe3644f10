// Finds events in one node's copy of the trail.
#pragma once

#include <set>

#include "audit/trail.h"
#include "base/json.h"

namespace microtome::audit {

struct Query {
  static constexpr std::uint32_t kMaxEvents = 100'000;

  std::string scan{};  // Either may be empty, for any.
  std::string user{};
  std::int64_t since_unix_ms = 0;
  std::int64_t until_unix_ms = INT64_MAX;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Query, scan, user, since_unix_ms, until_unix_ms)

struct Found {
  std::string lines;  // The newest events that match, in order and without repeats.
  bool more = false;
  std::size_t damaged_parts = 0;
  std::vector<Event>
      unfinished;  // The last mark of each outbox that ran in the query's time and has not stopped.
};

// It reads every part that may hold such events, on a few threads.
Found search(Trail& trail, const Query& query, std::size_t limit = Query::kMaxEvents);

}  // namespace microtome::audit
