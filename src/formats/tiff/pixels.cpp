#include "formats/tiff/pixels.h"

#include <algorithm>

namespace microtome::formats::tiff {

Result<Selection> select(const Opening& opening, const Contents& contents, const Arrangement& pages,
                         Reader& reader) {
  const PageFormat& format = contents.format;
  Volume& volume = reader.volume;
  // tifffile saves a stack of three or four slices as one page in colour.
  const bool as_depth = opening.options.depth == DepthAxis::channel && pages.z.size == 1 && pages.pages == 1;
  volume.dims =
      MT_TRY(check_dims(opening.path, format.width, format.height, as_depth ? format.samples : pages.z.size));
  volume.inverted = format.inverted;
  volume.doubts.insert(volume.doubts.end(), contents.doubts.begin(), contents.doubts.end());
  const bool colour = format.rgb && format.samples >= 3 && format.sample == Sample::uint8 &&
                      format.bits == 8 && !as_depth &&
                      (!opening.options.channel || (pages.channel.size > 1 && format.samples == 3));
  if (colour && format.samples > 3) volume.doubts.emplace_back(kAlphaWasDropped);
  reader.sample = colour ? Sample::rgb8 : format.sample;
  const std::uint32_t per_page = colour || as_depth ? 1 : format.samples;
  const FrameIndex choice = MT_TRY(choose(opening, pages.time.size, pages.channel.size * per_page, volume));
  return Selection{choice.time * pages.time.stride + choice.channel / per_page * pages.channel.stride,
                   choice.channel % per_page, colour ? 3U : 1U, as_depth};
}

Result<PageDecoder> decoder_of(const Opening& opening, const Contents& contents, const Selection& selection,
                               std::vector<Page> pages, Reader& reader) {
  const PageFormat format = pages[0].place.format;
  const std::size_t width = sample_bytes(format.sample);
  // A list of tiles that a copy has not reached yet is zeros too.
  if (const auto sparse = std::ranges::find_if(pages, [](const Page& page) { return page.place.sparse; });
      sparse != pages.end()) {
    if (!opening.options.absent_is_blank) {
      return refuse(sparse->path,
                    "leaves out some strips or tiles, so it may be incomplete; if its writer left out blank "
                    "ones, give --absent-is-blank");
    }
    reader.volume.doubts.emplace_back("strips or tiles that the file leaves out were read as 0");
  }
  const Palette none;
  std::vector<const Palette*> palettes;
  for (const Page& page : pages) palettes.push_back(page.place.palette ? page.place.palette.get() : &none);
  const bool indexed = !std::ranges::all_of(palettes, &Palette::empty);
  // ImageJ saves the table through which it shows the values as a palette.
  const Palette& first = *palettes[0];
  const bool for_display = indexed && contents.description.starts_with("ImageJ=") &&
                           std::ranges::all_of(palettes, [&](const Palette* one) { return *one == first; });
  const bool mapped = indexed && !for_display && !keeps_indices(palettes, opening.options.labels);
  if (for_display && is_grey(first) && first.front() > first.back()) reader.volume.inverted = true;
  const bool coloured =
      mapped && !std::ranges::all_of(palettes, [](const Palette* one) { return is_grey(*one); });
  if (indexed)
    reader.volume.doubts.emplace_back(mapped ? "the values are those that the palette gives"
                                             : kPaletteIndices);
  if (coloured && (width > 1 || std::ranges::any_of(palettes, &Palette::empty)))
    return refuse(opening.path, "its slices have different palettes: save them all as RGB");
  if (coloured) reader.sample = Sample::rgb8;
  const bool has_alpha = selection.samples == 3 && format.samples > 3;
  const std::size_t pixel_bytes = mapped || has_alpha ? width * format.samples : 0;
  const auto alpha =
      std::make_shared<Alpha>(opening.options, [page = pages[0], width]() -> Result<std::uint32_t> {
        Bytes sample(width);
        MT_TRY(read_page(page.path, page.place, {{}, {1, 1, 1}}, 3, 1, sample.span()));
        return sample_at(sample.view(), width, 0);
      });
  std::array<std::uint32_t, 2> block{1, 1};
  for (const Page& page : pages)
    block = {std::max(block[0], page.place.block[0]), std::max(block[1], page.place.block[1])};
  auto decode = [=, pages = std::move(pages)](const Box& box, std::span<std::byte> voxels) -> Result<> {
    const std::uint32_t z = box.start[2];
    if (selection.samples_are_depth && format.samples > 1)
      return read_page(pages[0].path, pages[0].place, box, z, 1, voxels);
    const auto& [path, place] = pages[z];
    if (!has_alpha && !(mapped && place.palette))
      return read_page(path, place, box, selection.first_sample, selection.samples, voxels);
    Bytes pixels(pixel_bytes * box.voxels());
    MT_TRY(read_page(path, place, box, 0, format.samples, pixels.span()));
    return has_alpha ? alpha->drop(path, pixels.view(), width, format.samples, 3, voxels)
                     : look_up(path, *place.palette, pixels.view(), width, 0, coloured ? 3 : 1, voxels);
  };
  // libtiff holds a block compressed, and we hold it decoded.
  return PageDecoder{{std::move(decode), block, 2 * contents.block_bytes, pixel_bytes},
                     pixel_bytes == 0 && !selection.samples_are_depth};
}

}  // namespace microtome::formats::tiff
