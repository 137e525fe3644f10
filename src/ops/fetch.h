// The fetch graph, under export and repair:
//
//   split   the caller's list of extents
//   leaf    on a holder: read the extent's blob, at bulk priority
//   merge   the caller's callback
#pragma once

#include <functional>

#include "ops/operation.h"
#include "ops/version.h"

namespace microtome::ops {

class FetchJob : public VersionJob {
 public:
  static constexpr const char* kName = "fetch";
  static Result<Leaf> leaf(ByteView parameters);
  // The credit for one blob. A usual one has half of its voxels' bytes, and none has much more than all.
  static constexpr std::size_t cost_of(VoxelType type) { return geometry::extent_bytes(type) / 2; }

  // At least 64 readable bytes follow the blob. An error ends the fetch.
  using OnBlob = std::function<Result<>(ExtentId, ByteView blob)>;
  using OnEnd = std::move_only_function<void(Result<>)>;

  FetchJob(const Version& version, std::vector<ExtentId> extents, OnBlob on_blob, OnEnd on_end);

  std::vector<ExtentId> split() override { return std::move(extents_); }
  Result<> merge(ExtentId extent, ByteView answer) override { return on_blob_(extent, answer); }
  void finish(Result<> outcome) override { on_end_(std::move(outcome)); }

 private:
  std::vector<ExtentId> extents_;
  OnBlob on_blob_;
  OnEnd on_end_;
};

}  // namespace microtome::ops
