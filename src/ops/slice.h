// The slice graph, for slabs too. flow::Gather overlaps these steps across the nodes:
//
//   split   the extents that the plane crosses
//   leaf    on a holder: cut the extent's tile
//   merge   paste the tile into the image
#pragma once

#include "geometry/cut_code.h"
#include "ops/image.h"

namespace microtome::ops {

class SliceJob : public ImageJob<geometry::Cut> {
 public:
  static constexpr const char* kName = "slice";
  static Result<Leaf> leaf(ByteView parameters);

  static Bytes parameters_of(const Version& version, const SliceRequest& request);
  static Result<geometry::Cut> cut_of(ByteView parameters) { return geometry::decode_cut(parameters); }

  SliceJob(ByteView parameters, const geometry::Cut& cut, const ImageOrder& wanted)
      : ImageJob(kName, parameters, cut, wanted) {}

  std::vector<ExtentId> begin(std::span<const ExtentId> listed) override;
  [[nodiscard]] bool needs(ExtentId extent) const override {
    return cut_.plan_is_exact() || cut_.needs(extent);
  }
};

// A job with no answers. It has the nodes read a plane's extents into their caches, at low priority.
class ReadAheadJob : public VersionJob {
 public:
  // It reads `share` of the extents. A greater share includes a lesser one's, and 1 or more is all.
  ReadAheadJob(const Version& version, const SliceRequest& request, double share);

  std::vector<ExtentId> split() override { return {}; }
  std::vector<ExtentId> begin(std::span<const ExtentId> listed) override;
  Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
  void finish(Result<> /*outcome*/) override {}

 private:
  SliceRequest request_;
  double share_;
};

}  // namespace microtome::ops
