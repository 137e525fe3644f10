#include "ops/fetch.h"

#include "geometry/cut_code.h"

namespace microtome::ops {

Result<Leaf> FetchJob::leaf(ByteView parameters) {
  MT_TRY(geometry::check_all_read(ByteReader(parameters)));
  return Leaf{.on_blob = [](ExtentId extent, ByteView blob, Bytes& out) {
    out.put(wire::Answer{extent, static_cast<std::uint32_t>(blob.size())});
    out.append(blob);
  }};
}

FetchJob::FetchJob(const Version& version, std::vector<ExtentId> extents, OnBlob on_blob, OnEnd on_end)
    : VersionJob(version, kName, {}),
      extents_(std::move(extents)),
      on_blob_(std::move(on_blob)),
      on_end_(std::move(on_end)) {
  order.background = true;
  answer_cost = cost_of(version->record.info.volume.type);
}

}  // namespace microtome::ops
