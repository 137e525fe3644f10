#include <png.h>

#include <csetjmp>

#include "formats/pictures/picture.h"

namespace microtome::formats {
namespace {

class PngDecoder {
 public:
  explicit PngDecoder(ByteView file)
      : in_(file),
        png_(png_create_read_struct(PNG_LIBPNG_VER_STRING, this, give_up, warn)),
        info_(png_create_info_struct(png_)) {
    png_set_read_fn(png_, this, [](png_structp png, png_bytep out, std::size_t count) {
      ByteReader& in = static_cast<PngDecoder*>(png_get_io_ptr(png))->in_;
      const ByteView bytes = in.take(count);
      if (!in.ok()) png_error(png, "it ends early");
      std::memcpy(out, bytes.data(), count);
    });
  }
  PngDecoder(const PngDecoder&) = delete;
  PngDecoder& operator=(const PngDecoder&) = delete;
  ~PngDecoder() { png_destroy_read_struct(&png_, &info_, nullptr); }

  Result<Picture> describe() {
    std::uint8_t grey_step = 1;
    MT_TRY(guarded([&] {
      png_set_keep_unknown_chunks(png_, PNG_HANDLE_CHUNK_NEVER, nullptr, -1);  // Skips all but the pixels.
      png_read_info(png_, info_);
      // Optimisers save an 8-bit slice with fewer bits if that shows the same greys.
      if (png_get_color_type(png_, info_) == PNG_COLOR_TYPE_GRAY) {
        if (const int bits = png_get_bit_depth(png_, info_); bits < 8)
          grey_step = UINT8_MAX / ((1 << bits) - 1);
        png_set_invalid(png_, info_, PNG_INFO_tRNS);
        png_set_expand_gray_1_2_4_to_8(png_);
      }
      png_set_packing(png_);
      png_set_swap(png_);
      passes_ = png_set_interlace_handling(png_);
      png_read_update_info(png_, info_);
    }));
    Picture picture{{png_get_image_width(png_, info_), png_get_image_height(png_, info_),
                     png_get_channels(png_, info_), png_get_bit_depth(png_, info_) / 8U}};
    picture.grey_step = grey_step;
    png_colorp colours = nullptr;
    int count = 0;
    if (png_get_color_type(png_, info_) == PNG_COLOR_TYPE_PALETTE)
      png_get_PLTE(png_, info_, &colours, &count);
    for (const png_color& c : std::span(colours, count)) picture.palette.push_back({c.red, c.green, c.blue});
    return picture;
  }

  Result<> decode(const Raster& raster, std::byte* out) {
    const std::size_t row_bytes = raster.bytes() / raster.rows;
    return guarded([&] {
      for (std::size_t row = 0; row < std::size_t{raster.rows} * passes_; ++row)
        png_read_row(png_, reinterpret_cast<png_bytep>(out + row % raster.rows * row_bytes), nullptr);
      png_read_end(png_, nullptr);
    });
  }

 private:
  static void warn(png_structp /*png*/, png_const_charp /*message*/) {}
  static void give_up(png_structp png, png_const_charp message) {
    static_cast<PngDecoder*>(png_get_error_ptr(png))->cause_ = message;
    png_longjmp(png, 1);
  }

  // `calls` may be left by a long jump, so it must own nothing.
  template <class Calls>
  Result<> guarded(const Calls& calls) {
    if (setjmp(png_jmpbuf(png_)) != 0)
      return fail(Code::invalid, "is a damaged or truncated PNG: {}", cause_);
    calls();
    return {};
  }

  ByteReader in_;
  std::string cause_;
  png_structp png_;
  png_infop info_;
  int passes_ = 1;
};

}  // namespace

Result<Picture> read_png(ByteView file, Bytes* pixels) {
  PngDecoder decoder(file);
  Picture picture = MT_TRY(decoder.describe());
  if (pixels == nullptr) return picture;
  pixels->resize(picture.raster.bytes());
  MT_TRY(decoder.decode(picture.raster, pixels->data()));
  return picture;
}

}  // namespace microtome::formats
