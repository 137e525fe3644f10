// The box graph, under `read_box` and a gateway's voxels and Zarr chunks:
//
//   split   the extents that own a selected voxel
//   leaf    on a holder: cut those voxels out of the cached extent
//   merge   paste them into the box
//
// A bulk read uses the leaf of the fetch graph instead, and decodes its blobs in the merge. Like an export,
// it then waits for the disks behind viewers, and leaves the caches to them.
#pragma once

#include "geometry/selection.h"
#include "ops/image.h"

namespace microtome::ops {

// A selection that is as thin as a slice, such as a plane or a strided grid, is read as a viewer's slice is.
// Any other is bulk, so that a program which reads random patches does not evict the viewers' extents.
bool is_bulk(const geometry::Crop& crop);

// Fails as `conflict` unless the scan is at that version.
Result<> require_version(const ScanInfo& scan, std::uint64_t version);

struct BoxOrder {
  std::uint64_t version = 0;  // Any other is a `conflict`.
  std::function<Result<geometry::Selection>(const ScanInfo&)> select;
  bool bulk = false;                             // However small it is.
  std::optional<std::span<std::byte>> voxels{};  // The caller's memory, or else the job takes its own.
};

// One attempt at one box. It ends with a Slice whose `pixels` are the voxels.
class BoxJob : public VersionJob {
 public:
  static constexpr const char* kName = "box";
  static Result<Leaf> leaf(ByteView parameters);

  using Listener = ImageListener;
  using Admit = std::function<Result<>(std::size_t bytes, std::size_t working_bytes)>;  // As in SliceOptions.
  static Result<std::unique_ptr<flow::Job>> make(const Version& version, const BoxOrder& box,
                                                 ImagePool& images, std::shared_ptr<Listener> listener,
                                                 const Admit& admit);

  bool plan() override;
  std::vector<ExtentId> split() override;
  Result<> merge(ExtentId extent, ByteView answer) override;
  void on_stuck() override { listener_->on_stuck(); }
  void finish(Result<> outcome) override;

 private:
  BoxJob(const Version& version, const geometry::Crop& crop, bool bulk);

  geometry::Crop crop_;
  bool bulk_;
  std::vector<ExtentId> extents_;
  std::shared_ptr<Listener> listener_;
  Slice result_;
};

}  // namespace microtome::ops
