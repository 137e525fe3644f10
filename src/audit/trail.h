// One node's copy of the audit trail: a folder of parts. A part has one writer, which only adds lines to
// it, for a day at most. So of two copies the longer contains the other, and copies merge in any order.
#pragma once

#include <map>
#include <mutex>

#include "audit/event.h"
#include "base/files.h"
#include "base/types.h"

namespace microtome::audit {

// The bytes of each part's lines, by its name. Names sort by time.
using Listing = std::map<std::string, std::uint64_t>;

// When the part was begun. Its events may be older, if they reached its writer late.
std::int64_t begun_unix_ms(const std::string& name);

// Thread-safe. Every call may wait for the disk.
class Trail {
 public:
  static constexpr std::uint64_t kPartBytes = 4 * kMiB;  // A part that has reached this takes no more.

  explicit Trail(Path folder, std::uint64_t max_bytes = 2048 * kMiB);

  // Adds lines to a part of this object's own and syncs them. Returns that part's entry.
  Result<Listing::value_type> append(std::string_view lines, std::int64_t now_ms);
  // Stores and syncs what another copy has from `offset` on.
  Result<> extend(const std::string& name, std::uint64_t offset, std::string_view lines);
  // A part that fails counts as damaged, and as empty, until `extend` replaces it or it reads well.
  Result<std::string> read(const std::string& name, std::uint64_t offset = 0);

  [[nodiscard]] Listing listing() const;
  // Those of another copy's parts that are longer and still wanted, each with its length here.
  [[nodiscard]] Listing lacking(const Listing& theirs) const;
  // Whether old parts may have been deleted to make room.
  [[nodiscard]] bool full() const;

  // Deletes what is too old or too much, compresses the parts that are complete, and checks one.
  Result<> tidy(std::int64_t now_ms, std::int64_t keep_ms);
  // Deletes those of the parts that have not grown since.
  void drop(const Listing& parts);

 private:
  struct Part {
    std::uint64_t bytes = 0;
    std::uint64_t packed_bytes = 0;  // 0 unless it is compressed.
    bool damaged = false;

    [[nodiscard]] std::uint64_t good_bytes() const { return damaged ? 0 : bytes; }
  };

  // These need `mutex_`.
  [[nodiscard]] Path path_of(const std::string& name, const Part& part) const;
  [[nodiscard]] std::uint64_t used_bytes() const;
  Result<> write(const std::string& name, std::string_view lines);
  Result<> replace(const std::string& name, const Part& next, std::string_view content);
  void erase(const std::string& name);

  Result<> compress(const std::string& name);

  const Path folder_;
  const std::uint64_t max_bytes_;
  mutable std::mutex mutex_;
  std::map<std::string, Part> parts_;
  std::string own_;
  std::string last_checked_;
  std::string last_evicted_;
  std::int64_t oldest_wanted_ms_ = 0;
};

}  // namespace microtome::audit
