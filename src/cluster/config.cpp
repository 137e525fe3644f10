#include "cluster/config.h"

#include <cmath>

#include "base/json_file.h"

namespace microtome::cluster {

Result<Charter> Charter::make(std::vector<std::string> founders, bool computed_disks) {
  Charter charter{
      .cluster_id = std::string(computed_disks ? store::kComputedCluster : "") + access::random_hex(8),
      .token_key = access::random_hex(32),
      .founders = std::move(founders),
      .admin = access::new_grant("admin", "admin"),
      .viewer = access::new_grant("viewer", "read")};
  charter.authority = MT_TRY(access::make_authority(charter.cluster_id));
  return charter;
}

Result<Charter> Charter::load(const Path& join_file) {
  auto charter = load_json<Charter>(join_file);
  if (!charter) return fail(Code::invalid, "cannot use the join file: {}", charter.error().message);
  return charter;
}

ClientConfig Charter::client(const access::Grant& grant) const {
  return {.seeds = founders, .token = access::sign_token(grant, token_key), .ca_pem = authority.cert_pem};
}

NodeConfig NodeConfig::under(const Charter& charter) {
  return {.cluster_id = charter.cluster_id,
          .founders = charter.founders,
          .grants = {charter.admin, charter.viewer},
          .token_key = charter.token_key,
          .ca_pem = charter.authority.cert_pem};
}

Result<NodeConfig> NodeConfig::load(const Path& dir) {
  auto config = load_json<NodeConfig>(dir / kNodeFile);
  if (!config)
    return fail(Code::invalid, "{} is not a node's folder: {}", dir.string(), config.error().message);
  if (config->founders.empty())
    return fail(Code::invalid, "{} names no founders", (dir / kNodeFile).string());
  return config;
}

Result<> NodeConfig::save(const Path& dir) const {
  return save_json(dir / kNodeFile, *this, kNodeFileFormat);
}

wire::Credentials NodeConfig::credentials() const {
  std::string token = access::sign_token(access::new_grant("node " + address, "node"), token_key);
  if (!tls) return {.token = std::move(token)};
  return {std::move(token), ca_pem, identity.cert_pem, identity.key_pem, token_key};
}

Result<> check_replaceable(const Path& path) {
  constexpr std::uintmax_t kMostKeyFileBytes = 1 << 20;
  std::error_code error;
  if (!std::filesystem::exists(path, error)) return {};
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return fail(Code::invalid, "{}: exists and is not an ordinary file", path.string());
  const std::string text = size > kMostKeyFileBytes ? "" : MT_TRY(read_file(path));
  if (text.contains("PRIVATE KEY-----"))
    return fail(Code::invalid, "{} holds keys that would be lost; name another file", path.string());
  return {};
}

Result<> save_client_file(const Path& path, const ClientConfig& config) {
  Json fields{{"seeds", config.seeds}, {"token", config.token}, {"ca_pem", config.ca_pem}};
  if (!config.spare_seeds.empty()) fields["spare_seeds"] = config.spare_seeds;
  return save_json(path, fields);
}

Result<> check_throttle(const store::Throttle& throttle) {
  constexpr double kMaxLatencyMs = 60000;
  if (std::isfinite(throttle.mb_per_s) && throttle.mb_per_s >= 0 && throttle.latency_ms >= 0 &&
      throttle.latency_ms <= kMaxLatencyMs) {
    return {};
  }
  return fail(Code::invalid, "a disk's bandwidth must be 0 or more, and its latency from 0 to {} ms",
              kMaxLatencyMs);
}

}  // namespace microtome::cluster
