// From a frame's bytes in the file to its stored values.
#include <cmath>

#include "formats/dicom/inflated.h"

namespace microtome::formats::dicom {
namespace {

struct TransferSyntax {
  std::string_view uid_ending;  // After 1.2.840.10008.1.2
  Decoder* decode;              // Null if the pixels are not compressed.
  bool lossy;
};

constexpr std::array<TransferSyntax, 20> kSyntaxes{{
    {"", nullptr, false},
    {".1", nullptr, false},
    {".1.98", nullptr, false},
    {".1.99", nullptr, false},
    {".2", nullptr, false},
    {".5", decode_rle, false},
    {".4.50", decode_jpeg, true},
    {".4.51", decode_jpeg, true},
    {".4.53", decode_jpeg, true},
    {".4.55", decode_jpeg, true},
    {".4.57", decode_jpeg, false},
    {".4.70", decode_jpeg, false},
    {".4.80", decode_jpeg_ls, false},
    {".4.81", decode_jpeg_ls, true},
    {".4.90", decode_jpeg_2000, false},
    {".4.91", decode_jpeg_2000, true},
    {".4.92", decode_jpeg_2000, false},
    {".4.201", decode_jpeg_2000, false},
    {".4.202", decode_jpeg_2000, false},
    {".4.203", decode_jpeg_2000, true},
}};

const TransferSyntax* syntax_of(const Image& image) {
  constexpr std::string_view kRoot = "1.2.840.10008.1.2";
  const std::string_view uid = image.transfer_syntax.empty() ? kRoot : image.transfer_syntax;
  if (!uid.starts_with(kRoot)) return nullptr;
  const auto* found = std::ranges::find(kSyntaxes, uid.substr(kRoot.size()), &TransferSyntax::uid_ending);
  return found == kSyntaxes.end() ? nullptr : found;
}

// Fills `out` with the fragments, one after another.
Result<> read_into(const Frame& frame, std::span<const Fragment> fragments, std::span<std::byte> out) {
  const Storage& storage = frame.image->storage;
  const auto stream =
      frame.inflated ? nullptr : MT_TRY(open_stream(storage.path, storage.offset, storage.encoding));
  std::uint64_t position = 0;
  for (const Fragment& fragment : fragments) {
    const std::span<std::byte> part = out.first(fragment.bytes);
    if (stream)
      MT_TRY(stream->skip(fragment.offset - std::exchange(position, fragment.offset + fragment.bytes)));
    MT_TRY(stream ? stream->read(part) : frame.inflated->read(fragment.offset, part));
    out = out.subspan(fragment.bytes);
  }
  return {};
}

Result<Bytes> read_fragments(const Frame& frame, std::span<const Fragment> fragments) {
  std::uint64_t count = 0;
  for (const Fragment& fragment : fragments) count += fragment.bytes;
  Bytes bytes(count);
  MT_TRY(read_into(frame, fragments, bytes.span()));
  return bytes;
}

// Uncompressed pixels that need more than a copy: swapped in pairs, in colour planes, or sharing chroma.
Result<> read_rearranged(const Frame& frame, std::span<std::byte> out) {
  const Image& image = *frame.image;
  const bool paired = image.storage.big_endian && image.storage.pixels_in_words;
  std::vector<Fragment> fragments = frame.fragments;
  const std::size_t lead = paired ? frame.index * fragments[0].bytes % 2 : 0;
  if (paired) fragments = {{fragments[0].offset - lead, (lead + fragments[0].bytes + 1) / 2 * 2}};
  Bytes bytes = MT_TRY(read_fragments(frame, fragments));
  if (paired) swap_bytes(bytes.span(), 2);
  const ByteView in = bytes.view().subspan(lead);
  const bool shared_chroma = image.photometric == "YBR_FULL_422";
  const std::size_t pixels = image.raster.pixels();
  const std::size_t samples = image.raster.samples;
  if (in.size() < (shared_chroma ? (pixels + 1) / 2 * 4 : out.size())) {
    return refuse(frame.path(), "a frame has too few pixels");
  }
  for (std::size_t i = 0; i < pixels; ++i) {
    for (std::size_t c = 0; c < samples; ++c) {
      const std::size_t from = shared_chroma  ? i / 2 * 4 + (c == 0 ? i % 2 : c + 1)
                               : image.planar ? c * pixels + i
                                              : i * samples + c;
      out[i * samples + c] = in[from];
    }
  }
  return {};
}

// The first pixel is the lowest bit.
Result<> read_bits(const Frame& frame, std::span<std::byte> out) {
  const Bytes bytes = MT_TRY(read_fragments(frame, frame.fragments));
  for (std::size_t i = 0, bit = frame.index * out.size() % 8; i < out.size(); ++i, ++bit) {
    out[i] = bytes.view()[bit / 8] >> bit % 8 & std::byte{1};
  }
  return {};
}

Result<> read_uncompressed(const Frame& frame, std::span<std::byte> out) {
  const Image& image = *frame.image;
  const Storage& storage = image.storage;
  if (image.bit_packed) return read_bits(frame, out);
  if (image.raster.sample_bytes == 1 && (image.raster.samples > 1 || storage.big_endian)) {
    return read_rearranged(frame, out);
  }
  if (frame.fragments[0].bytes < out.size()) return refuse(frame.path(), "a frame has too few pixels");
  MT_TRY(read_into(frame, std::array{Fragment{frame.fragments[0].offset, out.size()}}, out));
  if (storage.big_endian) swap_bytes(out, image.raster.sample_bytes);
  return {};
}

// Keeps `bits` bits up to `high_bit`. Shifting a signed type back down extends the sign.
template <class T>
T keep_bits(T sample, std::uint32_t bits, std::uint32_t high_bit) {
  constexpr std::uint32_t kBits = 8 * sizeof(T);
  const auto topmost = static_cast<T>(static_cast<std::make_unsigned_t<T>>(sample) << (kBits - 1 - high_bit));
  return static_cast<T>(topmost >> (kBits - bits));
}

template <class T, class Change>
void change_each(std::span<std::byte> samples, const Change& change) {
  for (std::size_t i = 0; i < samples.size() / sizeof(T); ++i) {
    store<T>(samples.data(), i, change(load<T>(samples.data(), i)));
  }
}

template <class T>
void replace_padding(const Image& image, std::span<std::byte> samples) {
  if (!image.padding) return;
  change_each<T>(samples, [padding = *image.padding](T sample) {
    const bool is_padding =
        std::cmp_greater_equal(sample, padding.low) && std::cmp_less_equal(sample, padding.high);
    return is_padding ? static_cast<T>(padding.fill) : sample;
  });
}

// A compressed stream may be deeper than Bits Stored. JPEG and JPEG-LS are often made from whole words, spare
// bits and all. JPEG 2000 is made from values, and overrules the header (PS3.5, 8.2.4).
template <class T>
void clean_deeper_samples(const Image& image, std::span<std::byte> samples, Doubts& doubts) {
  const bool stream_wins = syntax_of(image)->decode == decode_jpeg_2000;
  const std::uint32_t bits = image.bits_stored;
  bool beyond = false;
  change_each<T>(samples, [&](T sample) {
    const T kept = keep_bits(sample, bits, bits - 1);
    const bool fits = kept == sample || sample >> bits == 0;
    beyond |= !fits;
    return fits || !stream_wins ? kept : sample;
  });
  if (!beyond) return;
  doubts.insert(
      fmt::format("the compressed pixels use more than the {} bits that the header says; the rest were {}",
                  bits, stream_wins ? "kept" : "masked"));
}

template <class T>
Result<> clean_samples(const Image& image, Precision precision, std::span<std::byte> samples,
                       Doubts& doubts) {
  for (std::size_t i = 0; precision.is_signed && !image.is_signed && i < samples.size() / sizeof(T); ++i) {
    if (load<std::make_signed_t<T>>(samples.data(), i) < 0)
      return refuse(image.storage.path,
                    "its compressed pixels are negative, but its header calls them unsigned");
  }
  // Padding may lie outside the stored bits, where masking would turn it into a value.
  replace_padding<T>(image, samples);
  // Lossy coding may overshoot the stored bits, and masking that would turn white into black.
  if (is_lossy(image) && precision.is_signed == image.is_signed) return {};
  if (image.is_signed && !precision.is_signed && precision.bits < image.bits_stored) {
    for (std::size_t i = 0; i < samples.size() / sizeof(T); ++i) {
      if (load<T>(samples.data(), i) >> (precision.bits - 1) == 0) continue;
      return refuse(image.storage.path, "its sign bit is ambiguous: {} bits are stored, and {} compressed",
                    image.bits_stored, precision.bits);
    }
  }
  const std::uint32_t bits = image.bits_stored;
  if (bits == 8 * sizeof(T)) return {};
  const std::uint32_t high_bit = precision.bits > image.high_bit ? image.high_bit : bits - 1;
  Decoder* const decode = syntax_of(image)->decode;
  if (decode != nullptr && decode != decode_rle && precision.bits > bits && high_bit == bits - 1) {
    clean_deeper_samples<T>(image, samples, doubts);
  } else {
    change_each<T>(samples, [=](T sample) { return keep_bits(sample, bits, high_bit); });
  }
  replace_padding<T>(image, samples);
  return {};
}

Result<> decode_whole(const Frame& frame, std::span<std::byte> out, Doubts& doubts) {
  const Image& image = *frame.image;
  const Sample sample = MT_TRY(stored_sample(image));
  Precision precision{8 * image.raster.sample_bytes};
  bool ybr = image.photometric.starts_with("YBR_FULL");
  if (Decoder* decode = syntax_of(image)->decode; decode != nullptr) {
    const Bytes compressed = MT_TRY(read_fragments(frame, frame.fragments));
    precision = MT_TRY(naming(frame.path(), decode(compressed.view(), image.raster, out)));
    if (decode == decode_jpeg && precision.ybr.value_or(ybr) != ybr)
      doubts.emplace(
          "the JPEG streams and the header name different colour spaces; the streams were followed");
    ybr = precision.ybr.value_or(ybr);
  } else {
    MT_TRY(read_uncompressed(frame, out));
  }
  if (ybr) ybr_to_rgb(out);
  return visit(sample, [&]<class T>(T) -> Result<> {
    if constexpr (std::is_integral_v<T>) return clean_samples<T>(image, precision, out, doubts);
    return {};
  });
}

}  // namespace

bool is_lossy(const Image& image) { return syntax_of(image) != nullptr && syntax_of(image)->lossy; }

// OpenJPEG holds the samples twice, as 32-bit numbers. The other decoders hold at most 16-bit coefficients.
std::size_t decoding_bytes(const Image& image) {
  Decoder* const decode = syntax_of(image) != nullptr ? syntax_of(image)->decode : nullptr;
  const std::size_t per_sample = decode == nullptr ? 0 : decode == decode_jpeg_2000 ? 10 : 2;
  return image.raster.bytes() + (image.raster.pixels() * image.raster.samples * per_sample);
}

bool same_pixels(const Frame& a, const Frame& b) {
  const Result<Bytes> first = read_fragments(a, a.fragments);
  const Result<Bytes> second = read_fragments(b, b.fragments);
  return first && second && text_of(first->view()) == text_of(second->view());
}

Result<Sample> stored_sample(const Image& image) {
  const Path& path = image.storage.path;
  const TransferSyntax* syntax = syntax_of(image);
  if (syntax == nullptr)
    return refuse(path, "its transfer syntax, {:.64}, is not supported", image.transfer_syntax);
  if (image.storage.encapsulated != (syntax->decode != nullptr || syntax->uid_ending == ".1.98")) {
    return refuse(path, "its pixels are not stored as its transfer syntax says");
  }
  const Raster& raster = image.raster;
  // The standard swaps each 16-bit word of such a pixel, and some writers swap it whole.
  if (image.storage.big_endian && image.storage.pixels_in_words && raster.sample_bytes > 2) {
    return refuse(path,
                  "has big-endian pixels of {} bits, whose words writers order in two ways; have the tool "
                  "that wrote it convert it to little-endian",
                  8 * raster.sample_bytes);
  }
  const std::string& colours = image.photometric;
  const bool grey =
      colours.empty() || colours == "MONOCHROME1" || colours == "MONOCHROME2" || colours == "PALETTE COLOR";
  const bool colour = colours == "RGB" || colours == "YBR_FULL" || colours == "YBR_FULL_422" ||
                      (syntax->decode == decode_jpeg_2000 && (colours == "YBR_RCT" || colours == "YBR_ICT"));
  std::optional<Sample> sample;
  if (colour && raster.samples == 3 && raster.sample_bytes == 1) sample = Sample::rgb8;
  if (grey && raster.samples == 1 && (raster.sample_bytes <= 4 || syntax->decode == nullptr)) {
    sample = find_sample(image.storage.float_pixels ? 'f' : image.is_signed ? 'i' : 'u', raster.sample_bytes);
  }
  if (image.bit_packed &&
      (!grey || image.is_signed || image.storage.encapsulated || image.storage.big_endian))
    sample.reset();
  if (!sample || image.bits_stored == 0 || image.high_bit + 1 < image.bits_stored ||
      image.high_bit >= 8 * raster.sample_bytes) {
    return refuse(path, "its pixels are not supported: {} x {} bits with high bit {}, {:.16}", raster.samples,
                  image.bits_stored, image.high_bit, colours);
  }
  return *sample;
}

Result<> decode_frame(const Frame& frame, std::span<std::byte> out, Doubts& doubts) {
  const Raster& raster = frame.image->raster;
  if (out.size() == raster.bytes()) return decode_whole(frame, out, doubts);
  Bytes mosaic(raster.bytes());
  MT_TRY(decode_whole(frame, mosaic.span(), doubts));
  const std::size_t pixel_bytes = std::size_t{raster.samples} * raster.sample_bytes;
  for (std::size_t y = 0; y < frame.size[1]; ++y) {
    std::copy_n(mosaic.data() + ((frame.corner[1] + y) * raster.columns + frame.corner[0]) * pixel_bytes,
                frame.size[0] * pixel_bytes, &out[y * frame.size[0] * pixel_bytes]);
  }
  return {};
}

}  // namespace microtome::formats::dicom
