// The kernel: the values of a list of pixels, from one packed extent.
#pragma once

#include <cstddef>
#include <cstdint>

#include "geometry/aligned.h"
#include "geometry/channels.h"
#include "geometry/footprint.h"
#include "geometry/sheet.h"
#include "geometry/spans.h"

namespace microtome::geometry {

// Samples that lie on no one plane, by their fixed-point coordinates within an extent.
struct Points {
  std::array<Scratch<std::uint32_t>, 3> axes;
  std::size_t count = 0;
};

// Working memory for the kernel. Not thread-safe.
class Sampler {
 public:
  // Turns to a packed extent, and unpacks the footprint. With none, each call unpacks what its own pixels
  // need. The plane and the extent must outlive those calls.
  void open(const Plane& plane, const Dims& cell, const std::byte* extent, const Footprint* footprint,
            Prefetches& prefetches);

  // The values of plane k at the spans' pixels, which the extent owns. There is at least one. They last until
  // the next call. Meanwhile it takes some lines from `prefetches`, at an even pace.
  const Channels& sample(std::int32_t k, const Spans& spans, Order order, Prefetches& prefetches);
  // The same at any points that the footprint covers. Of the plane, only the grid and the options count.
  const Channels& sample(const Points& points, Prefetches& prefetches);

 private:
  const Plane* plane_ = nullptr;
  Dims cell_{};
  const std::byte* packed_ = nullptr;  // Unless it is in the sheet already.
  Footprint round_pixels_;
  Sheet sheet_;
  Scratch<std::uint32_t> pixels_;
  AlignedScratch aligned_;
  Channels values_;
};

}  // namespace microtome::geometry
