// Palettes and alpha, which TIFF and pictures treat alike.
#pragma once

#include <atomic>

#include "formats/reader.h"

namespace microtome::formats {

// Red, green and blue for each index. They have as many bytes as the indices have.
using Palette = std::vector<std::array<std::uint16_t, 3>>;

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
  explicit Alpha(const OpenOptions& options) : blanks_(options.absent_is_blank) {}

  // Each pixel has `samples` of `width` bytes, of which `kept` go to `out`.
  Result<> drop(const Path& file, ByteView pixels, std::size_t width, std::size_t samples, std::size_t kept,
                std::span<std::byte> out);

 private:
  static constexpr std::uint32_t kUnseen = UINT32_MAX;

  const bool blanks_;
  std::atomic<std::uint32_t> value_ = kUnseen;
};

}  // namespace microtome::formats
