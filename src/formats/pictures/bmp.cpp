// Windows bitmaps: 1, 4 or 8 bits with a palette, run-length coded at 8 bits, or 24 or 32 bits of colour.
#include "formats/pictures/picture.h"

namespace microtome::formats {
namespace {

constexpr std::uint32_t kPlain = 0;
constexpr std::uint32_t kRuns = 1;
constexpr std::uint32_t kMasks = 3;
constexpr std::size_t kInfoOffset = 14;

struct [[gnu::packed]] Header {
  std::uint16_t magic;
  std::uint32_t file_bytes, reserved, pixels_offset, info_bytes;
  std::int32_t width, height;  // A positive height means that the last row comes first.
  std::uint16_t planes, bits;
  std::uint32_t compression, pixel_bytes, x_density, y_density, colours, important_colours;
};

std::unexpected<Error> damaged() { return fail(Code::invalid, "is a damaged or truncated BMP"); }

std::byte* row_of(const Header& header, const Raster& raster, std::size_t row, Bytes& pixels) {
  return pixels.data() + (header.height > 0 ? raster.rows - 1 - row : row) * raster.columns * raster.samples;
}

Result<> decode_plain(const Header& header, const Raster& raster, ByteReader in, Bytes& pixels) {
  const std::size_t bits = header.bits;
  const ByteView all = in.rest();
  for (std::size_t y = 0; y < raster.rows; ++y) {
    const ByteView row = in.take((raster.columns * bits + 31) / 32 * 4);
    if (!in.ok()) return damaged();
    for (std::size_t x = 0; bits == 32 && x < raster.columns; ++x) {
      if (row[(4 * x) + 3] != all[3])
        return fail(Code::invalid, "has a fourth channel that varies; save the slices as PNG or TIFF");
    }
    std::byte* out = row_of(header, raster, y, pixels);
    if (bits == 8) std::copy_n(row.data(), raster.columns, out);
    for (std::size_t x = 0; bits < 8 && x < raster.columns; ++x)
      out[x] = (row[x * bits / 8] << x * bits % 8) >> (8 - bits);
    for (std::size_t x = 0; bits > 8 && x < raster.columns; ++x)
      std::reverse_copy(&row[x * bits / 8], &row[x * bits / 8] + 3, out + 3 * x);
  }
  return {};
}

// A pair of bytes is a count and a value. A count of zero ends the row or the picture, moves, or starts a
// literal run.
Result<> decode_runs(const Header& header, const Raster& raster, ByteReader in, Bytes& pixels) {
  std::ranges::fill(pixels.span(), std::byte{});
  for (std::size_t x = 0, y = 0;;) {
    const auto [count, code] = in.get<std::array<std::uint8_t, 2>>();
    if (!in.ok()) return damaged();
    if (count == 0 && code == 1) return {};
    if (count == 0 && code <= 2) {
      x = code == 0 ? 0 : x + in.get<std::uint8_t>();
      y += code == 0 ? 1 : in.get<std::uint8_t>();
      continue;
    }
    const ByteView literal = in.take(count == 0 ? (code + 1U) / 2 * 2 : 0);
    if (!in.ok() || y >= raster.rows) return damaged();
    // Some writers code the padding of a row too.
    const std::size_t start = std::exchange(x, x + (count == 0 ? code : count));
    for (std::size_t i = start; i < std::min<std::size_t>(x, raster.columns); ++i)
      row_of(header, raster, y, pixels)[i] = count == 0 ? literal[i - start] : std::byte{code};
  }
}

}  // namespace

Result<Picture> read_bmp(ByteView file, Bytes* pixels) {
  ByteReader in(file);
  const auto header = in.get<Header>();
  const std::uint32_t bits = header.bits;
  const std::uint32_t compression = header.compression;
  if (!in.ok() || header.width < 1 || header.height == 0 || header.height == INT32_MIN) return damaged();
  const bool indexed = bits == 1 || bits == 4 || bits == 8;
  const bool usual_masks = in.get<std::array<std::uint32_t, 3>>() == std::array{0xFF0000U, 0xFF00U, 0xFFU};
  if (header.info_bytes < sizeof header - kInfoOffset ||
      !((compression == kPlain && (indexed || bits == 24 || bits == 32)) ||
        (compression == kRuns && bits == 8) || (compression == kMasks && bits == 32 && usual_masks))) {
    return fail(Code::invalid, "is a kind of BMP ({} bits, compression {}) that is not read; save it as PNG",
                bits, compression);
  }
  Picture picture{{static_cast<std::uint32_t>(header.width),
                   static_cast<std::uint32_t>(std::abs(header.height)), indexed ? 1U : 3U, 1}};
  in = ByteReader(file);
  in.take(kInfoOffset + header.info_bytes);
  for (std::uint32_t i = 0; indexed && i < 1U << bits && (header.colours == 0 || i < header.colours); ++i) {
    const auto [blue, green, red, spare] = in.get<std::array<std::uint8_t, 4>>();
    picture.palette.push_back({red, green, blue});
  }
  if (!in.ok()) return damaged();
  if (pixels == nullptr) return picture;
  pixels->resize(picture.raster.bytes());
  in = ByteReader(file);
  in.take(header.pixels_offset);
  MT_TRY((compression == kRuns ? decode_runs : decode_plain)(header, picture.raster, in, *pixels));
  return picture;
}

}  // namespace microtome::formats
