// A folder with a numbered PNG, BMP, JPEG or JPEG 2000 file for each slice.
#include "base/heap.h"
#include "base/parallel.h"
#include "formats/dense.h"
#include "formats/numbering/folder.h"
#include "formats/pictures/picture.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kUsualHeaderBytes = 16 * kKiB;
// JPEG 2000 tiles that are larger are decoded in bands, each of which reads the whole tile's code.
constexpr std::uint32_t kMostBandPixels = 1 << 22;

Result<> to_rgb(const Raster& raster, std::span<std::byte> pixels) {
  if (raster.samples < 3) return {};
  if (raster.samples > 3 || raster.sample_bytes > 1)
    return fail(Code::invalid, "holds luminance and chroma of over 8 bits or with alpha: save it as RGB");
  ybr_to_rgb(pixels);
  return {};
}

template <auto Describe, Decoder Decode, bool Jpeg>
Result<Picture> read_coded(ByteView file, Bytes* pixels) {
  const auto [raster, is_signed] = MT_TRY(Describe(file));
  if (Jpeg && raster.samples == 4) return fail(Code::invalid, "is a CMYK JPEG, which is not read");
  // Only the lossy kinds hold luminance and chroma without saying so.
  const bool lossy = Jpeg && !is_lossless_jpeg(file);
  if (pixels != nullptr) {
    pixels->resize(raster.bytes());
    if (MT_TRY(Decode(file, raster, pixels->span())).ybr.value_or(lossy))
      MT_TRY(to_rgb(raster, pixels->span()));
  }
  return Picture{raster, is_signed, lossy};
}

struct Kind {
  std::string_view name;
  std::string_view magic;
  PictureReader* read;
};

constexpr std::array kKinds{
    Kind{"PNG", "\x89PNG", read_png},
    Kind{"BMP", "BM", read_bmp},
    Kind{"JPEG", "\xFF\xD8", read_coded<describe_jpeg, decode_jpeg, true>},
    Kind{"JPEG 2000", {"\0\0\0\x0CjP", 6}, read_coded<describe_jpeg_2000, decode_jpeg_2000, false>},
    Kind{"JPEG 2000", "\xFF\x4F", read_coded<describe_jpeg_2000, decode_jpeg_2000, false>},
};

struct File {
  Path path;
  const Kind* kind = nullptr;
  Picture picture;
  std::uint64_t bytes = 0;
  std::uint16_t orientation = 1;
  std::optional<SliceSize> tile{};  // Of JPEG 2000, the only kind of which a part can be decoded.
};

// From the Exif data near the start of a PNG or JPEG, which is laid out as a TIFF is. 1 is upright.
std::uint16_t orientation_in(std::string_view start) {
  constexpr std::uint16_t kOrientationTag = 274;
  const std::string_view mark = start.starts_with("\x89PNG") ? "eXIf" : std::string_view("Exif\0\0", 6);
  if (!start.contains(mark)) return 1;
  const std::string_view exif = start.substr(start.find(mark) + mark.size());
  const auto native = [&](auto number) { return exif.starts_with("MM") ? std::byteswap(number) : number; };
  ByteReader in(bytes_of(exif));
  in.take(native(ByteReader(in).get<std::array<std::uint32_t, 2>>()[1]));
  for (auto entries = native(in.get<std::uint16_t>()); entries > 0 && in.ok(); --entries) {
    const auto entry = in.get<std::array<std::uint16_t, 6>>();
    if (native(entry[0]) == kOrientationTag) return native(entry[4]);
  }
  return 1;
}

// Refuses the chunks that give the pixels another meaning.
Result<> check_png_chunks(const Path& path, std::string_view start) {
  ByteReader in(bytes_of(start));
  in.take(8);
  for (std::string_view type; in.ok() && type != "IDAT";) {
    const std::size_t bytes = std::byteswap(in.get<std::uint32_t>());
    type = text_of(in.take(4));
    if (type == "acTL") return refuse(path, "is an animation: save each frame as a file of its own");
    if (type == "pCAL")
      return refuse(
          path,
          "has a calibration of its values (pCAL), which is not read: save the calibrated values as TIFF");
    in.take(bytes + 4);
  }
  return {};
}

Result<File> describe_file(const Path& path) {
  const InputFile input = MT_TRY(InputFile::open(path));
  const std::string start = first_bytes(path, kUsualHeaderBytes);
  const auto* kind = std::ranges::find_if(kKinds, [&](const Kind& k) { return start.starts_with(k.magic); });
  if (kind == kKinds.end()) return refuse(path, "is empty or damaged, or is not PNG, BMP, JPEG or JPEG 2000");
  const std::string head =
      kind->read(bytes_of(start), nullptr) ? start : first_bytes(path, 1024 * kUsualHeaderBytes);
  if (kind->name == "PNG") MT_TRY(check_png_chunks(path, head));
  const Picture picture = MT_TRY(naming(path, kind->read(bytes_of(head), nullptr)));
  File file{path, kind, picture, input.size(), orientation_in(start)};
  if (kind->name == "JPEG 2000") {
    const auto [columns, rows] = jpeg_2000_tile(bytes_of(head));
    file.tile = {std::clamp(columns, 1U, picture.raster.columns), std::clamp(rows, 1U, picture.raster.rows)};
  }
  return file;
}

Result<Bytes> decode_pixels(const File& file, const Box& box) {
  const InputFile input = MT_TRY(InputFile::open(file.path));
  const Raster& raster = file.picture.raster;
  Bytes pixels;
  if (box.voxels() == raster.pixels()) {
    const Bytes coded = MT_TRY(input.read(0, file.bytes));
    if (file.kind->read(coded.view(), nullptr) != file.picture) return refuse_changed(file.path);
    MT_TRY(naming(file.path, file.kind->read(coded.view(), &pixels)));
    return pixels;
  }
  // The decoder takes zeros for data. Boxes may follow the marker, which cannot occur in the coded data.
  const std::uint64_t tail = std::min<std::uint64_t>(file.bytes, 64 * kUsualHeaderBytes);
  if (box.start[0] + box.start[1] == 0 &&
      !text_of(MT_TRY(input.read(file.bytes - tail, tail)).view()).contains("\xFF\xD9"))
    return refuse(file.path, "is damaged: it has no end marker");
  const auto read = [&](std::uint64_t offset, std::span<std::byte> part) {
    return input.read(offset, part).has_value();
  };
  pixels.resize(box.voxels() * raster.samples * raster.sample_bytes);
  const Precision found =
      MT_TRY(naming(file.path, decode_jpeg_2000_part({file.bytes, read}, raster, box, pixels.span())));
  // OpenJPEG describes a whole tile in small allocations, which each thread's heap would keep.
  if (file.tile && std::size_t{(*file.tile)[0]} * (*file.tile)[1] > kMostBandPixels)
    std::ignore = tidy_heap();
  if (found.ybr == true) MT_TRY(naming(file.path, to_rgb(raster, pixels.span())));
  return pixels;
}

// What is taken from each pixel, after its palette if it has one.
struct Selection {
  bool indices = false;
  bool grey = false;  // No file has colour.
  std::size_t first_sample = 0;
  std::size_t samples = 1;
  bool one_channel = false;  // The user chose it, so the others need no check.
  std::uint8_t divisor = 1;  // It undoes Picture::grey_step.
};

Result<> read_part(const File& file, const Box& box, const Selection& wanted, Alpha& alpha,
                   std::span<std::byte> plane) {
  Bytes pixels = MT_TRY(decode_pixels(file, box));
  const auto& [raster, is_signed, lossy, palette, grey_step] = file.picture;
  for (std::size_t i = 0; wanted.divisor > 1 && i < pixels.size(); ++i)
    pixels.span()[i] = static_cast<std::byte>(std::to_integer<int>(pixels.view()[i]) / wanted.divisor);
  const std::size_t width = raster.sample_bytes;
  if (!palette.empty() && !wanted.indices)
    return look_up(file.path, palette, pixels.view(), 1, wanted.first_sample, wanted.samples, plane);
  std::size_t samples = raster.samples;
  if (samples % 2 == 0 && !wanted.one_channel) {
    Bytes opaque(box.voxels() * --samples * width);
    MT_TRY(alpha.drop(file.path, pixels.view(), width, samples + 1, samples, opaque.span()));
    pixels = std::move(opaque);
  }
  if (samples >= wanted.samples) {
    // A grey file among coloured ones has the same value in each channel.
    const std::size_t first = samples > 2 || wanted.grey ? wanted.first_sample : 0;
    gather(pixels.data() + first * width, samples * width, wanted.samples * width, plane);
  } else {
    for (std::size_t i = 0; i < plane.size(); ++i) plane[i] = pixels.view()[i / 3];
  }
  return {};
}

bool has_alpha(const Picture& picture) { return picture.raster.samples % 2 == 0; }

// `block` is the first part of a slice that can be decoded alone.
Alpha::ReadFirst first_alpha_in(const std::vector<File>& files, const Box& block) {
  const auto first = std::ranges::find_if(files, has_alpha, &File::picture);
  if (first == files.end()) return {};
  return [file = *first, block]() -> Result<std::uint32_t> {
    const Bytes pixels = MT_TRY(decode_pixels(file, block));
    return sample_at(pixels.view(), file.picture.raster.sample_bytes, file.picture.raster.samples - 1);
  };
}

// Optimisers save each slice in whichever form is smallest, so grey, palette and RGB files may be mixed.
Result<Selection> select(const Opening& opening, const std::vector<File>& files, Reader& reader) {
  const Picture& first = files[0].picture;
  Volume& volume = reader.volume;
  const auto any = [&](const auto& test) { return std::ranges::any_of(files, test, &File::picture); };
  const bool chosen = opening.options.channel.has_value();
  if (any(has_alpha) && !chosen) volume.doubts.emplace_back(kAlphaWasDropped);
  if (any(&Picture::lossy)) volume.doubts.emplace_back("JPEG compression may have altered the values");
  const std::optional<Sample> sample = find_sample(first.is_signed ? 'i' : 'u', first.raster.sample_bytes);
  if (!sample || any([](const Picture& p) { return p.raster.samples > 4; }))
    return refuse(files[0].path, "its pixels are not grey or RGB");
  reader.sample = *sample;
  const bool grey = !any([](const Picture& p) { return p.raster.samples > 2 || !is_grey(p.palette); });
  std::vector<const Palette*> palettes;
  for (const File& file : files) palettes.push_back(&file.picture.palette);
  const bool indices = keeps_indices(palettes, opening.options.labels);
  if (indices && !grey) volume.doubts.emplace_back(kPaletteIndices);
  const bool colour = !grey && !indices && *sample == Sample::uint8 && !chosen;
  if (colour) reader.sample = Sample::rgb8;
  const int alphas = (chosen || !(grey || colour)) && !any(std::not_fn(has_alpha)) ? 1 : 0;
  const FrameIndex choice = MT_TRY(choose(opening, 1, (grey || indices || colour ? 1 : 3) + alphas, volume));
  // Where the slices differ in depth, an optimiser chose it, and only the greys are the labels.
  const bool ids = opening.options.labels && first.grey_step > 1 &&
                   !any([&](const Picture& p) { return p.grey_step != first.grey_step; });
  if (ids) volume.source += fmt::format(", labels from 0 to {}", UINT8_MAX / first.grey_step);
  return Selection{indices,          grey,   choice.channel,
                   colour ? 3U : 1U, chosen, ids ? first.grey_step : std::uint8_t{1}};
}

}  // namespace

bool named_as_picture(const Path& path) {
  return std::ranges::any_of(split(".png .bmp .jpg .jpeg .jp2 .j2k .j2c .jpx .jpf"),
                             std::bind_front(has_extension, path));
}

bool is_pictures(const Path& path) { return has_numbered_series(files_named(path, named_as_picture)); }

Result<Reader> open_pictures(const Opening& opening) { return open_numbered(opening); }

Result<SliceSize> picture_size(const Path& file) {
  const Raster raster = MT_TRY(describe_file(file)).picture.raster;
  return SliceSize{raster.columns, raster.rows};
}

Result<Reader> open_picture_stack(const Opening& opening, const numbering::Stack& stack, Reader reader) {
  Volume& volume = reader.volume;
  const std::vector<Path>& paths = stack.files;
  std::vector<File> files(paths.size());
  MT_TRY(parallel_for(paths.size(), opening.options.threads, [&](std::size_t i) -> Result<> {
    files[i] = MT_TRY(describe_file(paths[i]));
    return {};
  }));
  const auto shape = [](const Picture& p) {
    return std::tuple(p.raster.columns, p.raster.rows, p.raster.sample_bytes, p.is_signed);
  };
  const Raster raster = files[0].picture.raster;
  volume.dims = MT_TRY(check_dims(opening.path, raster.columns, raster.rows, std::ssize(stack.planes)));
  SliceDecoder slices{.block = {1, 1}};
  for (const File& file : files) {
    if (shape(file.picture) != shape(files[0].picture))
      return refuse(file.path, "differs from {} in size or type", paths[0].filename().string());
    if (file.orientation != files[0].orientation) return refuse_turned(file.path, paths[0]);
    const auto [columns, rows] = file.tile.value_or(SliceSize{raster.columns, raster.rows});
    const std::uint32_t band = file.tile ? std::min(rows, std::bit_floor(kMostBandPixels / columns)) : rows;
    slices.block = {std::max(slices.block[0], columns), std::max(slices.block[1], band)};
    const Raster& own = file.picture.raster;
    const std::size_t pixel_bytes = std::size_t{own.samples} * own.sample_bytes;
    const std::size_t code_bytes =
        file.tile ? std::min(file.bytes, 2 * pixel_bytes * columns * rows) : file.bytes;
    slices.scratch_bytes = std::max(slices.scratch_bytes, code_bytes);
    // OpenJPEG works on two 32-bit numbers for each sample.
    slices.pixel_scratch_bytes =
        std::max(slices.pixel_scratch_bytes, (2 * pixel_bytes) + (file.tile ? 8 * own.samples : 0));
  }
  volume.source = fmt::format("{}, {} files{}", files[0].kind->name, files.size(), volume.source);
  if (files[0].orientation > 1)
    volume.doubts.emplace_back(
        "the pictures ask to be shown turned or mirrored, and were stored as they are");
  const Selection wanted = MT_TRY(select(opening, files, reader));
  const Box block{{},
                  {std::min(slices.block[0], volume.dims[0]), std::min(slices.block[1], volume.dims[1]), 1}};
  const auto alpha = std::make_shared<Alpha>(opening.options, first_alpha_in(files, block));
  slices.decode = [files = std::move(files), wanted, alpha](const Box& box, std::span<std::byte> voxels) {
    return read_part(files[box.start[2]], box, wanted, *alpha, voxels);
  };
  MT_TRY(read_stack(opening, stack, reader, std::move(slices)));
  return reader;
}

}  // namespace microtome::formats
