#include "geometry/ribbon.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "geometry/lattice.h"
#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/ribbon.cpp"
#include <hwy/foreach_target.h>

#include "geometry/bands-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// A region's faces, moved half a unit so that no sample lies on one. solve_rows in spans.cpp says why the
// columns at which lines cross them are then exact.
struct Faces {
  HWY_INLINE Faces(const Region& region, std::int32_t columns) : width(columns) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      low[axis] = static_cast<double>(region.low[axis]) - 0.5;
      high[axis] = static_cast<double>(region.high[axis]) - 0.5;
    }
  }

  // The first column of each line that is within the margin of the region, and the one after the last.
  HWY_INLINE std::array<Ints, 2> clip(const Band& band, std::size_t at, const Band::Lanes* margin) const {
    Doubles from = all(-1);
    Doubles to = all(width - 1);
    HWY_UNROLL(3)
    for (std::size_t axis = 0; axis < 3; ++axis) {
      Doubles a = low[axis] - lanes(band.start, axis, at);
      Doubles b = high[axis] - lanes(band.start, axis, at);
      if (margin != nullptr) {
        a -= lanes(*margin, axis, at);
        b += lanes(*margin, axis, at);
      }
      a *= lanes(band.columns_per_unit, axis, at);
      b *= lanes(band.columns_per_unit, axis, at);
      from = most(from, least(a, b));
      to = least(to, most(a, b));
    }
    from = least(from, all(width - 1));
    return {whole(from + 1), whole(most(from, to) + 1)};
  }

  Vec3 low{};
  Vec3 high{};
  double width;
};

// A bit for each of a bundle's bands that may have a sample in the region.
std::uint32_t bands_near(const Bundle& bundle, const Region& region, std::int32_t width) {
  const Faces faces(region, width);
  std::array<std::int32_t, kBandRows> counts;
  for (std::size_t at = 0; at < kBandRows; at += kLines) {
    const auto [begin, end] = faces.clip(bundle.lines, at, &bundle.margin);
    store(end - begin, &counts[at]);
  }
  std::uint32_t bits = 0;
  for (std::size_t at = 0; at < kBandRows; at += kIntLanes) {
    std::array<std::uint8_t, 8> mask{};
    hn::StoreMaskBits(kI32, hn::LoadU(kI32, &counts[at]) > hn::Zero(kI32), mask.data());
    bits |= (mask[0] | (std::uint32_t{mask[1]} << 8)) << at;
  }
  return bits;
}

void clip_bands(std::span<const Band> bands, const Region& region, std::int32_t width, Spans& spans) {
  const Faces faces(region, width);
  std::int32_t* begins = spans.begin.data();
  std::int32_t* ends = spans.end.data();
  Ints pixels{};
  for (const Band& band : bands) {
    for (std::size_t at = 0; at < kBandRows; at += kLines, begins += kLines, ends += kLines) {
      const auto [begin, end] = faces.clip(band, at, nullptr);
      store(begin, begins);
      store(end, ends);
      pixels += end - begin;
    }
  }
  spans.pixels = 0;
  for (std::size_t line = 0; line < kLines; ++line) spans.pixels += pixels[line];
}

// All of a band's rows step from cell to cell together.
void walk_band(const Band& band, const Plane& frame, Walk& walk) {
  const Faces faces(frame.scan_region(), frame.width);
  const Grid grid = frame.grid;
  const Vec3 strides{1, 1.0 * grid.counts[0], 1.0 * grid.counts[0] * grid.counts[1]};
  auto& [extents, listed, work] = walk;
  std::array<Doubles, kBandRows / kLines> columns;
  std::array<Doubles, kBandRows / kLines> ends;
  for (std::size_t at = 0; at < kBandRows; at += kLines) {
    const auto [begin, end] = faces.clip(band, at, nullptr);
    columns[at / kLines] = real(begin);
    ends[at / kLines] = real(end);
  }
  for (bool going = true; going; work += 2 * kBandRows) {
    std::array<std::uint32_t, kBandRows> found;
    for (std::size_t at = 0; at < kBandRows; at += kLines) {
      Doubles& column = columns[at / kLines];
      const auto inside = column < ends[at / kLines];
      Doubles index{};
      Doubles next = all(faces.width - 1);
      HWY_UNROLL(3)
      for (std::size_t axis = 0; axis < 3; ++axis) {
        const Doubles start = lanes(band.start, axis, at);
        const Doubles per_unit = lanes(band.columns_per_unit, axis, at);
        const Doubles p = inside ? start + (column * lanes(band.step, axis, at)) : all(0);
        const Doubles cell = real(whole((p + (kCell + 0.5)) * (1.0 / kCell))) - 1;
        index += least(most(cell, all(0)), all(grid.counts[axis] - 1)) * strides[axis];
        const Doubles face = (cell * kCell) + (per_unit > 0 ? all(kCell - 0.5) : all(-0.5));
        next = least(next, (face - start) * per_unit);
      }
      store(whole(inside ? index : all(grid.size())), &found[at]);
      column = real(whole((inside ? next : all(faces.width)) + 1));
    }
    going = false;
    for (std::size_t line = 0; line < kBandRows; ++line) {
      going |= found[line] != grid.size();
      if (HWY_LIKELY(listed[found[line]])) continue;
      listed[found[line]] = true;
      extents.push_back(grid.first + found[line]);
    }
  }
}

// Widens the reading to take in the gauge at both ends of each run, measured from `origin`.
void sweep_runs(std::span<const Band> bands, const Spans& spans, const Gauge& gauge, double origin,
                Gauge::Reading& reading) {
  Doubles low = all(reading.low);
  Doubles high = all(reading.high);
  Doubles iota;
  for (std::size_t line = 0; line < kLines; ++line) iota[line] = static_cast<double>(line);
  for (std::int32_t r = -(spans.top % std::int32_t{kLines}); r < spans.rows; r += kLines) {
    const Band& band = bands[(spans.top + r) / kBandRows];
    const std::size_t at = (spans.top + r) % kBandRows;
    Doubles start = all(-origin);
    Doubles step{};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      start += lanes(band.start, axis, at) * gauge.slope[axis];
      step += lanes(band.step, axis, at) * gauge.slope[axis];
    }
    const Doubles first = real(load<Ints>(spans.begin.data() + r));
    const Doubles last = real(load<Ints>(spans.end.data() + r)) - 1;
    const auto counts = (first <= last) & (iota + r >= 0) & (iota + r < spans.rows);
    low = counts ? least(low, start + least(first * step, last * step)) : low;
    high = counts ? most(high, start + most(first * step, last * step)) : high;
  }
  reading = {-greatest(-low), greatest(high)};
}

// Coordinates within an extent are below 2^29, so arithmetic modulo 2^32 gives them exactly.
void list_points(std::span<const Band> bands, const Dims& cell, const Spans& spans, Order order,
                 std::array<std::uint32_t*, 3> out) {
  const U32 iota = hn::Iota(kU32, 0);
  for (std::int32_t r = 0; r < spans.rows; ++r) {
    const Band& band = bands[(spans.top + r) / kBandRows];
    const std::size_t line = (spans.top + r) % kBandRows;
    const bool backwards = order == Order::snake && r % 2 == 1;
    const std::uint32_t first = backwards ? spans.end[r] - 1 : spans.begin[r];
    const std::size_t count = spans.end[r] - spans.begin[r];
    HWY_UNROLL(3)
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const auto step = static_cast<std::uint32_t>(static_cast<std::int64_t>(band.step[axis][line]));
      const auto start = static_cast<std::int64_t>(band.start[axis][line]) - (cell[axis] * kCell);
      const U32 stride = hn::Set(kU32, backwards ? -step : step);
      U32 points = hn::Set(kU32, static_cast<std::uint32_t>(start) + (first * step)) + (iota * stride);
      std::size_t done = 0;
      do {  // Most rows take one turn, so the branch is predicted.
        for (std::size_t lane = 0; lane < 32; lane += kIntLanes) {
          hn::StoreU(points, kU32, out[axis] + done + lane);
          points += hn::ShiftLeft<std::countr_zero(kIntLanes)>(stride);
        }
        done += 32;
      } while (done < count);
      out[axis] += count;
    }
  }
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(bands_near);
HWY_EXPORT(clip_bands);
HWY_EXPORT(walk_band);
HWY_EXPORT(sweep_runs);
HWY_EXPORT(list_points);

Vec3 lane(const Band::Lanes& lanes, std::size_t line) {
  return {lanes[0][line], lanes[1][line], lanes[2][line]};
}

// Leaves out the empty rows at both ends. Some row is not empty.
void trim(Spans& spans) {
  while (spans.begin[spans.rows - 1] == spans.end[spans.rows - 1]) --spans.rows;
  std::int32_t empty = 0;
  while (spans.begin[empty] == spans.end[empty]) ++empty;
  spans.top += empty;
  spans.rows -= empty;
  for (std::int32_t* columns : {spans.begin.data(), spans.end.data()})
    std::memmove(columns, columns + empty, spans.rows * sizeof(std::int32_t));
}

}  // namespace

Row Ribbon::row(std::int32_t j) const {
  Row row{lane(bands_[j / kBandRows].start, j % kBandRows), lane(bands_[j / kBandRows].step, j % kBandRows)};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto scale = static_cast<double>(kOne >> frame_.halvings[axis]);
    row.origin[axis] = (row.origin[axis] - ((scale - kOne) / 2)) / scale;
    row.u[axis] /= scale;
  }
  return row;
}

void Ribbon::walk(std::int32_t band, Walk& walk) const {
  walk.listed.resize(frame_.grid.size() + 1);
  walk.listed.back() = true;
  HWY_DYNAMIC_DISPATCH(walk_band)(bands_[band], frame_, walk);
}

std::size_t Ribbon::scattered_bands() const {
  std::size_t count = 0;
  for (const Bundle& bundle : bundles_) {
    const auto& [x, y, z] = bundle.margin;
    for (std::size_t line = 0; line < kBandRows; ++line)
      count += std::max({x[line], y[line], z[line]}) > kCell ? 1 : 0;
  }
  return count;
}

void Ribbon::find(const Region& region, Range bands, Spans& spans) const {
  constexpr auto kRows = static_cast<std::int32_t>(kBandRows);
  const auto some = std::span(bands_).subspan(bands.begin, bands.end - bands.begin);
  spans.top = bands.begin * kRows;
  spans.rows = std::min(bands.end * kRows, frame_.height) - spans.top;
  spans.begin.reserve(some.size() * kBandRows);
  spans.end.reserve(some.size() * kBandRows);
  HWY_DYNAMIC_DISPATCH(clip_bands)(some, region, frame_.width, spans);
}

// Neighbouring bands that come near the region make one piece.
void Ribbon::find(const Region& region, Pieces& pieces) const {
  pieces.count_ = pieces.pixels_ = 0;
  pieces.work_ = kVisitWork + bundles_.size();
  const auto add = [&](Range bands) {
    if (bands.empty()) return;
    if (pieces.count_ == pieces.spans_.size()) pieces.spans_.emplace_back();
    Spans& spans = pieces.spans_[pieces.count_];
    find(region, bands, spans);
    pieces.work_ += bands.size() * kBandWork;
    if (spans.pixels == 0) return;
    trim(spans);
    pieces.pixels_ += spans.pixels;
    ++pieces.count_;
  };
  Range run;
  for (std::size_t bundle = 0; bundle < bundles_.size(); ++bundle) {
    if (!bundles_[bundle].may_meet(region)) continue;
    pieces.work_ += kVisitWork;
    for (std::uint32_t bits = HWY_DYNAMIC_DISPATCH(bands_near)(bundles_[bundle], region, frame_.width);
         bits != 0; bits &= bits - 1) {
      const auto band = static_cast<std::int32_t>((bundle * kBandRows) + std::countr_zero(bits));
      if (band != run.end) add(std::exchange(run, {band, band}));
      ++run.end;
    }
  }
  add(run);
}

// Any direction gives a sheet that holds the samples. The normal of the largest piece gives a thin one.
BrickDepths Ribbon::depths(const Dims& cell, std::span<const Spans> pieces) const {
  const Spans& main = *std::ranges::max_element(pieces, {}, &Spans::pixels);
  const double column = (main.begin[0] + main.end[main.rows - 1]) / 2.0;
  const auto of_row = [&](Band::Lanes Band::* field, std::int32_t j) {
    j = std::clamp(j, 0, frame_.height - 1);
    return lane(bands_[j / kBandRows].*field, j % kBandRows);
  };
  const auto point = [&](std::int32_t j) {
    return of_row(&Band::start, j) + of_row(&Band::step, j) * column;
  };
  const Vec3 normal = cross(of_row(&Band::step, main.top + (main.rows / 2)),
                            point(main.top + main.rows) - point(main.top - 1));
  const double size = std::sqrt(dot(normal, normal));
  const Gauge gauge{size > 0 ? normal * (1 / size) : Vec3{0, 0, 1}};
  const Fixed corner{cell[0] * kCell, cell[1] * kCell, cell[2] * kCell};
  Gauge::Reading sweep{INFINITY, -INFINITY};
  for (const Spans& spans : pieces)
    HWY_DYNAMIC_DISPATCH(sweep_runs)(bands_, spans, gauge, gauge.at(corner), sweep);
  return {corner, gauge, sweep, frame_.interp};
}

void Ribbon::list(const Dims& cell, std::span<const Spans> pieces, Order order, Points& points) const {
  points.count = 0;
  for (const Spans& spans : pieces) points.count += spans.pixels;
  std::array<std::uint32_t*, 3> out{};
  for (std::size_t axis = 0; axis < 3; ++axis) out[axis] = points.axes[axis].reserve(points.count);
  for (const Spans& spans : pieces) {
    HWY_DYNAMIC_DISPATCH(list_points)(bands_, cell, spans, order, out);
    for (std::uint32_t*& axis : out) axis += spans.pixels;
  }
}

}  // namespace microtome::geometry
#endif
