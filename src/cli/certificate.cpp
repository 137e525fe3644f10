#include "base/json_file.h"
#include "cli/command.h"
#include "cluster/config.h"

namespace microtome::cli {
namespace {

constexpr const char* kAuthority = "ca.pem";
constexpr const char* kAuthorityKey = "ca-key.pem";
constexpr const char* kServer = "server.pem";

struct Options {
  std::string join_file;
  std::vector<std::string> hosts;
  std::string dir;
};

// The folder's own authority, so that a renewal needs no change in browsers, or else a new one.
Result<access::Identity> authority_in(const Path& dir, const std::string& name,
                                      const std::vector<Address>& hosts) {
  const auto key_pem = read_file(dir / kAuthorityKey);
  if (key_pem) return access::Identity{MT_TRY(read_file(dir / kAuthority)), *key_pem};
  if (key_pem.error().code != Code::not_found) return std::unexpected(key_pem.error());
  if (std::error_code error; exists(dir / kAuthority, error) || exists(dir / kServer, error)) {
    return fail(Code::conflict,
                "{} has a certificate, but not the {} that signed it; put that back to renew it, or name "
                "another --dir to make a new authority, which browsers must then trust",
                dir.string(), kAuthorityKey);
  }
  auto authority = MT_TRY(access::make_gateway_authority(name, hosts));
  MT_TRY(make_private_folder(dir));
  MT_TRY(write_file_durably(dir / kAuthority, authority.cert_pem));
  MT_TRY(write_file_durably(dir / kAuthorityKey, authority.key_pem));
  return authority;
}

Result<> issue(const Options& options, const Globals& globals) {
  std::string name = "Microtome gateways " + access::random_hex(4);
  if (!options.join_file.empty())
    name += " of " + MT_TRY(cluster::Charter::load(options.join_file)).cluster_id;
  std::vector<Address> hosts;
  hosts.reserve(options.hosts.size());
  for (const std::string& host : options.hosts) {
    const bool bare_ip = Address{host}.is_ip();
    hosts.push_back(bare_ip ? Address{host} : MT_TRY(Address::parse(host)));
  }
  const Path dir = options.dir;
  const std::string ca = dir / kAuthority;
  const std::string cert = dir / kServer;
  const std::string key = dir / "server-key.pem";
  // A renewal keeps the key, so that replacing the certificate is its only step.
  const Result<std::string> old_key = read_file(key);
  if (!old_key && old_key.error().code != Code::not_found) return std::unexpected(old_key.error());
  const auto identity =
      access::issue_gateway_certificate(MT_TRY(authority_in(dir, name, hosts)), hosts, old_key.value_or(""));
  if (!identity) {
    return fail(Code::invalid,
                "{} cannot sign for these hosts ({}); name another --dir to make a new authority", ca,
                identity.error().message);
  }
  if (old_key != identity->key_pem) MT_TRY(write_file_durably(key, identity->key_pem));
  MT_TRY(write_file_durably(cert, identity->cert_pem));
  const int days = access::days_left(*identity);
  globals.print({{"ca", ca}, {"cert", cert}, {"key", key}, {"days", days}},
                fmt::format("Give the gateway --tls-cert {} --tls-key {}\nBrowsers must trust {}\n"
                            "Keep {} off the gateway, and repeat this command within {} days{}",
                            cert, key, ca, (dir / kAuthorityKey).string(), days,
                            days < access::kGatewayCertificateDays
                                ? ", with another --dir, since the authority ends then"
                                : ""));
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("JOIN_FILE", options->join_file,
                 "A join.json, to put its cluster's id in the authority's name");
  app.add_option("--host", options->hosts, "Each name or IP by which browsers reach it")
      ->required()
      ->delimiter(',');
  app.add_option("--dir", options->dir, "The folder of the authority, and of server.pem and its key")
      ->required();
  return [options](const Globals& globals) { return issue(*options, globals); };
}

const Command kCertificate("certificate", "Issue or renew a gateway's certificate", declare);

}  // namespace
}  // namespace microtome::cli
