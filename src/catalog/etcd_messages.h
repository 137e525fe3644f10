// The messages of etcd's KV service, in Protocol Buffers. No I/O.
#pragma once

#include <array>

#include "catalog/kv.h"

namespace microtome::catalog::etcd {

struct Request {
  enum class Kind : std::uint8_t {
    range,    // From the member's own state, as is the next.
    keys,     // A transaction that only reads.
    barrier,  // One that goes through the log and stores nothing.
    commit,
  };

  Kind kind;
  std::string message;
  bool needs_leader = false;  // A member that has none refuses it. Barriers and commits always do.
};

// With `at`, as the range was at that revision.
Request range_request(const Range& range, Revision at = 0);
Request keys_request(std::span<const std::string> keys);
// These read as the barrier is applied.
Request barrier_request(std::span<const std::string> keys = {});
Request barrier_request(const Range& range, Revision at);
// Each transaction has its own outcome. But etcd judges all guards before the first write, and refuses two
// writes of a key, so none may write a key that another names.
Request commit_request(std::span<const Transaction* const> transactions);

struct Reply {
  Revision revision = 0;
  std::uint64_t raft_term = 0;
  std::vector<Entry> entries;                       // Of all its reads, in order.
  std::vector<std::array<std::int64_t, 3>> extras;  // Each entry's first revision, count of writes and lease.
  std::vector<bool> committed;                      // For each transaction.
};

Result<Reply> parse_reply(Request::Kind kind, std::string_view message);

}  // namespace microtome::catalog::etcd
