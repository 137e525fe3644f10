// Blobs packed end to end, each after its extent number and length: the body of "ingest.put".
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "geometry/extent.h"

namespace microtome::ops {

inline constexpr std::size_t kBlobHeaderBytes = 8;

inline void append_blob(Bytes& batch, ExtentId extent, ByteView blob) {
  batch.put(extent);
  batch.put(static_cast<std::uint32_t>(blob.size()));
  batch.append(blob);
}

// Calls visit(extent, blob), which returns a Result, for each blob. The batch may be untrusted.
template <class Visit>
Result<> for_each_blob(ByteView batch, Visit visit) {
  for (ByteReader reader(batch); !reader.done();) {
    const auto extent = reader.get<ExtentId>();
    const ByteView blob = reader.take(reader.get<std::uint32_t>());
    if (blob.empty() || blob.size() > geometry::kMaxBlobBytes)
      return fail(Code::damaged, "malformed batch of extents");
    MT_TRY(visit(extent, blob));
  }
  return {};
}

}  // namespace microtome::ops
