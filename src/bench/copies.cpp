#include "bench/copies.h"

#include "base/parallel.h"
#include "bench/segments.h"
#include "geometry/grid.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kReadsAtOnce = 8;

// One pixel that needs this extent and no other.
SliceRequest pixel_in(const geometry::Shape& shape, ExtentId extent) {
  std::uint32_t level = 0;
  while (!geometry::grid_of(shape, level).holds(extent)) ++level;
  const geometry::Grid grid = geometry::grid_of(shape, level);
  const Box box = grid.box(grid.cell(extent));
  SliceRequest request{
      .width = 1, .height = 1, .interp = Interp::nearest, .level = static_cast<std::int32_t>(level)};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double factor = 1U << shape.halvings(level).at(axis);
    const std::uint32_t middle = box.start.at(axis) + (box.size.at(axis) / 2);
    request.origin.at(axis) = std::min((middle * factor) + ((factor - 1) / 2), shape.dims.at(axis) - 1.0);
  }
  return request;
}

}  // namespace

std::map<Copies::Key, Copies::Found> Copies::read_disks() const {
  const cluster::LocalCluster& cluster = testbed_.local.value();
  std::map<Key, Found> all;
  for (NodeId node = 0; node < cluster.settings().nodes; ++node) {
    const bool live = cluster.node_pid(node).has_value();
    for_each_stored_blob(cluster.node_dir(node), [&](const StoredBlob& blob) {
      Found& found = all[{blob.version, blob.extent}];
      if (live) found.live.insert(node);
      found.good |= blob.intact;
      found.good_and_live |= blob.intact && live;
    });
  }
  return all;
}

Result<std::vector<catalog::ScanRecord>> Copies::current_versions() const {
  std::vector<catalog::ScanRecord> records;
  for (ScanPage page{.more = true}; page.more;) {
    page = MT_TRY(testbed_.directory->list({.after = records.empty() ? "" : records.back().info.name}));
    for (const ScanInfo& scan : page.scans) records.push_back(MT_TRY(testbed_.directory->open(scan.name)));
  }
  return records;
}

void Copies::note_survivors() {
  survivors_.clear();
  for (const auto& [key, found] : read_disks()) {
    if (found.good) survivors_.insert(key);
  }
}

Result<> Copies::check_repaired() const {
  const auto records = MT_TRY(current_versions());
  std::map<Key, Found> disks = read_disks();
  for (const catalog::ScanRecord& record : records) {
    const ExtentId count = geometry::extent_count(record.shape());
    for (ExtentId extent = 0; extent < count; ++extent) {
      const Found& found = disks[{record.id(), extent}];
      if (!found.good_and_live || found.live.size() >= 2) continue;
      return fail(Code::damaged, "extent {} of {} is only on node {}", extent, record.info.name,
                  *found.live.begin());
    }
  }
  return {};
}

Result<> Copies::check_reachable() const {
  const auto records = MT_TRY(current_versions());
  std::map<Key, Found> disks = read_disks();
  std::vector<std::pair<const ScanInfo*, ExtentId>> owed;
  for (const catalog::ScanRecord& record : records) {
    const ExtentId count = geometry::extent_count(record.shape());
    for (ExtentId extent = 0; extent < count; ++extent) {
      const Key key{record.id(), extent};
      if (survivors_.contains(key) && !disks[key].good) {
        return fail(Code::damaged, "the last good copy of extent {} of {} was deleted", extent,
                    record.info.name);
      }
      if (disks[key].good_and_live) owed.emplace_back(&record.info, extent);
    }
  }
  const std::unique_ptr<Client> client = MT_TRY(Client::connect(testbed_.config));
  return parallel_for(owed.size(), kReadsAtOnce, [&](std::size_t i) -> Result<> {
    const auto [scan, extent] = owed[i];
    const Result<Slice> slice = client->slice(scan->name, pixel_in(geometry::shape_of(*scan), extent));
    if (!slice) {
      return fail(Code::damaged, "extent {} of {} has a good live copy, but: {}", extent, scan->name,
                  slice.error().message);
    }
    if (slice->stats.extents == 1) return {};
    return fail(Code::internal, "the probe of extent {} of {} read {} extents", extent, scan->name,
                slice->stats.extents);
  });
}

}  // namespace microtome::bench
