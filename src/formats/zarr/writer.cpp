// Writes OME-Zarr 0.4, the version that most tools read.
#include "formats/writer.h"

#include <atomic>

#include "formats/draft.h"
#include "formats/exported_values.h"
#include "formats/zarr/earlier.h"
#include "formats/zarr/image.h"

namespace microtome::formats {
namespace {

constexpr std::uint32_t kChunkSide = 64;

class ZarrSink final : public Sink {
 public:
  // With `as_stored`, the voxels and the affine are written as they are, over whatever has the name.
  ZarrSink(Draft draft, const ScanInfo& scan, bool as_stored)
      : draft_(std::move(draft)),
        image_(scan, kChunkSide, as_stored),
        levels_(scan.levels),
        as_stored_(as_stored),
        width_(voxel_bytes(scan.volume.type)),
        sums_values_(!as_stored && has_meaning(scan.volume)) {}

  [[nodiscard]] Access access() const override { return Access::any_box; }
  [[nodiscard]] Dims alignment() const override { return {kChunkSide, kChunkSide, kChunkSide}; }
  [[nodiscard]] std::array<bool, 3> backwards() const override { return image_.reorder().backwards; }
  [[nodiscard]] std::uint32_t levels() const override { return levels_; }

  // Blank chunks are written too, so that an absent one always means an incomplete copy.
  Result<> write(std::uint32_t level, const Box& box, ByteView voxels) override {
    if (sums_values_ && level == 0) values_sum_ += add_unordered(0, voxels, width_);
    return image_.encode(
        level, box, voxels,
        [&](const std::string& index, const Bytes& chunk) {
          return put(fmt::format("{}/{}", level, index), chunk.view());
        },
        frame_);
  }

  Result<> select_frame(FrameIndex frame) override {
    frame_ = frame;
    return {};
  }

  void interrupt() override { draft_.interrupt(); }
  [[nodiscard]] bool self_contained() const override { return true; }

  Result<> finish() override {
    const Json scaling = image_.array_attributes();
    for (std::uint32_t level = 0; level < levels_; ++level) {
      MT_TRY(put(fmt::format("{}/.zarray", level), bytes_of(image_.array_v2(level).dump(1))));
      if (!scaling.empty()) MT_TRY(put(fmt::format("{}/.zattrs", level), bytes_of(dump(scaling))));
    }
    MT_TRY(put(".zgroup", bytes_of(R"({"zarr_format": 2})")));
    Json attributes = image_.attributes_v2();
    // As text, since many tools would round so large a number.
    if (sums_values_) attributes["microtome"]["values_sum"] = std::to_string(values_sum_.load());
    zarr::add_digest(attributes, digest_);
    MT_TRY(draft_.put(".zattrs", bytes_of(dump(attributes))));
    // Folders may have been added meanwhile.
    if (!as_stored_) MT_TRY(zarr::check_replaceable(draft_.destination(), false));
    return draft_.publish();
  }

 private:
  Result<> put(const Path& key, ByteView content) {
    digest_ += zarr::digest_of(key, content);
    return draft_.put(key, content);
  }

  Draft draft_;
  zarr::Image image_;
  std::uint32_t levels_;
  bool as_stored_;
  std::size_t width_;
  bool sums_values_;  // A backup's copy may be written in several runs, and has a checksum beside it.
  std::atomic<std::uint64_t> values_sum_ = 0;
  FrameIndex frame_;
  std::atomic<std::uint64_t> digest_ = 0;
};

}  // namespace

Result<std::unique_ptr<Sink>> create_zarr(const Path& path, const ScanInfo& scan) {
  if (!zarr::Reorder::upright(scan.volume)) {
    return refuse(
        path,
        "the scan is oblique or sheared, which OME-Zarr cannot state: export it as .nrrd, .nii or .nii.gz");
  }
  MT_TRY(zarr::check_replaceable(path, false));  // So that no stranger's folder is searched.
  Draft draft = MT_TRY(Draft::folder(path));
  MT_TRY(draft.watch_destination());
  MT_TRY(zarr::check_replaceable(path, true));
  return std::make_unique<ZarrSink>(std::move(draft), scan, false);
}

std::unique_ptr<Sink> create_zarr_as_stored(Draft draft, const ScanInfo& scan) {
  return std::make_unique<ZarrSink>(std::move(draft), ScanInfo{.volume = scan.volume, .levels = 1}, true);
}

}  // namespace microtome::formats
