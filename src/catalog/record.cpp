#include "catalog/record.h"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/bytes.h"
#include "base/shared_state.h"

namespace microtome::catalog {
namespace {

std::string pass_for(std::string_view name, VersionId id, std::string_view key) {
  constexpr std::size_t kDigits = 24;
  return keyed_hash(key, fmt::format("renamed/{:016x}/{}", id, name)).substr(0, kDigits);
}

}  // namespace

VersionId version_id(std::string_view name, std::uint64_t nonce) {
  const SharedStateUse use;
  Bytes input;
  input.put(nonce);
  input.append(bytes_of(name));
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  static const EVP_MD* const sha256 =
      EVP_MD_fetch(nullptr, "SHA256", nullptr);  // It takes longer than a hash.
  MT_CHECK(EVP_Digest(input.data(), input.size(), digest.data(), nullptr, sha256, nullptr) == 1);
  return ByteReader(std::as_bytes(std::span(digest))).get<VersionId>();
}

std::string keyed_hash(std::string_view key, std::string_view text) {
  const SharedStateUse use;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  MT_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
                nullptr) != nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

void ScanRecord::rename(const std::string& name) {
  nonce = id();
  ++renames;
  stored_as.clear();
  info.name = name;
}

void ScanRecord::add_pass(std::string_view key) {
  if (renames > 0) pass = pass_for(info.name, nonce, key);
}

Result<VersionId> identify(std::string_view claim, std::uint64_t nonce, std::optional<std::string_view> key) {
  const std::string_view name = claimed_name(claim);
  if (name == claim) return version_id(name, nonce);
  if (!key) return nonce;
  const std::string_view shown = claim.substr(name.size() + 1);
  const std::string pass = pass_for(name, nonce, *key);
  if (shown.size() == pass.size() && CRYPTO_memcmp(shown.data(), pass.data(), pass.size()) == 0) return nonce;
  return fail(Code::denied, "that is not a version of {}", dump(name));
}

void to_json(Json& out, const ScanRecord& record) {
  out = {{"info", stored_json(record.info)},
         {"nonce", record.nonce},
         {"layout", record.layout},
         {"layout_epoch", record.layout_epoch}};
  if (!record.stored_as.empty()) out["stored_as"] = record.stored_as;
  if (record.renames > 0) out["renames"] = record.renames;
  if (record.withheld_levels > 0) out["withheld_levels"] = record.withheld_levels;
  if (!record.pass.empty()) out["pass"] = record.pass;
  if (record.inherited_lineage != 0) out["lineage"] = record.inherited_lineage;
  if (record.has_marks) out["has_marks"] = true;
  if (const FormerPatient& former = record.former_patient; !former.hashes.empty())
    out["former_patient"] = std::tie(former.hashes, former.salt, former.voxels_crc32);
}

void from_json(const Json& in, ScanRecord& record) {
  in.at("info").get_to(record.info);
  in.at("nonce").get_to(record.nonce);
  in.at("layout").get_to(record.layout);
  in.at("layout_epoch").get_to(record.layout_epoch);
  record.info.layout_epoch = record.layout_epoch;
  record.stored_as = in.value("stored_as", "");
  record.renames = in.value("renames", 0U);
  record.withheld_levels = in.value("withheld_levels", 0U);
  record.pass = in.value("pass", "");
  record.inherited_lineage = in.value("lineage", std::uint64_t{0});
  record.has_marks = in.value("has_marks", false);
  FormerPatient& former = record.former_patient = {};
  if (const auto stored = in.find("former_patient"); stored != in.end())
    former = {stored->at(0), stored->at(1), stored->at(2)};
}

Json description_of(const ScanRecord& record) {
  Json out = record.info;
  out["layout_epoch"] = record.layout_epoch;
  return out;
}

}  // namespace microtome::catalog
