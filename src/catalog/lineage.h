// An edited version stores only some extents, and has the others from its parent, which may be an edit too.
// journal/edits.md has the design.
#pragma once

#include <mutex>

#include "catalog/record.h"

namespace microtome::catalog {

// They bound a commit record, and the asks of a slice.
inline constexpr std::size_t kMostAncestors = 32;
inline constexpr std::size_t kMostPatchRuns = 32768;  // In a version and its ancestors together.

// Without whatever does not decide where its extents are.
ScanRecord without_description(ScanRecord record);

// The ancestors of one version. Thread-safe.
class Lineage {
 public:
  // `ancestors` begins with the parent, and ends with a version that stores every extent.
  Lineage(std::shared_ptr<const Ranges> own, std::vector<ScanRecord> ancestors)
      : own_(std::move(own)), ancestors_(std::move(ancestors)) {}

  [[nodiscard]] const std::vector<ScanRecord>& ancestors() const { return ancestors_; }
  // Which version stores the extent: 0 for this one, 1 for its parent, and so on. No other may be read in its
  // place, since that would bring back voxels from before an edit.
  [[nodiscard]] std::uint8_t generation_of(ExtentId extent) const;

 private:
  struct Run {
    ExtentId end = 0;  // It begins where the one before it ends.
    std::uint8_t generation = 0;
  };

  void index() const;

  std::shared_ptr<const Ranges> own_;
  std::vector<ScanRecord> ancestors_;
  mutable std::once_flag indexed_;  // Only readers need the rest.
  mutable std::vector<Run> runs_;
  mutable std::vector<std::uint32_t> first_runs_;  // For each block of extents, the run of its first.
  mutable int block_bits_ = 0;
};

// The version and then its ancestors, by generation.
std::vector<const ScanRecord*> generations(const ScanRecord& record);

// What an edit of `current` is to store, given the extents that it changes. It may take over the extents of
// the latest edits, and then stands on an earlier ancestor. Absent if it is to store every extent.
std::optional<Patch> plan_patch(const ScanRecord& current, Ranges changed);

}  // namespace microtome::catalog
