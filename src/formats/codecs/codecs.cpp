#include "formats/codecs/codecs.h"

#include <charls/charls.h>

#include <cmath>

#include "formats/sample.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

// PackBits, into every `stride`th byte. Returns false if the data ends early.
bool unpack_segment(ByteView segment, std::size_t count, std::size_t stride, std::byte* out) {
  ByteReader in(segment);
  for (std::size_t done = 0; done < count;) {
    const auto code = in.get<std::int8_t>();
    if (code == -128) continue;
    const std::size_t run = std::min<std::size_t>(std::abs(code) + 1, count - done);
    const ByteView bytes = in.take(code < 0 ? 1 : run);
    if (!in.ok()) return false;
    for (std::size_t i = 0; i < run; ++i) out[done++ * stride] = bytes[code < 0 ? 0 : i];
  }
  return true;
}

struct JpegFrame {
  ByteReader header{{}};  // What follows its length. Empty if there is none.
  bool lossless = false;
};

Result<JpegFrame> jpeg_frame(ByteView jpeg) {
  ByteReader in(jpeg);
  while (in.get<std::uint8_t>() == 0xFF) {
    auto marker = in.get<std::uint8_t>();
    while (marker == 0xFF) marker = in.get<std::uint8_t>();
    if (marker == 0xD8) continue;
    const std::size_t length = std::byteswap(in.get<std::uint16_t>());
    if (marker >= 0xC0 && marker <= 0xC3) return JpegFrame{in, marker == 0xC3};
    if (marker >= 0xC5 && marker <= 0xCF && marker != 0xC8)
      return fail(Code::invalid, "is an arithmetic or hierarchical JPEG, which is not read");
    in.take(length - 2);
  }
  return JpegFrame{};
}

// The decoders take zeros for data, so only the end marker shows that a stream is all there. Fragments are
// padded to an even length, and some writers of JPEG leave the marker out.
Result<> check_end(ByteView in, bool needs_marker) {
  const std::string_view stream = text_of(in);
  const std::string_view unpadded = stream.substr(0, stream.find_last_not_of('\0') + 1);
  if (unpadded.substr(unpadded.size() - std::min<std::size_t>(unpadded.size(), 4)).contains("\xFF\xD9"))
    return {};
  // No marker can occur inside JPEG 2000's coded data, which starts at FF93. Boxes may follow its end.
  const bool whole = needs_marker
                         ? stream.find("\xFF\xD9", stream.rfind("\xFF\x93")) != std::string_view::npos
                         : stream.size() - unpadded.size() <= 1;
  return whole ? Result<>() : fail(Code::invalid, "its compressed image is damaged: it has no end marker");
}

Result<Precision> decode_with_charls(ByteView in, const Raster& raster, std::span<std::byte> out) try {
  const charls::jpegls_decoder decoder(in, true);
  const charls::frame_info& frame = decoder.frame_info();
  MT_TRY(raster.expect(frame.width, frame.height, frame.component_count, frame.bits_per_sample));
  const std::size_t width = frame.bits_per_sample <= 8 ? 1 : 2;
  const bool planar = raster.samples > 1 && decoder.interleave_mode() == charls::interleave_mode::none;
  if (width == raster.sample_bytes && !planar) {
    decoder.decode(out.data(), out.size());
  } else {
    Bytes decoded(decoder.destination_size());
    decoder.decode(decoded.data(), decoded.size());
    for (std::size_t i = 0; i < raster.pixels() * raster.samples; ++i) {
      raster.put(out, planar ? i % raster.pixels() * raster.samples + i / raster.pixels() : i,
                 width == 1 ? load<std::uint8_t>(decoded.data(), i) : load<std::uint16_t>(decoded.data(), i));
    }
  }
  return Precision{static_cast<std::uint32_t>(frame.bits_per_sample)};
} catch (const charls::jpegls_error& error) {
  return fail(Code::invalid, "its JPEG-LS data is damaged: {}", error.what());
}

}  // namespace

Result<> Raster::expect(std::uint32_t width, std::uint32_t height, std::int64_t components,
                        std::int64_t bits) const {
  if (width == columns && height == rows && components == samples && bits <= std::int64_t{8} * sample_bytes) {
    return {};
  }
  return fail(Code::invalid,
              "its compressed image ({} x {}, {} x {} bits) is not the one that its header describes", width,
              height, components, bits);
}

Result<std::pair<Raster, bool>> describe_jpeg(ByteView in) {
  ByteReader frame = MT_TRY(jpeg_frame(in)).header;
  const auto bits = frame.get<std::uint8_t>();
  const std::uint32_t rows = std::byteswap(frame.get<std::uint16_t>());
  const std::uint32_t columns = std::byteswap(frame.get<std::uint16_t>());
  const Raster raster{columns, rows, frame.get<std::uint8_t>(), bits <= 8 ? 1U : 2U};
  if (raster.bytes() == 0) return fail(Code::invalid, "its JPEG header is damaged");
  return std::pair(raster, false);
}

bool is_lossless_jpeg(ByteView in) { return jpeg_frame(in).value_or(JpegFrame{}).lossless; }

// PS3.3, C.7.6.3.1.2.
void ybr_to_rgb(std::span<std::byte> pixels) {
  const auto byte = [](float value) {
    return static_cast<std::byte>(std::clamp(std::lround(value), 0L, 255L));
  };
  for (std::size_t i = 0; i < pixels.size(); i += 3) {
    const auto y = static_cast<float>(std::to_integer<int>(pixels[i]));
    const auto blue = static_cast<float>(std::to_integer<int>(pixels[i + 1]) - 128);
    const auto red = static_cast<float>(std::to_integer<int>(pixels[i + 2]) - 128);
    pixels[i] = byte(y + 1.402F * red);
    pixels[i + 1] = byte(y - 0.344136F * blue - 0.714136F * red);
    pixels[i + 2] = byte(y + 1.772F * blue);
  }
}

// PS3.5, annex G: a segment for each byte of each sample, most significant first.
Result<Precision> decode_rle(ByteView in, const Raster& raster, std::span<std::byte> out) {
  const auto header = ByteReader(in).get<std::array<std::uint32_t, 16>>();
  const std::size_t segments = std::size_t{raster.samples} * raster.sample_bytes;
  if (header[0] != segments || segments > 15) return fail(Code::invalid, "its RLE header is damaged");
  for (std::size_t i = 0; i < segments; ++i) {
    const std::size_t start = header[i + 1];
    const std::size_t end = i + 1 < segments ? header[i + 2] : in.size();
    const std::size_t byte =
        i - i % raster.sample_bytes + (raster.sample_bytes - 1 - i % raster.sample_bytes);
    if (start < sizeof header || start > end || end > in.size() ||
        !unpack_segment(in.subspan(start, end - start), raster.pixels(), segments, &out[byte])) {
      return fail(Code::invalid, "its RLE data is damaged");
    }
  }
  return Precision{8 * raster.sample_bytes};
}

Result<Precision> decode_jpeg(ByteView in, const Raster& raster, std::span<std::byte> out) {
  MT_TRY(check_end(in, false));
  const int bits = MT_TRY(jpeg_frame(in)).header.get<std::uint8_t>();
  if (bits < 2 || bits > 16) return fail(Code::invalid, "its JPEG header is damaged");
  return (bits <= 8 ? decode_jpeg_8 : bits <= 12 ? decode_jpeg_12 : decode_jpeg_16)(in, raster, out);
}

// Some encoders flush a byte of zeros too many before the end marker, which CharLS takes for surplus data.
Result<Precision> decode_jpeg_ls(ByteView in, const Raster& raster, std::span<std::byte> out) {
  MT_TRY(check_end(in, false));
  Result<Precision> decoded = decode_with_charls(in, raster, out);
  const std::size_t end = text_of(in).rfind("\xFF\xD9");
  if (decoded || end == std::string_view::npos || end == 0 || in[end - 1] != std::byte{}) return decoded;
  return decode_with_charls(bytes_of(std::string(text_of(in)).erase(end - 1, 1)), raster, out);
}

Result<Precision> decode_jpeg_2000(ByteView in, const Raster& raster, std::span<std::byte> out) {
  MT_TRY(check_end(in, true));
  const auto read = [&](std::uint64_t offset, std::span<std::byte> part) {
    std::ranges::copy(in.subspan(offset, part.size()), part.begin());
    return true;
  };
  return decode_jpeg_2000_part({in.size(), read}, raster, {{}, {raster.columns, raster.rows, 1}}, out);
}

}  // namespace microtome::formats
