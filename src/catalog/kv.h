// The key-value store under the catalog: etcd in production, a model in simulations.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace microtome::catalog {

using Revision = std::int64_t;

struct Entry {
  std::string key;
  std::string value;
  Revision modified = 0;
};

// The keys from `from` up to, and not including, `to`. With an empty `to`, the key `from` alone.
struct Range {
  std::string from;
  std::string to;
  std::uint32_t limit = 0;      // 0 is unlimited.
  Revision modified_after = 0;  // Only entries changed since.

  // The keys that start with `prefix`, whose last byte is ASCII.
  static Range under(const std::string& prefix) {
    std::string to = prefix;
    ++to.back();
    return {prefix, to};
  }
};

// Atomic. At most 128 operations and 1,500 KiB.
struct Transaction {
  struct Guard {
    std::string key;
    Revision modified = 0;  // 0 requires that the key is absent.
    std::string value{};    // Required too, unless it is empty.
  };
  std::vector<Guard> guards;
  std::vector<std::pair<std::string, std::string>> puts;
  std::vector<std::string> deletes;
};

// Thread-safe. Every call blocks, for at most a few seconds, and fails as `unavailable` without a quorum.
class Kv {
 public:
  virtual ~Kv() = default;

  // Linearizable, in key order: it sees every write that finished before it began, even after a pause.
  virtual Result<std::vector<Entry>> read(const Range& range) = 0;
  // The same for those of the keys that exist, in the order given. They need not be one snapshot.
  virtual Result<std::vector<Entry>> read_keys(std::span<const std::string> keys) {
    std::vector<Entry> entries;
    for (const std::string& key : keys) {
      for (Entry& entry : MT_TRY(read({key}))) entries.push_back(std::move(entry));
    }
    return entries;
  }
  // Cheap, possibly stale, and needs no quorum. A hint only.
  virtual Result<std::vector<Entry>> peek(const Range& range) = 0;
  // The new revision, or `conflict` if a guard fails. After `unavailable` it may yet take effect.
  virtual Result<Revision> commit(const Transaction& transaction) = 0;
  // As of the last read or commit. It changes when the store may have been stopped and put back from a
  // recent copy, and at other times too. Never blocks.
  [[nodiscard]] virtual std::uint64_t epoch() const = 0;
  // When a quorum last showed that it runs, while a call was waiting long for it. Never blocks.
  [[nodiscard]] virtual Time quorum_seen_at() const = 0;
};

}  // namespace microtome::catalog
