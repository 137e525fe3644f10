#include "control/services/former_imports.h"

#include <algorithm>

#include "catalog/edits.h"
#include "catalog/likeness.h"
#include "control/names/pseudonyms.h"
#include "control/names/search.h"
#include "control/names/versions.h"
#include "wire/aes_gcm.h"

namespace microtome::control {
namespace {

using wire::AesGcm;

constexpr std::uint32_t kMaxPage = 1000;
constexpr std::size_t kAliasDigits = 16;

// With `patient`, which holds the attributes that name one, it also compares the scan's catalog::Likeness.
// With `traces`, it lists all such names, each with its catalog::Trace or 0, unless they are too many.
Result<Json> former_name(const Context& context, const wire::Principal& who, const Json& in) {
  const std::uint64_t hash = name_hash(in.at("import_id"));
  Search search{.prefix = "", .former_import = hash};
  if (in.value("traces", false)) search.limit = kMaxPage;
  const Found found = MT_TRY(find_names(context, who.prefixes(), search, MT_TRY(Selection::of(search))));
  if (found.rows.empty()) return catalog::FormerName(std::nullopt);
  const CommitRecord& commit = found.rows[0].value.commit;
  Json reply = catalog::FormerName(commit.name);
  const auto word_of = [&](const CommitRecord& one) -> std::uint64_t {
    const auto listed = std::ranges::find(one.former_imports, hash);
    return listed != one.former_imports.begin() && catalog::describes_import(listed[-1], hash) ? listed[-1]
                                                                                               : 0;
  };
  if (in.value("traces", false) && !found.more) {
    for (const auto& row : found.rows) reply["traces"][row.value.commit.name] = word_of(row.value.commit);
  }
  if (!in.contains("patient") || word_of(commit) == 0) return reply;
  if (const catalog::Likeness likeness(word_of(commit)); likeness.belongs_to(hash)) {
    reply["likeness"] = likeness.word();
    const auto listed = std::ranges::find(commit.former_imports, hash);
    if (listed - 1 != commit.former_imports.begin() && catalog::Likeness(listed[-2]).belongs_to(listed[-1]))
      reply["ends"] = listed[-2];
    reply["other_patient"] =
        likeness.is_of_other_patient(MT_TRY(with_pseudonym(context, in.at("patient"))), hash);
  }
  return reply;
}

// Hides former names, which can be patients', from a caller that is no admin.
class Veil {
 public:
  Veil(const std::string& secret, std::set<std::string> prefixes)
      : secret_(secret),
        prefixes_(std::move(prefixes)),
        cipher_(AesGcm::make_portable(bytes_from<AesGcm::Key>("former names/key"))) {}

  // A name that is within the prefix of each token whose prefix has the real one.
  [[nodiscard]] std::string alias_of(const std::string& name) const {
    std::string alias;
    for (const std::string& prefix : prefixes_) {
      if (name.starts_with(prefix)) alias = prefix;  // Of two such, the longer comes later.
    }
    return alias + "removed-" +
           catalog::keyed_hash(secret_, "former names/alias/" + name).substr(0, kAliasDigits);
  }

  // These two carry a listing's place from one call to the next.
  Json seal(const std::string& name) {
    const auto nonce = bytes_from<AesGcm::Nonce>("former names/nonce/" + name);
    std::vector<std::byte> sealed(name.size() + 1 + AesGcm::kTagBytes);
    cipher_->seal(nonce, {}, bytes_of(name), {}, sealed.data());
    return Json::array({nonce, sealed});
  }
  Result<std::string> open(const Json& place) {
    const auto sealed = place.at(1).get<std::vector<std::byte>>();
    std::vector<std::byte> name(sealed.size());
    if (sealed.size() <= AesGcm::kTagBytes ||
        !cipher_->open(place.at(0).get<AesGcm::Nonce>(), {}, sealed, name.data()))
      return fail(Code::invalid, "that place is not from this cluster's list of former imports");
    return std::string(text_of(name).substr(0, sealed.size() - AesGcm::kTagBytes - 1));
  }

 private:
  template <class Array>
  [[nodiscard]] Array bytes_from(const std::string& text) const {
    const std::string hex = catalog::keyed_hash(secret_, text);
    Array bytes{};
    for (std::size_t i = 0; i < bytes.size(); ++i)
      bytes[i] = static_cast<std::byte>(std::stoi(hex.substr(2 * i, 2), nullptr, 16));
    return bytes;
  }

  const std::string& secret_;
  const std::set<std::string> prefixes_;
  const std::unique_ptr<AesGcm> cipher_;
};

// A page of every name's `ended_imports`, which a backup gives back through scan.reserve. With `aliases` it
// has those in place of the names, and goes on from a `place` and not `after` a name.
Result<Json> former_imports(const Context& context, const TokenPrefixes& prefixes, const wire::Principal& who,
                            const Json& in) {
  std::optional<Veil> veil;
  const Prefixes own = who.prefixes();
  Search search{.prefix = "",
                .after = in.value("after", ""),
                .limit = std::clamp(in.value("limit", kMaxPage), 1U, kMaxPage),
                .former_import = kAnyImport};
  if (in.value("aliases", false)) {
    std::set<std::string> known = prefixes();
    known.insert(own.begin(), own.end());
    veil.emplace(context.pass_key, std::move(known));
    search.after = in.contains("place") ? MT_TRY(veil->open(in.at("place"))) : "";
  } else if (!std::ranges::all_of(
                 own, [&](const auto& prefix) { return who.has_role(wire::Role::admin, prefix); })) {
    return fail(Code::denied, "only an admin may list former names");
  }
  const Found found = MT_TRY(find_names(context, own, search, MT_TRY(Selection::of(search))));
  Json reply{{"names", Json::object()}, {"more", found.more}};
  for (const auto& row : found.rows) {
    const CommitRecord& commit = row.value.commit;
    reply["names"][veil ? veil->alias_of(commit.name) : commit.name] = ended_imports(commit);
  }
  if (veil && found.more) reply["place"] = veil->seal(found.rows.back().value.commit.name);
  return reply;
}

}  // namespace

std::vector<std::uint64_t> ended_imports(const CommitRecord& commit) {
  std::vector<std::uint64_t> hashes = commit.former_imports;
  if (commit.record) catalog::forget_import(hashes, import_hash(*commit.record));
  return hashes;
}

void serve_former_imports(wire::Router& router, const Context& context, TokenPrefixes prefixes) {
  serve(router, "scan.former_name", wire::Role::ingest, wire::Lane::control,
        std::bind_front(former_name, std::cref(context)));
  serve(router, "scan.former_imports", wire::Role::read, wire::Lane::control,
        std::bind_front(former_imports, std::cref(context), std::move(prefixes)));
}

}  // namespace microtome::control
