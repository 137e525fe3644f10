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
constexpr std::uint32_t kSharedGroups = 0x5200'9229;
constexpr std::uint32_t kPerFrameGroups = 0x5200'9230;
// Referenced Image, Conversion Source Attributes and Ophthalmic Frame Location.
constexpr std::array<std::uint32_t, 3> kReferenceGroups{0x0008'1140, 0x0020'9172, 0x0022'0031};
constexpr std::uint32_t kPixels = 0x7FE0'0010;
constexpr std::uint32_t kFloatPixels = 0x7FE0'0008;
constexpr std::uint32_t kDoublePixels = 0x7FE0'0009;
constexpr std::uint32_t kUndefinedLength = 0xFFFF'FFFF;

constexpr std::size_t kPreambleBytes = 132;
constexpr std::size_t kMaxValueBytes = 4 * kMiB;
constexpr std::size_t kMaxItems = 1 << 18;
constexpr int kMaxDepth = 32;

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

// Binary numbers as DICOM writes the others.
template <class T, class Word = T>
std::string as_text(std::string_view bytes, Syntax syntax) {
  std::string text;
  for (; bytes.size() >= sizeof(T); bytes.remove_prefix(sizeof(T))) {
    text += fmt::format("{}{}", text.empty() ? "" : "\\", std::bit_cast<T>(syntax.number<Word>(bytes)));
  }
  return text;
}

std::string value_of(Kind kind, std::string_view bytes, Syntax syntax) {
  if (kind == Kind::uint16) return as_text<std::uint16_t>(bytes, syntax);
  if (kind == Kind::uint32) return as_text<std::uint32_t>(bytes, syntax);
  if (kind == Kind::float32) return as_text<float, std::uint32_t>(bytes, syntax);
  if (kind == Kind::float64) return as_text<double, std::uint64_t>(bytes, syntax);
  std::string value(kind == Kind::text ? trim(bytes) : bytes);
  if (kind == Kind::words && syntax.big_endian) swap_bytes(std::as_writable_bytes(std::span(value)), 2);
  return value;
}

struct Element {
  std::uint32_t tag = 0;
  std::string vr;
  std::uint32_t length = 0;

  [[nodiscard]] bool is_private() const { return (tag >> 16) % 2 == 1; }
  [[nodiscard]] bool may_be_sequence() const { return vr.empty() || vr == "SQ" || vr == "UN"; }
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
        if (!out_.pixels.empty()) return damaged();
        MT_TRY(read_pixels(element, syntax));
        // Deflate has no checksum here. Damage shows only as a stream that ends in the wrong place.
        if (out_.storage.encoding == Encoding::plain) return {};
        previous = element.tag;
        continue;
      }
      // A run of zeros would otherwise pass for empty elements.
      if (element.tag == 0 && previous != 0) return damaged();
      previous = element.tag | 1;
      if (element.tag == kSharedGroups || element.tag == kPerFrameGroups) {
        MT_TRY(read_groups(element, syntax));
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
    if (depth > kMaxDepth) return damaged();
    syntax = inside(element, syntax);
    if (kind >= Kind::nested && MT_TRY(starts_with_item(element, syntax))) {
      return read_sequence(element, kind, syntax, *into, depth);
    }
    if (element.length == kUndefinedLength) {
      return for_each_child(element, syntax, [&](const Element& child) {
        return read_value(child, syntax, nullptr, depth + 1);
      });
    }
    if (kind == Kind::unwanted || kind >= Kind::nested) return in_.skip(element.length);
    // Another maker may keep anything under a private tag.
    if (element.length > kMaxValueBytes) return element.is_private() ? in_.skip(element.length) : damaged();
    std::string value = value_of(kind, MT_TRY(in_.take(element.length)), syntax);
    if (!value.empty()) into->try_emplace(tag, std::move(value));
    return {};
  }

  Result<bool> starts_with_item(const Element& element, Syntax syntax) {
    const std::string_view item =
        syntax.big_endian ? std::string_view("\xFF\xFE\xE0\0", 4) : std::string_view("\xFE\xFF\0\xE0", 4);
    return element.may_be_sequence() && MT_TRY(in_.peek(4)) == item;
  }

  Result<> read_item(const Element& item, Syntax syntax, Attributes& into, int depth) {
    return for_each_child(item, syntax,
                          [&](const Element& e) { return read_value(e, syntax, &into, depth + 1); });
  }

  Result<> read_sequence(const Element& sequence, Kind kind, Syntax syntax, Attributes& into, int depth) {
    std::vector<Attributes> items;
    MT_TRY(for_each_child(sequence, syntax, [&](const Element& item) -> Result<> {
      if (items.size() == 4 * kMaxItems) return damaged();
      return read_item(item, syntax, items.emplace_back(), depth);
    }));
    const auto tag = static_cast<Tag>(sequence.tag);
    if (items.empty()) return {};
    if (kind == Kind::code) into[tag] = items[0][Tag::code_value];
    if (kind == Kind::nested) {
      items.erase(std::unique(items.begin(), items.end()), items.end());
      into[tag] = std::to_string(items.size());
      into.merge(items[0]);
    }
    if (kind == Kind::list && depth == 0) out_.lists[tag] = std::move(items);
    return {};
  }

  // A functional group is a sequence of one item, which holds the attributes. Private groups are
  // skipped: Philips keeps a position in one that is half a voxel from the true one. So are references,
  // whose segment numbers are those of other files.
  Result<> read_group(const Element& group, Syntax syntax, Attributes& into) {
    if (group.is_private() || (group.tag & 0xFFFF) == 0 || !group.may_be_sequence() ||
        std::ranges::count(kReferenceGroups, group.tag) > 0) {
      return read_value(group, syntax, nullptr, 0);
    }
    if (kind_of(static_cast<Tag>(group.tag)) == Kind::nested) return read_value(group, syntax, &into, 0);
    syntax = inside(group, syntax);
    return for_each_child(group, syntax,
                          [&](const Element& item) { return read_item(item, syntax, into, 0); });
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

Result<> read_into(const Path& path, Elements& out) {
  Storage& storage = out.storage;
  storage.offset = has_preamble(first_bytes(path, kPreambleBytes)) ? kPreambleBytes : 0;
  Parser meta(MT_TRY(open_stream(path, storage.offset, Encoding::plain)), out);
  storage.offset += MT_TRY(meta.read_file_meta());
  const std::string& syntax = out.top[Tag::transfer_syntax];
  storage.big_endian = syntax == "1.2.840.10008.1.2.2";
  if (syntax == "1.2.840.10008.1.2.1.99") storage.encoding = Encoding::deflate;
  return Parser(MT_TRY(open_stream(path, storage.offset, storage.encoding)), out).read_data_set();
}

}  // namespace

Kind kind_of(Tag tag) {
#define MT_ENTRY(name, number, kind) std::pair(Tag::name, Kind::kind),
  static constexpr auto kKinds = std::to_array({MT_DICOM_TAGS(MT_ENTRY)});
#undef MT_ENTRY
  static_assert(std::ranges::is_sorted(kKinds));
  const auto* found = std::ranges::lower_bound(kKinds, std::pair(tag, Kind::unwanted));
  return found != kKinds.end() && found->first == tag ? found->second : Kind::unwanted;
}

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
  MT_TRY(read_into(path, out));
  return out;
}

Elements read_sound_elements(const Path& path) {
  Elements out{{.path = path}};
  (void)read_into(path, out);
  return out;
}

}  // namespace microtome::formats::dicom
