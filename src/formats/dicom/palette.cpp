#include "formats/dicom/palette.h"

namespace microtome::formats::dicom {
namespace {

Shades shades_of(const Palette& palette) {
  const auto& [red, green, blue] = palette;
  if (*red.entries != *green.entries || *red.entries != *blue.entries) return Shades::colours;
  if (std::ranges::is_sorted(*red.entries)) return Shades::rising;
  return std::ranges::is_sorted(*red.entries, std::greater()) ? Shades::falling : Shades::colours;
}

}  // namespace

Result<Shades> shades_of(const std::vector<Frame>& slices) {
  std::set<Shades> found;
  for (const Frame& slice : slices) {
    const std::optional<Palette>& palette = slice.image->palette;
    if (!palette) {
      return refuse(slice.path(),
                    "its palette is missing, segmented or damaged; to store the indices, give --labels");
    }
    if (found.empty() || palette != slices[0].image->palette) found.insert(shades_of(*palette));
  }
  return found.size() == 1 ? *found.begin() : Shades::colours;
}

Result<> decode_colours(const Frame& frame, std::span<std::byte> out, Doubts& doubts) {
  const std::optional<Palette>& palette = frame.image->palette;
  MT_CHECK(palette);
  const Sample sample = MT_TRY(stored_sample(*frame.image));
  Bytes indices(out.size() / 3 * sample_bytes(sample));
  MT_TRY(decode_frame(frame, indices.span(), doubts));
  visit(sample, [&, tables = *palette]<class T>(T) {
    for (std::size_t i = 0; i < out.size(); ++i) {
      const auto index = static_cast<double>(load<T>(indices.data(), i / 3));
      store(out.data(), i, static_cast<std::uint8_t>(tables[i % 3](index)));
    }
  });
  return {};
}

}  // namespace microtome::formats::dicom
