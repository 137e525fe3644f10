// A TIFF file of many pages, or a folder with one file for each slice.
#include <set>

#include "base/parallel.h"
#include "formats/dense.h"
#include "formats/numbering.h"
#include "formats/tiff/array.h"

namespace microtome::formats {
namespace {

using tiff::Arrangement;
using tiff::Contents;

constexpr std::string_view kCompanion = ".companion.ome";
constexpr std::size_t kLongDescription = 16 * kKiB;

struct Page {
  Path path;
  tiff::Place place;
};

// What to take from the pages.
struct Selection {
  std::int64_t first_page = 0;
  std::uint32_t first_sample = 0;
  std::uint32_t samples = 1;
};

bool named_as_tiff(const Path& path) { return has_extension(path, ".tif") || has_extension(path, ".tiff"); }

bool is_stack(const Path& file) {
  const Result<Contents> contents = tiff::read_contents(file);
  Volume unused;
  return !contents || tiff::read_description(nullptr, *contents, unused).value_or(Arrangement{}).pages > 1;
}

// Channels may be pages, or the samples of each pixel, or both.
Result<Selection> select(const Opening& opening, const Contents& contents, const tiff::Place& first,
                         const Arrangement& pages, Reader& reader) {
  const tiff::PageFormat& format = first.format;
  Volume& volume = reader.volume;
  volume.dims = MT_TRY(check_dims(opening.path, format.width, format.height, pages.z.size));
  volume.inverted = format.inverted;
  volume.doubts.insert(volume.doubts.end(), contents.doubts.begin(), contents.doubts.end());
  if (first.palette) volume.doubts.emplace_back(kPaletteIndices);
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
                        [pages = std::move(pages), selection](std::uint32_t z, std::span<std::byte> plane) {
                          return tiff::read_page(pages[z].path, pages[z].place, selection.first_sample,
                                                 selection.samples, plane);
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

// MetaMorph, and ImageJ above 4 GB, describe only the first page, and the rest follow it directly.
bool has_undescribed_pages(const Contents& contents, const Arrangement& pages) {
  return pages.contiguous && pages.pages > 1 && contents.pages.size() == 1 && contents.pages[0].flat_offset;
}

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

// OME counts every directory. A writer that makes thumbnails some of an image's planes has left them out.
bool counts_thumbnails(const Contents& contents, const Arrangement& pages) {
  std::set<bool> found;
  for (const auto& [file, number] : pages.listed) {
    if (file.empty()) found.insert(tiff::find_page(contents.pages, number, true) != nullptr);
  }
  return !pages.listed.empty() && found.size() < 2;
}

// The pages of the chosen volume, which may be in other files.
Result<std::vector<Page>> find_pages(const Opening& opening, const Contents& contents,
                                     const Arrangement& pages, std::int64_t first_page) {
  std::map<std::string, std::vector<tiff::Place>> files{{"", contents.pages}};
  const bool all_count = counts_thumbnails(contents, pages);
  std::vector<Page> planes;
  for (std::int64_t z = 0; z < pages.z.size; ++z) {
    const auto [name, number] = pages.page_at(first_page + z * pages.z.stride);
    const Path path = name.empty() ? contents.path : contents.path.parent_path() / name;
    if (!files.contains(name)) {
      opening.watch.add(path);
      Contents other = MT_TRY(tiff::read_contents(path));
      if (!tiff::answers_to(other, pages.uuids.at(name))) {
        return refuse(
            path,
            "has another UUID than the file of that name which {} describes: one was renamed or replaced",
            contents.path.filename().string());
      }
      files[name] = std::move(other.pages);
    }
    const tiff::Place* place = tiff::find_page(files[name], number, all_count);
    if (place == nullptr)
      return refuse(path, "lacks page {}, which is described, or has only a thumbnail there", number + 1);
    planes.push_back({path, *place});
    if (planes.back().place.format != planes[0].place.format)
      return refuse(path, "page {} differs from the first in size or type", number + 1);
  }
  return planes;
}

Result<Reader> open_file(const Opening& opening, Contents contents, Reader reader) {
  const Path& path = contents.path;
  const Arrangement pages = MT_TRY(tiff::read_description(&opening, contents, reader.volume));
  if (contents.blank_tail && !pages.counted)
    return refuse(path, "is damaged or was copied in part: it ends in zeros where more pages would be");
  if (contents.later_stack && !pages.counted) {
    return refuse(path, "page {} begins a stack of its own: save each series in its own file, or as OME-TIFF",
                  *contents.later_stack + 1);
  }
  if (!pages.array.empty()) {
    MT_TRY(tiff::read_array(opening, std::move(contents), pages.array, reader));
    return reader;
  }
  // The images of an OME-TIFF may differ in size and type.
  const auto [first_file, first_number] = pages.page_at(0);
  const tiff::Place* own = tiff::find_page(contents.pages, first_number, counts_thumbnails(contents, pages));
  const tiff::Place& first = first_file.empty() && own != nullptr ? *own : contents.pages[0];
  contents.format = first.format;
  Selection selection = MT_TRY(select(opening, contents, first, pages, reader));
  if (pages.z.size == 1) reader.volume.doubts.emplace_back(kSingleSlice);
  if (has_undescribed_pages(contents, pages)) {
    MT_TRY(read_flat_pages(path, contents, selection,
                           MT_TRY(undescribed_pages(path, contents, pages, selection)), reader));
    return reader;
  }
  if (pages.listed.empty() && pages.pages != std::ssize(contents.pages)) {
    return refuse(path, "its description claims {} images, but it has {}", pages.pages,
                  contents.pages.size());
  }
  std::vector<Page> planes = MT_TRY(find_pages(opening, contents, pages, selection.first_page));
  tiff::PageFormat format = planes[0].place.format;
  // The chosen pages may lie in another file, or be another channel's.
  reader.volume.dims = MT_TRY(check_dims(path, format.width, format.height, pages.z.size));
  contents.format.width = format.width;
  contents.format.height = format.height;
  if (format != contents.format) return refuse(path, "its images differ in type");
  std::vector<std::uint64_t> flat_offsets;
  for (const auto& [file, place] : planes) {
    if (place.flat_offset && file == path) flat_offsets.push_back(*place.flat_offset);
  }
  MT_TRY(flat_offsets.size() == planes.size()
             ? read_flat_pages(path, contents, selection, std::move(flat_offsets), reader)
             : read_pages(opening, contents, selection, std::move(planes), reader));
  return reader;
}

// Whether an OME description says where each of the files belongs. That overrules their names.
bool lists_every_file(const Opening& opening, const Contents& first, const std::vector<Path>& files) {
  Volume unused;
  const Arrangement pages = tiff::read_description(&opening, first, unused).value_or(Arrangement{});
  std::set<std::string> names{first.path.filename()};
  for (const Arrangement::Page& page : pages.listed) names.insert(page.file);
  return std::ranges::all_of(files, [&](const Path& file) { return names.contains(file.filename()); });
}

Result<Reader> open_slices(const Opening& opening, const Contents& first, const std::vector<Path>& files,
                           Reader reader) {
  const std::string choices = reader.volume.source;
  const Arrangement described = MT_TRY(tiff::read_description(nullptr, first, reader.volume));
  if (!described.array.empty()) return refuse(files[0], "is not a plane of Y and X: name one file");
  if (described.time.size > 1 || described.channel.size > 1) {
    return refuse(files[0],
                  "is part of several channels or time points: name one file, or a folder of slices");
  }
  if (has_undescribed_pages(first, described) && undescribed_pages(files[0], first, described, {})) {
    return refuse(files[0], "has {} planes, so it is no slice of a series: name one file", described.pages);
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
    const Volume& all = reader.volume;
    // The files of a set may each repeat a description that is as long as the set is large.
    if (contents.description.size() < kLongDescription && tiff::read_description(nullptr, contents, own) &&
        (own.slope != all.slope || own.intercept != all.intercept ||
         (own.spacing_mm && all.spacing_mm && own.spacing_mm != all.spacing_mm))) {
      return refuse(files[i], "is calibrated differently from {}", files[0].filename().string());
    }
    planes[i] = {files[i], contents.pages[0]};
    return {};
  }));
  if (described.z.size > 1 && described.z.size != std::ssize(files)) {
    return refuse(files[0], "describes {} slices, but the folder has {} files", described.z.size,
                  files.size());
  }
  reader.volume.source += fmt::format(", {} files{}", files.size(), choices);
  const Selection selection =
      MT_TRY(select(opening, first, first.pages[0], {.z = {std::ssize(files)}}, reader));
  MT_TRY(read_pages(opening, first, selection, std::move(planes), reader));
  return reader;
}

}  // namespace

bool is_tiff(const Path& path) {
  std::error_code ignored;
  if (is_directory(path, ignored)) {
    // Beside numbered pictures, a lone TIFF of one page is a preview.
    const std::vector<Path> files = files_named(path, named_as_tiff);
    return !files.empty() &&
           (has_numbered_series(files) || !is_pictures(path) || std::ranges::any_of(files, is_stack));
  }
  const std::string magic = first_bytes(path, 4);
  return named_as_tiff(path) || has_extension(path, kCompanion) || magic.starts_with("II*") ||
         magic.starts_with("II+") || magic == std::string_view("MM\0*", 4) ||
         magic == std::string_view("MM\0+", 4);
}

bool is_tiff_stack(const Path& file) {
  const Result<Contents> contents = tiff::read_contents(file);
  if (!contents) return false;
  Volume unused;
  const Arrangement pages = tiff::read_description(nullptr, *contents, unused).value_or(Arrangement{});
  return contents->pages.size() > 1 ||
         (has_undescribed_pages(*contents, pages) && undescribed_pages(file, *contents, pages, {}));
}

Result<Reader> open_tiff(const Opening& opening) {
  std::error_code ignored;
  const auto& [path, options, series, watch] = opening;
  if (has_extension(path, kCompanion)) return open_tiff({path.parent_path() / ".", options, series, watch});
  if (!is_directory(path, ignored)) return open_file(opening, MT_TRY(tiff::read_contents(path)), {});
  Reader reader;
  std::vector<Path> files = MT_TRY(choose_named_alike(opening, named_as_tiff, is_stack, reader));
  Contents first = MT_TRY(tiff::read_contents(files[0]));
  if (lists_every_file(opening, first, files)) return open_file(opening, std::move(first), std::move(reader));
  OpenOptions remaining = options;
  files = MT_TRY(in_order_of_number(opening, files, remaining, reader.volume));
  return open_slices({path, remaining, series, watch}, MT_TRY(tiff::read_contents(files[0])), files,
                     std::move(reader));
}

}  // namespace microtome::formats
