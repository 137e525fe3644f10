// How an ingest's work is divided. A layer is the extents of one level that lie at one depth. A pass reads a
// run of one level's planes, and makes every layer, of that level and the coarser ones, that needs no others.
// A pass stays within one frame. The planner numbers a level's layers through all frames, one after another.
#pragma once

#include "base/ranges.h"
#include "geometry/grid.h"
#include "microtome/client.h"

namespace microtome::client {

// The planes of a level from `first` to before `end`.
struct Planes {
  std::uint32_t level = 0;
  std::uint32_t first = 0;
  std::uint32_t end = 0;
  std::uint32_t frame = 0;
};

// Reads K/N.
Result<IngestShare> parse_share(std::string_view text);
// Such as "0, 2-7".
std::string list_shares(const Ranges& shares);

// The planes of each level that a pass handles, from those that it reads to the last that hold a whole layer.
std::vector<Planes> levels_of_pass(const geometry::Shape& shape, const Planes& read);

// The bytes of the full-resolution voxels that a run of layers owns. Each voxel has one owner.
std::uint64_t owned_bytes(const geometry::Shape& shape, const Ranges::Run& layers);

// The same for every share of one scan.
class PassPlanner {
 public:
  PassPlanner(const geometry::Shape& shape, std::uint32_t shares);

  // The extents that the share makes from the source. Coarse layers that straddle two shares are in none.
  [[nodiscard]] Ranges extents_of_share(std::uint32_t share) const;
  // The layers of a level that have any of the extents, and the reverse.
  [[nodiscard]] Ranges layers_with(std::uint32_t level, const Ranges& extents) const;
  [[nodiscard]] Ranges extents_in(std::uint32_t level, const Ranges& layers) const;

  struct Step {
    std::uint32_t level = 0;  // If it is 0 the passes read the source, and otherwise the stored level before.
    std::vector<Planes> passes;
  };
  // The passes that make the `missing` extents of the finest level that has any. There must be some.
  [[nodiscard]] Step next_step(const Ranges& missing) const;

 private:
  [[nodiscard]] std::vector<Planes> passes_for(std::uint32_t level, const Ranges::Run& layers) const;

  geometry::Shape shape_;
  std::uint32_t shares_;
  std::uint32_t layers_;     // Of one frame.
  std::uint32_t group_ = 1;  // Shares meet at multiples of so many layers. It is a power of two.
};

}  // namespace microtome::client
