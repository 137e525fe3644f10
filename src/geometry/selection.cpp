#include "geometry/selection.h"

#include <algorithm>
#include <cstring>

#include "base/result.h"
#include "geometry/cut_code.h"

namespace microtome::geometry {
namespace {

// The place of `size` voxels within a dense box of `outer`.
Stack stack_in(VoxelType type, const Dims& outer, const Dims& size) {
  const std::size_t row_bytes = outer[0] * voxel_bytes(type);
  return {size, row_bytes, row_bytes * outer[1]};
}

}  // namespace

Result<Crop> Crop::make(const Shape& shape, const Selection& selection) {
  MT_TRY(check_shape(shape));
  if (selection.level >= shape.levels)
    return fail(Code::invalid, "the scan has levels 0 to {}", shape.levels - 1);
  const Grid grid = grid_of(MT_TRY(select_frame(shape, selection.frame)), selection.level);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint64_t size = selection.size[axis];
    if (selection.step[axis] == 0) return fail(Code::invalid, "a step must be at least 1");
    if (size == 0 || selection.start[axis] + ((size - 1) * selection.step[axis]) >= grid.dims[axis]) {
      return fail(Code::invalid, "the box is empty or reaches outside the {} x {} x {} voxels", grid.dims[0],
                  grid.dims[1], grid.dims[2]);
    }
  }
  return Crop(shape.type, grid, selection);
}

Bytes Crop::encode() const {
  Bytes out;
  [&](const auto&... fields) { (out.put(fields), ...); }(grid_.dims, type_, grid_.first, selection_.start,
                                                         selection_.size, selection_.step);
  return out;
}

// A node needs only the one level, which is like a scan of its own but for its extents' numbers.
Result<Crop> Crop::decode(ByteView code) {
  ByteReader in(code);
  const Shape level{.dims = in.get<Dims>(), .type = in.get<VoxelType>()};
  const auto first = in.get<ExtentId>();
  const Selection selection{.start = in.get<Dims>(), .size = in.get<Dims>(), .step = in.get<Dims>()};
  if (!in.ok()) return fail(Code::invalid, "the box's parameters are malformed");
  MT_TRY(check_all_read(in));
  Crop crop = MT_TRY(make(level, selection));
  crop.grid_.first = first;
  return crop;
}

std::vector<std::uint32_t> Crop::cells_along(std::size_t axis) const {
  std::vector<std::uint32_t> cells;
  for (std::uint32_t index = 0; index < selection_.size[axis]; ++index) {
    const std::uint32_t voxel = selection_.start[axis] + (index * selection_.step[axis]);
    const std::uint32_t cell = std::min(voxel / kExtentStep, grid_.counts[axis] - 1);
    if (cells.empty() || cells.back() != cell) cells.push_back(cell);
  }
  return cells;
}

std::size_t Crop::extent_count() const {
  return cells_along(0).size() * cells_along(1).size() * cells_along(2).size();
}

std::vector<ExtentId> Crop::plan() const {
  std::vector<ExtentId> extents;
  extend_plan(extents, SIZE_MAX);
  return extents;
}

bool Crop::extend_plan(std::vector<ExtentId>& extents, std::size_t count) const {
  const auto [x, y, z] = std::array{cells_along(0), cells_along(1), cells_along(2)};
  const std::size_t all = x.size() * y.size() * z.size();
  for (std::size_t next = extents.size(); next < all && count > 0; ++next, --count)
    extents.push_back(
        grid_.id({x[next % x.size()], y[next / x.size() % y.size()], z[next / x.size() / y.size()]}));
  return extents.size() == all;
}

Crop::Piece Crop::piece_of(ExtentId extent) const {
  if (!grid_.holds(extent)) return {};
  const Dims cell = grid_.cell(extent);
  Piece piece{.sieve = {.step = selection_.step}};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint64_t start = selection_.start[axis];
    const std::uint64_t step = selection_.step[axis];
    const auto count_before = [&](std::uint64_t voxel) {
      return std::min<std::uint64_t>((std::max(voxel, start) - start + step - 1) / step,
                                     selection_.size[axis]);
    };
    // The voxel that two extents share belongs to the later one.
    const std::uint64_t low = std::uint64_t{cell[axis]} * kExtentStep;
    const std::uint64_t first = count_before(low);
    const std::uint64_t end =
        count_before(low + (cell[axis] + 1 == grid_.counts[axis] ? kExtentSide : kExtentStep));
    if (first == end) return {};
    piece.box.start[axis] = first;
    piece.box.size[axis] = end - first;
    piece.sieve.first[axis] = start + (first * step) - low;
  }
  return piece;
}

std::size_t Crop::offset_of(const Dims& index) const {
  const Dims& size = selection_.size;
  return ((((std::size_t{index[2]} * size[1]) + index[1]) * size[0]) + index[0]) * voxel_bytes(type_);
}

std::size_t Crop::piece_bytes(ExtentId extent) const {
  return piece_of(extent).box.voxels() * voxel_bytes(type_);
}

void Crop::cut_piece(ExtentId extent, const std::byte* packed, Bytes& out) const {
  const auto [box, sieve] = piece_of(extent);
  if (box.voxels() == 0) return;
  const std::size_t start = out.size();
  out.resize(start + (box.voxels() * voxel_bytes(type_)));
  sift_extent(type_, packed, sieve, stack_in(type_, box.size, box.size), out.data() + start);
}

Result<> Crop::cut_blob(ExtentId extent, ByteView blob, Bytes& piece) const {
  const auto [box, sieve] = piece_of(extent);
  piece.resize(box.voxels() * voxel_bytes(type_));
  if (piece.empty()) return {};
  return sift_blob(type_, blob, sieve, stack_in(type_, box.size, box.size), piece.data());
}

Box Crop::piece_box(ExtentId extent) const {
  Box box = piece_of(extent).box;
  for (std::size_t axis = 0; axis < 3; ++axis) box.start[axis] += selection_.start[axis];
  return box;
}

Result<> Crop::paste_piece(ExtentId extent, ByteView piece, std::span<std::byte> voxels) const {
  MT_CHECK(voxels.size() == bytes());
  const Box box = piece_of(extent).box;
  const std::size_t row_bytes = box.size[0] * voxel_bytes(type_);
  if (piece.size() != box.voxels() * voxel_bytes(type_))
    return fail(Code::damaged, "a node's piece of a box has the wrong length");
  const std::byte* from = piece.data();
  const auto [x0, y0, z0] = box.start;
  for (std::uint32_t z = z0; z < z0 + box.size[2]; ++z) {
    for (std::uint32_t y = y0; y < y0 + box.size[1]; ++y, from += row_bytes)
      std::memcpy(&voxels[offset_of({x0, y, z})], from, row_bytes);
  }
  return {};
}

Result<> Crop::paste_blob(ExtentId extent, ByteView blob, std::span<std::byte> voxels) const {
  MT_CHECK(voxels.size() == bytes());
  const auto [box, sieve] = piece_of(extent);
  return sift_blob(type_, blob, sieve, stack_in(type_, selection_.size, box.size),
                   &voxels[offset_of(box.start)]);
}

}  // namespace microtome::geometry
