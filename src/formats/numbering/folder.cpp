#include "formats/numbering/folder.h"

#include <algorithm>

#include "formats/frames.h"
#include "formats/numbering/neighbours.h"
#include "formats/numbering/volumes.h"
#include "formats/witness.h"

namespace microtome::formats {
namespace {

using numbering::Group;
using numbering::Table;

bool is_series(const Group& names) { return names.size() > 1; }

struct Sorted {
  std::vector<Table> volumes;
  Group strays;        // Files that are in none of them.
  bool split = false;  // Some of the volumes' files are named alike.
};

// A TIFF that is alone with its name is a volume only if it holds a stack, or no files are numbered.
bool are_strays(const Group& names, const Group& longest, const OpenOptions& options) {
  const Path& first = names[0].path;
  if (named_as_tiff(first)) return !is_series(names) && is_series(longest) && !may_be_tiff_volume(first);
  return !is_series(names) || (first.filename() != options.series && numbering::are_previews(names, longest));
}

Sorted sort_files(const Opening& opening, const std::vector<Path>& files) {
  const OpenOptions& options = opening.options;
  const bool hyphens = options.order == Order::rising || options.order == Order::falling;
  const std::vector<Group> groups = numbering::group_names(files, hyphens ? 2 : 1);
  // Of two copies of the slices, the one in TIFF or without loss is the scan.
  const Group& longest = *std::ranges::max_element(groups, {}, [](const Group& names) {
    const Path& first = names[0].path;
    return std::tuple(names.size(), named_as_tiff(first),
                      !has_extension(first, ".jpg") && !has_extension(first, ".jpeg"),
                      !has_extension(first, ".bmp"));
  });
  Sorted sorted;
  for (const Group& names : groups) {
    if (&names != &longest && are_strays(names, longest, options)) {
      std::ranges::copy(names, std::back_inserter(sorted.strays));
      continue;
    }
    std::vector<Table> volumes = numbering::split_volumes(Table(names), options.depth == DepthAxis::files);
    if (volumes.size() > 1 && is_ome_set(opening, paths_of(names))) volumes = {Table(names)};
    sorted.split |= volumes.size() > 1;
    std::ranges::move(volumes, std::back_inserter(sorted.volumes));
  }
  return sorted;
}

Result<std::size_t> choose_volume(const Opening& opening, const Sorted& sorted) {
  for (const Table& volume : sorted.volumes) {
    const Path& first = volume.names[0].path;
    opening.series.push_back(
        {first.filename(), fmt::format("{}, {} named like it", named_as_tiff(first) ? "TIFF" : "pictures",
                                       volume.names.size())});
  }
  if (sorted.split && opening.options.series.empty()) {
    return refuse_series(
        opening, fmt::format("holds {} volumes, since a number in the names is different for each channel, "
                             "tile or specimen (if they are one stack, give --depth files instead)",
                             sorted.volumes.size()));
  }
  return choose_series(opening);
}

// Watches the files, and sets the reader's `finish` to refuse if another has arrived.
void watch_folder(const Opening& opening, const std::vector<Path>& listed, const Group& slices,
                  Reader& reader) {
  for (const numbering::Name& name : slices) opening.watch.add(name.path);
  std::vector<Path> known;
  std::ranges::copy_if(listed, std::back_inserter(known), numbering::named_as_slice);
  const Stamp unfinished = numbering::stamp_of_newcomers(known, slices[0].path, listed);
  reader.finish = [folder = opening.path, known = std::move(known), slice = slices[0].path,
                   unfinished]() -> Result<> {
    const std::vector<Path> now = MT_TRY(list_files(folder, Depth::folder_only));
    if (std::ranges::count(now, slice) == 0) return refuse_gone(folder);
    if (numbering::stamp_of_newcomers(known, slice, now) != unfinished) return refuse_changed(folder);
    return {};
  };
}

void note_strays(std::size_t count, Volume& volume) {
  if (count > 0) volume.doubts.push_back(fmt::format("files outside the numbering were skipped: {}", count));
}

Result<Reader> open_first_frame(const Opening& opening, const Table& all, const std::vector<Path>& listed,
                                const Group& strays, Reader reader) {
  OpenOptions options = opening.options;
  const Table table = MT_TRY(numbering::keep_one_volume(opening, all, options, reader.volume));
  const Volume by_names = reader.volume;
  numbering::Stack stack = MT_TRY(numbering::put_in_order(opening, table, reader.volume));
  note_strays(strays.size() - MT_TRY(numbering::settle_strays(opening, strays, table, stack)), reader.volume);
  if (!options.resample) MT_TRY(numbering::check_complete(opening.path, listed, table, stack));
  const auto open = named_as_tiff(all.names[0].path) ? open_tiff_stack : open_picture_stack;
  Reader first =
      MT_TRY(open({opening.path, options, opening.series, opening.watch}, stack, std::move(reader)));
  if (by_names.frames() == 1) return first;
  first.volume.source += " in each frame";
  if (first.volume.dims[2] * first.volume.frames() == 1 &&
      std::min(by_names.time_points, by_names.channels) == 1 && options.depth != DepthAxis::none) {
    return refuse(
        opening.path,
        "names such as {} tell {} {} apart; if they are slices, give --depth files, and if not, --depth none",
        all.names[0].path.filename().string(), by_names.frames(),
        by_names.channels > 1 ? "channels" : "time points");
  }
  if (by_names.time_points > 1) first.volume.time_points = by_names.time_points;
  if (by_names.channels > 1) first.volume.channels = by_names.channels;
  return first;
}

Result<Reader> open_by_numbers(const Opening& opening) {
  const std::vector<Path> listed = MT_TRY(list_files(opening.path, Depth::folder_only));
  std::vector<Path> files = opening.options.files.empty() ? listed : opening.options.files;
  std::erase_if(files, std::not_fn(numbering::named_as_slice));
  if (files.empty()) return refuse(opening.path, "holds no slices");
  Sorted sorted = sort_files(opening, files);
  const Table& largest =
      *std::ranges::max_element(sorted.volumes, {}, [](const Table& t) { return t.names.size(); });
  MT_TRY(numbering::check_not_hexadecimal(opening.path, std::exchange(files, {}), largest.names));
  Table table = std::move(sorted.volumes[MT_TRY(choose_volume(opening, sorted))]);
  const OpenOptions& options = opening.options;
  if (options.series.empty()) MT_TRY(numbering::check_subfolders(opening.path, table.names));
  Reader reader;
  watch_folder(opening, listed, table.names, reader);
  const Path first = table.names[0].path;
  if (is_ome_set(opening, paths_of(table.names)) || (named_as_tiff(first) && !is_series(table.names))) {
    note_strays(sorted.strays.size(), reader.volume);
    return open_tiff_file(opening, first, std::move(reader));
  }
  if (options.depth != DepthAxis::files)
    MT_TRY(numbering::check_not_projections(opening.path, listed, table.names));
  reader.heeds_order = true;
  return open_frames(opening, [table = std::move(table), listed, strays = std::move(sorted.strays),
                               reader](const Opening& picked) {
    return open_first_frame(picked, table, listed, strays, reader);
  });
}

}  // namespace

bool has_numbered_series(const std::vector<Path>& files) {
  return std::ranges::any_of(numbering::group_names(files), is_series);
}

Result<Reader> open_numbered(const Opening& opening) {
  OpenOptions options = opening.options;
  if (options.order == Order::trigger || options.order == Order::clock)
    options.order.reset();  // DICOM's own.
  return open_by_numbers({opening.path, options, opening.series, opening.watch});
}

std::unexpected<Error> refuse_turned(const Path& file, const Path& first) {
  return refuse(file,
                "asks to be shown turned or mirrored, unlike {}: save all the slices with one orientation",
                first.filename().string());
}

Result<> read_stack(const Opening& opening, const numbering::Stack& stack, Reader& reader,
                    SliceDecoder files) {
  files.decode = [planes = stack.planes, decode = std::move(files.decode)](const Box& box,
                                                                           std::span<std::byte> voxels) {
    const auto file = planes[box.start[2]];
    if (file)
      return decode({{box.start[0], box.start[1], static_cast<std::uint32_t>(*file)}, box.size}, voxels);
    std::ranges::fill(voxels, std::byte{});
    return Result<>();
  };
  return read_slices(opening, reader, std::move(files));
}

}  // namespace microtome::formats
