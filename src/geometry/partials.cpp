#include "geometry/partials.h"

#include <algorithm>
#include <cstring>

#include "geometry/bricks.h"
#include "geometry/words.h"

namespace microtome::geometry {
namespace {

// A field is coded as its low words, then its high words: the two channels of this type.
constexpr VoxelType kHalves = VoxelType::float32;

// Closes the gaps between the rows.
template <class T>
T* pack_rows(T* values, const Spans& outline, const std::int32_t* row_starts) {
  T* next = values;
  for (std::int32_t r = 0; r < outline.rows; ++r) {
    const std::size_t count = outline.end[r] - outline.begin[r];
    std::memmove(next, values + (row_starts[r] + outline.begin[r]), count * sizeof(T));
    next += count;
  }
  return values;
}

}  // namespace

std::size_t Partials::bytes_each(const Plane& plane) {
  return (2 * Results::word_count(plane)) + (4 * Results::field_count(plane));
}

void Partials::reset(const Plane& plane, const Spans& outline) {
  plane_ = &plane;
  top_ = outline.top;
  row_starts_.reserve(outline.rows);
  std::int32_t size = 0;
  for (std::int32_t r = 0; r < outline.rows; ++r) {
    row_starts_[r] = size - outline.begin[r];
    size += outline.end[r] - outline.begin[r] + kRowGap;
  }
  for (std::size_t i = 0; i < Results::word_count(plane); ++i)
    std::fill_n(results_.words.words[i].reserve(size), size, 0);
  for (std::size_t i = 0; i < Results::field_count(plane); ++i)
    std::fill_n(results_.fields[i].reserve(size), size, 0);
}

void Partials::add_samples(const Spans& spans, const Channels& samples) {
  reduce_samples(*plane_, samples, {spans, &row_starts_[spans.top - top_]}, results_, work_);
}

std::size_t Partials::add_code(const Spans& spans, ByteView code, std::size_t expected_bytes) {
  std::size_t used = 0;
  const auto decode = [&](std::size_t channel) {
    used = decode_words(code, used, spans.pixels, Predictor::left,
                        work_.words.words[channel].reserve(spans.pixels));
  };
  // The image's results are far larger than the CPU's cache, so each array is fetched while its code is read.
  const auto fetch = [&]<class T>(const T* results) {
    for (std::int32_t r = 0; r < spans.rows; ++r) {
      const T* const row = results + row_starts_[spans.top - top_ + r];
      constexpr std::int32_t kALine = kLineBytes / sizeof(T);
      if (spans.begin[r] == spans.end[r]) continue;
      for (std::int32_t i = spans.begin[r]; i < spans.end[r] + kALine; i += kALine)
        __builtin_prefetch(row + i, 0, 2);
    }
  };
  for (std::size_t i = 0; i < Results::word_count(*plane_); ++i) {
    fetch(results_.words[i]);
    decode(i);
  }
  for (std::size_t i = 0; i < Results::field_count(*plane_); ++i) {
    fetch(results_.fields[i].data());
    decode(0);
    decode(1);
    join_voxels(kHalves, work_.words, spans.pixels,
                reinterpret_cast<std::byte*>(work_.fields[i].reserve(spans.pixels)));
  }
  if (used == expected_bytes)
    reduce_results(*plane_, work_, {spans, &row_starts_[spans.top - top_]}, results_);
  return used;
}

void Partials::encode(const Spans& outline, Bytes& out) {
  const auto encode = [&](std::uint16_t* words) {
    encode_words(words, outline.pixels, Predictor::left, false, out);
  };
  for (std::size_t i = 0; i < Results::word_count(*plane_); ++i)
    encode(pack_rows(results_.words[i], outline, row_starts_.data()));
  for (std::size_t i = 0; i < Results::field_count(*plane_); ++i) {
    const std::uint32_t* const field = pack_rows(results_.fields[i].data(), outline, row_starts_.data());
    work_.words.reserve(kHalves, outline.pixels);
    split_voxels(kHalves, reinterpret_cast<const std::byte*>(field), outline.pixels, work_.words);
    encode(work_.words[0]);
    encode(work_.words[1]);
  }
}

void Partials::finish_row(std::int32_t j, const std::int32_t* counts, const Channels& out) const {
  finish_results(*plane_, results_, row_starts_[j - top_], plane_->width, counts, out);
}

}  // namespace microtome::geometry
