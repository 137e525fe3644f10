// Finds a NRRD's data, which may be attached or in other files, and compressed or written as text.
#include "formats/nrrd/header.h"
#include "formats/paths.h"
#include "formats/text.h"

namespace microtome::formats::nrrd {
namespace {

constexpr std::size_t kTextBytes = 64 * kKiB;
constexpr std::int64_t kMaxFiles = 1 << 20;

using Stream = std::unique_ptr<ByteStream>;

// Numbers in decimal, given out as binary.
class TextStream final : public ByteStream {
 public:
  TextStream(Stream text, Sample number)
      : ByteStream(text->path()), text_(std::move(text)), number_(number) {}

  Result<std::size_t> read_some(std::span<std::byte> out) override {
    while (given_ == binary_.size()) {
      if (ended_) return 0;
      MT_TRY(convert_more());
    }
    const std::size_t count = std::min(out.size(), binary_.size() - given_);
    std::copy_n(binary_.data() + std::exchange(given_, given_ + count), count, out.data());
    return count;
  }

 private:
  Result<> convert_more() {
    constexpr std::string_view kSeparators = " \t\r\n\v\f,";
    const std::size_t kept = words_.size();
    if (kept > kTextBytes) return refuse(path(), "its text data holds something that is not a number");
    words_.resize(kept + kTextBytes);
    words_.resize(kept + MT_TRY(text_->read_some(std::as_writable_bytes(std::span(words_)).subspan(kept))));
    ended_ = words_.size() == kept;
    if (ended_ && kept > 0) {
      return refuse(path(), "is truncated, or lacks a newline after its last number; add one if it is whole");
    }
    const std::size_t whole = words_.find_last_of(kSeparators) + 1;
    binary_.clear();
    given_ = 0;
    for (const std::string_view word : split(std::string_view(words_).substr(0, whole), kSeparators)) {
      const bool parsed = visit(number_, [&]<class T>(T) {
        const std::optional<T> value = parse_number<T>(word);
        if (value) binary_.put(*value);
        return value.has_value();
      });
      if (!parsed)
        return refuse(path(), "its text data holds \"{:.20}\", which is no {}", word, sample_name(number_));
    }
    words_.erase(0, whole);
    return {};
  }

  Stream text_;
  Sample number_;
  std::string words_;
  Bytes binary_;
  std::size_t given_ = 0;
  bool ended_ = false;
};

// One of the files that share the data equally.
struct Part {
  Path path;
  std::uint64_t offset = 0;
};

struct Data {
  std::vector<Part> parts;
  std::uint64_t part_bytes = 0;
  Encoding encoding = Encoding::plain;
  std::uint64_t decoded_skip_bytes = 0;
  std::optional<Sample> text;

  [[nodiscard]] Result<Stream> open(std::size_t index) const {
    const std::uint64_t least_bytes = text ? part_bytes / sample_bytes(*text) : part_bytes;
    Stream stream = MT_TRY(open_stream(parts[index].path, parts[index].offset, encoding, least_bytes));
    MT_TRY(stream->skip(decoded_skip_bytes));
    if (text) return std::make_unique<TextStream>(std::move(stream), *text);
    return stream;
  }
};

class JoinedStream final : public ByteStream {
 public:
  explicit JoinedStream(std::shared_ptr<const Data> data)
      : ByteStream(data->parts[0].path), data_(std::move(data)) {}

  Result<std::size_t> read_some(std::span<std::byte> out) override {
    if (left_bytes_ == 0) {
      if (next_ == data_->parts.size()) return 0;
      MT_TRY(finish_part());
      part_ = MT_TRY(data_->open(next_++));
      left_bytes_ = data_->part_bytes;
    }
    out = out.first(std::min<std::uint64_t>(out.size(), left_bytes_));
    MT_TRY(part_->read(out));
    left_bytes_ -= out.size();
    return out.size();
  }

  Result<std::uint64_t> finish() override {
    const std::uint64_t passed = left_bytes_;
    MT_TRY(skip(passed));
    MT_TRY(finish_part());
    return passed;
  }

 private:
  // Asking for one byte more takes a compressed part through its checksum.
  Result<> finish_part() {
    if (!part_ || (!data_->text && data_->encoding == Encoding::plain)) return {};
    std::array<std::byte, 1> extra{};
    if (MT_TRY(part_->read_some(extra)) == 0) return {};
    return refuse(part_->path(), "is damaged, or holds more data than the header's sizes and type call for");
  }

  std::shared_ptr<const Data> data_;
  Stream part_;
  std::size_t next_ = 0;
  std::uint64_t left_bytes_ = 0;
};

// "data file" is a name, LIST, or a pattern such as "slice%03d.raw 1 100 1".
Result<std::vector<std::string>> data_file_names(const Header& header) {
  const std::string_view value = header["datafile"];
  const std::vector<std::string_view> words = split(value);
  if (words[0] == "LIST") return header.listed_files;
  const std::size_t percent = words[0].find('%');
  if (percent == std::string_view::npos || words.size() < 4) return std::vector{std::string(value)};
  const std::size_t letter = words[0].find('d', percent);
  const std::string_view digits = words[0].substr(percent + 1, letter - percent - 1);
  const auto width = digits.empty() ? std::optional<std::uint8_t>(0) : parse_number<std::uint8_t>(digits);
  const auto first = parse_number<std::int32_t>(words[1]);
  const auto last = parse_number<std::int32_t>(words[2]);
  const std::int64_t step = parse_number<std::int32_t>(words[3]).value_or(0);
  if (letter == std::string_view::npos || !width || !first || !last || step == 0 ||
      (std::int64_t{*last} - *first) / step > kMaxFiles) {
    return refuse(header.path, "its \"data file\" pattern is not a name with %d, a first, a last and a step");
  }
  std::vector<std::string> names;
  for (std::int64_t i = *first; step > 0 ? i <= *last : i >= *last; i += step) {
    names.push_back(
        fmt::format("{}{:0{}}{}", words[0].substr(0, percent), i, *width, words[0].substr(letter + 1)));
    MT_TRY(InputFile::open(MT_TRY(named_by(header.path, names.back()))));
  }
  return names;
}

Result<std::uint64_t> after_lines(const InputFile& file, std::uint64_t offset, std::int64_t lines) {
  while (lines > 0) {
    MT_TRY(file.expect(offset, 1));
    const Bytes block = MT_TRY(file.read(offset, std::min<std::uint64_t>(kTextBytes, file.size() - offset)));
    for (std::size_t i = 0; i < block.size() && lines > 0; ++i, ++offset) {
      if (block.view()[i] == std::byte{'\n'}) --lines;
    }
  }
  return offset;
}

Result<> read_encoding(const Header& header, Sample number, Data& data) {
  const std::string name = lower(header["encoding"]);
  if (name == "gzip" || name == "gz") {
    data.encoding = Encoding::gzip;
  } else if (name == "zlib") {  // MetaImage's.
    data.encoding = Encoding::zlib;
  } else if (name == "bzip2" || name == "bz2") {
    data.encoding = Encoding::bzip2;
  } else if (name == "ascii" || name == "text" || name == "txt") {
    data.text = number;
  } else if (name != "raw") {
    return refuse(header.path, "its encoding \"{:.20}\" is not raw, gzip, bzip2 or ascii", name);
  }
  return {};
}

// Applies "line skip" and "byte skip", where -1 means that the data is at the end of the file.
Result<> locate_parts(const Header& header, Data& data) {
  const auto skip = [&](std::string_view name) {
    return header[name].empty() ? 0 : parse_number<std::int64_t>(header[name]).value_or(-2);
  };
  const bool raw = data.encoding == Encoding::plain && !data.text;
  const std::int64_t bytes = skip("byteskip");
  if (skip("lineskip") < 0 || bytes < (raw ? -1 : 0)) {
    return refuse(header.path, "its line skip or byte skip is not valid for its encoding");
  }
  if (!raw) data.decoded_skip_bytes = bytes;
  for (Part& part : data.parts) {
    const InputFile file = MT_TRY(InputFile::open(part.path));
    part.offset = MT_TRY(after_lines(file, part.offset, skip("lineskip")));
    if (!raw) continue;
    part.offset += std::max<std::int64_t>(bytes, 0);
    MT_TRY(file.expect(part.offset, data.part_bytes));
    const std::uint64_t spare = file.size() - part.offset - data.part_bytes;
    if (bytes == -1) part.offset += spare;
    // A final newline is harmless, and whoever gives a skip is picking data out of some other format.
    if (bytes == 0 && spare > 2) {
      return refuse(part.path, "holds {} bytes more than the header's sizes and type call for", spare);
    }
  }
  return {};
}

}  // namespace

Result<> read_data(const Header& header, Sample number, std::uint64_t total_bytes, DenseLayout layout,
                   Watch& watch, Reader& reader) {
  const auto data = std::make_shared<Data>();
  MT_TRY(read_encoding(header, number, *data));
  if (header["datafile"].empty()) {
    data->parts.push_back({header.path, header.end});
  } else {
    const std::vector<std::string> names = MT_TRY(data_file_names(header));
    for (const std::string& name : names) data->parts.push_back({MT_TRY(named_by(header.path, name))});
    for (const Part& part : data->parts) watch.add(part.path);
  }
  if (data->parts.empty() || total_bytes % data->parts.size() != 0) {
    return refuse(header.path, "its data does not divide among {} files", data->parts.size());
  }
  data->part_bytes = total_bytes / data->parts.size();
  MT_TRY(locate_parts(header, *data));

  if (!data->text && sample_bytes(number) > 1) {
    const std::string endian = lower(header["endian"]);
    if (endian != "little" && endian != "big")
      return refuse(header.path, "its header does not give \"endian\"");
    layout.big_endian = endian == "big";
  }
  if (const Part& only = data->parts[0];
      data->parts.size() == 1 && data->encoding == Encoding::plain && !data->text) {
    layout.offset_bytes += only.offset;
    return read_from_file(reader, only.path, layout, only.offset + total_bytes);
  }
  MT_TRY(data->open(0));
  return read_from_stream(
      reader, [data] { return Result<Stream>(std::make_unique<JoinedStream>(data)); }, layout);
}

}  // namespace microtome::formats::nrrd
