#include <algorithm>
#include <deque>
#include <functional>
#include <numeric>

#include "base/cube_name.h"
#include "base/result.h"
#include "geometry/cut.h"
#include "geometry/extent.h"
#include "geometry/ledger.h"
#include "geometry/partials.h"
#include "geometry/patch.h"
#include "geometry/piece.h"
#include "geometry/sample.h"
#include "geometry/tile.h"

namespace microtome::geometry {
namespace {

// The first place from `at` on that is not zero, or else the end.
std::int32_t next_change(std::span<const std::int32_t> changes, std::size_t at) {
  constexpr std::size_t kAtOnce = 16;
  while (at + kAtOnce <= changes.size() &&
         std::accumulate(&changes[at], &changes[at] + kAtOnce, 0, std::bit_or()) == 0)
    at += kAtOnce;
  while (at < changes.size() && changes[at] == 0) ++at;
  return static_cast<std::int32_t>(at);
}

}  // namespace

class Canvas::Painter {
 public:
  Painter(const Plane& plane, Division division, std::span<std::byte> image)
      : plane_(plane),
        image_{image, voxel_bytes(plane.type), voxel_bytes(plane.type) * plane.width},
        ledger_(plane.grid, division) {
    if (plane.slab == SlabMode::none) return;
    spans_.rows = plane.height;
    std::fill_n(spans_.begin.reserve(plane.height), plane.height, 0);
    std::fill_n(spans_.end.reserve(plane.height), plane.height, plane.width);
    slab_.reset(plane_, spans_);
  }

  Result<> begin_merge(ExtentId extent, ByteView tile) {
    if (names_cube(extent)) return merge_piece(extent, tile);
    auto& [shape, words] = *arriving_;
    shape.find(plane_, extent);
    work_ += shape.work;
    if (shape.form == TileForm::extent) return begin_extent(extent, shape, tile);
    const ByteView code(tile.data(), tile.size() + kTileSlackBytes);
    std::size_t used = 0;
    if (shape.form == TileForm::values) {
      image_.prefetch(shape.spans);
      used = decode_values(plane_.type, code, shape.samples, words);
    }
    if (shape.form == TileForm::partials) used = slab_.add_code(shape.spans, code, tile.size());
    if (used != tile.size()) return fail(Code::damaged, "the tile of extent {} is malformed", extent);
    if (MT_TRY(ledger_.strike(extent, tile))) samples_ += shape.samples;
    work_ += shape.samples;
    if (shape.form == TileForm::values) advance();
    return {};
  }

  Result<> merge_piece(ExtentId name, ByteView piece) {
    if (!has_pieces(plane_)) return fail(Code::damaged, "a piece came for a request that has only tiles");
    auto& [cube, owed] = *MT_TRY(ledger_.find(name));
    ByteReader reader(piece);
    boxes_.clear();
    const Cells cells = MT_TRY(Cells::get(reader, cube, &boxes_));
    const ByteView code = reader.rest();
    std::uint64_t pixels = patches_.find(plane_, cube, boxes_);
    if (!is_code_of(plane_.type, patches_, code)) return fail(Code::damaged, "a piece is malformed");
    decode_patches(plane_.type, patches_, {code.data(), code.size() + kTileSlackBytes}, image_);
    work_ += pixels + (boxes_.size() * kVisitWork);
    if (!(cells - owed).empty()) pixels = patches_.find(plane_, cube, (cells & owed).boxes());
    samples_ += pixels;
    owed -= cells;
    return {};
  }

  [[nodiscard]] bool behind() const { return !put_off_.empty(); }

  bool step() {
    if (behind()) {
      Whole& whole = put_off_.front();
      if (cut_whole(whole, decode_extent(plane_.type, whole.blob.view()).value().data()))
        put_off_.pop_front();
      return false;
    }
    paste_waiting();
    for (const Work until = work_ + kStepWork; finished_rows_ < plane_.height && work_ < until;) {
      constexpr std::int32_t kBand = 32;
      const Range band{finished_rows_, std::min(finished_rows_ + kBand, plane_.height)};
      plane_.slab == SlabMode::none ? finish_slice(band) : finish_slab(band);
      finished_rows_ = band.end;
    }
    return finished_rows_ == plane_.height;
  }

  Result<> finish() {
    for (bool done = false; !done;) done = step();
    if (samples_ != inside_samples_)
      return fail(Code::damaged, "the tiles held {} samples, but the slice has {}", samples_,
                  inside_samples_);
    return {};
  }

  [[nodiscard]] Work work() const { return work_; }
  [[nodiscard]] std::uint64_t inside_pixels() const { return inside_pixels_; }

 private:
  struct Decoded {
    TileShape shape;
    Channels words;
  };
  // An extent that is cut here, and how far that has got.
  struct Whole {
    Dims cell{};
    Range planes;          // That are left.
    std::int32_t row = 0;  // The next in the first of those.
    Bytes blob{};
  };

  Result<> begin_extent(ExtentId extent, const TileShape& shape, ByteView blob) {
    Whole whole{shape.cell, plane_.planes_in(shape.region)};
    const ByteView voxels = MT_TRY(decode_extent(plane_.type, blob));
    if (!MT_TRY(ledger_.strike(extent, blob)) || cut_whole(whole, voxels.data())) return {};
    whole.blob = copy_tile(blob);
    put_off_.push_back(std::move(whole));
    return {};
  }

  // Does a step, in bands of rows that keep the working memory small. Returns whether the extent is done.
  bool cut_whole(Whole& whole, const std::byte* extent) {
    const Work until = work_ + kStepWork;
    work_ += kExtentVoxels;
    const BrickDepths depths(plane_);
    Footprint footprint;
    footprint.find(plane_.type, depths, depths.reach(plane_, whole.cell), extent);
    Prefetches none;
    sampler_.open(plane_, whole.cell, extent, &footprint, none);
    const Region region = plane_.owned_region(whole.cell);
    const std::int32_t band = static_cast<std::int32_t>(kExtentVoxels) / plane_.width;
    for (; !whole.planes.empty(); ++whole.planes.begin, whole.row = 0) {
      if (work_ >= until) return false;
      const std::int32_t k = whole.planes.begin;
      work_ += find_rows(plane_, region, k, ranges_);
      for (const Range rows : ranges_) {
        for (whole.row = std::max(whole.row, rows.begin); whole.row < rows.end; whole.row += spans_.rows) {
          if (work_ >= until) return false;
          const Range next{whole.row, std::min(whole.row + band, rows.end)};
          spans_.find(plane_, region, k, next);
          work_ += rows_work(plane_, next) + spans_.pixels;
          if (spans_.pixels > 0) cut_spans(k);
        }
      }
    }
    return true;
  }

  void cut_spans(std::int32_t k) {
    Prefetches none;
    samples_ += spans_.pixels;
    if (plane_.slab == SlabMode::none)
      return paste(spans_, sampler_.sample(k, spans_, tile_order(plane_.type), none));
    slab_.add_samples(spans_, sampler_.sample(k, spans_, Order::raster, none));
  }

  void paste(const Spans& spans, const Channels& values) {
    paste_values(plane_.type, values, {&spans, 1}, packed_, image_);
  }

  void paste_waiting() {
    if (waiting_->shape.form == TileForm::values) paste(waiting_->shape.spans, waiting_->words);
    waiting_->shape.form = TileForm::empty;
  }

  void advance() {
    paste_waiting();
    std::swap(arriving_, waiting_);
  }

  void finish_slice(Range band) {
    spans_.find(plane_, plane_.scan_region(), 0, band);
    filler_.outside(spans_);
    inside_pixels_ = inside_samples_ += spans_.pixels;
    work_ += rows_work(plane_, band) + (band.size() * plane_.width) - spans_.pixels;
  }

  void finish_slab(Range band) {
    const std::size_t pitch = plane_.width + 1;
    changes_.assign(band.size() * pitch, 0);
    for (std::int32_t k = 0; k < plane_.planes; ++k) {
      spans_.find(plane_, plane_.scan_region(), k, band);
      inside_samples_ += spans_.pixels;
      for (std::int32_t r = 0; r < spans_.rows; ++r) {
        ++changes_[(r * pitch) + spans_.begin[r]];
        --changes_[(r * pitch) + spans_.end[r]];
      }
    }
    for (std::int32_t r = 0; r < spans_.rows; ++r)
      finish_slab_row(band.begin + r, std::span(changes_).subspan(r * pitch, plane_.width));
    work_ += (plane_.planes * rows_work(plane_, band)) + (2 * changes_.size());
  }

  void finish_slab_row(std::int32_t j, std::span<std::int32_t> counts) {
    // The count changes at few columns, so it is filled in by runs.
    ranges_.clear();
    for (std::int32_t begin = 0, count = 0; begin < plane_.width;) {
      count += counts[begin];
      const std::int32_t end = next_change(counts, begin + 1);
      std::fill(counts.begin() + begin, counts.begin() + end, count);
      if (count == 0) ranges_.push_back({begin, end});
      begin = end;
    }
    words_.reserve(plane_.type, counts.size());
    slab_.finish_row(j, counts.data(), words_);
    join_voxels(plane_.type, words_, counts.size(), image_.at(0, j));
    inside_pixels_ += counts.size();
    for (const Range outside : ranges_) {
      filler_.run(j, outside.begin, outside.end);
      inside_pixels_ -= outside.size();
    }
  }

  const Plane plane_;
  const Image image_;
  Ledger ledger_;
  const Filler filler_{image_, plane_.fill};
  std::uint64_t samples_ = 0;
  std::uint64_t inside_samples_ = 0;  // These two are of the rows that are finished.
  std::uint64_t inside_pixels_ = 0;
  std::int32_t finished_rows_ = 0;
  Work work_ = 0;
  std::deque<Whole> put_off_;
  Partials slab_;  // One for each pixel.

  // A decoded tile waits for the next one, while its part of the image is fetched into the CPU's cache.
  std::array<Decoded, 2> decoded_;
  Decoded* arriving_ = &decoded_.front();
  Decoded* waiting_ = &decoded_.back();

  // Working memory.
  std::vector<Box> boxes_;
  Patches patches_;
  Spans spans_;
  std::vector<Range> ranges_;
  std::vector<std::int32_t> changes_;  // In each row, how the count of samples differs from the last pixel's.
  Channels words_;

  Scratch<std::byte> packed_;
  Sampler sampler_;
};

std::size_t Cut::partial_bytes() const {
  if (plane_.slab == SlabMode::none) return 0;
  return Partials::bytes_each(plane_) * (plane_.width + Partials::kRowGap) * plane_.height;
}

Canvas::Canvas(const Cut& cut, std::span<std::byte> image) {
  MT_CHECK(image.size() == cut.image_bytes());
  painter_ = std::make_unique<Painter>(cut.plane(), cut.division(), image);
}

Canvas::Canvas(Canvas&&) noexcept = default;
Canvas& Canvas::operator=(Canvas&&) noexcept = default;
Canvas::~Canvas() = default;

Result<> Canvas::merge(ExtentId extent, ByteView tile) {
  MT_TRY(begin_merge(extent, tile));
  while (behind()) step();
  return {};
}

Result<> Canvas::begin_merge(ExtentId extent, ByteView tile) { return painter_->begin_merge(extent, tile); }
bool Canvas::behind() const { return painter_->behind(); }
bool Canvas::step() { return painter_->step(); }
Work Canvas::work() const { return painter_->work(); }
Result<> Canvas::finish() { return painter_->finish(); }
std::uint64_t Canvas::inside_pixels() const { return painter_->inside_pixels(); }

}  // namespace microtome::geometry
