#include "access/certificates.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <set>

#include "wire/tls.h"

namespace microtome::access {
namespace {

constexpr int kClusterDays = 20 * 365;
constexpr int kGatewayAuthorityDays = 10 * 365;
constexpr int kAsTheAuthority = 0;  // In place of a number of days: both dates are the authority's.
constexpr int kSerialBits = 127;

template <class T, auto release>
using Owned = std::unique_ptr<T, decltype([](T* object) { release(object); })>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

std::unexpected<Error> openssl_failed(const char* what) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return fail(Code::invalid, "cannot {}: {}", what, reason != nullptr ? reason : "unknown cause");
}

Buffer reading(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Certificate read_certificate(const std::string& pem) {
  return Certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, wire::no_passphrase, nullptr));
}

Result<Identity> to_pem(X509* certificate, EVP_PKEY* key) {
  const Buffer cert_pem(BIO_new(BIO_s_mem()));
  const Buffer key_pem(BIO_new(BIO_s_mem()));
  if (PEM_write_bio_X509(cert_pem.get(), certificate) != 1 ||
      PEM_write_bio_PrivateKey(key_pem.get(), key, nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return openssl_failed("write a certificate");
  }
  const auto text = [](const Buffer& buffer) {
    char* data = nullptr;
    const long size = BIO_get_mem_data(buffer.get(), &data);
    return std::string(data, size);
  };
  return Identity{text(cert_pem), text(key_pem)};
}

bool describe(X509* certificate, const std::string& name, int days, EVP_PKEY* key) {
  const Owned<BIGNUM, BN_free> serial(BN_new());
  // Valid from yesterday, for machines whose clocks are behind.
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
         X509_set_pubkey(certificate, key) == 1;
}

Key read_key(const std::string& pem) {
  return Key(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, wire::no_passphrase, nullptr));
}

// Without an issuer, the certificate signs itself. Without a key, it gets a new one.
Result<Identity> issue(const std::string& name, int days, const Extensions& extensions, X509* issuer,
                       EVP_PKEY* issuer_key, Key key = {}) {
  if (!key) key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Certificate certificate(X509_new());
  if (!key || !describe(certificate.get(), name, days, key.get()))
    return openssl_failed("make a certificate");
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  if (days == kAsTheAuthority && (X509_set1_notBefore(certificate.get(), X509_get0_notBefore(issuer)) != 1 ||
                                  X509_set1_notAfter(certificate.get(), X509_get0_notAfter(issuer)) != 1))
    return openssl_failed("make a certificate");
  // Peers refuse a certificate once its authority has ended, and the alert knows only the certificate's date.
  if (ASN1_TIME_compare(X509_get0_notAfter(certificate.get()), X509_get0_notAfter(issuer)) > 0 &&
      X509_set1_notAfter(certificate.get(), X509_get0_notAfter(issuer)) != 1)
    return openssl_failed("make a certificate");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    if (!extension || X509_add_ext(certificate.get(), extension.get(), -1) != 1) {
      return openssl_failed("make a certificate");
    }
  }
  if (X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) != 1 ||
      X509_sign(certificate.get(), issuer_key, EVP_sha256()) == 0) {
    return openssl_failed("sign a certificate");
  }
  return to_pem(certificate.get(), key.get());
}

Result<Identity> issue_leaf(const Identity& authority, const char* name, int days, const char* purposes,
                            const std::vector<Address>& hosts, Key key = {}) {
  const Certificate issuer = read_certificate(authority.cert_pem);
  const Key issuer_key = read_key(authority.key_pem);
  if (!issuer_key && authority.key_pem.contains("ENCRYPTED")) {
    ERR_clear_error();
    return fail(Code::invalid, "the authority's key has a passphrase; remove that with `openssl pkey`");
  }
  if (!issuer || !issuer_key) return openssl_failed("read the authority");
  std::set<std::string> names;
  for (const Address& host : hosts) names.insert((host.is_ip() ? "IP:" : "DNS:") + host.host);
  return issue(name, days,
               {{NID_basic_constraints, "critical,CA:FALSE"},
                {NID_key_usage, "critical,digitalSignature"},
                {NID_ext_key_usage, purposes},
                {NID_authority_key_identifier, "keyid"},
                {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
               issuer.get(), issuer_key.get(), std::move(key));
}

// A kind of name that the constraints do not mention is unconstrained, and a permitted domain takes in all
// the names below it. So both are shut out here.
std::string name_constraints(const std::vector<Address>& hosts) {
  std::set<std::string> rules;
  for (const Address& address : hosts) {
    const std::string& host = address.host;
    if (address.is_ip()) {
      rules.insert(
          fmt::format("permitted;IP:{}/{}", host,
                      host.contains(':') ? "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "255.255.255.255"));
      continue;
    }
    rules.insert("permitted;DNS:" + host);
    if (std::ranges::none_of(hosts, [&](const Address& other) { return other.host.ends_with("." + host); }))
      rules.insert("excluded;DNS:." + host);
  }
  if (std::ranges::all_of(hosts, &Address::is_ip)) rules.insert("permitted;DNS:invalid");
  if (std::ranges::none_of(hosts, &Address::is_ip))
    rules.insert({"excluded;IP:0.0.0.0/0.0.0.0", "excluded;IP:::/::"});
  return fmt::format("critical,{}", fmt::join(rules, ","));
}

Result<> verify_server(const Identity& server, const Identity& authority) {
  const Certificate certificate = read_certificate(server.cert_pem);
  const Certificate issuer = read_certificate(authority.cert_pem);
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  if (X509_STORE_add_cert(trusted.get(), issuer.get()) != 1 ||
      X509_STORE_CTX_init(check.get(), trusted.get(), certificate.get(), nullptr) != 1) {
    return openssl_failed("check a certificate");
  }
  if (X509_verify_cert(check.get()) == 1) return {};
  return fail(Code::invalid, "{}", X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

}  // namespace

Result<Identity> make_authority(const std::string& cluster_id) {
  return issue("Microtome cluster " + cluster_id, kClusterDays,
               {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_subject_key_identifier, "hash"}},
               nullptr, nullptr);
}

Result<Identity> issue_certificate(const Identity& authority, const Address& address) {
  // A node that listens on every interface reaches its own catalog member through loopback.
  return issue_leaf(authority, kNodeName, kAsTheAuthority, "serverAuth,clientAuth", {address, {"127.0.0.1"}});
}

Result<Identity> make_gateway_authority(const std::string& name, const std::vector<Address>& hosts) {
  return issue(name, kGatewayAuthorityDays,
               {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_ext_key_usage, "serverAuth"},
                {NID_name_constraints, name_constraints(hosts)},
                {NID_subject_key_identifier, "hash"}},
               nullptr, nullptr);
}

Result<Identity> issue_gateway_certificate(const Identity& authority, const std::vector<Address>& hosts,
                                           const std::string& key_pem) {
  Key key = read_key(key_pem);
  ERR_clear_error();
  Identity server = MT_TRY(issue_leaf(authority, "Microtome gateway", kGatewayCertificateDays, "serverAuth",
                                      hosts, std::move(key)));
  MT_TRY(verify_server(server, authority));
  return server;
}

int days_left(const Identity& identity) {
  const Certificate certificate = read_certificate(identity.cert_pem);
  int days = 0;
  int seconds = 0;
  MT_CHECK(certificate &&
           ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(certificate.get())) == 1);
  return days + (std::chrono::seconds(seconds) > 23h ? 1 : 0);
}

std::string random_hex(std::size_t bytes) {
  std::vector<unsigned char> random(bytes);
  MT_CHECK(RAND_bytes(random.data(), static_cast<int>(bytes)) == 1);
  return fmt::format("{:02x}", fmt::join(random, ""));
}

}  // namespace microtome::access
