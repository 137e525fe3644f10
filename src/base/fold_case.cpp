#include "base/fold_case.h"

#include <utf8proc.h>

#include <cstdlib>
#include <memory>

namespace microtome {
namespace {

constexpr int kFolding = UTF8PROC_STABLE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD;

std::string mapped(std::string_view text, int options, utf8proc_custom_func first = nullptr) {
  utf8proc_uint8_t* bytes = nullptr;
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are flags.
  const auto flags = static_cast<utf8proc_option_t>(options);
  const utf8proc_ssize_t size = utf8proc_map_custom(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                                    std::ssize(text), &bytes, flags, first, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, std::free);
  return size < 0 ? std::string(text) : std::string(bytes, bytes + size);
}

utf8proc_int32_t unaccented(utf8proc_int32_t code, void* /*data*/) {
  constexpr std::u32string_view kWhole = U"ıøłđħ‘’";  // Unicode does not decompose these.
  constexpr std::string_view kPlain = "ioldh''";
  constexpr utf8proc_int32_t kIgnored = 0xAD;  // The soft hyphen.
  if (code >= 0x300 && code <= 0x36F) return kIgnored;
  const std::size_t at = kWhole.find(static_cast<char32_t>(code));
  return at == std::u32string_view::npos ? code : static_cast<unsigned char>(kPlain[at]);
}

}  // namespace

std::string fold_case(std::string_view text) { return mapped(text, kFolding | UTF8PROC_COMPOSE); }

std::string fold_case_and_accents(std::string_view text) {
  return mapped(mapped(text, kFolding | UTF8PROC_DECOMPOSE), kFolding | UTF8PROC_COMPOSE | UTF8PROC_IGNORE,
                unaccented);
}

}  // namespace microtome
