// From a 3-D view as a person describes it to the numbers that fix its bytes.
#pragma once

#include <string_view>

#include "base/render_request.h"
#include "base/result.h"
#include "microtome/render.h"

namespace microtome::render {

// `own`, with what it leaves open taken from a preset, as RenderOptions names them.
Result<Look> preset(std::string_view name, const Volume& volume, Look own = {});

// Fails as `invalid`, with the reason. Scene::make then checks the limits.
Result<RenderRequest> resolve(const ScanInfo& scan, const View& view);

// These are for a view that `resolve` accepts.
Sight sight_of(const Volume& volume, const View& view);
// The level that it would have if it named none.
std::uint32_t suitable_level(const ScanInfo& scan, const View& view);
// The curve's opacity and colour at a real value.
Look::Point point_at(const Look& look, double value);

}  // namespace microtome::render
