#include "control/names/pseudonyms.h"

#include "base/fold_case.h"
#include "control/names/names.h"
#include "control/names/witnesses.h"
#include "control/services/settings_service.h"
#include "wire/audit.h"

namespace microtome::control {
namespace {

constexpr const char* kPatientKey = "patient_key";
constexpr const char* kPseudonym = "pseudonym";
constexpr std::size_t kPseudonymDigits = 20;
constexpr std::size_t kKeyDigits = 64;

// Returns the key in force, which two nodes have stored, or nothing if there is none. A `proposal` becomes
// the key if there is none, or with `replace`, unless a key of a generation above `after` has come first.
Result<std::string> settle_key(const Context& context, const std::string& proposal, bool replace,
                               std::uint32_t after = UINT32_MAX) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto meta = MT_TRY(read_settings(context));
    PseudonymKey& key = meta.value.settings.pseudonym_key;
    const bool none = key.secret.empty();
    if (none && !is_assured(context))
      return fail(Code::unavailable,
                  "nodes that are silent may have the key for pseudonyms; bring them back");
    if (!proposal.empty() && (none || (replace && key.secret != proposal))) {
      if (key.generation > after) return overtaken_change();
      key = {proposal, none ? 0 : key.generation + 1, false, context.view.clock().unix_ms(context.runtime)};
    } else if (none || key.stored) {
      return key.secret;
    } else {
      // The first time spreads the secret. The second must spread the flag too, since that decides between
      // keys.
      MT_TRY(teach_nodes(context, {}, meta.value.settings));
      key.stored = true;
      MT_TRY(teach_nodes(context, {}, meta.value.settings));
    }
    std::ignore = MT_TRY(Change().put(meta).attempt(context.kv));
  }
  return contended(key::kMeta);
}

Result<std::string> pseudonym_of(const Context& context, const std::string& patient) {
  Settings settings = MT_TRY(read_sound_meta(context)).value.settings;
  settings.catch_up(context.view.get()->settings);
  std::string& secret = settings.pseudonym_key.secret;
  if (!settings.pseudonym_key.stored) {
    std::string fresh;
    while (fresh.size() < kKeyDigits) fresh += fmt::format("{:016x}", context.runtime.random());
    secret = MT_TRY(settle_key(context, fresh, false));
  }
  return catalog::keyed_hash(secret, patient).substr(0, kPseudonymDigits);
}

Result<Json> exchange_key(const Context& context, const wire::Principal& who, const Json& in) {
  const std::string proposal = in.value("key", "");
  if (in.contains("key") &&
      (proposal.size() != kKeyDigits || proposal.find_first_not_of("0123456789abcdef") != std::string::npos))
    return fail(Code::invalid, "a key for pseudonyms is {} lower-case hex digits", kKeyDigits);
  MT_TRY(wire::audit_or_refuse(
      who, proposal.empty() ? "read the key for pseudonyms" : "gave a key for pseudonyms"));
  return Json{{"key", MT_TRY(settle_key(context, proposal, in.value("replace", false),
                                        in.value("after_generation", UINT32_MAX)))}};
}

// Lets a reader tell whether a backup has the key in force. No patient's pseudonym is the hash of no text.
Result<Json> hash_key(const Context& context, const wire::Principal& /*who*/, const Json& /*in*/) {
  Settings settings = MT_TRY(read_sound_meta(context)).value.settings;
  settings.catch_up(context.view.get()->settings);
  const std::string& secret = settings.pseudonym_key.secret;
  return Json{{"hash", secret.empty() ? "" : catalog::keyed_hash(secret, "")}};
}

}  // namespace

Result<Attributes> with_pseudonym(const Context& context, Attributes attributes) {
  const auto patient = attributes.extract(kPatientKey);
  if (patient && !attributes.contains(kPseudonym))
    attributes[kPseudonym] = patient.mapped().empty() ? "" : MT_TRY(pseudonym_of(context, patient.mapped()));
  return attributes;
}

Result<std::vector<std::string>> pseudonymous_filters(const Context& context, const wire::Principal& who,
                                                      std::vector<std::string> where) {
  for (std::string& filter : where) {
    const std::size_t equals = filter.find('=');
    if (equals == std::string::npos || fold_case(filter.substr(0, equals)) != kPatientKey) continue;
    if (!who.stores())
      return fail(Code::denied, "a search by {} needs a token that may ingest; search by {}", kPatientKey,
                  kPseudonym);
    const Attributes found = MT_TRY(with_pseudonym(context, {{kPatientKey, filter.substr(equals + 1)}}));
    filter = fmt::format("{}={}", kPseudonym, found.at(kPseudonym));
  }
  return where;
}

void serve_pseudonym_key(wire::Router& router, const Context& context) {
  serve(router, "cluster.pseudonym_key", wire::Role::admin, wire::Lane::control,
        std::bind_front(exchange_key, std::cref(context)));
  serve(router, "cluster.pseudonym_key_hash", wire::Role::read, wire::Lane::control,
        std::bind_front(hash_key, std::cref(context)));
}

}  // namespace microtome::control
