// A TIFF file of many pages, or a folder with one file for each slice.
#include "base/parallel.h"
#include "formats/dense.h"
#include "formats/tiff/description.h"
#include "formats/tiff/numbering.h"

namespace microtome::formats {
namespace {

using tiff::Arrangement;
using tiff::Contents;

struct Page {
  Path path;
  std::uint64_t directory = 0;
};

// What to take from the pages.
struct Selection {
  std::int64_t first_page = 0;
  std::uint32_t first_sample = 0;
  std::uint32_t samples = 1;
};

bool named_as_tiff(const Path& path) { return has_extension(path, ".tif") || has_extension(path, ".tiff"); }

std::vector<Path> tiffs_in(const Path& folder) {
  std::vector<Path> files = list_files(folder, Depth::folder_only).value_or(std::vector<Path>());
  std::erase_if(files, std::not_fn(named_as_tiff));
  return files;
}

// Channels may be pages, or the samples of each pixel, or both.
Result<Selection> select(const Opening& opening, const Contents& contents, const Arrangement& pages,
                         Reader& reader) {
  const tiff::PageFormat& format = contents.format;
  Volume& volume = reader.volume;
  volume.dims = MT_TRY(check_dims(opening.path, format.width, format.height, pages.z.size));
  volume.inverted = format.inverted;
  volume.doubts.insert(volume.doubts.end(), contents.doubts.begin(), contents.doubts.end());
  const bool colour = format.rgb && format.samples >= 3 && format.sample == Sample::uint8 &&
                      format.bits == 8 && (!opening.options.channel || pages.channel.size > 1);
  if (colour && format.samples > 3) volume.doubts.emplace_back(kAlphaWasDropped);
  reader.sample = colour ? Sample::rgb8 : format.sample;
  const std::uint32_t per_page = colour ? 1 : format.samples;
  const Choice choice = MT_TRY(choose(opening, pages.time.size, pages.channel.size * per_page, volume));
  return Selection{choice.time * pages.time.stride + choice.channel / per_page * pages.channel.stride,
                   choice.channel % per_page, colour ? 3U : 1U};
}

Result<> read_pages(const Opening& opening, const Contents& contents, const Selection& selection,
                    std::vector<Page> pages, Reader& reader) {
  // libtiff holds a block compressed, and we hold it decoded.
  return read_by_planes(opening, reader, 2 * contents.block_bytes,
                        [pages = std::move(pages), format = contents.format, selection](
                            std::uint32_t z, std::span<std::byte> plane) {
                          return tiff::read_page(pages[z].path, pages[z].directory, format,
                                                 selection.first_sample, selection.samples, plane);
                        });
}

// Uncompressed pages of one file, which start at `offsets`, can be read in any box.
Result<> read_flat_pages(const Path& path, const Contents& contents, const Selection& selection,
                         std::vector<std::uint64_t> offsets, Reader& reader) {
  const std::size_t width = sample_bytes(contents.format.sample);
  return read_planes_from_file(
      reader, path,
      {selection.first_sample * width, contents.format.samples * width, contents.big_endian && width > 1},
      std::move(offsets));
}

// Above 4 GB, ImageJ describes only the first page, and the rest follow it directly.
Result<std::vector<std::uint64_t>> undescribed_pages(const Path& path, const Contents& contents,
                                                     const Arrangement& pages, const Selection& selection) {
  const tiff::PageFormat& format = contents.format;
  const std::uint64_t page_bytes =
      std::uint64_t{format.width} * format.height * format.samples * sample_bytes(format.sample);
  const std::uint64_t start = contents.pages[0].flat_offset.value_or(0);
  const std::uint64_t held = (MT_TRY(InputFile::open(path)).size() - start) / page_bytes;
  if (std::cmp_less(held, pages.pages))
    return refuse(path, "is truncated: it claims {} images and has room for {}", pages.pages, held);
  std::vector<std::uint64_t> offsets(pages.z.size);
  for (std::int64_t z = 0; z < pages.z.size; ++z)
    offsets[z] = start + (selection.first_page + z * pages.z.stride) * page_bytes;
  return offsets;
}

Result<Reader> open_file(const Opening& opening, const Path& path, Reader reader) {
  const Contents contents = MT_TRY(tiff::read_contents(path));
  const Arrangement pages = MT_TRY(tiff::read_description(path, contents, reader.volume));
  const Selection selection = MT_TRY(select(opening, contents, pages, reader));
  if (pages.z.size == 1) reader.volume.doubts.emplace_back(kSingleSlice);
  std::vector<Page> planes;
  std::vector<std::uint64_t> flat_offsets;
  if (pages.pages > 1 && contents.pages.size() == 1 && contents.pages[0].flat_offset) {
    flat_offsets = MT_TRY(undescribed_pages(path, contents, pages, selection));
  } else if (pages.pages == std::ssize(contents.pages)) {
    for (std::int64_t z = 0; z < pages.z.size; ++z) {
      const tiff::Place& place = contents.pages[pages.page_at(selection.first_page + z * pages.z.stride)];
      planes.push_back({path, place.directory});
      if (place.flat_offset) flat_offsets.push_back(*place.flat_offset);
    }
  } else {
    return refuse(path, "its description claims {} images, but it has {}", pages.pages,
                  contents.pages.size());
  }
  MT_TRY(std::ssize(flat_offsets) == pages.z.size
             ? read_flat_pages(path, contents, selection, std::move(flat_offsets), reader)
             : read_pages(opening, contents, selection, std::move(planes), reader));
  return reader;
}

Result<Reader> open_slices(const Opening& opening, const std::vector<Path>& files, Reader reader) {
  const Contents first = MT_TRY(tiff::read_contents(files[0]));
  const Arrangement described = MT_TRY(tiff::read_description(files[0], first, reader.volume));
  if (described.time.size > 1 || described.channel.size > 1) {
    return refuse(files[0],
                  "is part of several channels or time points: name one file, or a folder of slices");
  }
  std::vector<Page> planes(files.size());
  MT_TRY(parallel_for(files.size(), usable_cores(), [&](std::size_t i) -> Result<> {
    const Contents contents = MT_TRY(tiff::read_contents(files[i]));
    if (contents.pages.size() > 1) {
      return refuse(files[i], "has {} pages, so it is no slice of a series: name one file",
                    contents.pages.size());
    }
    if (contents.format != first.format) {
      return refuse(files[i], "differs from {} in size or type", files[0].filename().string());
    }
    Volume own;
    if (tiff::read_description(files[i], contents, own) &&
        (own.slope != reader.volume.slope || own.intercept != reader.volume.intercept)) {
      return refuse(files[i], "is calibrated differently from {}", files[0].filename().string());
    }
    planes[i] = {files[i], contents.pages[0].directory};
    return {};
  }));
  if (described.z.size > 1 && described.z.size != std::ssize(files)) {
    return refuse(files[0], "describes {} slices, but the folder has {} files", described.z.size,
                  files.size());
  }
  reader.volume.source += fmt::format(", {} files", files.size());
  const Selection selection = MT_TRY(select(opening, first, {.z = {std::ssize(files)}}, reader));
  MT_TRY(read_pages(opening, first, selection, std::move(planes), reader));
  return reader;
}

}  // namespace

bool is_tiff(const Path& path) {
  std::error_code ignored;
  if (is_directory(path, ignored)) return !tiffs_in(path).empty();
  const std::string magic = first_bytes(path, 4);
  return named_as_tiff(path) || magic.starts_with("II*") || magic.starts_with("II+") ||
         magic == std::string_view("MM\0*", 4) || magic == std::string_view("MM\0+", 4);
}

Result<Reader> open_tiff(const Opening& opening) {
  std::error_code ignored;
  if (!is_directory(opening.path, ignored)) return open_file(opening, opening.path, {});
  Reader reader;
  const std::vector<Path> files =
      MT_TRY(tiff::numbered_series(opening, tiffs_in(opening.path), reader.volume));
  return files.size() == 1 ? open_file(opening, files[0], std::move(reader))
                           : open_slices(opening, files, std::move(reader));
}

}  // namespace microtome::formats
