#include "control/kv/seal.h"

#include "base/checksum.h"

namespace microtome::control {
namespace {

constexpr std::string_view kField = R"(,"crc32":")";
constexpr std::size_t kEndingBytes = kField.size() + 10;

std::string ending(std::string_view key, std::string_view body) {
  return fmt::format(R"({}{:08x}"}})", kField, crc32(bytes_of(body), crc32(bytes_of(key))));
}

}  // namespace

std::string seal(std::string_view key, const Json& object) {
  std::string text = dump(object);
  if (!object.is_object() || object.empty()) return text;
  text.pop_back();
  return text + ending(key, text);
}

bool is_sealed(std::string_view text) {
  return text.size() > kEndingBytes && text.substr(text.size() - kEndingBytes).starts_with(kField);
}

bool is_intact(std::string_view key, std::string_view text) {
  if (!is_sealed(text)) return Json::accept(text);
  return text.ends_with(ending(key, text.substr(0, text.size() - kEndingBytes)));
}

}  // namespace microtome::control
