// Writes a huge scan's extents straight to stores. Every voxel is zero, so the scan has its true counts and
// indexes, and takes 17 bytes a copy.
#pragma once

#include "catalog/record.h"
#include "geometry/extent.h"
#include "geometry/pyramid.h"
#include "store/store.h"

namespace microtome {

inline catalog::ScanRecord blank_cube(const std::string& name, std::uint32_t side, NodeId nodes) {
  std::vector<catalog::Layout::Member> members(nodes);
  for (NodeId node = 0; node < nodes; ++node) members[node].node = node;
  ScanInfo info = geometry::with_levels({.dims = {side, side, side}, .type = VoxelType::uint16});
  info.name = name;
  info.version = 1;
  return {info, 1, catalog::founded_on(members)};
}

// `stores` are those of the layout's first nodes, or null. As in an ingest, all levels advance together, and
// the segments are sealed after each 64 GB of voxels.
inline void plant_extents(const catalog::ScanRecord& record,
                          std::span<const std::unique_ptr<store::Store>> stores) {
  constexpr std::uint64_t kExtentsBetweenSeals = 1'000'000;
  const Box box{{}, {geometry::kExtentSide, geometry::kExtentSide, geometry::kExtentSide}};
  Bytes blob;
  geometry::encode_extent(VoxelType::uint16, std::vector<std::byte>(box.voxels() * 2), box, box, blob);
  const auto placement = record.placement();
  const geometry::Shape shape = record.shape();
  const std::uint64_t full_level = geometry::grid_of(shape, 0).size();
  const std::uint64_t row = geometry::grid_of(shape, 0).counts[0];
  std::vector<std::vector<store::Blob>> blobs(stores.size());
  for (std::uint64_t done = 0; done < full_level; done += row) {
    for (std::uint32_t level = 0; level < shape.levels; ++level) {
      const geometry::Grid grid = geometry::grid_of(shape, level);
      const auto reached = [&](std::uint64_t progress) {
        return grid.first + (progress * grid.size() / full_level / grid.counts[0] * grid.counts[0]);
      };
      for (ExtentId extent = reached(done), end = reached(done + row); extent < end; ++extent) {
        for (const NodeId node : placement->holders(extent)) {
          if (node < stores.size() && stores[node]) blobs[node].push_back({extent, blob.view()});
        }
      }
    }
    if ((done + row) % kExtentsBetweenSeals >= row && done + row < full_level) continue;
    for (std::size_t node = 0; node < stores.size(); ++node) {
      if (blobs[node].empty()) continue;
      const auto writer = stores[node]->write(record.id(), record.layout.members.size()).value();
      MT_CHECK(writer->append(blobs[node]) && writer->seal());
      blobs[node].clear();
    }
  }
}

}  // namespace microtome
