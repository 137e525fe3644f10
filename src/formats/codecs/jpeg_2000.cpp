// JPEG 2000, through OpenJPEG.
#include <openjpeg.h>

#include "base/types.h"
#include "formats/codecs/codecs.h"
#include "formats/text.h"

namespace microtome::formats {
namespace {

constexpr std::size_t kHeadBytes = 64 * kKiB;
constexpr std::size_t kBufferBytes = 4 * kKiB;  // It is filled for each tile that is passed over.

// Whether a JPEG 2000 stream has its own colour transform, which the decoder undoes. The flag is in the
// COD segment, whose marker cannot occur in the SIZ segment of an image that DICOM allows.
bool has_colour_transform(std::string_view stream) {
  const std::size_t segment = stream.find("\xFF\x52");
  return segment != std::string_view::npos && segment + 8 < stream.size() && stream[segment + 8] != 0;
}

// Lets OpenJPEG read `in`. It must outlive the stream.
struct Cursor {
  const CodedStream& in;
  std::uint64_t position = 0;

  opj_stream_t* open() {
    opj_stream_t* stream = opj_stream_create(kBufferBytes, OPJ_TRUE);
    opj_stream_set_user_data(stream, this, nullptr);
    opj_stream_set_user_data_length(stream, in.bytes);
    opj_stream_set_read_function(stream, [](void* out, OPJ_SIZE_T count, void* data) -> OPJ_SIZE_T {
      auto& self = *static_cast<Cursor*>(data);
      if (self.position >= self.in.bytes) return -1;
      count = std::min(count, self.in.bytes - self.position);
      const std::uint64_t offset = std::exchange(self.position, self.position + count);
      return self.in.read(offset, {static_cast<std::byte*>(out), count}) ? count : -1;
    });
    opj_stream_set_skip_function(stream, [](OPJ_OFF_T count, void* data) {
      static_cast<Cursor*>(data)->position += count;
      return count;
    });
    opj_stream_set_seek_function(stream, [](OPJ_OFF_T offset, void* data) -> OPJ_BOOL {
      static_cast<Cursor*>(data)->position = offset;
      return OPJ_TRUE;
    });
    return stream;
  }
};

template <class T>
using Owner = std::unique_ptr<T, void (*)(T*)>;

Result<> expect_components(const opj_image_t& image, const Raster& raster) {
  for (const opj_image_comp_t& component : std::span(image.comps, image.numcomps)) {
    MT_TRY(raster.expect(component.w, component.h, image.numcomps, component.prec));
  }
  return {};
}

// Inks or lightness would pass for red, green and blue. `boxes` is what a JP2 file has before its stream.
Result<> check_colour_space(std::string_view boxes) {
  using Space = std::pair<std::uint32_t, std::string_view>;
  constexpr std::array<Space, 12> kUnread{{{1, "YCbCr"},
                                           {3, "YCbCr"},
                                           {4, "YCbCr"},
                                           {9, "PhotoYCC"},
                                           {11, "CMY"},
                                           {12, "CMYK"},
                                           {13, "YCCK"},
                                           {14, "CIELab"},
                                           {19, "CIEJab"},
                                           {22, "YPbPr"},
                                           {23, "YPbPr"},
                                           {24, "e-sYCC"}}};
  ByteReader box(bytes_of(boxes.substr(std::min(boxes.find("colr"), boxes.size()))));
  box.take(4);
  const bool by_number = box.get<std::uint8_t>() == 1;
  box.take(2);
  const auto* space = std::ranges::find(kUnread, std::byteswap(box.get<std::uint32_t>()), &Space::first);
  if (!box.ok() || !by_number || space == kUnread.end()) return {};
  return fail(Code::invalid, "its colours are {}, which is not read: convert it to RGB", space->second);
}

// From the SIZ segment: the far corner, the near one, and the tiles' size and corner.
std::array<std::uint32_t, 8> read_sizes(ByteView in, ByteReader& segment) {
  segment.take(text_of(in).find("\xFF\x4F\xFF\x51"));
  segment.take(8);
  auto sizes = segment.get<std::array<std::uint32_t, 8>>();
  for (std::uint32_t& size : sizes) size = std::byteswap(size);
  return sizes;
}

}  // namespace

std::array<std::uint32_t, 2> jpeg_2000_tile(ByteView in) {
  ByteReader segment(in);
  const auto sizes = read_sizes(in, segment);
  return {sizes[4], sizes[5]};
}

Result<std::pair<Raster, bool>> describe_jpeg_2000(ByteView in) {
  ByteReader segment(in);
  const auto sizes = read_sizes(in, segment);
  const std::uint32_t samples = std::byteswap(segment.get<std::uint16_t>());
  const auto depth = segment.get<std::uint8_t>();
  if (!segment.ok() || sizes[0] <= sizes[2] || sizes[1] <= sizes[3] || samples == 0)
    return fail(Code::invalid, "its JPEG 2000 header is damaged");
  return std::pair(
      Raster{sizes[0] - sizes[2], sizes[1] - sizes[3], samples, std::bit_ceil((depth & 0x7FU) / 8 + 1)},
      depth > 0x7F);
}

Result<Precision> decode_jpeg_2000_part(const CodedStream& in, const Raster& raster, const Box& box,
                                        std::span<std::byte> out) {
  Bytes head(std::min<std::uint64_t>(in.bytes, kHeadBytes));
  if (!in.read(0, head.span())) return fail(Code::invalid, "its JPEG 2000 data cannot be read");
  Cursor source{in};
  const Owner<opj_stream_t> stream(source.open(), opj_stream_destroy);
  const bool bare = text_of(head.view()).starts_with("\xFF\x4F");
  const std::string_view boxes =
      text_of(head.view()).substr(0, text_of(head.view()).find("\xFF\x4F\xFF\x51"));
  MT_TRY(check_colour_space(boxes));
  const Owner<opj_codec_t> codec(opj_create_decompress(bare ? OPJ_CODEC_J2K : OPJ_CODEC_JP2),
                                 opj_destroy_codec);
  std::string cause;
  const auto keep_first = [](const char* message, void* text) {
    if (auto& kept = *static_cast<std::string*>(text); kept.empty()) kept = trim(message);
  };
  opj_set_error_handler(codec.get(), keep_first, &cause);
  opj_dparameters_t parameters;
  opj_set_default_decoder_parameters(&parameters);
  opj_image_t* header = nullptr;
  bool ok = opj_setup_decoder(codec.get(), &parameters) &&
            opj_decoder_set_strict_mode(codec.get(), OPJ_TRUE) &&
            opj_read_header(stream.get(), codec.get(), &header);
  const Owner<opj_image_t> image(header, opj_image_destroy);
  if (ok) MT_TRY(expect_components(*image, raster));
  if (ok && box.voxels() < raster.pixels()) {
    const auto place = [](std::uint32_t at) { return static_cast<OPJ_INT32>(at); };
    const std::uint32_t left = image->x0 + box.start[0];
    const std::uint32_t top = image->y0 + box.start[1];
    ok = opj_set_decode_area(codec.get(), image.get(), place(left), place(top), place(left + box.size[0]),
                             place(top + box.size[1])) != 0;
  }
  ok = ok && opj_decode(codec.get(), stream.get(), image.get()) &&
       opj_end_decompress(codec.get(), stream.get());
  if (!ok || image->comps[0].data == nullptr) {
    return fail(Code::invalid, "its JPEG 2000 data is damaged: {}", cause);
  }
  if (image->numcomps != raster.samples && boxes.contains("pclr"))
    return fail(Code::invalid, "is a JPEG 2000 with a palette, which is not read: convert it to PNG");
  MT_TRY(expect_components(*image, {box.size[0], box.size[1], raster.samples, raster.sample_bytes}));
  for (std::size_t c = 0; c < raster.samples; ++c) {
    const std::span values(image->comps[c].data, box.voxels());
    for (std::size_t i = 0; i < values.size(); ++i) raster.put(out, i * raster.samples + c, values[i]);
  }
  Precision precision{image->comps[0].prec, image->comps[0].sgnd != 0};
  if (!bare && image->color_space == OPJ_CLRSPC_SYCC) precision.ybr = true;
  if (has_colour_transform(text_of(head.view()))) precision.ybr = false;
  return precision;
}

}  // namespace microtome::formats
