// Pieces of seeded random scans, planes and sets of cells, against the reference extraction.
#include "geometry/piece.h"

#include <set>

#include "base/cube_name.h"
#include "geometry/dice.h"
#include "geometry/lattice.h"
#include "geometry/ledger.h"
#include "geometry/painter.h"
#include "geometry/support.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

// A scan with all of its extents packed.
class Scan {
 public:
  Scan(const Shape& of, Bytes dense) : shape(of), voxels_(std::move(dense)), packed_(extent_count(of)) {
    const Grid grid = grid_of(shape, 0);
    for (ExtentId id = 0; id < grid.size(); ++id) {
      Bytes blob;
      encode_extent(shape.type, voxels_.view(), {.size = shape.dims}, grid.box(grid.cell(id)), blob);
      const ByteView extent = decode_extent(shape.type, blob.view()).value();
      store_extent(extent, packed_[id].reserve(extent.size()));
    }
  }

  [[nodiscard]] std::vector<ExtentView> views(std::span<const ExtentId> ids) const {
    std::vector<ExtentView> found;
    for (const ExtentId id : ids) found.push_back({id, packed_[id].data()});
    return found;
  }
  // With exactly the 64 bytes that a merge may read past the end.
  [[nodiscard]] Tile piece(const Plane& plane, const Box& cube, const Cells& cells) const {
    std::vector<ExtentView> extents = views(crossed_extents(plane, cube, cells));
    std::ranges::shuffle(extents, std::mt19937(extents.size()));
    Bytes out;
    EXPECT_TRUE(cut_piece(plane, cube, cells, extents, out));
    return {0, out.view()};
  }
  [[nodiscard]] Bytes slice(const SliceRequest& request) const {
    return reference::slice({shape.type, shape.dims, voxels_.view()}, request);
  }

  Shape shape;

 private:
  Bytes voxels_;
  std::vector<Scratch<std::byte>> packed_;
};

// Small differences, wide bricks among narrow ones, or the whole range.
Scan random_scan(Dice& dice, VoxelType type, const Dims& dims) {
  const std::uint32_t kind = dice.below(3);
  if (kind == 0) return {{dims, type}, dice.voxels(type, dims)};
  Bytes voxels = dice.smooth_voxels(type, dims);
  // Clearing the top bits leaves no extent steep.
  for (std::size_t at = 1; kind == 1 && at < voxels.size(); at += 2) voxels.data()[at] &= std::byte{0x3F};
  return {{dims, type}, std::move(voxels)};
}

// As a viewer asks: square pixels in any orientation, on a scan whose spacing may be uneven. Some lie exactly
// on a diagonal, a seam or a face.
SliceRequest viewed_plane(Dice& dice, const Dims& dims) {
  const bool lattice = dice.below(4) == 0;
  const Vec3 normal = dice.step(lattice, 1) + (dice.below(2) == 0 ? Vec3{} : Vec3{1, 1, -1});
  const Vec3 u = cross(normal, dice.step(lattice, 1));
  const Vec3 v = cross(normal, u);
  const double pixel = dice.pick({1.0, 1.0, 1.0, dice.between(0.25, 2.5)});
  const auto scaled = [&](const Vec3& step) {
    const double length = lattice ? std::abs(std::ranges::max(step, {}, [](double x) { return std::abs(x); }))
                                  : std::sqrt(dot(step, step));
    return length == 0 ? step : step * (pixel / length);
  };
  SliceRequest request{.u = scaled(u),
                       .v = scaled(v),
                       .width = dice.pick({256U, 8 + dice.below(260)}),
                       .height = 8 + dice.below(260),
                       .interp = dice.pick({Interp::linear, Interp::automatic, Interp::nearest}),
                       .fill = 7};
  const double z_scale = dice.pick({1.0, 1.0, 1.0, 0.5, dice.between(0.08, 1)});
  request.u[2] *= z_scale;
  request.v[2] *= z_scale;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double centre =
        lattice ? dice.pick({-0.5, 0.0, 31.0, 62.0, dims[axis] - 1.0}) : dice.between(0, dims[axis]);
    request.origin[axis] =
        centre - (request.u[axis] * (request.width >> 1)) - (request.v[axis] * (request.height >> 1));
  }
  return request;
}

// The whole cube, or three sets of its columns or of its cells.
std::vector<Cells> divide(Dice& dice, const Plane& plane, const Box& cube) {
  const std::uint32_t kind = dice.below(4);
  std::vector<Cells> parts{Cells::all(cube)};
  if (kind < 2) return parts;
  parts.resize(3);
  for (const ExtentId id : crossed_extents(plane, cube, parts[0])) {
    const Cells moved = parts[0] & (kind == 2 ? column_of : cell_of)(plane, cube, id);
    parts[0] -= moved;
    parts[dice.below(3)] |= moved;
  }
  return parts;
}

// Returns whether the request has pieces.
bool check_pieces(Dice& dice, const Scan& scan, const SliceRequest& request) {
  const Result<Cut> cut = Cut::make(scan.shape, request);
  if (!cut || !has_pieces(cut->plane())) return false;
  const Plane& plane = cut->plane();
  // The image has any alignment, and nothing round it may change.
  constexpr std::byte kRubbish{0xA5};
  const std::size_t before = dice.below(64);
  std::vector<std::byte> memory(before + cut->image_bytes() + 64, kRubbish);
  const auto image = std::span(memory).subspan(before, cut->image_bytes());
  const Division division{dice.pick<std::uint8_t>({1, 2, 3, 12, 12}), dice.pick<std::uint8_t>({1, 1, 2})};
  Canvas canvas(cut->divided(division), image);
  std::set<ExtentId> listed;
  std::uint64_t pixels = 0;
  for (const CrossedCube& crossed : crossed_cubes(plane, division)) {
    pixels += crossed.pixels;
    const ExtentId name = cube_from(plane.grid.id(crossed.cube.start));
    for (const ExtentId id : crossed_extents(plane, crossed.cube, Cells::all(crossed.cube)))
      EXPECT_TRUE(listed.insert(id).second);
    for (const Cells& cells : divide(dice, plane, crossed.cube))
      EXPECT_TRUE(canvas.merge(name, scan.piece(plane, crossed.cube, cells).bytes()));
  }
  for (const ExtentId id : cut->plan()) EXPECT_TRUE(listed.contains(id) || !cut->needs(id));
  EXPECT_TRUE(canvas.finish());
  EXPECT_EQ(pixels, canvas.inside_pixels());
  EXPECT_TRUE(std::ranges::equal(image, scan.slice(request).view()));
  std::ranges::fill(image, kRubbish);
  EXPECT_EQ(std::ranges::count(memory, kRubbish), std::ssize(memory));
  return true;
}

MT_ON_EVERY_TARGET(Pieces);

TEST_P(Pieces, OfAnyRequestMatchTheReference) {
  std::uint32_t checked = 0;
  for (std::uint32_t seed = first_seed(GetParam()); seed < first_seed(GetParam()) + 30; ++seed) {
    Dice dice(seed);
    const Scan scan = random_scan(dice, kTypes.at(seed % kTypes.size()), dice.dims());
    for (int turn = 0; turn < 20; ++turn) {
      SCOPED_TRACE(fmt::format("seed {}, request {}", seed, turn));
      const auto draw = turn % 4 == 0 ? &Dice::aligned_request : &Dice::request;
      checked += check_pieces(dice, scan, (dice.*draw)(scan.shape.dims, false)) ? 1 : 0;
    }
  }
  EXPECT_GT(checked, 120U);
}

// These scans have extents that are off the rim. The ring kernel has many forms, so it gets more planes.
TEST_P(Pieces, OfViewedPlanesMatchTheReference) {
  const std::uint32_t turns = ring_painter() != nullptr ? 90 : 12;
  std::uint32_t checked = 0;
  std::uint32_t by_rings = 0;
  for (std::uint32_t seed = first_seed(GetParam()); seed < first_seed(GetParam()) + 12; ++seed) {
    Dice dice(seed);
    const auto side = [&] { return dice.pick({125U, 126U, 96 + dice.below(50)}); };
    const Scan scan = random_scan(dice, kTypes.at(seed % kTypes.size()), {side(), side(), side()});
    for (std::uint32_t turn = 0; turn < turns; ++turn) {
      SCOPED_TRACE(fmt::format("seed {}, request {}", seed, turn));
      const SliceRequest request = viewed_plane(dice, scan.shape.dims);
      if (!check_pieces(dice, scan, request)) continue;
      ++checked;
      if (Painter* ring = ring_painter();
          ring != nullptr && ring->accept(Plane::make(scan.shape, request).value()))
        ++by_rings;
    }
  }
  EXPECT_GT(checked, 9 * turns);
  EXPECT_TRUE(ring_painter() == nullptr || by_rings > checked / 2);
}

TEST_P(Pieces, OfWideIdsMatchTheReference) {
  Dice dice(first_seed(GetParam()));
  const Dims dims{125, 100, 96};
  const Scan scan({dims, VoxelType::uint64}, dice.smooth_voxels(VoxelType::uint64, dims));
  std::uint32_t checked = 0;
  for (int turn = 0; turn < 24; ++turn) {
    SliceRequest request = turn % 4 == 0 ? dice.aligned_request(dims, false) : viewed_plane(dice, dims);
    request.interp = Interp::automatic;
    checked += check_pieces(dice, scan, request) ? 1 : 0;
  }
  EXPECT_GT(checked, 10U);
}

// A large image is written past the CPU's cache, and a magnified cube is several patches.
TEST_P(Pieces, OfLargeImagesMatchTheReference) {
  Dice dice(first_seed(GetParam()));
  const Scan scan = random_scan(dice, VoxelType::uint16, {400, 380, 40});
  for (const std::uint32_t width : {1504, 1501}) {
    EXPECT_TRUE(check_pieces(dice, scan,
                             {.origin = {60, -30, 2},
                              .u = {0.24, 0.07, 0.01},
                              .v = {-0.07, 0.24, 0.02},
                              .width = width,
                              .height = 1400}));
  }
}

TEST(Piece, IsTheSameOnEveryInstructionSet) {
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    Dice dice(seed);
    const Scan scan = random_scan(dice, kTypes.at(seed % kTypes.size()), {100, 70, 96});
    const auto plane = Plane::make(scan.shape, viewed_plane(dice, scan.shape.dims));
    if (!plane || !has_pieces(*plane)) continue;
    const Box cube = Division{kMaxCubeSide}.cube_at(plane->grid, {});
    for (const Cells& cells : divide(dice, *plane, cube)) {
      std::set<std::vector<std::byte>> codes;
      for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        codes.insert(scan.piece(*plane, cube, cells).padded);
      }
      hwy::SetSupportedTargetsForTest(0);
      EXPECT_EQ(codes.size(), 1U) << seed;
    }
  }
}

class OneCube : public testing::Test {
 protected:
  Dice dice{1};
  const Scan scan = random_scan(dice, VoxelType::int16, {80, 70, 60});
  const SliceRequest request{
      .origin = {9, -8, 11}, .u = {0.9, 0.2, 0.3}, .v = {-0.2, 0.9, 0.2}, .width = 90, .height = 90};
  const Cut cut = Cut::make(scan.shape, request)->divided({kMaxCubeSide});
  const Plane& plane = cut.plane();
  const Box cube = cut.division().cube_at(plane.grid, {});
  const ExtentId name = cube_from(0);
  const Cells owed = Cells::all(cube);
  std::vector<std::byte> image = std::vector<std::byte>(cut.image_bytes());
  Canvas canvas{cut, image};
};

TEST_F(OneCube, CountsEachPixelOnceWhenPiecesAndTilesOverlap) {
  const std::vector<ExtentId> ids = crossed_extents(plane, cube, owed);
  Bytes tile;
  cut.cut_tiles(scan.views(std::span(ids).first(1)), tile);
  tile.spare(64);
  ASSERT_TRUE(merge_tiles(canvas, tile.view()));
  ASSERT_TRUE(canvas.merge(name, scan.piece(plane, cube, column_of(plane, cube, ids[3])).bytes()));
  for (int again = 0; again < 2; ++again)
    ASSERT_TRUE(canvas.merge(name, scan.piece(plane, cube, owed).bytes()));
  ASSERT_TRUE(merge_tiles(canvas, tile.view()));
  EXPECT_TRUE(canvas.finish());
  EXPECT_TRUE(std::ranges::equal(image, scan.slice(request).view()));
}

TEST_F(OneCube, IsNotFinishedWhileACellIsOwed) {
  const Cells cells = owed - cell_of(plane, cube, 0);
  const Tile piece = scan.piece(plane, cube, cells);
  ASSERT_TRUE(canvas.merge(name, piece.bytes()));
  Ledger ledger(plane.grid, cut.division());
  ASSERT_TRUE(ledger.strike(name, piece.bytes()));
  EXPECT_EQ(ledger.find(name).value()->owed, cell_of(plane, cube, 0));
  EXPECT_FALSE(canvas.finish());
}

// Otherwise the piece would carry whatever the node cut last.
TEST_F(OneCube, IsNotCutWithoutAnExtentThatItNeeds) {
  const std::vector<ExtentId> ids = crossed_extents(plane, cube, owed);
  for (const ExtentId left_out : ids) {
    std::vector<ExtentView> views = scan.views(ids);
    for (ExtentView& view : views) view.id = view.id == left_out ? UINT32_MAX : view.id;
    Bytes out;
    EXPECT_EQ(cut_piece(plane, cube, owed, views, out).has_value(), !cut.needs(left_out));
    EXPECT_EQ(out.empty(), cut.needs(left_out));
  }
}

TEST_F(OneCube, IsUnchangedByAMalformedPiece) {
  const Tile piece = scan.piece(plane, cube, owed);
  const auto refused = [&](ByteView bytes) {
    const Result<> merged = canvas.merge(name, Tile(0, bytes).bytes());
    return !merged && merged.error().code == Code::damaged;
  };
  for (std::size_t size = 0; size < piece.bytes().size(); size += 1 + (size / 40))
    EXPECT_TRUE(refused(piece.bytes().first(size))) << size;
  EXPECT_TRUE(refused(ByteView(piece.padded).first(piece.bytes().size() + 1)));
  // The count of boxes, a box that leaves the cube, the predictor, and a width.
  for (const std::size_t at : {0, 2, 5, 10}) {
    Bytes damaged(piece.bytes());
    damaged.data()[at] ^= std::byte{6};
    EXPECT_TRUE(refused(damaged.view())) << at;
  }
  for (const ExtentId other : {cube_from(1), cube_from(plane.grid.size()), ~ExtentId{0}})
    EXPECT_FALSE(canvas.merge(other, piece.bytes())) << other;
  EXPECT_EQ(std::ranges::count(image, std::byte{0}), std::ssize(image));
  EXPECT_TRUE(canvas.merge(name, piece.bytes()) && canvas.finish());
}

TEST(Division, NestsItsPartsInALayoutsCubes) {
  for (const std::uint32_t cells : {1U, 2U, 13U, 25U, 149U, 33826U}) {
    const Grid grid{.counts = {cells, 1, 1}};
    for (std::uint8_t side = 1; side <= kMaxCubeSide; ++side) {
      const Division parted{side, static_cast<std::uint8_t>(1 + (cells + side) % 5)};
      for (std::uint32_t cell = 0; cell < cells; ++cell) {
        const Box outer = Division{side}.cube_at(grid, {cell, 0, 0});
        const Box inner = parted.cube_at(grid, {cell, 0, 0});
        ASSERT_TRUE(is_in(inner, {cell, 0, 0}) && is_in(outer, inner.start));
        ASSERT_LE(parted.next_start(cells, cell), outer.start[0] + outer.size[0]);
        ASSERT_LE(inner.size[0], parted.longest_side());
      }
    }
  }
}

TEST(Division, KeepsPiecesSmallAsThePictureIsMagnified) {
  const auto sides = [](double step, std::uint32_t width, std::size_t most = kMaxPiecePixels) {
    const SliceRequest request{.u = {step, 0, 0}, .v = {0, step, 0}, .width = width, .height = width};
    return division_for(Plane::make({{3000, 3000, 99}}, request).value(), kMaxCubeSide, most).longest_side();
  };
  EXPECT_EQ(sides(1, 2000), 12);
  EXPECT_EQ(sides(0.25, 2000), 4);
  EXPECT_EQ(sides(0.25, 500), 12);
  EXPECT_EQ(sides(1, 2000, 10'000), 3);
  EXPECT_EQ(sides(1, 2000, 3000), 0);
  EXPECT_EQ(sides(0.1, 2000), 0);
}

TEST(NewlyCrossed, IsWhatThePlanOfTheNextPlaneAdds) {
  const Shape shape{{700, 600, 500}};
  std::size_t found = 0;
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    const SliceRequest request = viewed_plane(dice, shape.dims);
    SliceRequest moved = request;
    for (double& at : moved.origin) at += dice.pick({0.0, dice.between(-0.4, 0.4), dice.between(-40, 40)});
    const auto now = Cut::make(shape, request);
    const auto next = Cut::make(shape, moved);
    if (!now || !next || !has_pieces(now->plane())) continue;
    const std::vector<ExtentId> had = now->plan();
    const std::vector<ExtentId> added = newly_crossed(next->plane(), now->plane());
    for (const ExtentId id : added) EXPECT_FALSE(now->needs(id)) << seed;
    for (const ExtentId id : next->plan()) {
      const auto listed = std::ranges::count(had, id) + std::ranges::count(added, id);
      EXPECT_TRUE(listed > 0 || !next->needs(id)) << seed;
    }
    found += added.size();
  }
  EXPECT_GT(found, 1000U);
}

TEST(Piece, IsOnlyForOrdinarySlices) {
  const auto has = [](const SliceRequest& request) {
    return has_pieces(Plane::make({{500, 500, 500}}, request).value());
  };
  EXPECT_TRUE(has({.width = 8, .height = 8}));
  EXPECT_TRUE(has({.u = {0.2, 0, 0}, .v = {0, 0.2, 0}, .width = 99, .height = 99}));
  EXPECT_FALSE(has({.u = {0.1, 0, 0}, .v = {0, 0.1, 0}, .width = 99, .height = 99}));
  EXPECT_FALSE(has({.u = {9, 0, 0}, .v = {0, 9, 0}, .width = 99, .height = 99}));
  EXPECT_FALSE(has({.v = {40, 1, 0}, .width = 99, .height = 99}));
  EXPECT_FALSE(has({.width = 99, .height = 99, .slab = SlabMode::max, .samples = 2, .w = {0, 0, 1}}));
}

TEST(Cells, SurviveTheirCodeAndAreDividedIntoFewBoxes) {
  Dice dice(3);
  const Box cube{{24, 0, 12}, {12, 7, 11}};
  for (std::uint32_t holes = 0; holes < 300; holes += 1 + holes) {
    Cells cells = Cells::all(cube);
    for (std::uint32_t hole = 0; hole < holes; ++hole)
      cells -= Cells({{dice.below(12), dice.below(7), dice.below(11)}, {1, 1, 1}});
    EXPECT_LE(cells.boxes().size(), 1 + (5 * holes));
    Bytes code;
    cells.put(code);
    ByteReader reader(code.view());
    EXPECT_EQ(Cells::get(reader, cube).value(), cells);
    EXPECT_TRUE(reader.done());
  }
  Bytes twice;
  Cells::put_boxes(std::array{Box{{0, 0, 0}, {2, 2, 2}}, Box{{1, 1, 1}, {1, 1, 1}}}, twice);
  ByteReader reader(twice.view());
  EXPECT_FALSE(Cells::get(reader, cube));
}

}  // namespace
}  // namespace microtome::geometry
