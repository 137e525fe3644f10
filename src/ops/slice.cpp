#include "ops/slice.h"

#include "base/cube_name.h"
#include "geometry/piece.h"

namespace microtome::ops {
namespace {

// Sixteen peak slices. A slab of more would take many viewers' disks, cache and turns.
constexpr std::int64_t kMostViewedSamples = std::int64_t{16} * 2560 * 2048;

geometry::Shape shape_of(const Version& version) { return geometry::shape_of(version->record.info); }

// Nobody waits for a read-ahead, so there is none for a plane that is not valid or takes long to plan.
std::vector<ExtentId> extents_ahead(const Version& version, const SliceRequest& request) {
  const auto cut = geometry::Cut::make(shape_of(version), request);
  if (!cut) return {};
  geometry::Planner planner = cut->planner();
  return planner.advance(4 * geometry::kStepWork) ? planner.finish() : std::vector<ExtentId>();
}

geometry::Cut divided(const geometry::Cut& cut, const ImageOrder& wanted) {
  if (std::getenv("T_TILES")) return cut.divided({});
  return cut.divided(geometry::division_for(cut.plane(), wanted.version->placement->cube_side(),
                                            std::min(wanted.piece_pixels, geometry::kMaxPiecePixels)));
}

class PieceLeaf : public CubeLeaf {
 public:
  explicit PieceLeaf(const geometry::Cut& cut) : plane_(cut.plane()), division_(cut.division()) {}

  [[nodiscard]] Result<std::vector<ExtentId>> extents_of(ExtentId cube) const override {
    const std::optional<Box> box = division_.cube_named(plane_.grid, cube);
    if (!box) return fail(Code::invalid, "the slice has no cube {}", cube);
    return geometry::crossed_extents(plane_, *box, geometry::Cells::all(*box));
  }
  [[nodiscard]] ExtentId cube_of(ExtentId extent) const override {
    return cube_from(plane_.grid.id(box_of(extent).start));
  }
  // The fewer boxes a piece has, the quicker it is. So one with most of a cube takes the idle cells too.
  Result<geometry::Work> cut(ExtentId cube, std::span<const geometry::ExtentView> extents,
                             std::span<const ExtentId> all, Bytes& out) const override {
    const Box box = box_of(first_extent(cube));
    const auto cell = [&](ExtentId extent) { return geometry::local_cell(box, plane_.grid.cell(extent)); };
    const bool most = !all.empty() && 2 * extents.size() > all.size();
    geometry::Cells cells = most ? geometry::Cells::all(box) : geometry::Cells();
    if (extents.size() != all.size()) {
      for (const ExtentId extent : all) cells.take(cell(extent));
      for (const geometry::ExtentView& extent : extents) cells.add(cell(extent.id));
    }
    return geometry::cut_piece(plane_, box, cells, extents, out);
  }

 private:
  [[nodiscard]] Box box_of(ExtentId extent) const {
    return division_.cube_at(plane_.grid, plane_.grid.cell(extent));
  }

  const geometry::Plane plane_;
  const geometry::Division division_;
};

}  // namespace

Bytes SliceJob::parameters_of(const Version& version, const SliceRequest& request) {
  return geometry::encode_cut(shape_of(version), request);
}

Result<Leaf> SliceJob::leaf(ByteView parameters) {
  const geometry::Cut cut = MT_TRY(geometry::decode_cut(parameters));
  return Leaf{.type = cut.type(),
              .work = cut.tile_samples(),
              .on_voxels = [cut](std::span<geometry::ExtentView> extents, geometry::Allowance allowance,
                                 Bytes& out) { return cut.cut_tiles(extents, allowance, out); }};
}

Result<Leaf> SliceJob::cube_leaf(ByteView parameters) {
  const geometry::Cut cut = MT_TRY(geometry::decode_divided_cut(parameters));
  return Leaf{.type = cut.type(), .work = cut.tile_samples(), .on_cubes = std::make_shared<PieceLeaf>(cut)};
}

SliceJob::SliceJob(ByteView parameters, const geometry::Cut& cut, const ImageOrder& wanted)
    : ImageJob(kName, parameters, divided(cut, wanted), wanted) {
  for_cubes = {kByCubes,
               std::string(text_of(geometry::encode_divided_cut(cut_.division(), parameters).view()))};
  const geometry::Plane& plane = cut.plane();
  order.background =
      plane.planes > 1 && std::int64_t{plane.width} * plane.height * plane.planes > kMostViewedSamples;
}

std::vector<ExtentId> SliceJob::split() {
  if (!by_cubes()) return ImageJob::split();
  const catalog::Placement& placement = *version()->placement;
  std::vector<ExtentId> names;
  std::size_t extents = 0;
  for (const geometry::CrossedCube& crossed : geometry::crossed_cubes(cut_.plane(), cut_.division())) {
    const ExtentId first = cut_.plane().grid.id(crossed.cube.start);
    extents += crossed.extents;
    if (const std::size_t whole = placement.whole_copies(first); whole > 0) {
      flow::Route& route = cubes_[names.emplace_back(cube_from(first))] =
          version()->route({&first, 1}).front();
      route.cube_extents = crossed.extents;
      route.striped = whole < route.holders.size();
    } else {
      std::ranges::copy(extents_of(cube_from(first)), std::back_inserter(names));
    }
  }
  answer_cost = cut_.tile_cost(extents);
  return names;
}

std::vector<flow::Route> SliceJob::route(std::span<const ExtentId> extents) const {
  std::vector<flow::Route> routes = ImageJob::route(extents);
  for (std::size_t k = 0; k < extents.size(); ++k) {
    if (names_cube(extents[k])) routes[k] = cubes_.at(extents[k]);
  }
  return routes;
}

std::vector<ExtentId> SliceJob::extents_of(ExtentId cube) {
  const geometry::Ledger::Entry& entry = *ledger_.find(cube).value();
  return geometry::crossed_extents(cut_.plane(), entry.cube, entry.owed);
}

Result<> SliceJob::merge(ExtentId extent, ByteView answer) {
  return MT_TRY(ledger_.strike(extent, answer)) ? paint(extent, answer) : Result<>();
}

std::vector<ExtentId> SliceJob::begin(std::span<const ExtentId> listed) {
  const std::optional<SliceRequest> next = listener_->on_begin(request_);
  if (!next) return {};
  if (by_cubes()) {
    const auto cut = geometry::Cut::make(shape_of(version()), *next);
    if (cut && cut->plane().grid.first == cut_.plane().grid.first && geometry::has_pieces(cut->plane()))
      return geometry::newly_crossed(cut->plane(), cut_.plane());
    return extents_ahead(version(), *next);
  }
  // Exact up to a million extents. Beyond that, a few are not read ahead.
  const std::size_t mask = std::bit_ceil(std::min(geometry::extent_count(shape_of(version())), 1U << 20)) - 1;
  std::vector<bool> is_listed(mask + 1);
  for (const ExtentId extent : listed) is_listed[extent & mask] = true;
  std::vector<ExtentId> extents = extents_ahead(version(), *next);
  std::erase_if(extents, [&](ExtentId extent) { return is_listed[extent & mask]; });
  return extents;
}

ReadAheadJob::ReadAheadJob(const Version& version, const SliceRequest& request, double share)
    : VersionJob(version, SliceJob::kName, SliceJob::parameters_of(version, request).view()),
      request_(request),
      share_(share) {}

std::vector<ExtentId> ReadAheadJob::begin(std::span<const ExtentId> /*listed*/) {
  constexpr std::uint64_t kSteps = 1024;
  std::vector<ExtentId> extents = extents_ahead(version(), request_);
  std::erase_if(extents, [&](ExtentId extent) {
    return static_cast<double>(mix64(extent) % kSteps) >= share_ * kSteps;
  });
  return extents;
}

}  // namespace microtome::ops
