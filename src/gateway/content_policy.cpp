#include "gateway/content_policy.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "base/result.h"
#include "gateway/assets.h"

namespace microtome::gateway {
namespace {

std::string_view inlined(std::string_view tag) {
  const std::string start = fmt::format("<{}>", tag);
  std::string_view page = find_asset("index.html").value_or(Asset()).plain;
  MT_CHECK(page.contains(start));
  page.remove_prefix(page.find(start) + start.size());
  return page.substr(0, page.find(fmt::format("</{}>", tag)));
}

std::string sha256_in_base64(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::array<unsigned char, 2 * digest.size()> coded{};
  return {coded.begin(), coded.begin() + EVP_EncodeBlock(coded.data(), digest.data(), digest.size())};
}

}  // namespace

const std::string& content_policy() {
  static const std::string kPolicy = fmt::format(
      "default-src 'self'; script-src 'self' 'wasm-unsafe-eval' 'sha256-{}'; worker-src 'self' blob:; "
      "style-src 'self' 'sha256-{}'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'",
      sha256_in_base64(inlined("script")), sha256_in_base64(inlined("style")));
  return kPolicy;
}

}  // namespace microtome::gateway
