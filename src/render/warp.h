// From the rays, which lie on the scan's own grid, to the picture's pixels.
#pragma once

#include <span>

#include "render/layer.h"

namespace microtome::render {

// `layer` is of the scene's window. A maximum's holds greys.
void warp(const Scene& scene, const Layer& layer, std::span<std::byte> image);

}  // namespace microtome::render
