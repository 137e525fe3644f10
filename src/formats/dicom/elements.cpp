#include "formats/dicom/elements.h"

#include <bit>

#include "base/types.h"
#include "formats/sample.h"
#include "formats/text.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::uint32_t kItem = 0xFFFE'E000;
constexpr std::uint32_t kItemEnd = 0xFFFE'E00D;
constexpr std::uint32_t kSequenceEnd = 0xFFFE'E0DD;
constexpr std::uint32_t kModalityLut = 0x0028'3000;
constexpr std::uint32_t kSharedGroups = 0x5200'9229;
constexpr std::uint32_t kPerFrameGroups = 0x5200'9230;
constexpr std::uint32_t kPixels = 0x7FE0'0010;
constexpr std::uint32_t kFloatPixels = 0x7FE0'0008;
constexpr std::uint32_t kDoublePixels = 0x7FE0'0009;
constexpr std::uint32_t kUndefinedLength = 0xFFFF'FFFF;

constexpr std::size_t kPreambleBytes = 132;
constexpr std::size_t kMaxValueBytes = 4 * kMiB;
constexpr std::size_t kMaxItems = 1 << 18;
constexpr int kMaxDepth = 32;

enum class Kind : std::uint8_t { unwanted, text, binary, words, uint16, uint32, float64 };

Kind kind_of(Tag tag) {
  using enum Tag;
  // clang-format off
  switch (tag) {
    case mosaic_slices: case samples_per_pixel: case planar: case rows: case columns: case bits_allocated:
    case bits_stored: case high_bit: case pixel_representation: case time_slices: case segment_number:
      return Kind::uint16;
    case temporal_index: return Kind::uint32;
    case effective_echo_time: case b_value: case trigger_delay: return Kind::float64;
    case siemens_csa: return Kind::binary;
    case lut_descriptor: case lut_data: return Kind::words;
    case media_class: case transfer_syntax: case image_type: case instance_uid: case acquisition_date:
    case acquisition_time: case modality: case frame_type: case complex_component: case slice_thickness:
    case echo_time: case inversion_time: case echo_number: case slice_spacing: case trigger_time:
    case frame_time: case frame_time_vector: case frame_acquisition_time: case series_uid: case series_number:
    case acquisition_number: case instance_number: case position: case orientation: case temporal_position:
    case stack_id: case photometric: case frames: case pixel_spacing: case window_centre: case window_width:
    case intercept: case slope: case frame_offsets: case dose_scaling:
      return Kind::text;
  }
  // clang-format on
  return Kind::unwanted;
}

bool is_vr(std::string_view text) {
  return text.size() == 2 && std::ranges::all_of(text, [](char c) { return c >= 'A' && c <= 'Z'; });
}

struct Syntax {
  bool explicit_vr = false;
  bool big_endian = false;

  template <class T>
  [[nodiscard]] T number(std::string_view bytes) const {
    const T value = load<T>(bytes_of(bytes).data(), 0);
    return big_endian ? std::byteswap(value) : value;
  }
};

struct Element {
  std::uint32_t tag = 0;
  std::string vr;
  std::uint32_t length = 0;
};

// Looks ahead in a stream.
class Cursor {
 public:
  explicit Cursor(std::unique_ptr<ByteStream> stream) : stream_(std::move(stream)) {}
  [[nodiscard]] std::uint64_t position() const { return position_; }
  [[nodiscard]] const Path& path() const { return stream_->path(); }

  // Fewer bytes only at the end. The view lasts until the next call.
  Result<std::string_view> peek(std::size_t count) {
    while (buffer_.size() - used_ < count) {
      buffer_.erase(0, std::exchange(used_, 0));
      const std::size_t kept = buffer_.size();
      buffer_.resize(kept + std::max(count, 8 * kKiB));
      const std::size_t added =
          MT_TRY(stream_->read_some(std::as_writable_bytes(std::span(buffer_)).subspan(kept)));
      buffer_.resize(kept + added);
      if (added == 0) break;
    }
    return std::string_view(buffer_).substr(used_, count);
  }

  Result<std::string_view> take(std::size_t count) {
    const std::string_view bytes = MT_TRY(peek(count));
    if (bytes.size() < count) return refuse(path(), "is truncated: it ends inside a DICOM element");
    MT_TRY(skip(count));
    return bytes;
  }

  Result<> skip(std::uint64_t count) {
    const std::size_t buffered = std::min<std::uint64_t>(count, buffer_.size() - used_);
    used_ += buffered;
    position_ += count;
    return stream_->skip(count - buffered);
  }

 private:
  std::unique_ptr<ByteStream> stream_;
  std::string buffer_;
  std::size_t used_ = 0;
  std::uint64_t position_ = 0;
};

class Parser {
 public:
  Parser(std::unique_ptr<ByteStream> stream, Elements& out) : in_(std::move(stream)), out_(out) {}

  // Reads group 2, and returns its length.
  Result<std::uint64_t> read_file_meta() {
    const Syntax syntax = MT_TRY(sniff());
    while (MT_TRY(in_.peek(2)) == std::string_view("\x02\0", 2)) {
      MT_TRY(read_value(MT_TRY(next(syntax)), syntax, &out_.top, 0));
    }
    return in_.position();
  }

  Result<> read_data_set() {
    if (MT_TRY(in_.peek(1)).empty()) return refuse(in_.path(), "is truncated: it has no data set");
    Syntax syntax = MT_TRY(sniff());
    syntax.big_endian = out_.storage.big_endian;
    for (std::uint32_t previous = 0; !MT_TRY(in_.peek(1)).empty();) {
      const Element element = MT_TRY(next(syntax));
      if (element.tag == kPixels || element.tag == kFloatPixels || element.tag == kDoublePixels) {
        return read_pixels(element, syntax);
      }
      // A run of zeros would otherwise pass for empty elements.
      if (element.tag == 0 && previous != 0) return damaged();
      previous = element.tag | 1;
      if (element.tag == kSharedGroups || element.tag == kPerFrameGroups) {
        MT_TRY(read_groups(element, syntax));
      } else if (element.tag == kModalityLut) {
        MT_TRY(read_group(element, syntax, out_.modality_lut));
      } else {
        MT_TRY(read_value(element, syntax, &out_.top, 0));
      }
    }
    return {};
  }

 private:
  [[nodiscard]] std::unexpected<Error> damaged() const {
    return refuse(in_.path(), "is damaged: its DICOM elements make no sense near byte {}",
                  out_.storage.offset + in_.position());
  }

  // Some writers declare explicit VRs and write implicit ones, or the reverse.
  Result<Syntax> sniff() {
    const std::string_view start = MT_TRY(in_.peek(6));
    return Syntax{.explicit_vr = start.size() == 6 && is_vr(start.substr(4))};
  }

  Result<Element> next(Syntax syntax) {
    const std::string_view head = MT_TRY(in_.take(8));
    Element element{std::uint32_t{syntax.number<std::uint16_t>(head)} << 16 |
                    syntax.number<std::uint16_t>(head.substr(2))};
    element.length = syntax.number<std::uint32_t>(head.substr(4));
    if (!syntax.explicit_vr || element.tag >> 16 == 0xFFFE) return element;
    element.vr = head.substr(4, 2);
    if (!is_vr(element.vr)) return damaged();
    const bool long_form = std::string_view("OB OD OF OL OV OW SQ SV UC UN UR UT UV").contains(element.vr);
    element.length = long_form ? syntax.number<std::uint32_t>(MT_TRY(in_.take(4)))
                               : syntax.number<std::uint16_t>(head.substr(6));
    return element;
  }

  // Calls `visit` for each child of a sequence or an item, up to its length or its delimiter.
  template <class Visit>
  Result<> for_each_child(const Element& parent, Syntax syntax, const Visit& visit) {
    const bool delimited = parent.length == kUndefinedLength;
    const std::uint64_t end = in_.position() + parent.length;
    while (delimited || in_.position() < end) {
      const Element child = MT_TRY(next(syntax));
      if (child.tag == (parent.tag == kItem ? kItemEnd : kSequenceEnd)) return {};
      if ((child.tag == kItem) == (parent.tag == kItem) || child.tag == 0) return damaged();
      MT_TRY(visit(child));
    }
    return in_.position() == end ? Result<>() : damaged();
  }

  // What is inside an element of unknown VR is always implicit and little-endian.
  static Syntax inside(const Element& element, Syntax syntax) {
    return element.vr == "UN" ? Syntax{} : syntax;
  }

  // Keeps the value in `into`, if that is not null and the element is wanted.
  Result<> read_value(const Element& element, Syntax syntax, Attributes* into, int depth) {
    const auto tag = static_cast<Tag>(element.tag);
    const Kind kind = into == nullptr || element.length == 0 ? Kind::unwanted : kind_of(tag);
    syntax = inside(element, syntax);
    if (element.length == kUndefinedLength) {
      if (depth > kMaxDepth) return damaged();
      return for_each_child(element, syntax, [&](const Element& child) {
        return read_value(child, syntax, nullptr, depth + 1);
      });
    }
    if (kind == Kind::unwanted) return in_.skip(element.length);
    if (element.length > kMaxValueBytes) return kind == Kind::binary ? in_.skip(element.length) : damaged();
    const std::string_view bytes = MT_TRY(in_.take(element.length));
    std::string value;
    if (kind == Kind::binary || kind == Kind::words) value = bytes;
    if (kind == Kind::words && syntax.big_endian) swap_bytes(std::as_writable_bytes(std::span(value)), 2);
    if (kind == Kind::text) value = trim(bytes);
    if (kind == Kind::uint16 && bytes.size() >= 2)
      value = std::to_string(syntax.number<std::uint16_t>(bytes));
    if (kind == Kind::uint32 && bytes.size() >= 4)
      value = std::to_string(syntax.number<std::uint32_t>(bytes));
    if (kind == Kind::float64 && bytes.size() >= 8) {
      value = fmt::format("{}", std::bit_cast<double>(syntax.number<std::uint64_t>(bytes)));
    }
    if (!value.empty()) into->try_emplace(tag, std::move(value));
    return {};
  }

  // A functional group is a sequence of one item, which holds the attributes. Private groups are
  // skipped: Philips keeps a position in one that is half a voxel from the true one.
  Result<> read_group(const Element& group, Syntax syntax, Attributes& into) {
    const bool is_private = (group.tag >> 16) % 2 == 1;
    if (is_private || (group.tag & 0xFFFF) == 0 ||
        !(group.vr.empty() || group.vr == "SQ" || group.vr == "UN")) {
      return read_value(group, syntax, nullptr, 0);
    }
    syntax = inside(group, syntax);
    return for_each_child(group, syntax, [&](const Element& item) {
      return for_each_child(item, syntax, [&](const Element& e) { return read_value(e, syntax, &into, 0); });
    });
  }

  Result<> read_groups(const Element& element, Syntax syntax) {
    syntax = inside(element, syntax);
    return for_each_child(element, syntax, [&](const Element& item) -> Result<> {
      if (out_.per_frame.size() == kMaxItems) return refuse(in_.path(), "has over {} frames", kMaxItems);
      Attributes& into = element.tag == kSharedGroups ? out_.shared : out_.per_frame.emplace_back();
      return for_each_child(item, syntax,
                            [&](const Element& group) { return read_group(group, syntax, into); });
    });
  }

  Result<> read_pixels(const Element& element, Syntax syntax) {
    out_.storage.pixels_in_words = element.vr == "OW";
    out_.storage.float_pixels = element.tag != kPixels;
    out_.storage.encapsulated = element.length == kUndefinedLength;
    if (!out_.storage.encapsulated) {
      out_.pixels.push_back({in_.position(), element.length});
      return in_.skip(element.length);
    }
    // The first item is a table of offsets, which may be empty. Markers say as much, and are always there.
    bool first = true;
    MT_TRY(for_each_child(element, syntax, [&](const Element& item) -> Result<> {
      if (out_.pixels.size() == 16 * kMaxItems) return damaged();
      const std::string_view start = MT_TRY(in_.peek(std::min(item.length, 8U)));
      const bool marked = start.starts_with("\xFF\xD8\xFF") || start.starts_with("\xFF\x4F\xFF\x51") ||
                          start == std::string_view("\0\0\0\x0CjP  ", 8);
      if (!std::exchange(first, false)) out_.pixels.push_back({in_.position(), item.length, marked});
      return in_.skip(item.length);
    }));
    return out_.pixels.empty() ? damaged() : Result<>();
  }

  Cursor in_;
  Elements& out_;
};

bool has_preamble(std::string_view start) {
  return start.size() == kPreambleBytes && start.ends_with("DICM");
}

}  // namespace

bool looks_like_dicom(const Path& path) {
  const std::string start = first_bytes(path, kPreambleBytes);
  if (has_preamble(start)) return true;
  if (start.size() < 8) return false;
  const auto group = Syntax{}.number<std::uint16_t>(start);
  return (group == 2 || group == 8) && Syntax{}.number<std::uint16_t>(start.substr(2)) <= 0x18 &&
         (is_vr(start.substr(4, 2)) || Syntax{}.number<std::uint32_t>(start.substr(4)) <= 128);
}

Result<Elements> read_elements(const Path& path) {
  Elements out{{.path = path}};
  Storage& storage = out.storage;
  storage.offset = has_preamble(first_bytes(path, kPreambleBytes)) ? kPreambleBytes : 0;
  Parser meta(MT_TRY(open_stream(path, storage.offset, Encoding::plain)), out);
  storage.offset += MT_TRY(meta.read_file_meta());
  const std::string& syntax = out.top[Tag::transfer_syntax];
  storage.big_endian = syntax == "1.2.840.10008.1.2.2";
  if (syntax == "1.2.840.10008.1.2.1.99") storage.encoding = Encoding::deflate;
  MT_TRY(Parser(MT_TRY(open_stream(path, storage.offset, storage.encoding)), out).read_data_set());
  return out;
}

}  // namespace microtome::formats::dicom
