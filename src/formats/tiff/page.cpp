#include "formats/tiff/page.h"

#include <tiffio.h>

#include <cstdio>
#include <set>

#include "base/json.h"
#include "base/types.h"
#include "formats/codecs/codecs.h"
#include "formats/decompress.h"
#include "formats/dense.h"
#include "formats/text.h"
#include "formats/tiff/coding.h"

namespace microtome::formats::tiff {
namespace {

constexpr tmsize_t kMaxAllocationBytes = 1024 * kMiB;

// The numbers under which Bio-Formats, tifffile and scanners' makers store JPEG 2000, which libtiff lacks.
constexpr std::array<std::uint16_t, 4> kJpeg2000{33003, 33004, 33005, 34712};
bool is_jpeg_2000(std::uint16_t compression) { return std::ranges::count(kJpeg2000, compression) > 0; }

// An open file, and the first thing that libtiff complained of.
class Handle {
 public:
  // `file` must outlive it.
  Handle(const InputFile& file, const char* mode) : file_(file), path_(file.path()) {
    TIFFOpenOptions* options = TIFFOpenOptionsAlloc();
    TIFFOpenOptionsSetMaxSingleMemAlloc(options, kMaxAllocationBytes);
    TIFFOpenOptionsSetErrorHandlerExtR(options, note, &error_);
    TIFFOpenOptionsSetWarningHandlerExtR(options, note, &warning_);
    tiff_ = TIFFClientOpenExt(
        path_.c_str(), mode, this, read, [](void*, void*, tmsize_t) { return tmsize_t{-1}; }, seek,
        [](void*) { return 0; }, [](void* self) { return static_cast<Handle*>(self)->file_.size(); }, nullptr,
        nullptr, options);
    TIFFOpenOptionsFree(options);
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() {
    if (tiff_ != nullptr) TIFFCleanup(tiff_);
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

  static tmsize_t read(void* context, void* out, tmsize_t wanted) {
    Handle& self = *static_cast<Handle*>(context);
    if (self.offset_ >= self.file_.size()) return 0;
    const std::size_t count = std::min<std::uint64_t>(wanted, self.file_.size() - self.offset_);
    if (!self.file_.read(self.offset_, {static_cast<std::byte*>(out), count})) return -1;
    self.offset_ += count;
    return static_cast<tmsize_t>(count);
  }

  static toff_t seek(void* context, toff_t offset, int whence) {
    Handle& self = *static_cast<Handle*>(context);
    return self.offset_ = offset + (whence == SEEK_SET   ? 0
                                    : whence == SEEK_CUR ? self.offset_
                                                         : self.file_.size());
  }

  const InputFile& file_;
  std::uint64_t offset_ = 0;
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
                    .inverted = photometric == PHOTOMETRIC_MINISWHITE,
                    .orientation = file.field<std::uint16_t>(TIFFTAG_ORIENTATION, ORIENTATION_TOPLEFT)};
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
  // Under this number, Aperio's slides hold luminance and chroma, and do not say so.
  const bool aperio =
      compression == kJpeg2000[0] &&
      std::string_view(file.field<const char*>(TIFFTAG_IMAGEDESCRIPTION, "")).starts_with("Aperio");
  if (TIFFIsCODECConfigured(compression) == 0 &&
      (!is_jpeg_2000(compression) || aperio || format.bits % 8 != 0)) {
    return refuse(file.path(), "its compression, number {}, is not supported", compression);
  }
  if (file.field<std::uint32_t>(TIFFTAG_IMAGEDEPTH, 1) > 1) {
    return refuse(file.path(), "has three-dimensional pages, which are not supported");
  }
  return format;
}

std::shared_ptr<const Palette> palette_of(const Handle& file, const PageFormat& format) {
  std::uint16_t* red = nullptr;
  std::uint16_t* green = nullptr;
  std::uint16_t* blue = nullptr;
  if (file.field<std::uint16_t>(TIFFTAG_PHOTOMETRIC, 0) != PHOTOMETRIC_PALETTE || format.samples != 1 ||
      format.bits > 16 || TIFFGetField(file.get(), TIFFTAG_COLORMAP, &red, &green, &blue) == 0)
    return nullptr;
  Palette palette(std::size_t{1} << format.bits);
  std::uint16_t brightest = 0;
  for (std::size_t i = 0; i < palette.size(); ++i) {
    palette[i] = {red[i], green[i], blue[i]};
    brightest = std::max({brightest, red[i], green[i], blue[i]});
  }
  // The standard's entries have 16 bits, but some writers store 8.
  const int shift = format.bits <= 8 && brightest > UINT8_MAX ? 8 : 0;
  bool identity = true;
  for (std::size_t i = 0; i < palette.size(); ++i) {
    for (std::uint16_t& value : palette[i]) identity &= (value >>= shift) == i;
  }
  return identity ? nullptr : std::make_shared<const Palette>(std::move(palette));
}

// How a page is cut into strips or tiles.
struct Blocks {
  Blocks(const Handle& file, const PageFormat& format)
      : tiled(TIFFIsTiled(file.get()) != 0),
        planar(file.field<std::uint16_t>(TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG) == PLANARCONFIG_SEPARATE),
        width(tiled ? file.field<std::uint32_t>(TIFFTAG_TILEWIDTH, 1) : format.width),
        height(tiled ? file.field<std::uint32_t>(TIFFTAG_TILELENGTH, 1)
                     : std::min(file.field(TIFFTAG_ROWSPERSTRIP, format.height), format.height)),
        compression(file.field<std::uint16_t>(TIFFTAG_COMPRESSION, COMPRESSION_NONE)),
        samples(planar ? 1 : format.samples),
        row_bytes((width * samples * format.bits + 7) / 8),
        count(tiled ? TIFFNumberOfTiles(file.get()) : TIFFNumberOfStrips(file.get())) {}

  bool tiled;
  bool planar;
  std::size_t width;
  std::size_t height;
  std::uint16_t compression;
  std::size_t samples;
  std::size_t row_bytes;
  std::uint32_t count;
};

// As tifffile and GDAL leave out a blank one.
bool is_left_out(const Handle& file, std::uint32_t block) {
  return TIFFGetStrileOffset(file.get(), block) == 0 && TIFFGetStrileByteCount(file.get(), block) == 0;
}

// Checks that every block is in the file. Returns where they start if they are uncompressed and in one run.
// Raises `end` to where they end.
Result<std::optional<std::uint64_t>> check_blocks(const Handle& file, const InputFile& bytes,
                                                  const PageFormat& format, std::uint64_t& end) {
  const Blocks blocks(file, format);
  const bool compressed = blocks.compression != COMPRESSION_NONE;
  const std::uint64_t start = TIFFGetStrileOffset(file.get(), 0);
  bool flat = !compressed && !blocks.tiled && (!blocks.planar || format.samples == 1) &&
              format.bits % 8 == 0 &&
              file.field<std::uint16_t>(TIFFTAG_FILLORDER, FILLORDER_MSB2LSB) == FILLORDER_MSB2LSB;
  for (std::uint32_t i = 0; i < blocks.count; ++i) {
    const std::uint64_t offset = TIFFGetStrileOffset(file.get(), i);
    const std::uint64_t count = TIFFGetStrileByteCount(file.get(), i);
    if (is_left_out(file, i)) {
      flat = false;
      continue;
    }
    if (offset == 0 || count == 0) return refuse(file.path(), "is damaged: a strip or tile has no data");
    MT_TRY(bytes.expect(offset, count));
    end = std::max(end, offset + count);
    flat = flat && offset == start + i * blocks.height * blocks.row_bytes &&
           count >= std::min(blocks.height, format.height - i * blocks.height) * blocks.row_bytes;
  }
  if (!flat) return std::nullopt;
  MT_TRY(bytes.expect(start, blocks.row_bytes * format.height));
  return start;
}

// libtiff sees the tag only under some codecs, but tifffile writes it with any.
Result<std::uint16_t> predictor_of(const Handle& file, const Directory& directory, const PageFormat& format) {
  const std::uint32_t predictor = directory.number(TIFFTAG_PREDICTOR, kNoPredictor);
  if (predictor <= kNoPredictor || Blocks(file, format).compression == COMPRESSION_NONE) return kNoPredictor;
  if (predictor <= kFloatDifferences && format.bits % 8 == 0) return predictor;
  return refuse(file.path(), "its predictor, number {}, is not supported for {}-bit samples", predictor,
                format.bits);
}

Result<bool> is_blank_from(const InputFile& bytes, std::uint64_t end, std::uint64_t least_bytes) {
  if (bytes.size() - end < least_bytes) return false;
  const Bytes start = MT_TRY(bytes.read(end, std::min<std::uint64_t>(bytes.size() - end, 4 * kKiB)));
  return std::ranges::count(start.view(), std::byte{}) == std::ssize(start);
}

void describe_first_page(const Handle& file, Contents& contents) {
  const Blocks blocks(file, contents.format);
  contents.description = file.field<const char*>(TIFFTAG_IMAGEDESCRIPTION, "");
  contents.software = file.field<const char*>(TIFFTAG_SOFTWARE, "");
  if (blocks.compression == COMPRESSION_NONE && contents.first.number(TIFFTAG_PREDICTOR, 0) > kNoPredictor) {
    contents.doubts.emplace_back("the pages name a predictor but no compression, so it was not applied");
  }
  if (contents.first.entries.contains(TIFFTAG_GDAL_NODATA))
    contents.doubts.emplace_back("the values that GDAL's tags call missing were kept");
  contents.pixels_per_unit = {file.field(TIFFTAG_XRESOLUTION, 0.0F), file.field(TIFFTAG_YRESOLUTION, 0.0F)};
  // tifffile adds the millimetre and the micrometre to the standard's units.
  constexpr std::array kUnitsMm{10.0, 1.0, 1e-3};
  if (const std::uint32_t unit = contents.first.number(TIFFTAG_RESOLUTIONUNIT, 0) - RESUNIT_CENTIMETER;
      unit < kUnitsMm.size())
    contents.unit_mm = kUnitsMm[unit];
  contents.block_bytes = blocks.row_bytes * blocks.height;
  contents.big_endian = TIFFIsBigEndian(file.get()) != 0;
  if (file.field<std::uint16_t>(TIFFTAG_ORIENTATION, ORIENTATION_TOPLEFT) != ORIENTATION_TOPLEFT) {
    contents.doubts.emplace_back("the pages ask to be shown turned or mirrored, and were stored as they are");
  }
}

Result<std::string> second_description(const InputFile& bytes, const Directory& directory) {
  const auto found = directory.repeats.find(TIFFTAG_IMAGEDESCRIPTION);
  if (found == directory.repeats.end()) return "";
  const Bytes text =
      MT_TRY(bytes.read(found->second.offset, std::min<std::uint64_t>(found->second.bytes, 4 * kMiB)));
  return std::string(trim(text_of(text.view())));
}

// Whether a description is tifffile's, and its shape holds more than the page.
bool begins_stack(std::string_view text, const PageFormat& format) {
  std::vector<double> shape;
  if (text.starts_with("shape=(")) {
    text.remove_prefix(text.find('(') + 1);
    shape = parse_numbers(text.substr(0, text.find(')')), ", L");
  } else if (text.contains(R"("shape": [)")) {
    if (const Result<Json> json = parse_json(text); json && json->is_object() && json->contains("shape"))
      shape = decode<std::vector<double>>(json->at("shape")).value_or(shape);
  }
  double values = 1;
  for (const double size : shape) values *= size;
  return values > 1.0 * format.width * format.height * format.samples;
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

// libtiff stops as soon as it has enough pixels, and so never reaches the checksums of these.
std::optional<Compression> checked_compression(std::uint16_t code) {
  if (code == COMPRESSION_ADOBE_DEFLATE || code == COMPRESSION_DEFLATE) return Compression::deflate;
  if (code == COMPRESSION_ZSTD) return Compression::zstd;
  if (code == COMPRESSION_LZMA) return Compression::xz;
  return std::nullopt;
}

// Decodes the strips or tiles of one page into little-endian samples.
class BlockReader {
 public:
  BlockReader(const Handle& file, const InputFile& bytes, const Blocks& blocks, const Place& page)
      : file_(file), bytes_(bytes), blocks_(blocks), page_(page) {}

  Result<> read(std::uint32_t x, std::uint32_t y, std::uint16_t plane, std::span<std::byte> out) const {
    TIFF* tiff = file_.get();
    const std::uint32_t block =
        blocks_.tiled ? TIFFComputeTile(tiff, x, y, 0, plane) : TIFFComputeStrip(tiff, y, plane);
    if (is_left_out(file_, block)) {
      std::ranges::fill(out, std::byte{});
      return {};
    }
    if (is_jpeg_2000(blocks_.compression)) return decode_wavelets(block, out);
    const std::optional<Compression> method = checked_compression(blocks_.compression);
    MT_TRY(method ? decompress_block(*method, block, out) : decode_block(block, out));
    if (blocks_.compression == COMPRESSION_LZW) return check_lzw(block);  // libtiff has done the rest.
    const std::size_t width = sample_bytes(page_.format.sample);
    const bool wants_swap = page_.predictor != kFloatDifferences;
    const bool was_swapped = !method;
    if (TIFFIsBigEndian(tiff) != 0 && page_.format.bits % 8 == 0 && wants_swap != was_swapped)
      swap_bytes(out, width);
    for (std::size_t at = 0; page_.predictor != kNoPredictor && at < out.size(); at += blocks_.row_bytes) {
      undo_predictor(page_.predictor, blocks_.samples, width, out.subspan(at, blocks_.row_bytes));
    }
    return {};
  }

 private:
  [[nodiscard]] std::unexpected<Error> damaged() const {
    return refuse(file_.path(), "is damaged: a strip or tile does not decompress to its end");
  }

  // At most the last `most` bytes.
  Result<Bytes> stored(std::uint32_t block, std::uint64_t most = kMaxAllocationBytes) const {
    const std::uint64_t count = TIFFGetStrileByteCount(file_.get(), block);
    const std::uint64_t skipped = count - std::min(count, most);
    Bytes data = MT_TRY(bytes_.read(TIFFGetStrileOffset(file_.get(), block) + skipped, count - skipped));
    if (file_.field<std::uint16_t>(TIFFTAG_FILLORDER, FILLORDER_MSB2LSB) == FILLORDER_LSB2MSB)
      TIFFReverseBits(reinterpret_cast<std::uint8_t*>(data.data()), std::ssize(data));
    return data;
  }

  Result<> decode_block(std::uint32_t block, std::span<std::byte> out) const {
    const auto read = blocks_.tiled ? TIFFReadEncodedTile : TIFFReadEncodedStrip;
    const tmsize_t count = read(file_.get(), block, out.data(), std::ssize(out));
    return count == std::ssize(out) && !file_.complained() ? Result<>() : file_.damaged();
  }

  Result<> decode_wavelets(std::uint32_t block, std::span<std::byte> out) const {
    const auto count = [](std::size_t number) { return static_cast<std::uint32_t>(number); };
    const Raster raster{count(blocks_.width), count(out.size() / blocks_.row_bytes), count(blocks_.samples),
                        page_.format.bits / 8U};
    MT_TRY(naming(file_.path(), decode_jpeg_2000(MT_TRY(stored(block)).view(), raster, out)));
    return {};
  }

  Result<> decompress_block(Compression method, std::uint32_t block, std::span<std::byte> out) const {
    Bytes data = MT_TRY(stored(block));
    if (decompress(method, data.span(), out) == out.size()) return {};
    // Some writers pad the last strip to the height of the others.
    const std::size_t rows = std::min<std::size_t>(file_.field(TIFFTAG_ROWSPERSTRIP, 0U), 2 * blocks_.height);
    Bytes padded(blocks_.row_bytes * rows);
    if (padded.size() <= out.size() || decompress(method, data.span(), padded.span()) < out.size())
      return damaged();
    std::copy_n(padded.data(), out.size(), out.data());
    return {};
  }

  // Zeros are valid LZW codes, so a block that ends in them is sound only if its end code comes first.
  Result<> check_lzw(std::uint32_t block) const {
    if (text_of(MT_TRY(stored(block, 1)).view()) != std::string_view("\0", 1)) return {};
    const Bytes data = MT_TRY(stored(block));
    const bool old_style = data.view()[0] == std::byte{};  // Its codes start at the other end of each byte.
    return old_style || has_lzw_end(data.view()) ? Result<>() : damaged();
  }

  const Handle& file_;
  const InputFile& bytes_;
  const Blocks& blocks_;
  const Place& page_;
};

// Decodes the blocks of one plane that the box touches, and calls `use(first pixel in the box, pixels, their
// samples)` for each row of each.
template <class Use>
Result<> for_each_row(const BlockReader& reader, const Blocks& blocks, const PageFormat& format,
                      const Box& box, std::uint16_t plane, const Use& use) {
  const std::size_t width = sample_bytes(format.sample);
  Bytes block(blocks.row_bytes * blocks.height);
  Bytes unpacked(format.bits % 8 == 0 ? 0 : blocks.width * blocks.samples * width);
  const std::size_t left = box.start[0];
  const std::size_t top = box.start[1];
  const std::size_t right = left + box.size[0];
  const std::size_t bottom = top + box.size[1];
  for (std::size_t y = top - (top % blocks.height); y < bottom; y += blocks.height) {
    const std::size_t rows = std::min(blocks.height, format.height - y);
    for (std::size_t x = left - (left % blocks.width); x < right; x += blocks.width) {
      MT_TRY(reader.read(x, y, plane,
                         blocks.tiled ? block.span() : block.span().first(rows * blocks.row_bytes)));
      const std::size_t column = std::max(x, left);
      for (std::size_t row = std::max(y, top); row < std::min(y + rows, bottom); ++row) {
        const std::byte* samples = block.data() + ((row - y) * blocks.row_bytes);
        if (!unpacked.empty()) unpack_row(samples, format.bits, width, unpacked.span());
        use(((row - top) * box.size[0]) + column - left, std::min(x + blocks.width, right) - column,
            (unpacked.empty() ? samples : unpacked.data()) + ((column - x) * blocks.samples * width));
      }
    }
  }
  return {};
}

}  // namespace

void share_palette(const Place& from, Place& to) {
  if (from.palette && to.palette && *from.palette == *to.palette) to.palette = from.palette;
}

const Place* find_page(const std::vector<Place>& pages, std::int64_t number, bool counts_thumbnails) {
  if (!counts_thumbnails) return number < std::ssize(pages) ? &pages[number] : nullptr;
  const auto found = std::ranges::lower_bound(pages, number, {}, &Place::number);
  return found != pages.end() && found->number == number ? &*found : nullptr;
}

Result<Contents> read_contents(const Path& path) {
  const InputFile bytes = MT_TRY(InputFile::open(path));
  Handle file(bytes, "rmO");
  if (file.get() == nullptr) return file.damaged();
  Contents contents{path};
  std::uint64_t end = 0;
  std::uint64_t directory_bytes = 0;
  std::string of_thumbnail;  // The description of the first directory, if that is one.
  std::vector<std::uint16_t> page_numbers;
  for (std::int64_t number = 1;; ++number) {
    const std::uint64_t offset = TIFFCurrentDirOffset(file.get());
    Directory directory = MT_TRY(
        read_directory(bytes, offset, TIFFIsBigTIFF(file.get()) != 0, TIFFIsBigEndian(file.get()) != 0));
    end = std::max(end, directory.end);
    directory_bytes = 12 * directory.entries.size();
    const std::string description = file.field<const char*>(TIFFTAG_IMAGEDESCRIPTION, "");
    if ((file.field<std::uint32_t>(TIFFTAG_SUBFILETYPE, 0) & (FILETYPE_REDUCEDIMAGE | FILETYPE_MASK)) == 0) {
      const PageFormat format = MT_TRY(format_of(file));
      MT_TRY(check_dims(path, format.width, format.height, 1));
      contents.pages.push_back({offset, format, MT_TRY(predictor_of(file, directory, format)),
                                MT_TRY(check_blocks(file, bytes, format, end)), number - 1,
                                palette_of(file, format)});
      const Blocks blocks(file, format);
      contents.pages.back().block = {
          static_cast<std::uint32_t>(blocks.width),
          contents.pages.back().flat_offset ? 1 : static_cast<std::uint32_t>(blocks.height)};
      for (std::uint32_t i = 0; i < blocks.count; ++i) contents.pages.back().sparse |= is_left_out(file, i);
      share_palette(contents.pages[0], contents.pages.back());
      if (std::uint16_t page = 0, total = 0; TIFFGetField(file.get(), TIFFTAG_PAGENUMBER, &page, &total) != 0)
        page_numbers.push_back(page);
      std::string second = MT_TRY(second_description(bytes, directory));
      if (contents.pages.size() == 1) {
        contents.format = format;
        contents.first = std::move(directory);
        contents.second_description = std::move(second);
        describe_first_page(file, contents);
      } else if (!contents.later_stack &&
                 (begins_stack(description, format) || begins_stack(second, format))) {
        contents.later_stack = contents.pages.size() - 1;
      }
    } else {
      end = bytes.size();  // Its pixels may be what follows.
      if (number == 1) of_thumbnail = description;
    }
    if (TIFFLastDirectory(file.get()) != 0) break;
    file.forget_complaints();
    if (TIFFReadDirectory(file.get()) == 0) return file.damaged();
    if (number == kMaxPages) return refuse(path, "has more than {} pages", kMaxPages);
  }
  if (contents.pages.empty()) return refuse(path, "holds only thumbnails");
  contents.shuffled = !std::ranges::is_sorted(page_numbers) &&
                      std::set(page_numbers.begin(), page_numbers.end()).size() == contents.pages.size();
  contents.blank_tail = MT_TRY(is_blank_from(bytes, end, directory_bytes / 2));
  if (const auto text = contents.first.entries.find(TIFFTAG_IMAGEDESCRIPTION);
      text != contents.first.entries.end()) {
    // A description has one zero at its end, and perhaps another to make its length even.
    const Entry& entry = text->second;
    contents.description_blank = entry.bytes > 8 && contents.description.empty();
    contents.description_cut = entry.bytes > std::max<std::size_t>(contents.description.size() + 2, 8) &&
                               entry.offset + entry.bytes >= end;
  }
  if (const auto gdal = contents.first.entries.find(TIFFTAG_GDAL_METADATA);
      gdal != contents.first.entries.end() && gdal->second.bytes > 8) {
    const Bytes xml =
        MT_TRY(bytes.read(gdal->second.offset, std::min<std::uint64_t>(gdal->second.bytes, 16 * kMiB)));
    contents.gdal_metadata = text_of(xml.view());
  }
  // OME describes the whole file in its first directory, whatever that holds.
  if (of_thumbnail.contains(kOmeSchema)) contents.description = std::move(of_thumbnail);
  return contents;
}

Result<> read_page(const Path& path, const Place& page, const Box& box, std::uint32_t first,
                   std::uint32_t count, std::span<std::byte> out) {
  const PageFormat& format = page.format;
  const InputFile bytes = MT_TRY(InputFile::open(path));
  Handle file(bytes, "rmhO");
  if (file.get() == nullptr || TIFFSetSubDirectory(file.get(), page.directory) == 0) return file.damaged();
  if (MT_TRY(format_of(file)) != format) return refuse_changed(path);
  const bool whole_rows = count == format.samples && box.size[0] == format.width;
  const std::size_t top = box.start[1];
  const std::size_t bottom = top + box.size[1];
  if (page.flat_offset && whole_rows) {
    MT_TRY(bytes.read(*page.flat_offset + (top * (out.size() / box.size[1])), out));
    if (TIFFIsBigEndian(file.get()) != 0) swap_bytes(out, sample_bytes(format.sample));
    return {};
  }
  const Blocks blocks(file, format);
  if (blocks.row_bytes > kMaxAllocationBytes / std::max<std::size_t>(blocks.height, 1)) {
    return refuse(path, "has strips or tiles of over {} MiB", kMaxAllocationBytes / kMiB);
  }
  file.forget_complaints();
  const BlockReader reader(file, bytes, blocks, page);
  const std::size_t width = sample_bytes(format.sample);
  if (!blocks.tiled && !blocks.planar && whole_rows && format.bits % 8 == 0 && top % blocks.height == 0 &&
      (bottom % blocks.height == 0 || bottom == format.height)) {
    // The strips hold just what is wanted, so they are decoded in place.
    for (std::size_t y = top; y < bottom; y += blocks.height) {
      const std::size_t rows = std::min(blocks.height, format.height - y);
      MT_TRY(reader.read(0, y, 0, out.subspan((y - top) * blocks.row_bytes, rows * blocks.row_bytes)));
    }
    return {};
  }
  if (!blocks.planar || count == 1) {
    const std::size_t skipped = blocks.planar ? 0 : first * width;
    return for_each_row(reader, blocks, format, box, blocks.planar ? first : 0,
                        [&](std::size_t at, std::size_t pixels, const std::byte* row) {
                          gather(row + skipped, blocks.samples * width, count * width,
                                 out.subspan(at * count * width, pixels * count * width));
                        });
  }
  for (std::size_t c = 0; c < count; ++c) {
    MT_TRY(for_each_row(reader, blocks, format, box, first + c,
                        [&](std::size_t at, std::size_t pixels, const std::byte* row) {
                          for (std::size_t i = 0; i < pixels; ++i)
                            std::copy_n(row + i * width, width, &out[((at + i) * count + c) * width]);
                        }));
  }
  return {};
}

}  // namespace microtome::formats::tiff
