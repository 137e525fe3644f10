#include "formats/tiff/page.h"

#include <tiffio.h>

#include <cstdio>

#include "base/types.h"
#include "formats/dense.h"

namespace microtome::formats::tiff {
namespace {

constexpr std::size_t kMaxPages = 1 << 22;
constexpr tmsize_t kMaxAllocationBytes = 1024 * kMiB;

// An open file, and the first thing that libtiff complained of.
class Handle {
 public:
  // Modes include "m", for no mapping: a mapped file that shrinks would crash the process.
  Handle(const Path& path, const char* mode) : path_(path) {
    TIFFOpenOptions* options = TIFFOpenOptionsAlloc();
    TIFFOpenOptionsSetMaxSingleMemAlloc(options, kMaxAllocationBytes);
    TIFFOpenOptionsSetErrorHandlerExtR(options, note, &error_);
    TIFFOpenOptionsSetWarningHandlerExtR(options, note, &warning_);
    tiff_ = TIFFOpenExt(path.c_str(), mode, options);
    TIFFOpenOptionsFree(options);
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() {
    if (tiff_ != nullptr) TIFFClose(tiff_);
  }

  [[nodiscard]] TIFF* get() const { return tiff_; }
  [[nodiscard]] const Path& path() const { return path_; }
  [[nodiscard]] std::unexpected<Error> damaged() const {
    return refuse(path_, "is a damaged, truncated or unsupported TIFF: {}",
                  error_.empty() ? warning_ : error_);
  }
  void forget_complaints() { error_ = warning_ = ""; }
  // Codecs warn of lost pixels and carry on.
  [[nodiscard]] bool complained() const {
    return !error_.empty() || !(warning_.empty() || warning_.starts_with("Old-style LZW"));
  }

  template <class T>
  [[nodiscard]] T field(std::uint32_t tag, T otherwise) const {
    TIFFGetField(tiff_, tag, &otherwise);
    return otherwise;
  }

 private:
  static int note(TIFF* /*tiff*/, void* kept, const char* /*module*/, const char* format, va_list arguments) {
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    if (auto& message = *static_cast<std::string*>(kept); message.empty()) message = text.data();
    return 1;
  }

  const Path& path_;
  std::string error_;
  std::string warning_;
  TIFF* tiff_ = nullptr;
};

Result<PageFormat> format_of(const Handle& file) {
  const auto photometric = file.field<std::uint16_t>(TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK);
  const auto compression = file.field<std::uint16_t>(TIFFTAG_COMPRESSION, COMPRESSION_NONE);
  const bool jpeg_colour = photometric == PHOTOMETRIC_YCBCR && compression == COMPRESSION_JPEG;
  if (jpeg_colour) TIFFSetField(file.get(), TIFFTAG_JPEGCOLORMODE, JPEGCOLORMODE_RGB);
  PageFormat format{.width = file.field<std::uint32_t>(TIFFTAG_IMAGEWIDTH, 0),
                    .height = file.field<std::uint32_t>(TIFFTAG_IMAGELENGTH, 0),
                    .samples = file.field<std::uint16_t>(TIFFTAG_SAMPLESPERPIXEL, 1),
                    .bits = file.field<std::uint16_t>(TIFFTAG_BITSPERSAMPLE, 1),
                    .rgb = photometric == PHOTOMETRIC_RGB || jpeg_colour,
                    .inverted = photometric == PHOTOMETRIC_MINISWHITE};
  const auto number = file.field<std::uint16_t>(TIFFTAG_SAMPLEFORMAT, SAMPLEFORMAT_UINT);
  const char kind = number == SAMPLEFORMAT_UINT     ? 'u'
                    : number == SAMPLEFORMAT_INT    ? 'i'
                    : number == SAMPLEFORMAT_IEEEFP ? 'f'
                                                    : '?';
  const bool packed = kind == 'u' && format.bits < 16;
  const auto sample =
      packed || format.bits % 8 == 0 ? find_sample(kind, (format.bits + 7) / 8) : std::nullopt;
  if (!sample)
    return refuse(file.path(), "its {}-bit samples of format {} cannot be stored", format.bits, number);
  format.sample = *sample;
  if (photometric > PHOTOMETRIC_PALETTE && !jpeg_colour) {
    return refuse(file.path(), "its photometric interpretation, {}, is not grey or RGB", photometric);
  }
  if (TIFFIsCODECConfigured(compression) == 0) {
    return refuse(file.path(), "its compression, number {}, is not supported", compression);
  }
  if (file.field<std::uint32_t>(TIFFTAG_IMAGEDEPTH, 1) > 1) {
    return refuse(file.path(), "has three-dimensional pages, which are not supported");
  }
  return format;
}

// How a page is cut into strips or tiles.
struct Blocks {
  Blocks(const Handle& file, const PageFormat& format)
      : tiled(TIFFIsTiled(file.get()) != 0),
        planar(file.field<std::uint16_t>(TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG) == PLANARCONFIG_SEPARATE),
        width(tiled ? file.field<std::uint32_t>(TIFFTAG_TILEWIDTH, 1) : format.width),
        height(tiled ? file.field<std::uint32_t>(TIFFTAG_TILELENGTH, 1)
                     : std::min(file.field(TIFFTAG_ROWSPERSTRIP, format.height), format.height)),
        samples(planar ? 1 : format.samples),
        row_bytes((width * samples * format.bits + 7) / 8),
        count(tiled ? TIFFNumberOfTiles(file.get()) : TIFFNumberOfStrips(file.get())) {}

  bool tiled;
  bool planar;
  std::size_t width;
  std::size_t height;
  std::size_t samples;
  std::size_t row_bytes;
  std::uint32_t count;
};

// Checks that every block is in the file. Returns where they start if they are uncompressed and in one run.
Result<std::optional<std::uint64_t>> check_blocks(const Handle& file, const InputFile& bytes,
                                                  const PageFormat& format) {
  const Blocks blocks(file, format);
  const bool compressed =
      file.field<std::uint16_t>(TIFFTAG_COMPRESSION, COMPRESSION_NONE) != COMPRESSION_NONE;
  const std::uint64_t start = TIFFGetStrileOffset(file.get(), 0);
  bool flat = !compressed && !blocks.tiled && (!blocks.planar || format.samples == 1) &&
              format.bits % 8 == 0 &&
              file.field<std::uint16_t>(TIFFTAG_FILLORDER, FILLORDER_MSB2LSB) == FILLORDER_MSB2LSB;
  for (std::uint32_t i = 0; i < blocks.count; ++i) {
    const std::uint64_t offset = TIFFGetStrileOffset(file.get(), i);
    const std::uint64_t count = TIFFGetStrileByteCount(file.get(), i);
    if (offset == 0 || count == 0) return refuse(file.path(), "is damaged: a strip or tile has no data");
    MT_TRY(bytes.expect(offset, count));
    flat = flat && offset == start + i * blocks.height * blocks.row_bytes &&
           count >= std::min(blocks.height, format.height - i * blocks.height) * blocks.row_bytes;
  }
  if (!flat) return std::nullopt;
  MT_TRY(bytes.expect(start, blocks.row_bytes * format.height));
  return start;
}

void describe_first_page(const Handle& file, Contents& contents) {
  const Blocks blocks(file, contents.format);
  contents.description = file.field<const char*>(TIFFTAG_IMAGEDESCRIPTION, "");
  contents.pixels_per_unit = {file.field(TIFFTAG_XRESOLUTION, 0.0F), file.field(TIFFTAG_YRESOLUTION, 0.0F)};
  contents.block_bytes = blocks.row_bytes * blocks.height;
  contents.big_endian = TIFFIsBigEndian(file.get()) != 0;
  if (file.field<std::uint16_t>(TIFFTAG_PHOTOMETRIC, 0) == PHOTOMETRIC_PALETTE) {
    contents.doubts.emplace_back("the values are indices into a palette");
  }
  if (file.field<std::uint16_t>(TIFFTAG_ORIENTATION, ORIENTATION_TOPLEFT) != ORIENTATION_TOPLEFT) {
    contents.doubts.emplace_back("the pages ask to be shown turned or mirrored, and were stored as they are");
  }
}

// Widens numbers of under 16 bits, which are packed from the top of each byte.
void unpack_row(const std::byte* in, std::size_t bits, std::size_t width, std::span<std::byte> out) {
  for (std::size_t i = 0; i < out.size() / width; ++i) {
    std::uint32_t value = 0;
    for (std::size_t bit = i * bits; bit < (i + 1) * bits; ++bit) {
      value = value << 1 | (std::to_integer<std::uint32_t>(in[bit / 8]) >> (7 - bit % 8) & 1);
    }
    std::memcpy(&out[i * width], &value, width);
  }
}

Result<> read_block(const Handle& file, const Blocks& blocks, std::uint32_t x, std::uint32_t y,
                    std::uint16_t plane, std::span<std::byte> out) {
  TIFF* tiff = file.get();
  const auto size = static_cast<tmsize_t>(out.size());
  const tmsize_t count =
      blocks.tiled ? TIFFReadEncodedTile(tiff, TIFFComputeTile(tiff, x, y, 0, plane), out.data(), size)
                   : TIFFReadEncodedStrip(tiff, TIFFComputeStrip(tiff, y, plane), out.data(), size);
  return count == size && !file.complained() ? Result<>() : file.damaged();
}

// Decodes the blocks of one plane, and calls `use(first pixel, pixels, their samples)` for each row of each.
template <class Use>
Result<> for_each_row(const Handle& file, const Blocks& blocks, const PageFormat& format, std::uint16_t plane,
                      const Use& use) {
  const std::size_t width = sample_bytes(format.sample);
  Bytes block(blocks.row_bytes * blocks.height);
  Bytes unpacked(format.bits % 8 == 0 ? 0 : blocks.width * blocks.samples * width);
  for (std::size_t y = 0; y < format.height; y += blocks.height) {
    const std::size_t rows = std::min(blocks.height, format.height - y);
    for (std::size_t x = 0; x < format.width; x += blocks.width) {
      MT_TRY(read_block(file, blocks, x, y, plane,
                        blocks.tiled ? block.span() : block.span().first(rows * blocks.row_bytes)));
      for (std::size_t row = 0; row < rows; ++row) {
        const std::byte* samples = block.data() + row * blocks.row_bytes;
        if (!unpacked.empty()) unpack_row(samples, format.bits, width, unpacked.span());
        use((y + row) * format.width + x, std::min(blocks.width, format.width - x),
            unpacked.empty() ? samples : unpacked.data());
      }
    }
  }
  return {};
}

}  // namespace

Result<Contents> read_contents(const Path& path) {
  const InputFile bytes = MT_TRY(InputFile::open(path));
  Handle file(path, "rmO");
  if (file.get() == nullptr) return file.damaged();
  Contents contents;
  for (std::size_t number = 1;; ++number) {
    if ((file.field<std::uint32_t>(TIFFTAG_SUBFILETYPE, 0) & (FILETYPE_REDUCEDIMAGE | FILETYPE_MASK)) == 0) {
      const PageFormat format = MT_TRY(format_of(file));
      MT_TRY(check_dims(path, format.width, format.height, 1));
      const auto flat_offset = MT_TRY(check_blocks(file, bytes, format));
      if (contents.pages.empty()) {
        contents.format = format;
        describe_first_page(file, contents);
      }
      if (format != contents.format)
        return refuse(path, "page {} differs from the first in size or type", number);
      contents.pages.push_back({TIFFCurrentDirOffset(file.get()), flat_offset});
    }
    if (TIFFLastDirectory(file.get()) != 0) break;
    file.forget_complaints();
    if (TIFFReadDirectory(file.get()) == 0) return file.damaged();
    if (number == kMaxPages) return refuse(path, "has more than {} pages", kMaxPages);
  }
  if (contents.pages.empty()) return refuse(path, "holds only thumbnails");
  // libtiff takes a link to the next page that is cut off for "no more pages".
  const bool big = TIFFIsBigTIFF(file.get()) != 0;
  const std::uint64_t last = TIFFCurrentDirOffset(file.get());
  Bytes count = MT_TRY(bytes.read(last, big ? 8 : 2));
  if (contents.big_endian) swap_bytes(count.span(), count.size());
  MT_TRY(bytes.expect(last, big ? 16 + 20 * load<std::uint64_t>(count.data(), 0)
                                : 6 + 12 * load<std::uint16_t>(count.data(), 0)));
  return contents;
}

Result<> read_page(const Path& path, std::uint64_t page, const PageFormat& format, std::uint32_t first,
                   std::uint32_t count, std::span<std::byte> out) {
  Handle file(path, "rmh");
  if (file.get() == nullptr || TIFFSetSubDirectory(file.get(), page) == 0) return file.damaged();
  if (MT_TRY(format_of(file)) != format) return refuse(path, "changed while it was being read");
  const Blocks blocks(file, format);
  if (blocks.row_bytes > kMaxAllocationBytes / std::max<std::size_t>(blocks.height, 1)) {
    return refuse(path, "has strips or tiles of over {} MiB", kMaxAllocationBytes / kMiB);
  }
  file.forget_complaints();
  const std::size_t width = sample_bytes(format.sample);
  if (!blocks.tiled && !blocks.planar && count == format.samples && format.bits % 8 == 0) {
    // The strips hold just what is wanted, so they are decoded in place.
    for (std::size_t y = 0; y < format.height; y += blocks.height) {
      const std::size_t rows = std::min(blocks.height, format.height - y);
      MT_TRY(read_block(file, blocks, 0, y, 0, out.subspan(y * blocks.row_bytes, rows * blocks.row_bytes)));
    }
    return {};
  }
  if (!blocks.planar || count == 1) {
    const std::size_t skipped = blocks.planar ? 0 : first * width;
    return for_each_row(file, blocks, format, blocks.planar ? first : 0,
                        [&](std::size_t at, std::size_t pixels, const std::byte* row) {
                          gather(row + skipped, blocks.samples * width, count * width,
                                 out.subspan(at * count * width, pixels * count * width));
                        });
  }
  for (std::size_t c = 0; c < count; ++c) {
    MT_TRY(for_each_row(file, blocks, format, first + c,
                        [&](std::size_t at, std::size_t pixels, const std::byte* row) {
                          for (std::size_t i = 0; i < pixels; ++i)
                            std::copy_n(row + i * width, width, &out[((at + i) * count + c) * width]);
                        }));
  }
  return {};
}

}  // namespace microtome::formats::tiff
