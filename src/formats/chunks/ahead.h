// Keeping a link busy while the chunks of an array on a server are read. A local array needs none of this.
#pragma once

#include "formats/chunks/view.h"

namespace microtome::formats::chunks {

// Looks for all the view's chunks, many at a time, so that later questions about them cost no round trip.
Result<> locate_chunks(const View& view, const Dims& dims);

// Wraps `read` so that chunks are fetched ahead of its boxes, and stay until the last box that needs them.
Result<ReadBox> fetching_ahead(View view, const Dims& dims, const OpenOptions& options, ReadBox read);

}  // namespace microtome::formats::chunks
