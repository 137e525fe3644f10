#include "formats/zarr/codecs.h"

#include <isa-l/crc.h>

#include <ranges>

#include "formats/byte_stream.h"
#include "formats/chunks/array.h"
#include "formats/text.h"

namespace microtome::formats::zarr {
namespace {

constexpr std::array<std::pair<std::string_view, Compression>, 6> kCompressors{{
    {"gzip", Compression::deflate},
    {"zlib", Compression::deflate},
    {"zstd", Compression::zstd},
    {"blosc", Compression::blosc},
    {"lz4", Compression::lz4},
    {"bz2", Compression::bzip2},
}};
constexpr std::size_t kRoomForChecksums = 64;

bool is_float(Sample sample) { return sample == Sample::float32 || sample == Sample::float64; }

// As NumPy spells it: "<u2", "u2" or "uint16".
Result<Codecs::Number> number_named(const std::string& name) {
  const std::string code = name.substr(std::min(name.find_first_not_of("<>|="), name.size()));
  if (code.size() != 2) return Codecs::Number{MT_TRY(chunks::sample_named(name))};
  const std::optional<Sample> sample = find_sample(code[0], code[1] - '0');
  if (!sample || sample == Sample::rgb8) return fail(Code::invalid, "a delta of {:.40} is not read", name);
  return Codecs::Number{*sample, name[0] == '>'};
}

void unshuffle(ByteView in, std::size_t width, std::byte* out) {
  const std::size_t count = in.size() / width;
  for (std::size_t byte = 0; byte < width; ++byte) {
    for (std::size_t i = 0; i < count; ++i) out[(i * width) + byte] = in[(byte * count) + i];
  }
}

// Integers wrap round, as NumPy's do.
template <class Difference, class Value>
void sum_up(ByteView in, std::byte* out) {
  using Sum = std::conditional_t<std::is_integral_v<Value>, std::uint64_t, Value>;
  Sum sum = 0;
  for (std::size_t i = 0; i < in.size() / sizeof(Difference); ++i) {
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8 is a number here.
    const auto step = static_cast<Sum>(load<Difference>(in.data(), i));
    sum = i == 0 ? step : sum + step;
    store(out, i, static_cast<Value>(sum));
  }
}

}  // namespace

bool strip_checksum(Bytes& bytes) {
  if (bytes.size() < 4) return false;
  bytes.resize(bytes.size() - 4);
  const std::uint32_t crc = ~crc32_iscsi(reinterpret_cast<unsigned char*>(bytes.data()),
                                         static_cast<int>(bytes.size()), UINT32_MAX);
  return crc == load<std::uint32_t>(bytes.data() + bytes.size(), 0);
}

Result<> Codecs::add(std::string_view name, const Json& settings, Sample sample) {
  constexpr std::string_view kWrapped = "numcodecs.";
  const std::string_view id = name.starts_with(kWrapped) ? name.substr(kWrapped.size()) : name;
  if (id == "delta") return add_delta(settings, sample);
  if (id == "shuffle") {
    const auto width = settings.value("elementsize", std::int64_t{4});
    if (width > 1) steps_.push_back({.shuffled_width = static_cast<std::size_t>(width)});
    return {};
  }
  if (id == "crc32c") {
    steps_.emplace_back();
    return {};
  }
  const auto* found = std::ranges::find(kCompressors, id, &decltype(kCompressors)::value_type::first);
  if (found == kCompressors.end()) return fail(Code::invalid, "the codec {:.40} is not supported", name);
  if (std::ranges::any_of(steps_, [](const Step& step) { return step.compression.has_value(); }))
    return fail(Code::invalid, "chunks that are compressed twice are not supported");
  steps_.push_back({found->second});
  return {};
}

Result<> Codecs::add_delta(const Json& settings, Sample sample) {
  if (delta_ || !steps_.empty()) return fail(Code::invalid, "a delta after another filter is not supported");
  const Json& type = settings.at("dtype");
  const Json stored = settings.value("astype", Json());
  const Number values = MT_TRY(number_named(type));
  const Number differences = MT_TRY(number_named(stored.is_null() ? type : stored));
  const bool floats = is_float(sample) || is_float(values.sample) || is_float(differences.sample);
  if (floats ? values.sample != sample || differences.sample != sample
             : sample_bytes(values.sample) != sample_bytes(sample)) {
    return fail(Code::invalid, "a delta from {} to {} is not read in an array of {}",
                sample_name(values.sample), sample_name(differences.sample), sample_name(sample));
  }
  delta_ = {values, differences};
  return {};
}

void Codecs::write_big_endian() { (delta_ ? delta_->differences.big_endian : big_endian_) = true; }

bool Codecs::needs_room() const {
  return delta_ || std::ranges::any_of(
                       steps_, [](const Step& step) { return step.compression || step.shuffled_width; });
}

std::size_t Codecs::filtered_bytes(std::size_t chunk_bytes) const {
  if (!delta_) return chunk_bytes;
  return chunk_bytes / sample_bytes(delta_->values.sample) * sample_bytes(delta_->differences.sample);
}

Result<Bytes> Codecs::decode(Bytes stored, Sample sample, std::size_t chunk_bytes, Bytes room) const {
  const std::size_t expected = filtered_bytes(chunk_bytes);
  const bool gzipped = is_gzip(text_of(stored.view()));
  const auto refuse = [&](std::string_view cause, std::optional<Compression> tried = {}) {
    constexpr std::string_view kHint =
        "; if it was stored or sent with `Content-Encoding: gzip`, copy the array without that layer";
    return fail(Code::invalid, "{}{}", cause, gzipped && tried != Compression::deflate ? kHint : "");
  };
  for (const Step& step : std::views::reverse(steps_)) {
    room.clear();
    if (step.compression) {
      room.resize(expected + kRoomForChecksums);
      const std::optional<std::size_t> count = decompress(*step.compression, stored.span(), room.span());
      if (!count) return refuse("is damaged or truncated: a chunk does not decompress", step.compression);
      room.resize(*count);
      std::swap(stored, room);
    } else if (step.shuffled_width != 0) {
      if (stored.empty() || stored.size() % step.shuffled_width != 0)
        return refuse("is damaged or truncated: a shuffled chunk ends within an element");
      room.resize(stored.size());
      unshuffle(stored.view(), step.shuffled_width, room.data());
      std::swap(stored, room);
    } else if (!strip_checksum(stored)) {
      return refuse("is damaged: a chunk fails its checksum");
    }
  }
  if (stored.size() != expected)
    return refuse(fmt::format("a chunk has {} bytes instead of {}", stored.size(), expected));
  if (delta_) {
    const auto [values, differences] = *delta_;
    if (differences.big_endian) swap_bytes(stored.span(), sample_bytes(differences.sample));
    room.clear();
    room.resize(chunk_bytes);
    visit(differences.sample, [&, to = values.sample]<class Difference>(Difference) {
      visit(to, [&]<class Value>(Value) { sum_up<Difference, Value>(stored.view(), room.data()); });
    });
    std::swap(stored, room);
    if (values.big_endian) swap_bytes(stored.span(), sample_bytes(sample));
  }
  if (big_endian_) swap_bytes(stored.span(), sample_bytes(sample));
  return stored;
}

}  // namespace microtome::formats::zarr
