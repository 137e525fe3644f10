// The slice graph, for slabs too. flow::Gather overlaps these steps across the nodes:
//
//   split   the cubes that the plane crosses
//   leaf    on a holder: split the cube into extents, read them, and cut its piece
//   merge   paste the piece into the image
//
// Where cubes do not serve, as for slabs, the same steps take extents and their tiles.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "geometry/cut_code.h"
#include "geometry/ledger.h"
#include "ops/image.h"

namespace microtome::ops {

class SliceJob : public ImageJob<geometry::Cut> {
 public:
  static constexpr const char* kName = "slice";
  static constexpr const char* kByCubes = "cubes";
  static Result<Leaf> leaf(ByteView parameters);
  static Result<Leaf> cube_leaf(ByteView parameters);

  static Bytes parameters_of(const Version& version, const SliceRequest& request);
  static Result<geometry::Cut> cut_of(ByteView parameters) { return geometry::decode_cut(parameters); }

  SliceJob(ByteView parameters, const geometry::Cut& cut, const ImageOrder& wanted);

  bool plan() override { return by_cubes() || ImageJob::plan(); }
  std::vector<ExtentId> split() override;
  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const override;
  std::vector<ExtentId> extents_of(ExtentId cube) override;
  Result<> merge(ExtentId extent, ByteView answer) override;
  std::vector<ExtentId> begin(std::span<const ExtentId> listed) override;
  [[nodiscard]] bool needs(ExtentId extent) const override {
    return cut_.plan_is_exact() || cut_.needs(extent);
  }

 protected:
  [[nodiscard]] std::string canvas_code() const override { return for_cubes.parameters; }

 private:
  // Two layouts' cubes do not lie together, so a handover goes by extents.
  [[nodiscard]] bool by_cubes() const { return cut_.division().valid() && !in_handover(); }

  geometry::Ledger ledger_{cut_.plane().grid, cut_.division()};
  boost::unordered_flat_map<ExtentId, flow::Route> cubes_;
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
