// Finds events in a copy of the trail.
#pragma once

#include <vector>

#include "audit/trail.h"
#include "base/json.h"

namespace microtome::audit {

struct Query {
  std::string scan{};  // Either may be empty, for any.
  std::string user{};
  std::int64_t since_unix_ms = 0;
  std::int64_t until_unix_ms = INT64_MAX;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Query, scan, user, since_unix_ms, until_unix_ms)

struct Found {
  std::string lines;               // The newest events that match, in order and without repeats.
  std::int64_t since_unix_ms = 0;  // When the copy begins, or 0 if it is empty.
  std::vector<std::string> gaps;   // Each says what the lines may lack.
};

// Gives a part's lines. Several threads call it at once.
using ReadPart = std::function<Result<std::string>(const std::string& name)>;

// It reads every part that may hold such events.
Found search(const Listing& parts, const ReadPart& read, const Query& query, std::size_t limit = 100'000);

std::string time_text(std::int64_t unix_ms);

}  // namespace microtome::audit
