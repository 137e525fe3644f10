// A job with no answers: it has the nodes read a plane's extents into their caches, at low priority.
#pragma once

#include <memory>
#include <vector>

#include "client/slice_graph.h"

namespace microtome::client {

class ReadAheadJob : public flow::Job {
 public:
  // It reads `share` of the extents. A greater share includes a lesser one's, and 1 or more is all.
  ReadAheadJob(std::shared_ptr<const OpenVersion> version, const SliceRequest& request, double share);

  std::vector<ExtentId> split() override { return {}; }
  std::vector<ExtentId> foresee(std::span<const ExtentId> listed) override;
  [[nodiscard]] std::vector<Holders> route(std::span<const ExtentId> extents) const override;
  Result<> merge(ExtentId /*extent*/, ByteView /*answer*/) override { return {}; }
  void finish(Result<> /*outcome*/) override {}

 private:
  std::shared_ptr<const OpenVersion> version_;
  double share_;
};

}  // namespace microtome::client
