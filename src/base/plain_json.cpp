#include "base/plain_json.h"

#include <charconv>

namespace microtome {
namespace {

// Each method that reads gives false to decline the whole text.
class PlainReader {
 public:
  explicit PlainReader(std::string_view text) : rest_(text) {}

  bool read_all(Json& out) { return read_value(out, 0) && rest_.empty(); }

 private:
  bool read_value(Json& out, int depth) {  // NOLINT(misc-no-recursion)
    if (rest_.starts_with('"')) {
      std::string_view text;
      if (!read_string(text)) return false;
      out = std::string(text);
      return true;
    }
    if (depth < kMaxJsonDepth && skip("{")) {
      auto& fields = (out = Json::value_t::object).get_ref<Json::object_t&>();
      for (std::string_view key; !skip("}");) {
        if ((!fields.empty() && !skip(",")) || !read_string(key) || !skip(":")) return false;
        // Nodes write keys in order.
        if (!read_value(fields.emplace_hint(fields.end(), key, nullptr)->second, depth + 1)) return false;
      }
    } else if (depth < kMaxJsonDepth && skip("[")) {
      auto& items = (out = Json::value_t::array).get_ref<Json::array_t&>();
      while (!skip("]")) {
        if ((!items.empty() && !skip(",")) || !read_value(items.emplace_back(), depth + 1)) return false;
      }
    } else if (skip("null")) {
      out = nullptr;
    } else if (const bool yes = skip("true"); yes || skip("false")) {
      out = yes;
    } else {
      return read_number(out);
    }
    return true;
  }

  bool read_string(std::string_view& text) {
    if (!skip("\"")) return false;
    text = rest_.substr(0, rest_.find('"'));
    rest_.remove_prefix(text.size());
    std::uint8_t unusual = 0;  // With no early exit, the loop is vectorised.
    for (const char letter : text)
      unusual |= static_cast<signed char>(letter) < ' ' || letter == '\\' ? 1 : 0;
    return unusual == 0 && skip("\"");
  }

  bool read_number(Json& out) {
    const char* const first = rest_.begin();
    const bool negative = skip("-");
    if (!skip("0") && !skip_digits()) return false;
    const char* const whole_end = rest_.begin();
    if (skip(".") && !skip_digits()) return false;
    if ((skip("e-") || skip("e+")) && !skip_digits()) return false;
    const auto convert = [&](auto number) {
      const bool fits = std::from_chars(first, rest_.begin(), number).ec == std::errc();
      out = number;
      return fits;
    };
    if (rest_.begin() != whole_end) return convert(0.0);
    return negative ? convert(std::int64_t{0}) : convert(std::uint64_t{0});
  }

  bool skip_digits() {
    const std::size_t before = rest_.size();
    while (!rest_.empty() && rest_[0] >= '0' && rest_[0] <= '9') rest_.remove_prefix(1);
    return rest_.size() < before;
  }

  bool skip(std::string_view token) {
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  std::string_view rest_;
};

}  // namespace

std::optional<Json> parse_plain_json(std::string_view text) {
  std::optional<Json> json(std::in_place);
  if (!PlainReader(text).read_all(*json)) json.reset();
  return json;
}

}  // namespace microtome
