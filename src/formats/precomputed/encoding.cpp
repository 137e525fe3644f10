#include "formats/precomputed/encoding.h"

#include <fmt/ranges.h>

#include <cmath>

#include "base/types.h"
#include "formats/byte_stream.h"
#include "formats/dense.h"
#include "formats/pictures/picture.h"
#include "formats/text.h"

namespace microtome::formats::precomputed {
namespace {

using chunks::Shape;

constexpr double kMostEncodedBytes = 0x1p32;

// Each block has a header, and at worst an index and an id for every voxel.
double most_segmentation_bytes(const Shape& chunk, const Shape& block, std::size_t width) {
  double blocks = 1;
  for (std::size_t i = 0; i < 3; ++i) blocks *= std::ceil(static_cast<double>(chunk[i]) / block[i]);
  return chunk[3] * (4 + (blocks * (8 + (chunks::product(block) * (4 + width)))));
}

void separate_channels(ByteView pixels, const Raster& raster, std::byte* planes) {
  const std::size_t width = raster.sample_bytes;
  for (std::size_t channel = 0; channel < raster.samples; ++channel) {
    gather(&pixels[channel * width], raster.samples * width, width,
           {planes + (channel * raster.pixels() * width), raster.pixels() * width});
  }
}

}  // namespace

Result<Encoding> Encoding::of(const Json& scale, const chunks::Array& array) {
  constexpr std::array<std::string_view, 4> kNames{"raw", "compressed_segmentation", "jpeg", "png"};
  const std::string name = lower(scale.at("encoding").get<std::string>());
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) {
    return fail(Code::invalid, "Neuroglancer's encoding {:.40} is not read; {} are", name,
                fmt::join(kNames, ", "));
  }
  Encoding encoding;
  encoding.kind_ = static_cast<Kind>(found - kNames.begin());
  encoding.width_ = sample_bytes(array.sample);
  encoding.most_bytes_ = array.chunk_bytes();
  if (encoding.is_raw()) return encoding;

  const Sample sample = array.sample;
  const std::uint64_t channels = array.chunk[3];
  const bool segmentation = encoding.kind_ == Kind::compressed_segmentation;
  const bool holds = segmentation ? sample == Sample::uint32 || sample == Sample::uint64
                     : encoding.kind_ == Kind::jpeg
                         ? sample == Sample::uint8 && (channels == 1 || channels == 3)
                         : (sample == Sample::uint8 || sample == Sample::uint16) && channels <= 4;
  if (!holds)
    return fail(Code::invalid, "{} cannot hold {} channels of {}", name, channels, sample_name(sample));
  // Noise makes a picture larger than its pixels.
  double most = (3.0 * array.chunk_bytes()) + (64 * kKiB);
  if (segmentation) {
    encoding.block_ = MT_TRY(chunks::shape_of(scale.at("compressed_segmentation_block_size")));
    if (encoding.block_.size() != 3) return fail(Code::invalid, "its block size is not three numbers");
    most = most_segmentation_bytes(array.chunk, encoding.block_, encoding.width_);
  }
  if (most >= kMostEncodedBytes)
    return fail(Code::invalid, "its chunks or blocks are too large for {}", name);
  encoding.most_bytes_ = static_cast<std::size_t>(most);
  return encoding;
}

Result<> Encoding::decode(std::optional<Compression> compression, Bytes stored, const Shape& size,
                          std::span<std::byte> values) const {
  const auto damaged = [] {
    return fail(Code::invalid, "is damaged or truncated: a chunk does not hold its values");
  };
  // A chunk that was downloaded from a bucket may be gzipped under its plain name. Only raw values can begin
  // like gzip by chance.
  const bool like_gzip = !compression && is_gzip(text_of(stored.view()));
  if (is_raw()) {
    const bool unzipped = like_gzip && decompress_exactly(Compression::deflate, stored.span(), values);
    return unzipped || decompress_exactly(compression, stored.span(), values) ? Result<>() : damaged();
  }
  if (compression || like_gzip) {
    Bytes plain(most_bytes_);
    const auto count = decompress(compression.value_or(Compression::deflate), stored.span(), plain.span());
    if (!count) return damaged();
    plain.resize(*count);
    stored = std::move(plain);
  }
  if (kind_ != Kind::compressed_segmentation) return decode_picture(stored.view(), size, values);
  return decode_segmentation(stored.view(), size, block_, values) ? Result<>() : damaged();
}

// The picture may have any width and height, so long as it has a pixel for each voxel.
Result<> Encoding::decode_picture(ByteView in, const Shape& size, std::span<std::byte> values) const {
  const Picture picture =
      kind_ == Kind::png ? MT_TRY(read_png(in, nullptr)) : Picture{MT_TRY(describe_jpeg(in)).first};
  const Raster& raster = picture.raster;
  if (raster.bytes() != values.size() || raster.samples != size[3] || raster.sample_bytes != width_ ||
      !picture.palette.empty() || picture.grey_step != 1) {
    return fail(Code::invalid,
                "holds a picture ({} x {}, {} channels) that is not of its chunk's size and type",
                raster.columns, raster.rows, raster.samples);
  }
  Bytes pixels(values.size());
  if (kind_ == Kind::png) {
    MT_TRY(read_png(in, &pixels));
  } else {
    MT_TRY(decode_plain_jpeg(in, raster, pixels.span()));
  }
  separate_channels(pixels.view(), raster, values.data());
  return {};
}

}  // namespace microtome::formats::precomputed
