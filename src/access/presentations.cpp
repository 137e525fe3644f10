#include "access/presentations.h"

#include <openssl/crypto.h>

#include "access/certificates.h"
#include "catalog/record.h"
#include "wire/presentation_calls.h"

namespace microtome::access {
namespace {

// The book keeps presentations as it does sessions, so these leave most of that room to signing on.
constexpr std::ptrdiff_t kMostOfPerson = 50;
constexpr std::ptrdiff_t kMostPresentations = 1000;

}  // namespace

Result<Grant> new_presentation(Grant link, const std::vector<Grant>& listed) {
  const auto any = [](const Grant& grant) { return wire::is_presentation(grant.id); };
  const auto own = [&](const Grant& grant) { return any(grant) && grant.name == link.name; };
  if (std::ranges::count_if(listed, own) >= kMostOfPerson) {
    return fail(Code::invalid,
                "{} has the limit of {} presentations; each counts until an hour after it expires",
                dump(link.name), kMostOfPerson);
  }
  if (std::ranges::count_if(listed, any) >= kMostPresentations)
    return fail(Code::invalid, "the cluster has its limit of {} presentations", kMostPresentations);
  link.gateway = link.begun_by;
  link.begun_by = std::exchange(link.id, std::string(wire::kPresentationIdStart) + random_hex(7));
  return link;
}

std::string presenter_key(const std::string& id, const std::string& token_key) {
  return catalog::keyed_hash(token_key, "presenter " + id);
}

Result<> check_guest(const wire::Principal& who) {
  if (wire::is_presentation(who.token_id)) return {};
  return fail(Code::denied, "the token is not the link of a presentation");
}

Result<> check_presenter(const wire::Principal& who, const std::string& key, const std::string& token_key) {
  MT_TRY(check_guest(who));
  const std::string expected = presenter_key(who.token_id, token_key);
  if (key.size() == expected.size() && CRYPTO_memcmp(key.data(), expected.data(), key.size()) == 0) return {};
  return fail(Code::denied, "the key is not the presenter's");
}

}  // namespace microtome::access
