// Paints patches with the ring kernel, a column of extents at a time.
#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>

#include "base/result.h"
#include "geometry/aligned.h"
#include "geometry/painter.h"
#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/ring.cpp"
#include <hwy/foreach_target.h>

#include "geometry/ring-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

#if HWY_TARGET == HWY_AVX3_DL

// Finds the footprints of sources some turns before they are read, and queues their lines.
class Lookahead {
 public:
  void begin(const Plane& plane, std::span<const Source> sources) {
    plane_ = &plane;
    depths_.emplace(plane);
    sources_ = sources;
    queued_ = listed_ = 0;
    fetches = {&queue_[Fetches::kRepeatAfter], &queue_[Fetches::kRepeatAfter]};
    ends_.fill(queue_.data());
    if (variant & 0x100) return;
    if (variant & 0x200) { for (const Source& source : sources) prefetch_ends(plane.type, source.voxels); return; }
    for (const Source& source : sources) touch_ends(plane.type, source.voxels);
  }

  // Lists what follows the column that ends there, and sees that its own lines have been asked for.
  HWY_NOINLINE void reach(std::size_t end) {
    if ((variant & 0x110000) == 0x10000) {
      while (queued_ < listed_) enqueue(queued_++);
      while (listed_ < std::min(end + kAhead, sources_.size())) list(listed_++);
      if (queued_ < end) while (queued_ < listed_) enqueue(queued_++);
    }
    while (listed_ < std::min(end + (kAhead >> (variant >> 4 & 3)), sources_.size())) list(listed_++);
    for (const auto* const due = ends_[(end - 1) % kKept]; fetches.next < due;) fetches.issue<4>();
  }
  [[nodiscard]] std::span<const std::uint16_t> bricks(std::size_t index) const {
    return footprints_[index % kKept].bricks();
  }

  [[nodiscard]] std::span<const std::uint16_t> lines(std::size_t index) const {
    return footprints_[index % kKept].lines();
  }

  const Footprint::Lists& lists(std::size_t index) const { return footprints_[index % kKept].lists_; }
  Fetches fetches;

 private:
  static constexpr std::size_t kAhead = 8;
  static constexpr std::size_t kKept = kAhead + 4;  // A column has at most four.

  void list(std::size_t index) {
    if (index + 2 < sources_.size()) prefetch_ends(plane_->type, sources_[index + 2].voxels);
    const auto& [voxels, cell] = sources_[index];
    Footprint& footprint = footprints_[index % kKept];
    footprint.find(plane_->type, *depths_, depths_->reach(*plane_, cell), voxels);
    if ((variant & 0x110000) == 0x10000) return;
    if (fetches.end - queue_.data() > kUsualLines) rewind();
    const std::byte** out = &queue_[fetches.end - queue_.data()];
    const Vector start = _mm512_set1_epi64(reinterpret_cast<std::intptr_t>(voxels));
    // There are a whole number of eights.
    const std::span lines = footprint.lines();
    for (std::size_t at = 0; at < lines.size(); at += 8, out += 8) {
      const Vector eight =
          _mm512_cvtepu16_epi64(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&lines[at])));
      store(_mm512_add_epi64(start, _mm512_slli_epi64(eight, std::countr_zero(kFetchUnit))), out);
    }
    ends_[index % kKept] = fetches.end = out;
  }

  void enqueue(std::size_t index) {
    if (fetches.end - queue_.data() > kUsualLines) rewind();
    const std::byte** out = &queue_[fetches.end - queue_.data()];
    const Vector start = _mm512_set1_epi64(reinterpret_cast<std::intptr_t>(sources_[index].voxels));
    const auto& lists = footprints_[index % kKept].lists_;
    const Vector order = variant & 0x20000 ? _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7) : _mm512_setr_epi64(0, 4, 2, 6, 1, 5, 3, 7);
    for (std::size_t at = 0, count = lists.lines; at < count; at += 8, out += 8) {
      const Vector eight = _mm512_maskz_permutexvar_epi16(0x11111111, order, _mm512_castsi128_si512(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&lists.rising[at]))));
      store(_mm512_add_epi64(start, _mm512_slli_epi64(eight, 6)), out);
    }
    ends_[index % kKept] = fetches.end = out;
  }

  // Moves what is left to the start, so that the queue takes little of the CPU's cache.
  void rewind() {
    const std::ptrdiff_t gone =
        (std::min(fetches.next, fetches.end) - &queue_[Fetches::kRepeatAfter]) / 8 * 8;
    if (gone < kUsualLines / 2) return;
    std::copy<const std::byte* const*>(queue_.data() + gone, fetches.end, queue_.data());
    for (auto& end : ends_) end = queue_.data() + std::max<std::ptrdiff_t>(end - queue_.data() - gone, 0);
    fetches = {fetches.next - gone, fetches.end - gone};
  }

  static constexpr std::ptrdiff_t kUsualLines = 1024;

  const Plane* plane_ = nullptr;
  std::optional<BrickDepths> depths_;
  std::span<const Source> sources_;
  std::size_t listed_ = 0;
  std::size_t queued_ = 0;
  std::array<Footprint, kKept> footprints_;
  alignas(64) std::array<const std::byte*, kUsualLines + ((kKept + 1) * (kMaxPackedLines + 8))> queue_{};
  std::array<const std::byte* const*, kKept> ends_{};  // Of each source's lines.
};

class RingPainter final : public Painter {
 public:
  bool accept(const Plane& plane) override {
    plane_ = &plane;
    // The aligned kernel shares work between a magnified plane's rows.
    if (is_aligned(plane) && plane.pixel_area < 0.5) return false;
    return frame_.find(plane);
  }
  [[nodiscard]] std::size_t across() const override { return frame_.a; }

  void begin(std::span<const Source> sources, std::span<const std::size_t> /*counts*/) override {
    sources_ = sources;
    next_ = 0;
    lookahead_.begin(*plane_, sources);
  }

  void paint(const Patch& patch, std::size_t count) override {
    lay_out(patch);
    for (const std::size_t end = next_ + count; next_ < end;) {
      const std::size_t first = next_++;
      const auto same = [&](std::size_t axis) {
        return sources_[next_].cell[axis] == sources_[first].cell[axis];
      };
      while (next_ < end && same(frame_.a) && same(frame_.b)) ++next_;
      MT_CHECK(next_ - first <= 4);
      lookahead_.reach(next_);
      paint_column(first, sources_.subspan(first, next_ - first));
    }
  }

  Picture picture(const Patch& patch, std::span<const Patch::Block> blocks) override {
    if (frame_.u[frame_.b] == 0) return canvas_;
    const Spans& spans = patch.spans;
    const std::int32_t above = blocks.front().rows.begin - 1;
    Range columns = blocks.front().columns;
    const auto take = [&](std::int32_t begin, std::int32_t end) {
      if (begin < end) columns = {std::min(columns.begin, begin), std::max(columns.end, end)};
    };
    for (const Patch::Block& block : blocks) take(block.columns.begin, block.columns.end);
    if (above >= 0) take(spans.begin[above], spans.end[above]);
    const std::int32_t rows = blocks.back().rows.end - above;
    const std::int32_t first = (columns.begin - canvas_.left) / kLanes * kLanes;
    const std::ptrdiff_t pitch = odd_lines(columns.end - canvas_.left - first);
    straight_.reserve(plane_->type, pitch * (rows + 7 + 3));
    Picture picture{.pitch = pitch, .left = canvas_.left + first, .top = spans.top + above};
    for (std::size_t channel = 0; channel < channel_count(plane_->type); ++channel) {
      picture.channels[channel] = straight_[channel] + (7 * pitch);
      for (std::int32_t i = picture.left; i < columns.end; i += kLanes)
        straighten_strip(channel, i, rows, picture);
    }
    return picture;
  }

 private:
  static constexpr std::int32_t kLanes = RingFrame::kLanes;

  // A pitch of an odd number of cache lines spreads rows over the sets of the CPU's cache.
  static std::ptrdiff_t odd_lines(std::int32_t words) {
    return std::ptrdiff_t{(words + kLanes - 1) / kLanes | 1} * kLanes;
  }

  // The canvas has a row for each line that the patch needs.
  void lay_out(const Patch& patch) {
    width_ = static_cast<std::int32_t>(patch.columns.size());
    frame_.widen(width_);
    const std::int32_t tilt = frame_.shifts[width_ - 1];
    const Range lines{patch.rows.begin - std::max(tilt, 0), patch.rows.end - std::min(tilt, 0)};
    const auto start_of = [&](std::size_t axis, std::int32_t line) {
      return plane_->origin[axis] + (patch.columns.begin * frame_.u[axis]) + (line * frame_.v[axis]);
    };
    const Region region = plane_->owned_region(patch.cells);
    const std::int64_t start = start_of(frame_.b, lines.begin);
    const Range used = lines_between(region.low[frame_.b] - start, region.high[frame_.b] - start,
                                     static_cast<std::int32_t>(lines.size()));
    lines_ = static_cast<std::int32_t>(used.size());
    canvas_ = {
        .pitch = odd_lines(width_ + kLanes), .left = patch.columns.begin, .top = lines.begin + used.begin};
    for (std::size_t axis = 0; axis < 3; ++axis) corner_[axis] = start_of(axis, canvas_.top);
    // The coder reads the row above the first.
    words_.reserve(plane_->type, canvas_.pitch * (lines_ + (2 * kMarginLines)));
    for (std::size_t channel = 0; channel < channel_count(plane_->type); ++channel)
      canvas_.channels[channel] = words_[channel] + (kMarginLines * canvas_.pitch);
  }

  // Those of `count` lines that may have a pixel from `low` up to `high` along b, from the first one's start.
  [[nodiscard]] Range lines_between(std::int64_t low, std::int64_t high, std::int32_t count) const {
    const auto down = static_cast<double>(frame_.v[frame_.b]);
    const double from = (static_cast<double>(low - frame_.b_offsets.end) + 0.5) / down;
    const double to = (static_cast<double>(high - frame_.b_offsets.begin) - 0.5) / down;
    return {static_cast<std::int32_t>(std::clamp<double>(std::ceil(std::min(from, to)), 0, count)),
            static_cast<std::int32_t>(std::clamp<double>(std::max(from, to) + 1, 0, count))};
  }

  void paint_column(std::size_t first, std::span<const Source> column) {
    const Plane& plane = *plane_;
    const std::array axes{frame_.a, frame_.b, frame_.c};
    Box cells{column.front().cell, {1, 1, 1}};
    cells.size[frame_.c] += column.back().cell[frame_.c] - cells.start[frame_.c];
    const Region region = plane.owned_region(cells);
    RingJob job{.frame = frame_,
                .strokes = strokes_,
                .seams = static_cast<std::int32_t>(cells.size[frame_.c] - 1),
                .is_signed = plane.type == VoxelType::int16,
                .automatic = plane.interp == Interp::automatic,
                .ring = ring_.data()};
    Fixed start{};
    for (std::size_t n = 0; n < 3; ++n) {
      const std::size_t axis = axes[n];
      const std::int64_t zero = cells.start[axis] * kCell;
      const std::int64_t limit =
          std::min(cells.size[axis] * kCell, ((plane.grid.dims[axis] - 1) * kOne) - zero);
      job.faces[n] = {static_cast<std::int32_t>(region.low[axis] - zero),
                      static_cast<std::int32_t>(region.high[axis] - zero), static_cast<std::int32_t>(limit)};
      start[n] = corner_[axis] - zero;
    }
    const Blend blend = blend_for(column);
    const bool rim =
        blend >= Blend::wide || plane.on_rim(column.front().cell) || plane.on_rim(column.back().cell);
    const Range rows = list_strokes(start, job.faces, rim);
    if (rows.empty()) return;
    if (variant & 0x800000)
      for (std::size_t at = 0; at < strokes_.count; ++at) __builtin_prefetch(canvas_.channels[0] + strokes_.places[at] + 31, 1, 3);
    const std::size_t at_once = blend >= Blend::float32 ? 2 : 1;
    for (std::size_t channel = 0; channel < channel_count(plane.type); ++channel) {
      std::byte* const ring = &ring_[channel % at_once * kRingBytes];
      fold_column(first, column, channel, ring);
      for (std::size_t set = 0; set < (frame_.steep ? 2 : 1); ++set)
        transpose_rows(ring + (set * kRingSetBytes), {rows.begin / 2, (rows.end + 1) / 2},
                       lookahead_.fetches);
      job.canvases[channel % at_once] = canvas_.channels[channel];
      if ((channel + 1) % at_once == 0) sample_ring(job, rim, blend, lookahead_.fetches);
    }
  }

  [[nodiscard]] Blend blend_for(std::span<const Source> column) const {
    if (plane_->interp == Interp::nearest) return Blend::nearest;
    if (plane_->type == VoxelType::float32) return Blend::float32;
    if (plane_->type == VoxelType::uint32) return Blend::uint32;
    const auto steep = [](const Source& source) { return Bricks(source.voxels, 0).steep(); };
    return std::ranges::any_of(column, steep) ? Blend::wide : Blend::linear;
  }

  void fold_column(std::size_t first, std::span<const Source> column, std::size_t channel, std::byte* ring) {
    const std::size_t c = frame_.c;
    for (std::size_t turn = 0; turn < column.size(); ++turn) {
      const std::size_t index = frame_.rise[c] > 0 ? turn : column.size() - 1 - turn;
      const auto& [voxels, cell] = column[index];
      Fixed centre{};
      for (std::size_t axis = 0; axis < 3; ++axis)
        centre[axis] = (cell[axis] * kCell) + (kCell / 2) - corner_[axis];
      const auto height = static_cast<std::int32_t>(std::lrint(Gauge{frame_.rise}.at(centre) / kOne));
      if (variant & 0x10000) { fold_by_width(frame_, voxels, channel, lookahead_.lists(first + index), frame_.turns[cell[c] - column.front().cell[c]], height, ring); continue; }
      if (variant & 0x40) Prefetches{voxels, lookahead_.lines(first + index)}.issue_all();
      fold(frame_, Bricks(voxels, channel), lookahead_.bricks(first + index),
           frame_.turns[cell[c] - column.front().cell[c]], height, ring, lookahead_.fetches);
    }
  }

  // `start` is that of the canvas's first line along a, b and c. Returns the rows that the strokes read.
  HWY_NOINLINE Range list_strokes(const Fixed& start, const std::array<Walls, 3>& faces, bool rim) {
    const Range lines = lines_between(faces[1].low - start[1], faces[1].high - start[1], lines_);
    const std::array downs{frame_.v[frame_.a], frame_.v[frame_.b], frame_.v[frame_.c]};
    const auto floats = [](double each) HWY_ATTR { return _mm512_set1_ps(static_cast<float>(each)); };
    // Along a and c, the columns where the first line enters and leaves, and how far they move with each
    // line.
    std::array<std::array<__m512, 3>, 2> edges;
    for (std::size_t n = 0; n < 3; n += 2) {
      constexpr double kSlackVoxels = 0.01;
      const double step = frame_.step[n == 0 ? frame_.a : frame_.c];
      const double scale = 1 / (std::abs(step) < 1e-7 ? 1e-7 : step);
      const double down = static_cast<double>(downs[n]) / kOne;
      // A pixel lies up to one row above its straight line.
      const double lag = frame_.u[frame_.b] == 0 ? 0 : down;
      const std::int64_t first = start[n] + (lines.begin * downs[n]);
      const double low =
          (static_cast<double>(faces[n].low - first) / kOne) + std::min(lag, 0.0) - kSlackVoxels;
      const double high =
          (static_cast<double>(faces[n].high - first) / kOne) + std::max(lag, 0.0) + kSlackVoxels;
      edges[n / 2] = {floats((scale > 0 ? low : high) * scale), floats((scale > 0 ? high : low) * scale),
                      floats(-down * scale)};
    }
    const std::int32_t last_row = (faces[1].high - 1) >> kFractionBits;
    std::uint32_t* const packed = packed_.reserve(lines.size() * 2 * ((width_ / kLanes) + 1));
    std::size_t count = 0;
    Vector least = ints(kExtentSide);
    Vector most = ints(0);
    for (std::int32_t line = lines.begin; line < lines.end; line += kIntLanes) {
      const Vector numbers = hn::Iota(kI32, line).raw;
      const __m512 later = _mm512_cvtepi32_ps(_mm512_sub_epi32(numbers, ints(lines.begin)));
      __m512 from = floats(0);
      __m512 to = floats(width_ - 1);
      for (const auto& [enter, leave, drift] : edges) {
        from = _mm512_max_ps(from, _mm512_fmadd_ps(later, drift, enter));
        to = _mm512_min_ps(to, _mm512_fmadd_ps(later, drift, leave));
      }
      from = _mm512_roundscale_ps(from, _MM_FROUND_TO_POS_INF);
      const Vector b = _mm512_add_epi32(ints(start[1]), _mm512_mullo_epi32(numbers, ints(downs[1])));
      const auto row_at = [&](std::int32_t offset) HWY_ATTR {
        const Vector row = _mm512_srai_epi32(_mm512_add_epi32(b, ints(offset)), kFractionBits);
        return _mm512_min_epi32(_mm512_max_epi32(row, ints(0)), ints(last_row));
      };
      const Vector near = row_at(frame_.b_offsets.begin);
      const Vector far = row_at(frame_.b_offsets.end - 1);
      const __mmask16 twice = _mm512_cmpgt_epi32_mask(far, _mm512_add_epi32(near, ints(1)));
      __mmask16 left = _mm512_mask_cmple_ps_mask(_mm512_cmplt_epi32_mask(numbers, ints(lines.end)), from, to);
      least = _mm512_mask_min_epi32(least, left, least, near);
      most = _mm512_mask_max_epi32(most, left, most, far);
      const auto add = [&](__mmask16 some, Vector strokes) HWY_ATTR {
        store(_mm512_mask_compress_epi32(strokes, some, strokes), packed + count);
        count += std::popcount(some);
      };
      do {
        const Vector strokes = _mm512_cvttps_epi32(from) | _mm512_slli_epi32(near, kRowShift) |
                               _mm512_slli_epi32(numbers, kLineShift);
        add(left, strokes);
        if (std::abs(downs[1]) > kOne) add(left & twice, _mm512_add_epi32(strokes, ints(2 << kRowShift)));
        from += floats(kLanes);
        left = _mm512_mask_cmple_ps_mask(left, from, to);
      } while (left != 0);
    }
    if (count == 0) return {};
    packed[count] = 0;  // The sampler looks one ahead.
    unpack_strokes(count, start, downs, rim);
    return {_mm512_reduce_min_epi32(least),
            std::min<std::int32_t>(_mm512_reduce_max_epi32(most) + 2, kExtentSide)};
  }

  HWY_INLINE void unpack_strokes(std::size_t count, const Fixed& start, const Fixed& downs, bool rim) {
    strokes_.count = count;
    const std::array starts{strokes_.starts[0].reserve(count), strokes_.starts[1].reserve(count),
                            strokes_.starts[2].reserve(count)};
    std::uint32_t* const columns = strokes_.columns.reserve(count);
    std::uint32_t* const rows = strokes_.rows.reserve(count);
    std::uint32_t* const bounds = strokes_.bounds.reserve(count);
    std::uint32_t* const places = strokes_.places.reserve(count);
    const Vector b_raise = ints(rim ? 0 : RingFrame::kRaise);
    const Vector c_raise = ints(rim || frame_.steep ? 0 : RingFrame::kRaise);
    for (std::size_t at = 0; at <= count; at += kIntLanes) {
      const Vector strokes = load(&packed_[at]);
      const Vector column = strokes & ints((1 << kRowShift) - 1);
      const Vector row = _mm512_srli_epi32(strokes, kRowShift) & ints(kExtentSide - 1);
      const Vector line = _mm512_srli_epi32(strokes, kLineShift);
      const auto along = [&](std::size_t n) HWY_ATTR {
        return _mm512_add_epi32(ints(start[n]), _mm512_mullo_epi32(line, ints(downs[n])));
      };
      store(along(0), starts[0] + at);
      store(_mm512_sllv_epi32(_mm512_sub_epi32(along(1), _mm512_slli_epi32(row, kFractionBits)), b_raise),
            starts[1] + at);
      store(_mm512_sllv_epi32(along(2), c_raise), starts[2] + at);
      store(column, columns + at);
      store(_mm512_slli_epi32(row, std::countr_zero(kRingRowBytes)), rows + at);
      store(_mm512_mask_blend_epi32(_mm512_cmpeq_epi32_mask(row, ints(kExtentStep - 1)), ints(0x80008000),
                                    ints(0x40004000)),
            bounds + at);
      store(_mm512_add_epi32(column, _mm512_mullo_epi32(line, ints(canvas_.pitch))), places + at);
    }
  }

  // Makes 32 columns of the picture.
  void straighten_strip(std::size_t channel, std::int32_t i, std::int32_t rows,
                        const Picture& picture) const {
    static constexpr std::array kByLoads{straighten<1>, straighten<2>, straighten<3>, straighten<4>,
                                         straighten<5>, straighten<6>, straighten<7>, straighten<8>};
    const std::int16_t* const shifts = &frame_.shifts[i - canvas_.left];
    const auto [least, most] = std::minmax(shifts[0], shifts[kLanes - 1]);
    // Rows whose lines are all off the canvas have no pixel here.
    const Range wanted{std::max(picture.top, canvas_.top + least),
                       std::min(picture.top + rows, canvas_.top + lines_ + most)};
    if (wanted.empty()) return;
    if (variant & 0x400000)
      for (std::int32_t r = wanted.begin - most; r < wanted.end - least; ++r) __builtin_prefetch(canvas_.at(channel, i + kLanes, r), 0, 3);
    kByLoads[(most - least) / 8](canvas_.at(channel, i, wanted.begin - most), canvas_.pitch,
                                 _mm512_sub_epi16(words(most), load(shifts)), wanted.end - wanted.begin,
                                 picture.at(channel, i, wanted.begin), picture.pitch);
  }

  // A packed stroke has its column, its first row and its line.
  static constexpr int kRowShift = 11;
  static constexpr int kLineShift = 16;
  // How far `straighten` may read outside the canvas.
  static constexpr std::int32_t kMarginLines = (2 * kLanes) + 16;

  alignas(64) std::array<std::byte, 2 * kRingBytes> ring_{};
  RingFrame frame_;
  Lookahead lookahead_;
  const Plane* plane_ = nullptr;
  std::span<const Source> sources_;
  std::size_t next_ = 0;

  Picture canvas_;  // Of the patch's lines.
  Fixed corner_{};  // Where its first line starts.
  std::int32_t width_ = 0;
  std::int32_t lines_ = 0;
  Channels words_;
  Channels straight_;
  Scratch<std::uint32_t> packed_;
  Strokes strokes_;
};

Painter* own_ring_painter() {
  thread_local const auto painter = std::make_unique<RingPainter>();
  return painter.get();
}

#else

Painter* own_ring_painter() { return nullptr; }

#endif

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(own_ring_painter);

Painter* ring_painter() { return HWY_DYNAMIC_DISPATCH(own_ring_painter)(); }

}  // namespace microtome::geometry
#endif
