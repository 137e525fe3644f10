#include "geometry/reformat.h"

#include "base/result.h"
#include "geometry/centreline.h"
#include "geometry/cut_code.h"
#include "geometry/extent.h"

namespace microtome::geometry {
namespace {

constexpr Work kTraceWork = 8;  // To lay one row along the centreline. A station takes four times as much.

struct Fields {
  Lattice lattice;
  Turn turn;
  Curve curve;
  Plane frame;
};

Result<Fields> parse(ByteView code) {
  ByteReader in(code);
  const Lattice lattice{in.get<std::array<Vec3, 3>>()};
  const auto turn = in.get<Turn>();
  const auto [pixel, start, offset] = in.get<Vec3>();
  Curve curve{.pixel = pixel, .start = start, .offset = offset};
  const auto points = in.get<std::uint32_t>();
  MT_TRY(check_point_count(points));
  const ByteView path = in.take(points * sizeof(Vec3));
  curve.path.resize(path.size() / sizeof(Vec3));
  std::copy_n(path.data(), path.size(), reinterpret_cast<std::byte*>(curve.path.data()));
  return Fields{lattice, turn, std::move(curve), MT_TRY(decode_cut(in.rest())).plane()};
}

// Makes `pieces` the pixels that the extent owns. Safe for any number.
TileForm find_tile(const Ribbon& ribbon, ExtentId extent, Pieces& pieces) {
  const Plane& frame = ribbon.frame();
  if (!frame.grid.holds(extent)) {
    pieces = {};
    return TileForm::empty;
  }
  ribbon.find(frame.owned_region(frame.grid.cell(extent)), pieces);
  return form_of_samples(pieces.pixels());
}

void find_footprint(const Ribbon& ribbon, const Dims& cell, const Pieces& pieces, const std::byte* extent,
                    Footprint& footprint) {
  const BrickDepths depths = ribbon.depths(cell, pieces.all());
  footprint.find(ribbon.frame().type, depths, depths.reach(ribbon.frame(), cell), extent);
}

// One thread's working memory for cutting tiles.
class Cutter {
 public:
  // While one tile is cut, the next one's lines are fetched.
  Progress cut(const Ribbon& ribbon, std::span<const ExtentView> extents, Allowance allowance, Bytes& out) {
    const Plane& frame = ribbon.frame();
    for (const ExtentView& extent : extents) {
      if (frame.grid.holds(extent.id)) prefetch_ends(frame.type, extent.voxels);
    }
    const auto look_ahead = [&](std::size_t turn) -> Prefetches {
      if (turn == extents.size()) return {};
      auto& [form, cell, pieces, footprint] = tiles_[turn % 2];
      form = find_tile(ribbon, extents[turn].id, pieces);
      cell = frame.grid.cell(extents[turn].id);
      if (form != TileForm::values) return {};
      find_footprint(ribbon, cell, pieces, extents[turn].voxels, footprint);
      return {extents[turn].voxels, footprint.lines()};
    };
    look_ahead(0).issue_all();
    const std::size_t start = out.size();
    Progress progress;
    while (progress.tiles < extents.size()) {
      const std::size_t turn = progress.tiles++;
      Prefetches next = look_ahead(turn + 1);
      const std::size_t header = out.size();
      out.put(TileHeader{});
      progress.work += cut_tile(ribbon, tiles_[turn % 2], extents[turn].voxels, next, out);
      next.issue_all();
      const auto bytes = static_cast<std::uint32_t>(out.size() - header - sizeof(TileHeader));
      out.patch(header, TileHeader{extents[turn].id, bytes});
      if (progress.work >= allowance.work || out.size() - start >= allowance.bytes) break;
    }
    return progress;
  }

 private:
  struct Tile {
    TileForm form = TileForm::empty;
    Dims cell{};
    Pieces pieces;
    Footprint footprint;
  };

  Work cut_tile(const Ribbon& ribbon, const Tile& tile, const std::byte* extent, Prefetches& next,
                Bytes& out) {
    const Plane& frame = ribbon.frame();
    if (tile.form == TileForm::empty) return kVisitWork + tile.pieces.work();
    if (tile.form == TileForm::extent) {
      encode_packed_extent(frame.type, extent, frame.grid.box(tile.cell).size[2], out);
      return tile.pieces.work() + extent_bytes(frame.type);
    }
    // A busy CPU drops some prefetches, so they are repeated.
    Prefetches{extent, tile.footprint.lines()}.issue_all();
    ribbon.list(tile.cell, tile.pieces.all(), tile_order(frame.type), points_);
    sampler_.open(frame, tile.cell, extent, &tile.footprint, next);
    const Channels& values = sampler_.sample(points_, next);
    next.issue_all();
    encode_values(frame.type, values, points_.count, out);
    return tile.pieces.work() + points_.count;
  }

  std::array<Tile, 2> tiles_;
  Points points_;
  Sampler sampler_;
};

Cutter& own_cutter() {
  thread_local const auto cutter = std::make_unique<Cutter>();
  return *cutter;
}

}  // namespace

// What a reformat has in common with a slice comes last, as the code of a plane of its size.
Bytes Reformat::encode(const ScanInfo& scan, const SliceRequest& request) {
  const Curve curve = request.curve.value_or(Curve());
  Bytes out;
  out.put(Lattice::of(scan.volume).steps);
  out.put(Turn::of(curve.angle));
  out.put(Vec3{curve.pixel, curve.start, curve.offset});
  out.put(static_cast<std::uint32_t>(curve.path.size()));
  out.append(std::as_bytes(std::span(curve.path)));
  const SliceRequest frame{.width = request.width,
                           .height = request.height,
                           .interp = request.interp,
                           .fill = request.fill,
                           .level = request.level,
                           .frame = request.frame};
  out.append(encode_cut(shape_of(scan), frame).view());
  return out;
}

Result<Reformat> Reformat::decode(ByteView code) {
  const auto [lattice, turn, curve, frame] = MT_TRY(parse(code));
  const Centreline line = MT_TRY(Centreline::trace(lattice, curve.path, turn));
  Reformat reformat;
  reformat.ribbon_ = std::make_shared<const Ribbon>(MT_TRY(Ribbon::make(frame, lattice, line, curve)));
  return reformat;
}

// A tile of a tall image counts for more than its samples, since it may take a look at every row.
Result<Reformat::Outline> Reformat::outline(ByteView code) {
  const auto [lattice, turn, curve, frame] = MT_TRY(parse(code));
  const double voxel = lattice.spacing()[0] * (1 << frame.halvings[0]);
  const double side = std::fmax(kExtentStep * voxel / curve.pixel, 1);
  const double samples = std::fmin(side, frame.width) * std::fmin(side, frame.height);
  return Outline{
      .type = frame.type,
      .tile_work = static_cast<Work>(std::clamp<double>(samples, frame.height / 2.0, kExtentVoxels)),
      .trace_work = (frame.height + (4 * (curve.path.size() + kChordsInAll))) * kTraceWork};
}

std::vector<std::int32_t> Reformat::inside_columns() const {
  Spans spans;
  ribbon_->find(ribbon_->frame().scan_region(), ribbon_->all_bands(), spans);
  std::vector<std::int32_t> columns;
  for (std::int32_t j = 0; j < spans.rows; ++j) columns.insert(columns.end(), {spans.begin[j], spans.end[j]});
  return columns;
}

void Reformat::cut_tiles(std::span<const ExtentView> extents, Bytes& out) const {
  own_cutter().cut(*ribbon_, extents, {}, out);
}

Progress Reformat::cut_tiles(std::span<ExtentView> extents, Allowance allowance, Bytes& out) const {
  return own_cutter().cut(*ribbon_, extents, allowance, out);
}

std::size_t Reformat::tile_cost(std::size_t tiles) const {
  return std::max(image_bytes() / std::max<std::size_t>(tiles, 1), ribbon_->scattered_bands() * kBandWork);
}

bool ReformatPlanner::advance(Work allowance) {
  for (const Work before = walk_.work; !bands_.empty() && walk_.work - before < allowance; ++bands_.begin)
    ribbon_->walk(bands_.begin, walk_);
  return bands_.empty();
}

std::vector<ExtentId> ReformatPlanner::finish() {
  advance(SIZE_MAX);
  return std::move(walk_.extents);
}

ReformatCanvas::ReformatCanvas(const Reformat& reformat, std::span<std::byte> image)
    : ribbon_(reformat.ribbon_),
      image_{image, voxel_bytes(reformat.type()), voxel_bytes(reformat.type()) * ribbon_->frame().width} {
  MT_CHECK(image.size() == reformat.image_bytes());
}

Result<> ReformatCanvas::merge(ExtentId extent, ByteView tile) {
  MT_TRY(begin_merge(extent, tile));
  while (behind()) step();
  return {};
}

Result<> ReformatCanvas::begin_merge(ExtentId extent, ByteView tile) {
  const Plane& frame = ribbon_->frame();
  const TileForm form = find_tile(*ribbon_, extent, pieces_);
  work_ += pieces_.work();
  if (form == TileForm::extent) return begin_extent(frame.grid.cell(extent), tile);
  std::size_t used = 0;
  if (form == TileForm::values) {
    for (const Spans& spans : pieces_.all()) image_.prefetch(spans);
    used = decode_values(frame.type, {tile.data(), tile.size() + kTileSlackBytes}, pieces_.pixels(), words_);
  }
  if (used != tile.size()) return fail(Code::damaged, "the tile of extent {} is malformed", extent);
  if (form == TileForm::values) paste(pieces_.all(), words_);
  return {};
}

Result<> ReformatCanvas::begin_extent(const Dims& cell, ByteView blob) {
  Whole whole{cell};
  if (cut_whole(whole, MT_TRY(decode_extent(ribbon_->frame().type, blob)).data())) return {};
  whole.blob = copy_tile(blob);
  put_off_.push_back(std::move(whole));
  return {};
}

// Does a step, a band at a time to keep the working memory small. Returns whether the extent is done.
bool ReformatCanvas::cut_whole(Whole& whole, const std::byte* extent) {
  const Plane& frame = ribbon_->frame();
  const Region region = frame.owned_region(whole.cell);
  const Work until = work_ + kStepWork;
  ribbon_->find(region, pieces_);
  work_ += kExtentVoxels + pieces_.work();
  Footprint footprint;
  find_footprint(*ribbon_, whole.cell, pieces_, extent, footprint);
  Prefetches none;
  sampler_.open(frame, whole.cell, extent, &footprint, none);
  for (const Spans& piece : pieces_.all()) {
    constexpr auto kRows = static_cast<std::int32_t>(kBandRows);
    whole.band = std::max(whole.band, piece.top / kRows);
    for (; whole.band * kRows < piece.top + piece.rows; ++whole.band) {
      if (work_ >= until) return false;
      ribbon_->find(region, {whole.band, whole.band + 1}, spans_);
      work_ += kBandWork;
      if (spans_.pixels == 0) continue;
      ribbon_->list(whole.cell, {&spans_, 1}, tile_order(frame.type), points_);
      paste({&spans_, 1}, sampler_.sample(points_, none));
    }
  }
  return true;
}

void ReformatCanvas::paste(std::span<const Spans> pieces, const Channels& values) {
  const std::size_t count = paste_values(ribbon_->frame().type, values, pieces, packed_, image_);
  samples_ += count;
  work_ += count;
}

bool ReformatCanvas::step() {
  const Plane& frame = ribbon_->frame();
  if (behind()) {
    Whole& whole = put_off_.front();
    if (cut_whole(whole, decode_extent(frame.type, whole.blob.view()).value().data())) put_off_.pop_front();
    return false;
  }
  for (const Work until = work_ + kStepWork; !unfinished_.empty() && work_ < until; ++unfinished_.begin) {
    ribbon_->find(frame.scan_region(), {unfinished_.begin, unfinished_.begin + 1}, spans_);
    filler_.outside(spans_);
    inside_samples_ += spans_.pixels;
    work_ += kBandWork + (kBandRows * frame.width) - spans_.pixels;
  }
  return unfinished_.empty();
}

Result<> ReformatCanvas::finish() {
  for (bool done = false; !done;) done = step();
  if (samples_ == inside_samples_) return {};
  return fail(Code::damaged, "the tiles held {} samples, but the reformat has {}", samples_, inside_samples_);
}

}  // namespace microtome::geometry

namespace microtome {

std::vector<Row> reformat_rows(const Slice& slice) {
  using geometry::Reformat;
  std::vector<Row> rows;
  const auto reformat = Reformat::decode(Reformat::encode(*slice.scan, slice.request).view());
  for (std::int32_t j = 0; reformat && std::cmp_less(j, slice.height); ++j) rows.push_back(reformat->row(j));
  return rows;
}

}  // namespace microtome
