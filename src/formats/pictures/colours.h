// Palettes and alpha, which TIFF and pictures treat alike.
#pragma once

#include <mutex>

#include "formats/reader.h"

namespace microtome::formats {

// Red, green and blue for each index. They have as many bytes as the indices have.
using Palette = std::vector<std::array<std::uint16_t, 3>>;

// Samples have `width` bytes, which is 1 or 2.
std::uint32_t sample_at(ByteView samples, std::size_t width, std::size_t index);

bool is_grey(const Palette& palette);

// Whether to store the indices, and not the greys or colours that they stand for. That needs one palette for
// all the slices, which only colours or brightens the values, or else labels. An empty palette is none.
bool keeps_indices(std::span<const Palette* const> slices, bool labels);

// Fills `out` with `count` samples of each index's colour, from `first` on.
Result<> look_up(const Path& file, const Palette& palette, ByteView indices, std::size_t width,
                 std::size_t first, std::size_t count, std::span<std::byte> out);

// Leaves out the samples that follow a pixel's grey or colour. Writers call any fourth channel alpha, so they
// must be the same in every pixel of the scan. With --absent-is-blank, they are alpha, and zero blanks a
// pixel. Thread-safe.
class Alpha {
 public:
  // Reads the alpha of the scan's first pixel that has one. The shares of an ingest must all compare with
  // that, since the slice that two of them have in common may have no alpha.
  using ReadFirst = std::function<Result<std::uint32_t>()>;

  Alpha(const OpenOptions& options, ReadFirst read_first)
      : blanks_(options.absent_is_blank), read_first_(std::move(read_first)) {}

  // Each pixel has `samples` of `width` bytes, of which `kept` go to `out`.
  Result<> drop(const Path& file, ByteView pixels, std::size_t width, std::size_t samples, std::size_t kept,
                std::span<std::byte> out);

 private:
  Result<std::uint32_t> first();

  const bool blanks_;
  const ReadFirst read_first_;
  std::mutex mutex_;
  std::optional<std::uint32_t> first_;
};

}  // namespace microtome::formats
