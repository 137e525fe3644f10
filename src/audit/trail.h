// One node's copy of the audit trail: a folder of parts. A part has one writer, which only adds lines to
// it, for a day at most. So of two copies the longer contains the other, and copies merge in any order.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "audit/event.h"
#include "base/files.h"
#include "base/types.h"

namespace microtome::audit {

// The bytes of each part's lines, by its name. Names sort by time.
using Listing = std::map<std::string, std::uint64_t>;

bool is_part_name(const std::string& name);
// When the part was begun. Its events may be older, if they reached its writer late.
std::int64_t begun_unix_ms(const std::string& name);
// Whether `holder` has all that `wanted` lists.
bool includes(const Listing& holder, const Listing& wanted);

// Thread-safe. Every call may wait for the disk.
class Trail {
 public:
  static constexpr std::uint64_t kPartBytes = 4 * kMiB;  // A part that has reached this takes no more.

  // How much the files may take, given how much they take now. It fails if it cannot tell.
  using Budget = std::function<Result<std::uint64_t>(std::uint64_t used_bytes)>;
  // A sixteenth of the room that other files leave on the folder's file system, and at most 2 GiB. So the
  // trail gives way to whatever fills that disk.
  static Budget share_of_disk(const Path& folder);

  Trail(Path folder, Budget budget);

  // These two sync the lines. They delete earlier parts to make room, and fail if that is not enough.

  // Adds lines to a part of this object's own. Returns that part's entry.
  Result<Listing::value_type> append(std::string_view lines, std::int64_t now_ms);
  // Stores what another copy has from `offset` on.
  Result<> extend(const std::string& name, std::uint64_t offset, std::string_view lines);

  // A part that fails counts as damaged, and as empty, until `extend` replaces it or it reads well.
  Result<std::string> read(const std::string& name, std::uint64_t offset = 0);

  [[nodiscard]] Listing listing() const;
  // Those of another copy's parts that are longer and have room here, each with its length here.
  [[nodiscard]] Listing lacking(const Listing& theirs) const;

  // Compresses the parts that are complete, deletes the oldest if they exceed the budget, and checks one.
  Result<> tidy(std::int64_t now_ms);
  // Deletes those of the parts that have not grown since.
  void drop(const Listing& parts);

 private:
  struct Part {
    std::uint64_t bytes = 0;
    std::uint64_t packed_bytes = 0;  // 0 unless it is compressed.
    bool damaged = false;

    [[nodiscard]] std::uint64_t good_bytes() const { return damaged ? 0 : bytes; }
    [[nodiscard]] std::uint64_t disk_bytes() const;
  };

  // These need `mutex_`.
  [[nodiscard]] Path path_of(const std::string& name, const Part& part) const;
  [[nodiscard]] std::uint64_t used_bytes() const;
  Result<> make_room(const std::string& name, std::uint64_t bytes);
  Result<> write(const std::string& name, std::string_view lines);
  Result<> replace(const std::string& name, const Part& next, std::string_view content);
  void erase(const std::string& name);

  Result<> compress(const std::string& name);

  const Path folder_;
  const Budget budget_;
  mutable std::mutex mutex_;
  std::map<std::string, Part> parts_;
  std::string own_;
  std::string last_checked_;
};

}  // namespace microtome::audit
