// What repair needs to know of a whole version, added up from the Copies of one part of it at a time. So its
// memory does not follow the version's size. See journal/repair-in-parts.md.
#pragma once

#include "base/ranges.h"
#include "control/repair/copies.h"

namespace microtome::control {

// The sums of each part. They outlast a turn, so the next looks only at the parts that are being copied.
struct CensusNotes {
  struct Part {
    Copies::Overview overview;  // No node has answered until it is surveyed.
    std::vector<std::pair<catalog::Layout, Copies::Demand>> demands;  // By target.
    std::map<std::pair<NodeId, std::uint32_t>, Copies::DiskCounts> disk_counts;
  };

  std::uint64_t circumstances = 0;  // A digest of the layout, the nodes that were up, and their loss stamps.
  std::map<std::size_t, Part> parts;
  std::size_t next_part = 0;  // Parts take turns, so one that cannot be copied holds up no other.
};

// A version of one part is surveyed once. Any other is surveyed again for each question that the notes do not
// answer. Not thread-safe.
class Census {
 public:
  using Survey = std::function<Result<Copies>(const Ranges::Run& extents)>;

  Census(ExtentId extents, ExtentId part_extents, Survey survey,
         std::shared_ptr<CensusNotes> notes = std::make_shared<CensusNotes>());
  explicit Census(Copies whole);

  [[nodiscard]] std::size_t parts() const { return ((extents_ - 1) / part_extents_) + 1; }
  [[nodiscard]] Ranges::Run extents_of(std::size_t part) const;
  // Valid until another part is looked at.
  Result<const Copies*> copies(std::size_t part);

  // See Copies for all of these. A node has answered only if it did so for every part.
  Result<Copies::Overview> overview();
  Result<Copies::Demand> demand(const catalog::Layout& target);
  Result<Copies::Demand> demand(const catalog::Layout& target, std::size_t part);
  Result<std::optional<catalog::Layout::DiskSet>> emptied_disks(NodeId node, std::uint32_t disks);
  // Copies are freed on the strength of the next two, so they never come from the notes.
  Result<Copies::Switch> switch_to(const catalog::Layout& target, const NodeSet& gone);
  Result<std::uint64_t> shortfall();  // See `hash_shortfall`.

 private:
  ExtentId extents_ = 1;
  ExtentId part_extents_ = 1;
  Survey survey_;
  std::shared_ptr<CensusNotes> notes_ = std::make_shared<CensusNotes>();
  std::size_t last_part_ = 0;
  std::optional<Copies> last_copies_;
};

}  // namespace microtome::control
