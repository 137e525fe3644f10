#include "client/drafts/boxes.h"

#include <cstring>

#include "base/parallel.h"
#include "catalog/drafts.h"
#include "client/drafts/sending.h"
#include "geometry/extent.h"

namespace microtome::client {
namespace {

constexpr std::uint32_t kStep = geometry::kExtentStep;
constexpr std::size_t kPiecesPerThread = 64;

// The cubes of 31 voxels that the box reaches into.
Box cubes_of(const Box& box) {
  Box cubes;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    cubes.start[axis] = box.start[axis] / kStep;
    cubes.size[axis] = ((end_of(box, axis) - 1) / kStep) + 1 - cubes.start[axis];
  }
  return cubes;
}

Blocks pieces_of(const Box& box) { return {box, {}, {kStep, kStep, kStep}, 0}; }

std::size_t index_in(const Box& box, const Dims& point) {
  const std::size_t row = (std::size_t{point[2] - box.start[2]} * box.size[1]) + point[1] - box.start[1];
  return (row * box.size[0]) + point[0] - box.start[0];
}

catalog::ScanRecord staging_record(const catalog::PendingIngest& ingest, VoxelType type) {
  return {{.name = ingest.name, .volume = {.dims = catalog::kStagingDims, .type = type}},
          ingest.nonce,
          ingest.layout};
}

}  // namespace

std::optional<Box> intersection(const Box& a, const Box& b) {
  Box both;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t end = std::min(end_of(a, axis), end_of(b, axis));
    both.start[axis] = std::max(a.start[axis], b.start[axis]);
    if (end <= both.start[axis]) return std::nullopt;
    both.size[axis] = end - both.start[axis];
  }
  return both;
}

std::size_t piece_count(const Box& box) { return pieces_of(box).size(); }

Result<std::vector<catalog::StagedBox>> stage(Client::Parts& parts, catalog::PendingIngest ingest,
                                              VoxelType type, std::span<const WrittenBox> boxes,
                                              ExtentId first, const std::stop_token& stop) {
  std::vector<catalog::StagedBox> staged;
  const auto produce = [&](const SendExtent& send, const std::stop_token&) -> Result<> {
    Pool pool(usable_cores());
    for (const WrittenBox& written : boxes) {
      const Blocks pieces = pieces_of(written.box);
      MT_TRY(parallel_for(
          pool, pieces.size(), threads_within(pieces.size(), kPiecesPerThread), [&](std::size_t k) {
            Bytes blob;
            geometry::encode_extent(type, written.voxels.view(), written.box, pieces[k], blob);
            return send(first + k, blob.view());
          }));
      staged.push_back({written.box, first});
      first += pieces.size();
    }
    return {};
  };
  const std::vector<NodeId> given = ingest.layout.nodes();
  MT_TRY(send_extents(parts, ingest, staging_record(ingest, type), stop, produce));
  for (catalog::StagedBox& one : staged)
    std::ranges::set_difference(given, ingest.layout.nodes(), std::back_inserter(one.absent));
  return staged;
}

std::vector<Box> DraftBoxes::all() const {
  std::vector<Box> boxes;
  std::ranges::transform(staged, std::back_inserter(boxes), &catalog::StagedBox::box);
  std::ranges::transform(written, std::back_inserter(boxes), &WrittenBox::box);
  return boxes;
}

Result<> DraftBoxes::paint(const Box& box, std::span<std::byte> voxels, const std::stop_token& stop) const {
  for (const catalog::StagedBox& one : staged) {
    const std::optional<Box> both = intersection(box, one.box);
    if (!both) continue;
    std::vector<ExtentId> numbers;
    for_each_point(cubes_of(*both), [&, all = cubes_of(one.box)](const Dims& cube) {
      numbers.push_back(one.first + index_in(all, cube));
    });
    catalog::ScanRecord record = staging_record(ingest, type);
    record.layout = catalog::Sealed{one.absent, {}}.layout(ingest.layout);
    const Blocks pieces = pieces_of(one.box);
    MT_TRY(fetch_extents(parts, record, std::move(numbers), stop, [&](ExtentId number, ByteView blob) {
      return geometry::copy_extent(type, blob, pieces[number - one.first], voxels, box);
    }));
  }
  const std::size_t width = voxel_bytes(type);
  for (const WrittenBox& one : written) {
    const std::optional<Box> both = intersection(box, one.box);
    if (!both) continue;
    for_each_point({both->start, {1, both->size[1], both->size[2]}}, [&](const Dims& row) {
      std::memcpy(&voxels[index_in(box, row) * width], one.voxels.data() + (index_in(one.box, row) * width),
                  both->size[0] * width);
    });
  }
  return {};
}

}  // namespace microtome::client
