// A cut as bytes, from which a node or a browser makes the same Cut as the client that planned it.
#pragma once

#include "geometry/cut.h"

namespace microtome::geometry {

// Raise it when these bytes or those of a tile change meaning. A browser names it when it asks for tiles.
inline constexpr std::uint32_t kTileFormat = 3;

// An operation's parameters grow only at their end, and a new field is left out while it has its default. So
// bytes that are left over ask for something that this release cannot do, and fail as `invalid`.
Result<> check_all_read(const ByteReader& in);

// Takes a request as `Resolved::order` gives it.
Bytes encode_cut(const Shape& shape, const SliceRequest& request);
// The bytes may be untrusted. Fails as `invalid`, with the reason.
Result<Cut> decode_cut(ByteView code);

// The same for a cut that has a division, which may be none. `code` is what encode_cut gave.
Bytes encode_divided_cut(Division division, ByteView code);
Result<Cut> decode_divided_cut(ByteView code);

}  // namespace microtome::geometry
