#include "ops/summary.h"

namespace microtome::ops {

Result<Leaf> SummaryJob::leaf(ByteView parameters) {
  ByteReader in(parameters);
  const auto binning = in.get<Binning>();
  MT_TRY(binning.check());
  const auto crop = MT_TRY(geometry::Crop::decode(in.rest()));
  if (crop.type() == VoxelType::rgb8) return fail(Code::invalid, "colours cannot be summed");
  const auto sum = [crop, binning](ExtentId extent, ByteView blob, Bytes& out) {
    thread_local Bytes padded;
    thread_local Bytes voxels;
    padded.clear();
    padded.append(blob);
    padded.spare(64);  // The decoder may read past a blob's end.
    const std::size_t start = out.size();
    out.put(wire::Answer{extent, 0});
    if (!crop.cut_blob(extent, padded.view(), voxels)) return;  // The client takes no sums as `damaged`.
    ValueSums sums;
    sums.add_voxels(crop.type(), voxels.view(), binning);
    sums.encode(out);
    const std::size_t bytes = out.size() - start - sizeof(wire::Answer);
    out.patch(start, wire::Answer{extent, static_cast<std::uint32_t>(bytes)});
  };
  constexpr geometry::Work kExtentWork = 128'000;  // About four for each voxel.
  return Leaf{.work = kExtentWork, .on_blob = sum};
}

SummaryJob::SummaryJob(const geometry::Crop& crop, const Binning& binning, const Version& version,
                       std::vector<ExtentId> extents, OnBlob on_sums, OnEnd on_end)
    : FetchJob(version, std::move(extents), std::move(on_sums), std::move(on_end)) {
  Bytes parameters;
  parameters.put(binning);
  parameters.append(crop.encode().view());
  order.operation = kName;
  order.parameters = text_of(parameters.view());
}

}  // namespace microtome::ops
