// A scene on the wire, as the parameters of an order.
#pragma once

#include "base/bytes.h"
#include "render/scene.h"

namespace microtome::render {

Bytes encode_scene(const geometry::Shape& shape, const RenderRequest& request);
// The bytes may be untrusted. Fails as `invalid`.
Result<Scene> decode_scene(ByteView code);

}  // namespace microtome::render
