// Casting rays through one extent.
//
// Rays of one phase are a voxel apart, and samples lie in planes parallel to the extent's sheets. So a row of
// samples is a blend of four rows of voxels with the same weights in every lane, and nothing is gathered.
#pragma once

#include "render/layer.h"
#include "render/tones.h"

namespace microtome::render {

// The request's table as the kernel reads it: by knots with AVX-512, and otherwise by tones.
struct alignas(64) Palette {
  using Knots = std::array<std::int16_t, RenderRequest::kKnots>;

  explicit Palette(const RenderRequest& request);

  std::array<Knots, 4> knots;
  std::array<Knots, 4> rises{};                                          // To the next knot.
  std::array<std::array<std::int16_t, 4>, kLastKnotTone + 2> by_tone{};  // A load also takes the next entry.
};

// Adds the region's samples to a layer of its shadow. The first of `tones` is the voxel at `corner`.
// Returns about how many samples it added.
std::size_t march(const Scene& scene, const Palette& palette, const Tones& tones, const Dims& corner,
                  const Region& region, Layer& layer);

}  // namespace microtome::render
