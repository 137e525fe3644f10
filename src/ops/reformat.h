// The graph of a curved reformat:
//
//   split   the extents that the path's ribbon crosses
//   leaf    on a holder: trace the path, and cut the extent's tile
//   merge   paste the tile into the straightened image
#pragma once

#include "geometry/reformat.h"
#include "ops/image.h"

namespace microtome::ops {

class ReformatJob : public ImageJob<geometry::Reformat> {
 public:
  static constexpr const char* kName = "reformat";
  static Result<Leaf> leaf(ByteView parameters);

  static Bytes parameters_of(const Version& version, const SliceRequest& request) {
    return geometry::Reformat::encode(version->record.info, request);
  }
  static Result<geometry::Reformat> cut_of(ByteView parameters) {
    return geometry::Reformat::decode(parameters);
  }

  ReformatJob(ByteView parameters, const geometry::Reformat& cut, const ImageOrder& wanted)
      : ImageJob(kName, parameters, cut, wanted) {}

  // Nothing is read ahead: a reformat that turns stays in the extents round its path.
  std::vector<ExtentId> begin(std::span<const ExtentId> /*listed*/) override {
    listener_->on_begin(request_);
    return {};
  }
};

}  // namespace microtome::ops
