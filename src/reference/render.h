// The reference 3-D view: docs/render-definition.md as plain loops. It shares no code with src/render.
#pragma once

#include "base/render_request.h"
#include "reference/reference.h"

namespace microtome::reference {

// Four bytes a pixel. The request must be valid.
Bytes render(const DenseScan& scan, const RenderRequest& request);

}  // namespace microtome::reference
