// A TIFF file of many pages, or a set of files that one of them describes.
#include <set>

#include "formats/dense.h"
#include "formats/frames.h"
#include "formats/numbering/folder.h"
#include "formats/paths.h"
#include "formats/tiff/array.h"
#include "formats/tiff/pixels.h"

namespace microtome::formats {
namespace {

using tiff::Arrangement;
using tiff::Contents;
using tiff::Page;
using tiff::Selection;

constexpr std::string_view kCompanion = ".companion.ome";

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

Result<std::vector<Page>> undescribed_pages(const Path& path, const Contents& contents,
                                            const Arrangement& pages, const Selection& selection) {
  const tiff::PageFormat& format = contents.format;
  const std::uint64_t page_bytes =
      std::uint64_t{format.width} * format.height * format.samples * sample_bytes(format.sample);
  const std::uint64_t start = contents.pages[0].flat_offset.value_or(0);
  const std::uint64_t held = (MT_TRY(InputFile::open(path)).size() - start) / page_bytes;
  if (std::cmp_less(held, pages.pages))
    return refuse(path, "is truncated: it claims {} images and has room for {}", pages.pages, held);
  std::vector<Page> planes(pages.z.size, {path, contents.pages[0]});
  for (std::int64_t z = 0; z < pages.z.size; ++z)
    planes[z].place.flat_offset = start + (selection.first_page + z * pages.z.stride) * page_bytes;
  return planes;
}

// OME counts every directory. A writer that makes thumbnails some of an image's planes has left them out.
bool counts_thumbnails(const Contents& contents, const Arrangement& pages) {
  std::set<bool> found;
  for (const auto& [file, number] : pages.listed) {
    if (file.empty() && number != Arrangement::kAbsent)
      found.insert(tiff::find_page(contents.pages, number, true) != nullptr);
  }
  return !pages.listed.empty() && found.size() < 2;
}

// The pages of the chosen volume, which may be in other files.
Result<std::vector<Page>> find_pages(const Opening& opening, const Contents& contents,
                                     const Arrangement& pages, std::int64_t first_page) {
  std::map<std::string, std::vector<tiff::Place>> files;
  std::vector<Page> planes;
  for (std::int64_t z = 0; z < pages.z.size; ++z) {
    const auto [name, number] = pages.page_at(first_page + z * pages.z.stride);
    if (number == Arrangement::kAbsent)
      return refuse(contents.path,
                    "is incomplete: slice {} of time point {}, channel {} was never saved; choose a whole "
                    "volume with --time or --channel",
                    z, first_page / pages.time.stride % pages.time.size,
                    first_page / pages.channel.stride % pages.channel.size);
    const Path path = name.empty() ? contents.path : MT_TRY(named_by(contents.path, name));
    if (!name.empty() && !files.contains(name)) {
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
    const tiff::Place* place =
        tiff::find_page(name.empty() ? contents.pages : files[name], number, pages.thumbnails_count);
    if (place == nullptr)
      return refuse(path, "lacks page {}, which is described, or has only a thumbnail there", number + 1);
    planes.push_back({path, *place});
    if (planes.back().place.format != planes[0].place.format)
      return refuse(path, "page {} differs from the first in size or type, or in orientation", number + 1);
  }
  return planes;
}

// Of the first frame that the options take.
Result<Reader> open_pages(const Opening& opening, Contents& contents, const Arrangement& pages,
                          Reader reader) {
  const Path& path = contents.path;
  if (!pages.array.empty()) {
    MT_TRY(tiff::read_array(opening, contents, pages.array, reader));
    return reader;
  }
  // The images of an OME-TIFF may differ in size and type.
  const auto [first_file, first_number] = pages.page_at(0);
  const tiff::Place* own = tiff::find_page(contents.pages, first_number, pages.thumbnails_count);
  const tiff::Place& first = first_file.empty() && own != nullptr ? *own : contents.pages[0];
  contents.format = first.format;
  Selection selection = MT_TRY(tiff::select(opening, contents, pages, reader));
  if (reader.volume.dims[2] == 1) reader.volume.doubts.emplace_back(kSingleSlice);
  const bool undescribed = has_undescribed_pages(contents, pages);
  if (!undescribed && pages.listed.empty() && pages.pages != std::ssize(contents.pages)) {
    return refuse(path, "its description claims {} images, but it has {}", pages.pages,
                  contents.pages.size());
  }
  std::vector<Page> planes = MT_TRY(undescribed ? undescribed_pages(path, contents, pages, selection)
                                                : find_pages(opening, contents, pages, selection.first_page));
  tiff::PageFormat format = planes[0].place.format;
  // The chosen pages may lie in another file, or be another channel's.
  reader.volume.dims = MT_TRY(check_dims(path, format.width, format.height, reader.volume.dims[2]));
  contents.format.width = format.width;
  contents.format.height = format.height;
  if (format != contents.format) return refuse(path, "its images differ in type");
  std::vector<std::uint64_t> flat_offsets;
  for (const auto& [file, place] : planes) {
    if (place.flat_offset && file == path) flat_offsets.push_back(*place.flat_offset);
  }
  const bool flat = flat_offsets.size() == planes.size();
  tiff::PageDecoder decoder =
      MT_TRY(tiff::decoder_of(opening, contents, selection, std::move(planes), reader));
  MT_TRY(flat && decoder.verbatim
             ? read_flat_pages(path, contents, selection, std::move(flat_offsets), reader)
             : read_slices(opening, reader, std::move(decoder.slices)));
  return reader;
}

Result<Reader> open_file(const Opening& opening, Contents contents, Reader reader) {
  const Path& path = contents.path;
  Arrangement pages = MT_TRY(tiff::read_description(&opening, contents, reader.volume));
  if (moves_depth(opening, pages.time.size, pages.channel.size))
    apply_depth(opening, pages.z, pages.time, pages.channel);
  if (contents.blank_tail && !pages.counted)
    return refuse(path, "is damaged or was copied in part: it ends in zeros where more pages would be");
  if (contents.later_stack && !pages.counted && opening.options.depth != DepthAxis::files) {
    return refuse(path,
                  "page {} begins a stack of its own: save each series in its own file, or as OME-TIFF; if "
                  "they are the parts of one stack, give --depth files",
                  *contents.later_stack + 1);
  }
  if (contents.shuffled && pages.listed.empty() && !names_depth(opening)) {
    return refuse(path,
                  "its pages are not in the order of their page numbers; to store them in the file's order, "
                  "give --depth files");
  }
  if (pages.hints_at_more && !names_depth(opening)) {
    return refuse(
        path,
        "its description speaks of channels or time points, and does not say which pages hold them: "
        "save it as OME-TIFF; if all the pages are slices, give --depth files");
  }
  pages.thumbnails_count = counts_thumbnails(contents, pages);
  Reader all = MT_TRY(open_frames(
      opening, [contents = std::move(contents), pages, reader = std::move(reader)](
                   const Opening& picked) mutable { return open_pages(picked, contents, pages, reader); }));
  if (opening.options.depth != DepthAxis::channel) set_channel_info(all.volume, pages.channel_info);
  if (opening.options.depth == DepthAxis::time) return all;
  set_even_times(all.volume, pages.time_step_s);
  set_times(all.volume, pages.times_s, "s");
  return all;
}

Result<Reader> open_ndtiff_run(const Opening& opening, const std::vector<Path>& files) {
  opening.watch.add(files[0]);
  Reader reader = MT_TRY(open_tiff_file(opening, files[0], {}));
  const std::vector<Path> indexed = opening.watch.paths();
  for (const Path& file : files) {
    if (std::ranges::count(indexed, file) == 0)
      return refuse(file, "is not in the NDTiff.index beside it, which may be incomplete");
  }
  return reader;
}

}  // namespace

bool named_as_tiff(const Path& path) { return has_extension(path, ".tif") || has_extension(path, ".tiff"); }

Result<SliceSize> tiff_size(const Path& file) {
  const tiff::PageFormat format = MT_TRY(tiff::read_contents(file)).format;
  return SliceSize{format.width, format.height};
}

bool may_be_tiff_volume(const Path& file) {
  const Result<Contents> contents = tiff::read_contents(file);
  Volume unused;
  return !contents || tiff::read_description(nullptr, *contents, unused).value_or(Arrangement{}).pages > 1;
}

bool is_ome_set(const Opening& opening, const std::vector<Path>& files) {
  const Result<Contents> first = tiff::read_contents(files[0]);
  if (!first) return false;
  Volume unused;
  std::vector<Series> series;
  Watch watch;
  const Opening trial{opening.path, opening.options, series, watch};
  const Arrangement pages = tiff::read_description(&trial, *first, unused).value_or(Arrangement{});
  std::set<std::string> names{files[0].filename()};
  for (const Arrangement::Page& page : pages.listed) names.insert(page.file);
  return std::ranges::all_of(files, [&](const Path& file) { return names.contains(file.filename()); });
}

Result<Reader> open_tiff_file(const Opening& opening, const Path& file, Reader reader) {
  return open_file(opening, MT_TRY(tiff::read_contents(file)), std::move(reader));
}

bool is_tiff(const Path& path) {
  if (is_folder(path)) {
    // Beside numbered pictures, a lone TIFF of one page is a preview.
    const std::vector<Path> files = files_named(path, named_as_tiff);
    return !files.empty() && (has_numbered_series(files) || !is_pictures(path) ||
                              std::ranges::any_of(files, may_be_tiff_volume));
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
  const auto& [path, options, series, watch] = opening;
  if (is_folder(path)) {
    const std::vector<Path> files = options.files.empty() ? files_named(path, named_as_tiff) : options.files;
    if (files.empty() || options.depth == DepthAxis::files || !std::ranges::all_of(files, tiff::is_ndtiff))
      return open_numbered(opening);
    return open_ndtiff_run(opening, files);
  }
  if (!has_extension(path, kCompanion)) return open_tiff_file(opening, path, {});
  OpenOptions listed = options;
  listed.files = tiff::files_of_companion(path);
  if (listed.files.empty()) return refuse(path, "names no TIFF file in its folder");
  return open_numbered({listed.files[0].parent_path(), listed, series, watch});
}

}  // namespace microtome::formats
