// Numbered TIFF files that make one volume: each holds a slice, or a part of the stack.
#include <cmath>

#include "base/parallel.h"
#include "formats/numbering/folder.h"
#include "formats/tiff/pixels.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kLongDescription = 16 * kKiB;

bool calibrated_alike(const Volume& a, const Volume& b) {
  return a.slope == b.slope && a.intercept == b.intercept &&
         (!a.spacing_mm || !b.spacing_mm || a.spacing_mm == b.spacing_mm);
}

// Files that each hold several pages. One is open at a time.
struct Parts {
  OpenOptions options;
  std::vector<Path> files;
  std::vector<std::uint32_t> starts{0};  // The first plane of each, and then the number of planes.
  std::size_t plane_bytes = 0;
  std::optional<std::size_t> current{};
  Reader reader{};

  [[nodiscard]] Result<Reader> open(std::size_t part) const {
    std::vector<Series> series{{}};  // The folder's series has been chosen, so a part may offer no choice.
    Watch watch;
    return open_tiff_file({files[part], options, series, watch}, files[part], {});
  }

  Result<> read(const Box& box, std::span<std::byte> out) {
    for (std::uint32_t z = box.start[2]; !out.empty();) {
      const std::size_t part = std::ranges::upper_bound(starts, z) - starts.begin() - 1;
      if (current != part) {
        const Sample sample = reader.sample;
        reader = MT_TRY(open(part));
        if (reader.sample != sample ||
            reader.volume.dims != Dims{box.size[0], box.size[1], starts[part + 1] - starts[part]})
          return refuse_changed(files[part]);
        current = part;
      }
      const std::uint32_t count = std::min<std::size_t>(starts[part + 1] - z, out.size() / plane_bytes);
      MT_TRY(reader.read({{0, 0, z - starts[part]}, {box.size[0], box.size[1], count}},
                         out.first(count * plane_bytes)));
      out = out.subspan(count * plane_bytes);
      z += count;
    }
    return {};
  }
};

// Numbered stacks may be the parts of one, but as often are time points or specimens.
Result<Reader> join_parts(const Opening& opening, const numbering::Stack& stack, Reader whole) {
  const auto parts = std::make_shared<Parts>(opening.options, stack.files);
  parts->reader = MT_TRY(parts->open(0));
  Volume volume = parts->reader.volume;
  const std::string first = stack.files[0].filename();
  if (stack.planes.size() != stack.files.size())
    return refuse(opening.path, "is incomplete: a file is missing, and files such as {} hold several pages",
                  first);
  for (std::size_t i = 0; i < stack.files.size(); ++i) {
    const Reader part = MT_TRY(parts->open(i));
    const auto [x, y, z] = part.volume.dims;
    if (z > 1 && stack.files.size() > 1 && !names_depth(opening)) {
      return refuse(stack.files[i],
                    "has {} planes; if each file is a scan of its own, name one file, and if they are the "
                    "parts of one stack, give --depth files",
                    z);
    }
    if (z > 1 && opening.options.order == Order::falling) {
      return refuse(stack.files[i],
                    "has {} planes, and --order falling does not say which way those run: leave it out, or "
                    "save each slice in its own file",
                    z);
    }
    if (x != volume.dims[0] || y != volume.dims[1] || part.sample != parts->reader.sample ||
        part.volume.inverted != volume.inverted)
      return refuse(stack.files[i], "differs from {} in size or type", first);
    if (!calibrated_alike(part.volume, volume))
      return refuse(stack.files[i], "is calibrated differently from {}", first);
    volume.dims = MT_TRY(check_dims(opening.path, x, y, parts->starts.back() + z));
    parts->starts.push_back(volume.dims[2]);
  }
  std::erase(volume.doubts, kSingleSlice);
  volume.doubts.insert(volume.doubts.end(), whole.volume.doubts.begin(), whole.volume.doubts.end());
  volume.source += fmt::format(", {} files{}", stack.files.size(), whole.volume.source);
  whole.sample = parts->reader.sample;
  parts->plane_bytes = sample_bytes(whole.sample) * volume.dims[0] * volume.dims[1];
  whole.volume = std::move(volume);
  whole.read = std::bind_front(&Parts::read, parts);
  return whole;
}

}  // namespace

Result<Reader> open_tiff_stack(const Opening& opening, const numbering::Stack& stack, Reader reader) {
  const std::vector<Path>& files = stack.files;
  if (is_tiff_stack(files[0])) return join_parts(opening, stack, std::move(reader));
  const tiff::Contents first = MT_TRY(tiff::read_contents(files[0]));
  const std::string choices = reader.volume.source;
  const tiff::Arrangement described = MT_TRY(tiff::read_description(nullptr, first, reader.volume));
  if (!described.array.empty()) return refuse(files[0], "is not a plane of Y and X: name one file");
  if ((described.time.size > 1 || described.channel.size > 1) && choices.empty() &&
      reader.volume.frames() == 1 && !names_depth(opening)) {
    return refuse(files[0],
                  "is part of several channels or time points: name one file; if the files are the slices of "
                  "one volume, give --depth files");
  }
  if (described.images_elsewhere && described.z.size == 1 && files.size() > 1 && !names_depth(opening)) {
    return refuse(files[0],
                  "is one of several separate images, such as wells or positions: name one file; if they are "
                  "the slices of one volume, give --depth files");
  }
  std::vector<tiff::Page> pages(files.size());
  std::vector<std::optional<std::int64_t>> places(files.size());
  MT_TRY(parallel_for(files.size(), opening.options.threads, [&](std::size_t i) -> Result<> {
    const tiff::Contents contents = MT_TRY(tiff::read_contents(files[i]));
    if (contents.pages.size() > 1) {
      return refuse(files[i], "has {} pages, so it is no slice of a series: name one file",
                    contents.pages.size());
    }
    if (contents.format.orientation != first.format.orientation) return refuse_turned(files[i], files[0]);
    if (contents.format != first.format)
      return refuse(files[i], "differs from {} in size or type", files[0].filename().string());
    // The files of a set may each repeat a description that is as long as the set is large.
    if (contents.description.size() < kLongDescription || i == 0 || i + 1 == files.size()) {
      Volume own;
      const Result<tiff::Arrangement> stated = tiff::read_description(nullptr, contents, own);
      if ((stated || std::isnan(own.slope)) && !calibrated_alike(own, reader.volume))
        return refuse(files[i], "is calibrated differently from {}", files[0].filename().string());
      if (stated) places[i] = stated->own_z;
    }
    pages[i] = {files[i], contents.pages[0]};
    tiff::share_palette(first.pages[0], pages[i].place);
    return {};
  }));
  std::erase(places, std::nullopt);
  if (!std::ranges::is_sorted(places) && !opening.options.order) {
    return refuse(
        opening.path,
        "its files' names put them in another order than their OME description does: give them back "
        "their first names, or to follow the names, give --order rising or --order falling");
  }
  if (described.z.size > 1 && described.z.size != std::ssize(stack.planes) && !opening.options.resample) {
    return refuse(
        files[0],
        "describes {} slices, but the folder has {} files, so it may be incomplete; to store what is "
        "there, give --resample",
        described.z.size, files.size());
  }
  reader.volume.source += fmt::format(", {} files{}", files.size(), choices);
  const tiff::Selection selection =
      MT_TRY(tiff::select(opening, first, {.z = {std::ssize(stack.planes)}}, reader));
  tiff::PageDecoder decoder = MT_TRY(tiff::decoder_of(opening, first, selection, std::move(pages), reader));
  MT_TRY(read_stack(opening, stack, reader, std::move(decoder.slices)));
  return reader;
}

}  // namespace microtome::formats
