#include "client/mark_region.h"

#include "catalog/marks.h"
#include "client/box_reader.h"
#include "client/region.h"
#include "geometry/lattice.h"

namespace microtome::client {
namespace {

constexpr std::uint32_t kTileSide = 2 * geometry::kExtentStep;
constexpr std::uint64_t kMostColumns = 1U << 24;

// So that a corner which was meant to lie on a voxel's centre does, whatever the affine has rounded.
double snapped(double voxels) { return std::ldexp(std::round(std::ldexp(voxels, 20)), -20); }

// A polygon in voxels. It has at most one voxel in each column along `deep_`.
class Outline {
 public:
  Outline(const Volume& volume, const std::vector<Vec3>& corners_mm) : dims_(volume.dims) {
    const auto lattice = geometry::Lattice::of(volume);
    for (const Vec3& corner : corners_mm)
      std::ranges::transform(lattice.point_voxels(corner), corners_.emplace_back().begin(), snapped);
    normal_ = plane_normal(corners_);
    const Vec3 unit = geometry::unit(normal_);
    deep_ = geometry::main_axis({snapped(unit[0]), snapped(unit[1]), snapped(unit[2])});
    across_ = deep_ == 0 ? 1 : 0;
    down_ = deep_ == 2 ? 1 : 2;
  }

  // The columns of the scan that it may have, as x and y.
  [[nodiscard]] Box columns() const {
    Box box{{}, {1, 1, 1}};
    for (std::size_t k = 0; const std::size_t axis : {across_, down_}) {
      const auto [low, high] =
          std::ranges::minmax(corners_, {}, [&](const Vec3& one) { return one.at(axis); });
      box.start.at(k) = index_from(low.at(axis), axis);
      box.size.at(k) = index_from(high.at(axis), axis) - box.start.at(k);
      ++k;
    }
    return box;
  }

  [[nodiscard]] std::vector<Dims> voxels_in(const Box& columns) const {
    std::vector<Dims> voxels;
    for (std::uint32_t row = columns.start[1]; row < end_of(columns, 1); ++row) {
      const std::vector<std::uint32_t> edges = crossings(row);
      for (std::size_t k = 0; k < edges.size(); k += 2) {
        const std::uint32_t end = std::min(edges[k + 1], end_of(columns, 0));
        for (std::uint32_t column = std::max(edges[k], columns.start[0]); column < end; ++column) {
          if (const auto voxel = nearest(column, row)) voxels.push_back(*voxel);
        }
      }
    }
    return voxels;
  }

 private:
  [[nodiscard]] std::uint32_t index_from(double place, std::size_t axis) const {
    return static_cast<std::uint32_t>(std::clamp<double>(std::ceil(place), 0, dims_.at(axis)));
  }

  // The first column at or after each edge that crosses the row, in order.
  [[nodiscard]] std::vector<std::uint32_t> crossings(std::uint32_t row) const {
    std::vector<std::uint32_t> columns;
    for (const Vec3* from = &corners_.back(); const Vec3& to : corners_) {
      if ((from->at(down_) <= row) != (to.at(down_) <= row)) {
        const double part = (row - from->at(down_)) / (to.at(down_) - from->at(down_));
        columns.push_back(index_from(snapped(std::lerp(from->at(across_), to.at(across_), part)), across_));
      }
      from = &to;
    }
    std::ranges::sort(columns);
    return columns;
  }

  [[nodiscard]] std::optional<Dims> nearest(std::uint32_t column, std::uint32_t row) const {
    const Vec3& first = corners_.front();
    const double rise =
        (normal_.at(across_) * (column - first.at(across_))) + (normal_.at(down_) * (row - first.at(down_)));
    const double depth = std::floor(snapped(first.at(deep_) - (rise / normal_.at(deep_))) + 0.5);
    if (std::isnan(depth) || depth < 0 || depth >= dims_.at(deep_)) return std::nullopt;
    Dims voxel{};
    voxel.at(across_) = column;
    voxel.at(down_) = row;
    voxel.at(deep_) = static_cast<std::uint32_t>(depth);
    return voxel;
  }

  Dims dims_;
  std::vector<Vec3> corners_;
  Vec3 normal_{};
  std::size_t deep_ = 0;
  std::size_t across_ = 0;
  std::size_t down_ = 0;
};

Box box_around(const std::vector<Dims>& voxels) {
  Box box;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto [low, high] = std::ranges::minmax(voxels, {}, [&](const Dims& one) { return one.at(axis); });
    box.start.at(axis) = low.at(axis);
    box.size.at(axis) = high.at(axis) - low.at(axis) + 1;
  }
  return box;
}

// Their stored values, in a row.
Result<Bytes> read_voxels(BoxReader& reader, std::uint32_t frame, const std::vector<Dims>& voxels,
                          const std::stop_token& stop) {
  const Box box = box_around(voxels);
  const std::size_t bytes = voxel_bytes(reader.shape().type);
  Bytes values;
  const BoxReader::Deliver pick = [&](const Box&, const Bytes& all) {
    for (const Dims& voxel : voxels) {
      const auto within = [&](std::size_t axis) -> std::size_t {
        return voxel.at(axis) - box.start.at(axis);
      };
      const std::size_t index = (((within(2) * box.size[1]) + within(1)) * box.size[0]) + within(0);
      values.append(all.view().subspan(index * bytes, bytes));
    }
    return Result<>();
  };
  flow::Group group(stop);
  reader.start(group, reader.plan(frame, 0, Blocks(box, box.start, box.size, 0)), 64 * kMiB, pick);
  MT_TRY(reader.wait(group));
  return values;
}

}  // namespace

Result<MarkStatistics> measure_region(const ReadHost& host, const ops::Version& version,
                                      const std::vector<Vec3>& corners, FrameIndex frame,
                                      const std::stop_token& stop, Time asked_at) {
  const Volume& volume = version->record.info.volume;
  MT_TRY(picked_volume(volume, {frame.time, frame.channel}));
  const Outline outline(volume, corners);
  const Box columns = outline.columns();
  if (columns.voxels() > kMostColumns)
    return fail(Code::invalid, "a region spans at most {} voxels of the scan, and this one spans {} by {}",
                kMostColumns, columns.size[0], columns.size[1]);
  if (columns.voxels() == 0) return MarkStatistics();
  BoxReader reader(host, version, asked_at);
  Region region;
  std::uint64_t count = 0;
  const Blocks tiles(columns, {}, {kTileSide, kTileSide, 1}, 0);
  for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
    const std::vector<Dims> voxels = outline.voxels_in(tiles[tile]);
    count += voxels.size();
    if (voxels.empty() || volume.type == VoxelType::rgb8) continue;
    const Bytes values = MT_TRY(read_voxels(reader, volume.number_of(frame), voxels, stop));
    region.values.add_voxels(volume.type, values.view(), {});
  }
  if (region.values.finite == 0) return MarkStatistics{count, region.values.not_finite};
  const RegionStatistics all = region.describe(volume);
  return MarkStatistics{count, all.not_finite, all.min, all.max, all.mean, all.deviation};
}

}  // namespace microtome::client
