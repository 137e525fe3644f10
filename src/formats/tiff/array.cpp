#include "formats/tiff/array.h"

#include "base/parallel.h"
#include "formats/dense.h"

namespace microtome::formats::tiff {
namespace {

constexpr std::string_view kLetters = "XYZTC";
// Neighbouring pages may fill the same cache lines, so one thread takes this many.
constexpr std::size_t kPagesInTask = 64;

// Gathers as many planes at a time as its memory holds, since each may need every page.
struct ArrayPlanes {
  Contents contents;
  InputFile file;
  std::array<PageAxis, kLetters.size()> axes;  // Their strides count numbers.
  FrameIndex choice;
  std::int64_t page_numbers = 0;
  std::size_t width = 0;
  std::size_t threads = 1;
  std::int64_t slab_depth = 1;
  std::int64_t slab_from = 0;
  std::int64_t slab_to = 0;
  Bytes slab;

  [[nodiscard]] std::size_t plane_bytes() const { return axes[0].size * axes[1].size * width; }

  Result<> decode(const Place& page, std::span<std::byte> out) const {
    if (!page.flat_offset)
      return read_page(contents.path, page, {{}, {page.format.width, page.format.height, 1}}, 0,
                       page.format.samples, out);
    MT_TRY(file.read(*page.flat_offset, out));
    if (contents.big_endian) swap_bytes(out, width);
    return {};
  }

  Result<> scatter(std::int64_t page, Bytes& numbers) {
    // The part of the array that is both wanted and on this page.
    std::array<std::int64_t, kLetters.size()> from{0, 0, slab_from, choice.time, choice.channel};
    std::array<std::int64_t, kLetters.size()> to{axes[0].size, axes[1].size, slab_to, from[3] + 1,
                                                 from[4] + 1};
    for (std::size_t i = 0; i < axes.size(); ++i) {
      if (axes[i].stride < page_numbers) continue;
      const std::int64_t at = page * page_numbers / axes[i].stride % axes[i].size;
      if (at < from[i] || at >= to[i]) return {};
      from[i] = at;
      to[i] = at + 1;
    }
    numbers.resize(page_numbers * width);
    MT_TRY(decode(contents.pages[page], numbers.span()));
    const std::int64_t first =
        from[0] * axes[0].stride + from[3] * axes[3].stride + from[4] * axes[4].stride - page * page_numbers;
    for (std::int64_t z = from[2]; z < to[2]; ++z) {
      for (std::int64_t y = from[1]; y < to[1]; ++y) {
        const std::size_t voxel = ((z - slab_from) * axes[1].size + y) * axes[0].size + from[0];
        gather(numbers.data() + (first + y * axes[1].stride + z * axes[2].stride) * width,
               axes[0].stride * width, width, slab.span().subspan(voxel * width, (to[0] - from[0]) * width));
      }
    }
    return {};
  }

  Result<> fill_slab(std::int64_t z) {
    slab_from = z;
    slab_to = std::min(z + slab_depth, axes[2].size);
    slab.resize((slab_to - slab_from) * plane_bytes());
    const std::size_t pages = contents.pages.size();
    const Result<> filled =
        parallel_for((pages - 1) / kPagesInTask + 1, threads, [&](std::size_t task) -> Result<> {
          Bytes numbers;
          for (std::size_t i = task * kPagesInTask; i < std::min(pages, (task + 1) * kPagesInTask); ++i)
            MT_TRY(scatter(static_cast<std::int64_t>(i), numbers));
          return {};
        });
    if (!filled) slab_to = slab_from;
    return filled;
  }

  Result<> read(const Box& box, std::span<std::byte> out) {
    for (std::int64_t z = box.start[2]; !out.empty(); ++z, out = out.subspan(plane_bytes())) {
      if (z < slab_from || z >= slab_to) MT_TRY(fill_slab(z));
      std::copy_n(slab.data() + (z - slab_from) * plane_bytes(), plane_bytes(), out.data());
    }
    return {};
  }
};

}  // namespace

Result<> read_array(const Opening& opening, Contents contents, const Sizes& sizes, Reader& reader) {
  const Path path = contents.path;
  const PageFormat format = contents.format;
  const auto planes = std::make_shared<ArrayPlanes>(std::move(contents), MT_TRY(InputFile::open(path)));
  const std::vector<Place>& pages = planes->contents.pages;
  auto& axes = planes->axes;
  planes->page_numbers = std::int64_t{format.width} * format.height * format.samples;
  std::int64_t numbers = 1;
  bool divides = planes->page_numbers == 1;
  for (const auto& [letter, size] : sizes) {
    PageAxis& axis = axes[kLetters.find(letter)];
    if (axis.size > 1) return refuse(path, "has more axes than space, time and channel");
    if (size < 1 || size > (std::int64_t{1} << 56) / numbers)
      return refuse(path, "its shape is out of range");
    axis = {size, std::exchange(numbers, numbers * size)};
    divides |= numbers == planes->page_numbers;
  }
  if (!divides || numbers / planes->page_numbers != std::ssize(pages) ||
      std::ranges::count(pages, format, &Place::format) != std::ssize(pages)) {
    return refuse(path, "its {} pages do not make the array that its description claims", pages.size());
  }
  if (moves_depth(opening, axes[3].size, axes[4].size)) apply_depth(opening, axes[2], axes[3], axes[4]);
  reader.sample = format.sample;
  reader.volume.inverted = format.inverted;
  if (pages[0].palette) return refuse(path, "has a palette, but its pages are not planes of Y and X");
  reader.volume.dims = MT_TRY(check_dims(path, axes[0].size, axes[1].size, axes[2].size));
  planes->choice = MT_TRY(choose(opening, axes[3].size, axes[4].size, reader.volume));
  planes->width = sample_bytes(format.sample);
  const std::size_t half = opening.options.memory_bytes / 2;
  const std::size_t page_bytes = planes->page_numbers * planes->width + 2 * planes->contents.block_bytes;
  if (std::max(planes->plane_bytes(), page_bytes) > half)
    return refuse(path, "one of its slices or pages is more than the reader's memory; raise --memory-mb");
  planes->slab_depth = static_cast<std::int64_t>(half / planes->plane_bytes());
  planes->threads = threads_within(half, page_bytes);
  reader.read = std::bind_front(&ArrayPlanes::read, planes);
  return {};
}

}  // namespace microtome::formats::tiff
