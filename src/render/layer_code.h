// A layer on the wire. docs/render-definition.md gives the bytes.
#pragma once

#include "base/bytes.h"
#include "render/layer.h"

namespace microtome::render {

// An extent's layer is sent exactly. A cube's, and any of a maximum, is rounded as the definition says.
enum class Precision : std::uint8_t { exact, rounded };

void put_layer(const Layer& layer, Precision precision, Bytes& out);

// Takes the code of a layer of that shadow from untrusted bytes. Fails as `damaged` if it is malformed.
Result<ByteView> take_layer(const Scene& scene, const Shadow& shadow, ByteReader& in);

// Puts what take_layer gave behind `front`, which includes the shadow.
void put_code_behind(Layer& front, const Shadow& shadow, Precision precision, ByteView code);

}  // namespace microtome::render
