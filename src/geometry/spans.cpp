#include "geometry/spans.h"

#include <algorithm>
#include <cstring>

#include "geometry/footprint.h"
#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/spans.cpp"
#include <hwy/foreach_target.h>

#include "geometry/bands-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// On each axis a row enters and leaves the region at a column that is linear in the row. The faces are moved
// half a unit, so no sample lies on one, and rounding errors stay far below that unless the plane is vast.
// So neither column is whole, and it is rounded up by adding one and dropping the fraction.
void solve_rows(const Plane& plane, const Region& region, const Fixed& top_left, Spans& spans) {
  std::array<Doubles, 3> enter;
  std::array<Doubles, 3> leave;
  std::array<Doubles, 3> drift;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double scale = plane.columns_per_unit[axis];
    const double a = ((static_cast<double>(region.low[axis] - top_left[axis]) - 0.5) * scale) + 1;
    const double b = ((static_cast<double>(region.high[axis] - top_left[axis]) - 0.5) * scale) + 1;
    enter[axis] = all(std::min(a, b));
    leave[axis] = all(std::max(a, b));
    drift[axis] = all(static_cast<double>(-plane.v[axis]) * scale);
  }
  static constexpr std::array<double, 8> kFirstRows{0, 1, 2, 3, 4, 5, 6, 7};
  const Doubles width = all(plane.width);
  const Doubles rows = all(spans.rows);
  auto row = load<Doubles>(kFirstRows.data());
  Ints pixels{};
  std::int32_t* const begins = spans.begin.data();
  std::int32_t* const ends = spans.end.data();
  for (std::size_t r = 0, count = spans.rows; r < count; r += kLines, row += all(kLines)) {
    Doubles from{};
    Doubles to = row < rows ? width : Doubles{};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      from = most(from, (row * drift[axis]) + enter[axis]);
      to = least(to, (row * drift[axis]) + leave[axis]);
    }
    from = least(from, width);
    const Ints begin = whole(from);
    const Ints end = whole(most(from, to));
    store(begin, begins + r);
    store(end, ends + r);
    pixels += end - begin;
  }
  for (std::size_t lane = 0; lane < kLines; ++lane) spans.pixels += pixels[lane];
}

void widen_rows(const Spans& layer, Spans& outline) {
  std::int32_t* const begins = &outline.begin[layer.top - outline.top];
  std::int32_t* const ends = &outline.end[layer.top - outline.top];
  for (std::int32_t r = 0, rows = layer.rows; r < rows; r += kIntLanes) {
    const I32 begin = hn::LoadU(kI32, &layer.begin[r]);
    const I32 end = hn::LoadU(kI32, &layer.end[r]);
    const auto any = hn::And(begin < end, hn::Iota(kI32, r) < hn::Set(kI32, rows));
    const I32 old_begin = hn::LoadU(kI32, begins + r);
    hn::StoreU(hn::IfThenElse(any, hn::Min(old_begin, begin), old_begin), kI32, begins + r);
    hn::StoreU(hn::Max(hn::LoadU(kI32, ends + r), hn::IfThenElseZero(any, end)), kI32, ends + r);
  }
}

void move_rows(Spans& spans, std::int32_t right) {
  for (std::int32_t r = 0, rows = spans.rows; r < rows; r += kIntLanes) {
    const I32 begin = hn::Load(kI32, &spans.begin[r]);
    const I32 end = hn::Load(kI32, &spans.end[r]);
    hn::Store(hn::IfThenElseZero(begin < end, begin + hn::Set(kI32, right)), kI32, &spans.begin[r]);
    hn::Store(hn::IfThenElseZero(begin < end, end + hn::Set(kI32, right)), kI32, &spans.end[r]);
  }
}

// Lists a row of `count` pixels that begins with `first`, and may write 32 more.
HWY_INLINE std::uint32_t* list_row(std::uint32_t first, std::uint32_t count, U32 steps, U32 stride,
                                   std::uint32_t* out) {
  U32 pixels = hn::Set(kU32, first) + steps;
  std::size_t done = 0;
  do {  // Most rows take one turn, so the branch is predicted.
    for (std::size_t lane = 0; lane < 32; lane += kIntLanes, pixels += stride)
      hn::StoreU(pixels, kU32, out + done + lane);
    done += 32;
  } while (done < count);
  return out + count;
}

void list_pixels(const Spans& spans, Order order, std::uint32_t* out) {
  constexpr std::size_t kChunk = 64;
  static_assert(kChunk <= Scratch<std::int32_t>::kMargin);
  const bool snake = order == Order::snake;
  const U32 iota = hn::Iota(kU32, 0);
  const U32 stride = hn::Set(kU32, kIntLanes);
  const U32 odd_steps = snake ? hn::Zero(kU32) - iota : iota;
  const U32 odd_stride = snake ? hn::Zero(kU32) - stride : stride;
  alignas(64) std::array<std::uint32_t, kChunk> firsts;
  alignas(64) std::array<std::uint32_t, kChunk> counts;
  std::uint32_t* const start = out;
  for (std::size_t done = 0, rows = spans.rows; done < rows; done += kChunk) {
    HWY_UNROLL(4)
    for (std::size_t r = 0; r < kChunk; r += kIntLanes) {
      const U32 begin = hn::BitCast(kU32, hn::LoadU(kI32, &spans.begin[done + r]));
      const U32 end = hn::BitCast(kU32, hn::LoadU(kI32, &spans.end[done + r]));
      const U32 row = iota + hn::Set(kU32, done + r);
      const U32 column = snake ? hn::OddEven(end - hn::Set(kU32, 1), begin) : begin;
      hn::Store(column + hn::ShiftLeft<16>(row + hn::Set(kU32, spans.top)), kU32, &firsts[r]);
      hn::Store(hn::IfThenElseZero(row < hn::Set(kU32, rows), end - begin), kU32, &counts[r]);
    }
    for (std::size_t r = 0, count = std::min(kChunk, rows - done); r < count; r += 2) {
      out = list_row(firsts[r], counts[r], iota, stride, out);
      out = list_row(firsts[r + 1], counts[r + 1], odd_steps, odd_stride, out);
    }
  }
  if (out == start) return;
  const U32 last = hn::Set(kU32, out[-1]);
  hn::StoreU(last, kU32, out);
  hn::StoreU(last, kU32, out + kIntLanes);
}

// `values` may be read a vector beyond either end.
template <bool kBackwards>
HWY_INLINE void paste_row(const std::uint8_t* values, std::size_t bytes, std::byte* out,
                          [[maybe_unused]] const std::byte* limit) {
  const auto piece = [&](auto d, std::size_t done) HWY_ATTR {
    const hn::Repartition<std::uint16_t, decltype(d)> words;
    if constexpr (!kBackwards) return hn::LoadU(d, values + done);
    return hn::BitCast(
        d, hn::Reverse(words, hn::BitCast(words, hn::LoadU(d, values + bytes - done - hn::Lanes(d)))));
  };
#if HWY_TARGET <= HWY_AVX3
  std::size_t done = 0;
  for (; HWY_UNLIKELY(bytes - done > kVectorBytes); done += kVectorBytes)
    hn::StoreU(piece(kU8, done), kU8, as_u8(out + done));
  hn::BlendedStore(piece(kU8, done), hn::FirstN(kU8, bytes - done), kU8, as_u8(out + done));
#else
  // With no masked stores, whole blocks overlap instead. Reading the image to blend into it is far slower.
  const hn::Full128<std::uint8_t> d;
  const auto copy = [&](std::size_t done) HWY_ATTR { hn::StoreU(piece(d, done), d, as_u8(out + done)); };
  if (HWY_LIKELY(bytes >= sizeof(Block))) {
    const std::size_t last = bytes - sizeof(Block);
    copy(0);
    copy(std::min(sizeof(Block), last));
    copy(std::min(2 * sizeof(Block), last));
    for (std::size_t done = 3 * sizeof(Block); HWY_UNLIKELY(done < last); done += sizeof(Block)) copy(done);
    copy(last);
  } else if (HWY_LIKELY(limit - out >= static_cast<std::ptrdiff_t>(sizeof(Block)))) {
    hn::StoreU(hn::IfThenElse(hn::FirstN(d, bytes), piece(d, 0), hn::LoadU(d, as_u8(out))), d, as_u8(out));
  } else {
    const auto block = piece(d, 0);
    std::memcpy(out, &block, bytes);
  }
#endif
}

template <Order kOrder>
void paste_rows_in(const Image& image, const Spans& spans, const std::uint8_t* values) {
  const std::byte* const limit = image.bytes.data() + image.bytes.size();
  const std::size_t pixel_bytes = kOrder == Order::snake ? 2 : image.pixel_bytes;
  const std::size_t row_bytes = image.row_bytes;
  const std::int32_t* const begins = spans.begin.data();
  const std::int32_t* const ends = spans.end.data();
  std::byte* row = image.at(0, spans.top);
  const auto paste = [&]<bool kBackwards>(std::size_t r) HWY_ATTR {
    const std::size_t bytes = static_cast<std::uint32_t>(ends[r] - begins[r]) * pixel_bytes;
    paste_row<kBackwards>(values, bytes, row + (begins[r] * pixel_bytes), limit);
    values += bytes;
    row += row_bytes;
  };
  const std::size_t rows = spans.rows;
  for (std::size_t r = 0; r < rows; r += 2) {
    paste.template operator()<false>(r);
    if (r + 1 < rows) paste.template operator()<kOrder == Order::snake>(r + 1);
  }
}

void overlay_rows(const Spans& spans, const std::uint16_t* values, std::uint16_t* words, std::ptrdiff_t pitch, int how) {
  const std::int32_t* const begins = spans.begin.data();
  const std::int32_t* const ends = spans.end.data();
  std::uint16_t* row = words + (spans.top * pitch);
  constexpr std::ptrdiff_t kVectors = 32 / kWordLanes;
  if (how == 0x20) {
  for (std::size_t r = 0, rows = spans.rows; r < rows; ++r, row += pitch) {
    std::uint16_t* const out = row + begins[r];
    const std::ptrdiff_t count = ends[r] - begins[r];
    std::array<U16, kVectors> after;
    for (std::ptrdiff_t n = 0; n < kVectors; ++n) after[n] = hn::LoadU(kU16, out + count + (n * kWordLanes));
    std::ptrdiff_t done = 0;
    do {
      for (std::ptrdiff_t n = 0; n < kVectors; ++n, done += kWordLanes) hn::StoreU(hn::LoadU(kU16, values + done), kU16, out + done);
    } while (done < count);
    for (std::ptrdiff_t n = 0; n < kVectors; ++n) hn::StoreU(after[n], kU16, out + count + (n * kWordLanes));
    values += count;
  }
  } else if (how == 0x40) {
  for (std::size_t r = 0, rows = spans.rows; r < rows; ++r, row += pitch) {
    std::uint16_t* const out = row + begins[r];
    const std::ptrdiff_t count = ends[r] - begins[r];
    const U16 after = hn::LoadU(kU16, out + count);
    const std::ptrdiff_t last = std::max<std::ptrdiff_t>(count - kWordLanes, 0);
    const auto copy = [&](std::ptrdiff_t at) HWY_ATTR { hn::StoreU(hn::LoadU(kU16, values + at), kU16, out + at); };
    copy(0);
    copy(std::min<std::ptrdiff_t>(kWordLanes, last));
    for (std::ptrdiff_t done = 2 * kWordLanes; HWY_UNLIKELY(done < last); done += kWordLanes) copy(done);
    copy(last);
    hn::StoreU(after, kU16, out + count);
    values += count;
  }
  } else {  // A bound, with wrong pixels.
  for (std::size_t r = 0, rows = spans.rows; r < rows; ++r, row += pitch) {
    std::uint16_t* const out = row + begins[r];
    for (std::ptrdiff_t n = 0; n < kVectors; ++n) hn::StoreU(hn::LoadU(kU16, values + n * kWordLanes), kU16, out + n * kWordLanes);
    values += ends[r] - begins[r];
  }
  }
}

void paste_rows(const Image& image, const Spans& spans, Order order, const std::uint8_t* values) {
  (order == Order::snake ? paste_rows_in<Order::snake> : paste_rows_in<Order::raster>)(image, spans, values);
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(solve_rows);
HWY_EXPORT(widen_rows);
HWY_EXPORT(move_rows);
HWY_EXPORT(list_pixels);
HWY_EXPORT(paste_rows);
HWY_EXPORT(overlay_rows);

// The first n at which start + n * step reaches `face`, for a positive step.
std::int64_t first_reaching(std::int64_t face, std::int64_t start, std::int64_t step) {
  return face <= start ? 0 : (face - start + step - 1) / step;
}

// Exactly the n below `count` for which corner + line * across + n * along lies in the region.
Range crossing(const Region& region, const Fixed& corner, std::int64_t line, const Fixed& across,
               const Fixed& along, std::int32_t count) {
  std::int64_t from = 0;
  std::int64_t to = count;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::int64_t p = corner[axis] + (line * across[axis]);
    const std::int64_t step = along[axis];
    if (step > 0) {
      from = std::max(from, first_reaching(region.low[axis], p, step));
      to = std::min(to, first_reaching(region.high[axis], p, step));
    } else if (step < 0) {
      from = std::max(from, first_reaching(1 - region.high[axis], -p, -step));
      to = std::min(to, first_reaching(1 - region.low[axis], -p, -step));
    } else if (p < region.low[axis] || p >= region.high[axis]) {
      to = 0;
    }
  }
  return {static_cast<std::int32_t>(std::min(from, to)), static_cast<std::int32_t>(to)};
}

// The same as solve_rows, in integers: slow, but exact for any plane.
void divide_rows(const Plane& plane, const Region& region, const Fixed& top_left, Spans& spans) {
  for (std::int32_t r = 0; r < spans.rows; ++r) {
    const Range columns = crossing(region, top_left, r, plane.v, plane.u, plane.width);
    spans.begin[r] = columns.begin;
    spans.end[r] = columns.end;
    spans.pixels += columns.size();
  }
}

}  // namespace

Work find_rows(const Plane& plane, const Region& region, std::int32_t k, std::vector<Range>& rows) {
  rows.clear();
  const Range columns = plane.columns_in(region, k);
  const Range window = columns.empty() ? Range{} : plane.rows_in(region, k);
  if (window.size() * row_work(plane) <= columns.size() * kDivisionWork) {
    if (!window.empty()) rows.push_back(window);
    return kVisitWork;
  }
  const Fixed corner = plane.origin_of(k);
  for (std::int32_t i = columns.begin; i < columns.end; ++i) {
    if (const Range run = crossing(region, corner, i, plane.u, plane.v, plane.height); !run.empty())
      rows.push_back(run);
  }
  std::ranges::sort(rows, {}, &Range::begin);
  std::size_t count = 0;
  for (const Range run : rows) {
    if (count == 0 || run.begin > rows[count - 1].end) rows[count++] = run;
    rows[count - 1].end = std::max(rows[count - 1].end, run.end);
  }
  rows.resize(count);
  return kVisitWork + (columns.size() * kDivisionWork);
}

void Spans::find(const Plane& plane, const Region& region, std::int32_t k, Range window) {
  top = window.begin;
  rows = std::max(0, window.end - window.begin);
  pixels = 0;
  if (rows == 0) return;
  begin.reserve(rows);
  end.reserve(rows);
  Fixed top_left = plane.origin_of(k);
  for (std::size_t axis = 0; axis < 3; ++axis) top_left[axis] += top * plane.v[axis];
  if (!plane.vast) return HWY_DYNAMIC_DISPATCH(solve_rows)(plane, region, top_left, *this);
  divide_rows(plane, region, top_left, *this);
}

void Spans::cover(std::span<const Spans> layers, Range window) {
  top = window.begin;
  rows = window.end - window.begin;
  std::fill_n(begin.reserve(rows), rows, kMaxImageSide);
  std::fill_n(end.reserve(rows), rows, 0);
  for (const Spans& layer : layers) {
    if (layer.pixels > 0) HWY_DYNAMIC_DISPATCH(widen_rows)(layer, *this);
  }
  pixels = 0;
  for (std::int32_t r = 0; r < rows; ++r) {
    begin[r] = std::min(begin[r], end[r]);
    pixels += end[r] - begin[r];
  }
}

void Spans::move(std::int32_t right, std::int32_t down) {
  top += down;
  HWY_DYNAMIC_DISPATCH(move_rows)(*this, right);
}

const std::uint32_t* Spans::list(Order order, Scratch<std::uint32_t>& out) const {
  HWY_DYNAMIC_DISPATCH(list_pixels)(*this, order, out.reserve(pixels));
  return out.data();
}

// Most rows are shorter than a line. The line after is fetched all the same: a masked store touches it, and
// the next tile along will want it.
void Image::prefetch(const Spans& spans) const {
  const auto fetch = [&](std::size_t lines) __attribute__((always_inline)) {
    const std::byte* row = at(0, spans.top);
    for (std::int32_t r = 0; r < spans.rows; ++r, row += row_bytes) {
      for (std::size_t line = 0; line < lines; ++line)
        fetch_line(row + (spans.begin[r] * pixel_bytes) + (line * kLineBytes));
    }
  };
  pixel_bytes <= 2 ? fetch(2) : fetch(3);
}

void overlay(const Spans& spans, const std::uint16_t* values, std::uint16_t* words, std::ptrdiff_t pitch, int how) {
  HWY_DYNAMIC_DISPATCH(overlay_rows)(spans, values, words, pitch, how);
}

void Image::paste(const Spans& spans, Order order, const void* values) const {
  HWY_DYNAMIC_DISPATCH(paste_rows)(*this, spans, order, static_cast<const std::uint8_t*>(values));
}

}  // namespace microtome::geometry
#endif
