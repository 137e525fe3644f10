// What is known of a server's objects. The records are in a temporary file, with an index in memory.
#pragma once

#include "base/spill_file.h"
#include "formats/remote/server.h"

namespace microtome::formats::remote {

// Thread-safe.
class Table {
 public:
  enum class Origin : std::uint8_t { get, head, listing };
  struct Row {
    Object object;
    Origin origin = Origin::get;
  };
  using Visitor = std::function<Result<>(std::string_view key, const Row&)>;

  Result<std::optional<Row>> find(std::string_view key);
  // Returns the key's first object. A later row is kept only if it is from a listing, for `for_each`.
  Result<Object> add(std::string_view key, const Row& row);

  // The place after the last row. `for_each` visits the rows between two such places, and holds no lock.
  std::uint64_t end();
  Result<> for_each(const Span& places, const Visitor& visit);

 private:
  struct Slot {
    std::uint32_t hash = 0;  // Zero if it is free.
    std::uint32_t place = 0;
  };

  Result<std::optional<Row>> find_locked(std::string_view key) const;
  void index(const Slot& slot);

  std::mutex mutex_;
  SpillFile file_;
  std::uint64_t end_ = 0;
  std::vector<Slot> slots_;  // Open addressing.
  std::size_t keys_ = 0;
};

}  // namespace microtome::formats::remote
