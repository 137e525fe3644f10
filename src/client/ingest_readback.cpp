#include "client/ingest_readback.h"

#include "client/blocks.h"
#include "ops/blob_batch.h"

namespace microtome::client {
namespace {

class StoredLevel final : public Source {
 public:
  StoredLevel(ops::Engine& engine, catalog::ScanRecord record, std::uint32_t frame, std::uint32_t level,
              std::stop_token stop)
      : engine_(engine),
        record_(std::move(record)),
        grid_(geometry::grid_of(record_.shape().at_frame(frame), level)),
        volume_{.dims = grid_.dims, .type = record_.info.volume.type},
        stop_(std::move(stop)) {}

  [[nodiscard]] const Volume& volume() const override { return volume_; }
  [[nodiscard]] Access access() const override { return Access::any_box; }

  Result<> read(const Box& box, std::span<std::byte> voxels) override {
    Bytes blobs;
    const auto keep = [&](ExtentId extent, ByteView blob) {
      ops::append_blob(blobs, extent, blob);
      return Result<>();
    };
    MT_TRY(engine_.fetch(record_, extents_of(box), keep, {.stop = stop_}));
    blobs.spare(64);  // The decoder may read past a blob's end.
    return ops::for_each_blob(blobs.view(), [&](ExtentId extent, ByteView blob) {
      return geometry::copy_extent(volume_.type, blob, grid_.box(grid_.cell(extent)), voxels, box);
    });
  }

 private:
  // The fewest that cover the box. Its far faces are taken from the extents that end there.
  [[nodiscard]] std::vector<ExtentId> extents_of(const Box& box) const {
    Box cells;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      cells.start[axis] = std::min(box.start[axis] / geometry::kExtentStep, grid_.counts[axis] - 1);
      const std::uint32_t last = (std::max(end_of(box, axis), 2U) - 2) / geometry::kExtentStep;
      cells.size[axis] = std::max(last, cells.start[axis]) + 1 - cells.start[axis];
    }
    std::vector<ExtentId> extents;
    for_each_point(cells, [&](const Dims& cell) { extents.push_back(grid_.id(cell)); });
    return extents;
  }

  ops::Engine& engine_;
  const catalog::ScanRecord record_;
  const geometry::Grid grid_;
  const Volume volume_;
  const std::stop_token stop_;
};

}  // namespace

std::unique_ptr<Source> read_back(ops::Engine& engine, catalog::ScanRecord record, std::uint32_t frame,
                                  std::uint32_t level, std::stop_token stop) {
  return std::make_unique<StoredLevel>(engine, std::move(record), frame, level, std::move(stop));
}

}  // namespace microtome::client
