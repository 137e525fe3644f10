#include "formats/pictures/colours.h"

#include <algorithm>

#include "formats/dense.h"

namespace microtome::formats {

std::uint32_t sample_at(ByteView samples, std::size_t width, std::size_t index) {
  return width == 1 ? load<std::uint8_t>(samples.data(), index) : load<std::uint16_t>(samples.data(), index);
}

bool is_grey(const Palette& palette) {
  return std::ranges::all_of(palette, [](const auto& c) { return c[0] == c[1] && c[1] == c[2]; });
}

bool keeps_indices(std::span<const Palette* const> slices, bool labels) {
  if (labels) return std::ranges::none_of(slices, &Palette::empty);
  const Palette& first = *slices[0];
  const auto differs = [&](const Palette* other) { return other != &first && *other != first; };
  if (first.empty() || std::ranges::any_of(slices, differs)) return false;
  // A shorter grey palette lists the values that occur.
  return !is_grey(first) || (first.size() > UINT8_MAX && std::ranges::is_sorted(first));
}

Result<> look_up(const Path& file, const Palette& palette, ByteView indices, std::size_t width,
                 std::size_t first, std::size_t count, std::span<std::byte> out) {
  for (std::size_t i = 0; i < indices.size() / width; ++i) {
    const std::size_t index = sample_at(indices, width, i);
    if (index >= palette.size()) return refuse(file, "is damaged: a pixel is outside its palette");
    for (std::size_t c = 0; c < count; ++c) {
      const std::uint16_t value = palette[index][first + c];
      std::byte* to = &out[((i * count) + c) * width];
      to[0] = static_cast<std::byte>(value);
      if (width == 2) to[1] = static_cast<std::byte>(value >> 8);
    }
  }
  return {};
}

Result<std::uint32_t> Alpha::first() {
  const std::scoped_lock lock(mutex_);
  if (!first_) first_ = MT_TRY(read_first_());
  return *first_;
}

Result<> Alpha::drop(const Path& file, ByteView pixels, std::size_t width, std::size_t samples,
                     std::size_t kept, std::span<std::byte> out) {
  gather(pixels.data(), samples * width, kept * width, out);
  const std::uint32_t usual = blanks_ ? 0 : MT_TRY(first());
  for (std::size_t i = 0; i < out.size() / (kept * width); ++i) {
    for (std::size_t c = kept; c < samples; ++c) {
      const std::uint32_t value = sample_at(pixels, width, (i * samples) + c);
      if (blanks_ && value == 0) std::fill_n(&out[i * kept * width], kept * width, std::byte{});
      if (blanks_ || value == usual) continue;
      return refuse(
          file,
          "has {} channels, and the last varies, so it may be no alpha: choose one with --channel 0 to "
          "{}; if it marks transparent pixels, give --absent-is-blank",
          samples, samples - 1);
    }
  }
  return {};
}

}  // namespace microtome::formats
