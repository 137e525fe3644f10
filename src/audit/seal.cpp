#include "audit/seal.h"

#include <boost/algorithm/hex.hpp>
#include <cstring>

#include "audit/event.h"
#include "catalog/record.h"
#include "wire/aes_gcm.h"

namespace microtome::audit {
namespace {

using wire::AesGcm;

constexpr std::size_t kNonceBytes = sizeof(AesGcm::Nonce);
constexpr std::size_t kExtraBytes = kNonceBytes + 1 + AesGcm::kTagBytes;

template <class Array>
Array derive(const std::string& key, const std::string& text) {
  const std::string digest = boost::algorithm::unhex(catalog::keyed_hash(key, text));
  Array bytes{};
  std::memcpy(bytes.data(), digest.data(), bytes.size());
  return bytes;
}

std::unique_ptr<AesGcm> cipher_of(const std::string& key) {
  return AesGcm::make_portable(derive<AesGcm::Key>(key, "cipher"));
}

}  // namespace

// The nonce is a keyed hash of all that is sealed, so it is used twice only for the same bytes.
std::string seal(const std::string& key, const std::string& part, std::string_view lines) {
  const std::string packed = pack(lines);
  const auto nonce = derive<AesGcm::Nonce>(key, "nonce" + part + packed);
  std::string sealed(packed.size() + kExtraBytes, 0);
  const auto out = std::as_writable_bytes(std::span(sealed));
  std::ranges::copy(nonce, out.begin());
  cipher_of(key)->seal(nonce, bytes_of(part), bytes_of(packed), {}, &out[kNonceBytes]);
  return sealed;
}

Result<std::string> unseal(const std::string& key, const std::string& part, std::string_view sealed) {
  if (sealed.size() >= kExtraBytes) {
    AesGcm::Nonce nonce{};
    std::memcpy(nonce.data(), sealed.data(), kNonceBytes);
    std::vector<std::byte> packed(sealed.size());
    if (cipher_of(key)->open(nonce, bytes_of(part), bytes_of(sealed.substr(kNonceBytes)), packed.data()))
      return unpack(text_of(packed).substr(0, sealed.size() - kExtraBytes));
  }
  return fail(Code::damaged, "part {} of the audit trail is damaged", part);
}

std::string id_of_key(const std::string& key) { return catalog::keyed_hash(key, "id").substr(0, 16); }

}  // namespace microtome::audit
