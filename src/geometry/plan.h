// The split: which extents a request needs.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "geometry/plane.h"
#include "geometry/work.h"

namespace microtome::geometry {

// The cells that hold the bounding box of the samples, unless it misses the scan.
std::optional<Box> bounding_cells(const Plane& plane);

// Whether the cell owns a sample. Exact. It adds what that took to `work`.
bool owns_sample(const Plane& plane, const Dims& cell, Work& work);

// The extents that Planner lists for `next`, less those that it lists for `now`, on the same grid. It walks
// the cells near the plane in one go, so it is for planes that have pieces.
std::vector<ExtentId> newly_crossed(const Plane& next, const Plane& now);

// Lists every extent that owns a sample, roughly from the image's top to its bottom. If there is only one
// plane, it may list a few more.
class Planner {
 public:
  explicit Planner(const Plane& plane);
  Planner(Planner&&) noexcept;
  Planner& operator=(Planner&&) noexcept;
  ~Planner();

  // Does about that much work, and returns whether the list is whole.
  bool advance(Work allowance);
  // Does the rest. Call it once.
  std::vector<ExtentId> finish();
  // So far.
  [[nodiscard]] Work work() const;

 private:
  struct Walks;
  std::unique_ptr<Walks> walks_;  // Null if the request misses the scan.
};

}  // namespace microtome::geometry
