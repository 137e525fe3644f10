// Decodes JPEG with whichever library was included before this: libjpeg-turbo, or one of GDCM's builds.
#pragma once

#include <array>
#include <csetjmp>
#include <vector>

#include "formats/codecs/codecs.h"

namespace microtome::formats {

inline constexpr int kTurbo = 0;

// The parameter keeps the libraries' code apart. For GDCM's builds it is the sample size.
template <int Library>
class JpegDecoder {
 public:
  explicit JpegDecoder(ByteView in) : lossless_(is_lossless_jpeg(in)) {
    info_.client_data = this;
    info_.err = jpeg_std_error(&errors_);
    errors_.error_exit = give_up;
    // The library warns of damage and carries on with made-up pixels.
    errors_.emit_message = [](j_common_ptr info, int level) {
      const int code = info->err->msg_code;
      const bool padding = code == JWRN_EXTRANEOUS_DATA && info->err->msg_parm.i[0] <= 2;
      if (level < 0 && !padding && code != JWRN_JFIF_MAJOR && code != JWRN_ADOBE_XFORM &&
          code != JWRN_NOT_SEQUENTIAL) {
        give_up(info);
      }
    };
    source_.next_input_byte = reinterpret_cast<const JOCTET*>(in.data());
    source_.bytes_in_buffer = in.size();
    source_.init_source = source_.term_source = [](j_decompress_ptr) {};
    source_.resync_to_restart = jpeg_resync_to_restart;
    // Some writers leave out the end marker. If pixels are missing too, the library warns.
    source_.fill_input_buffer = [](j_decompress_ptr info) -> boolean {
      static constexpr std::array<JOCTET, 2> kEnd{0xFF, JPEG_EOI};
      info->src->next_input_byte = kEnd.data();
      info->src->bytes_in_buffer = kEnd.size();
      return TRUE;
    };
    source_.skip_input_data = [](j_decompress_ptr info, long count) {
      const std::size_t bytes = std::min<std::size_t>(std::max(count, 0L), info->src->bytes_in_buffer);
      info->src->next_input_byte += bytes;
      info->src->bytes_in_buffer -= bytes;
    };
  }
  JpegDecoder(const JpegDecoder&) = delete;
  JpegDecoder& operator=(const JpegDecoder&) = delete;
  ~JpegDecoder() { jpeg_destroy_decompress(&info_); }

  Result<Precision> decode(const Raster& raster, std::span<std::byte> out) {
    MT_TRY(guarded([&] {
      jpeg_create_decompress(&info_);
      info_.src = &source_;
      jpeg_read_header(&info_, TRUE);
    }));
    MT_TRY(raster.expect(info_.image_width, info_.image_height, info_.num_components, info_.data_precision));
    const std::optional<bool> ybr = Library == kTurbo ? false : stated_ybr();
    // The callers of GDCM's builds convert colours themselves.
    if (Library != kTurbo) info_.jpeg_color_space = info_.out_color_space = JCS_UNKNOWN;
    std::vector<JSAMPLE> row(std::size_t{raster.columns} * raster.samples);
    MT_TRY(guarded([&] {
      jpeg_start_decompress(&info_);
      JSAMPROW rows = row.data();
      for (std::size_t y = 0; y < raster.rows; ++y) {
        jpeg_read_scanlines(&info_, &rows, 1);
        if (sizeof(JSAMPLE) == raster.sample_bytes) {
          std::memcpy(&out[y * row.size() * sizeof(JSAMPLE)], rows, row.size() * sizeof(JSAMPLE));
          continue;
        }
        for (std::size_t i = 0; i < row.size(); ++i) raster.put(out, y * row.size() + i, GETJSAMPLE(row[i]));
      }
      jpeg_finish_decompress(&info_);
    }));
    return Precision{static_cast<std::uint32_t>(info_.data_precision), false, ybr};
  }

 private:
  // Lossless JPEG has no colour transform, whatever markers its encoder adds.
  [[nodiscard]] std::optional<bool> stated_ybr() const {
    if (info_.num_components != 3 || lossless_) return std::nullopt;
    const jpeg_component_info* parts = info_.comp_info;
    if (parts[0].component_id == 'R' && parts[1].component_id == 'G') return false;
    if (parts[0].h_samp_factor > parts[1].h_samp_factor || parts[0].v_samp_factor > parts[1].v_samp_factor)
      return true;
    if (info_.saw_Adobe_marker) return info_.Adobe_transform != 0;
    return info_.saw_JFIF_marker ? std::optional(true) : std::nullopt;
  }

  static void give_up(j_common_ptr info) {
    auto* self = static_cast<JpegDecoder*>(info->client_data);
    info->err->format_message(info, self->cause_.data());
    std::longjmp(self->escape_, 1);
  }

  // `calls` may be left by a long jump, so it must own nothing.
  template <class Calls>
  Result<> guarded(const Calls& calls) {
    if (setjmp(escape_) != 0) return fail(Code::invalid, "its JPEG data is damaged: {}", cause_.data());
    calls();
    return {};
  }

  const bool lossless_;
  jpeg_decompress_struct info_{};
  jpeg_error_mgr errors_{};
  jpeg_source_mgr source_{};
  std::jmp_buf escape_{};
  std::array<char, JMSG_LENGTH_MAX> cause_{};
};

}  // namespace microtome::formats
