// The graphs that measure each label without moving voxels. A mask says which label each voxel of one
// extent's piece has.
//
//   masks         the holders of the labels answer with the masks
//   masked sums   each ask to a holder of the scan carries its extents' masks, and is answered with the
//                 encoded ValueSums of each of their labels
#pragma once

#include <unordered_map>

#include "geometry/selection.h"
#include "ops/fetch.h"
#include "ops/value_sums.h"

namespace microtome::ops {

struct Mask {
  // A part of one row.
  struct Run {
    std::uint8_t end = 0;
    std::uint8_t label = 0;  // A place in `labels`.

    bool operator==(const Run&) const = default;
  };

  // Appends nothing if the labels are so intricate that it is better to move the voxels.
  static void encode(VoxelType type, ByteView labels, std::uint32_t width, Bytes& out);
  // The code may be untrusted.
  static Result<Mask> decode(ByteView code, const Dims& size);

  // Whether the sums of its labels always fit in one answer.
  [[nodiscard]] bool can_be_summed(VoxelType type, const Binning& binning) const;

  std::vector<std::int64_t> labels;
  std::vector<Run> runs;  // Row after row. Empty if there is one label.
};

class MaskJob : public FetchJob {
 public:
  static constexpr const char* kName = "mask";
  static Result<Leaf> leaf(ByteView parameters);

  MaskJob(const geometry::Crop& crop, const Version& version, std::vector<ExtentId> extents, OnBlob on_mask,
          OnEnd on_end);
};

using Masks = std::unordered_map<ExtentId, Bytes>;

// In an answer, each label's sums follow their length as a uint16.
class MaskedSumsJob : public FetchJob {
 public:
  static constexpr const char* kName = "masked_sums";
  static constexpr std::size_t kMostMaskBytes =
      56 * kKiB;  // Of one job, so that any token may send its asks.
  static Result<Leaf> leaf(ByteView parameters);

  // `masks` must outlive it.
  MaskedSumsJob(const geometry::Crop& crop, const Binning& binning, const Masks& masks,
                const Version& version, std::vector<ExtentId> extents, OnBlob on_sums, OnEnd on_end);

  const wire::Order& order_for(std::span<const ExtentId> extents) override;

 private:
  const Masks& masks_;
  wire::Order with_masks_;
};

}  // namespace microtome::ops
