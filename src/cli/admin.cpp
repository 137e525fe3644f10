#include "cli/admin.h"

#include <fmt/ranges.h>

#include "client/known_nodes.h"
#include "cluster/etcd/voters.h"

namespace microtome::cli {
namespace {

Result<Damage> damage_in(const Json& status) {
  Damage damage;
  status.at("damaged_scans").get_to(damage.damaged);
  status.at("unreachable_scans").get_to(damage.unknown);
  // A node that is cut off tells no names, since the token may have been revoked.
  const bool withheld = damage.damaged.empty() && damage.unknown.empty() &&
                        (status.at("lost") != 0 || status.at("unreachable") != 0);
  if (status.at("catalog") != "ok" || withheld)
    return fail(Code::unavailable,
                "cannot tell which scans are damaged without the catalog; see `microtome status`");
  std::erase_if(damage.unknown, [&](const std::string& name) { return damage.damaged.contains(name); });
  return damage;
}

}  // namespace

std::string describe_bad_link(const client::Status& seen) {
  return fmt::format("{} could not reach these nodes, which are running: {}",
                     seen.first ? fmt::format("node {}", *seen.first) : "one node",
                     fmt::join(seen.unreached, ", "));
}

Result<Admin> Admin::connect(const Globals& globals) { return connect(MT_TRY(globals.config())); }

Result<Admin> Admin::connect(ClientConfig config) {
  Admin admin;
  admin.config_ = std::move(config);
  admin.rpc_ = MT_TRY(wire::Rpc::start({admin.config_.token, admin.config_.ca_pem}));
  admin.directory_ =
      catalog::Directory::make(*admin.rpc_, admin.config_.seeds, Runtime::real(),
                               ClientOptions().open_patience, client::spare_seeds(admin.config_));
  return admin;
}

Result<Json> Admin::call(const std::string& method, const Json& fields) {
  Json answer = MT_TRY(directory_->call(method, fields));
  remember_nodes();
  return answer;
}

Result<client::Status> Admin::status() {
  client::Status status = MT_TRY(client::ask_status(*directory_, *rpc_));
  remember_nodes();
  return status;
}

void Admin::remember_nodes() {
  if (config_.ca_pem.empty() || remembered_->test_and_set()) return;
  if (const auto roster = directory_->roster()) client::remember_nodes(config_.ca_pem, *roster);
}

Result<Json> Admin::change(const std::string& method, Json fields) {
  constexpr int kAttempts = 16;
  for (int attempt = 1;; ++attempt) {
    fields.update(MT_TRY(call("cluster.stamp", fields)));
    auto reply = call(method, fields);
    if (reply || reply.error().code != Code::conflict || attempt == kAttempts) return reply;
  }
}

// Each call of `status` assesses for a few seconds, so it is repeated for as long as that makes progress.
Result<Damage> Admin::damage() {
  for (std::uint64_t before = ~std::uint64_t{0};;) {
    const Json status = MT_TRY(this->status()).report;
    if (status.at("unassessed_scans") == 0) return damage_in(status);
    const std::uint64_t left = status.value("unassessed_extents", before);
    if (left >= std::exchange(before, left)) {
      return fail(Code::unavailable, "{} scans have not been examined yet; try again",
                  dump(status.at("unassessed_scans")));
    }
  }
}

Result<ClientConfig> Admin::current_config() {
  ClientConfig config = config_;
  const catalog::Roster roster = MT_TRY(directory_->roster());
  std::erase_if(config.seeds, [&](const std::string& seed) {
    return std::ranges::count(roster, seed, &catalog::NodeAddress::address) == 0;
  });
  config.spare_seeds.clear();
  for (std::string& address : client::spread_of(roster)) {
    if (std::ranges::count(config.seeds, address) > 0) continue;
    (config.seeds.size() < cluster::kMostSeeds ? config.seeds : config.spare_seeds)
        .push_back(std::move(address));
  }
  return config;
}

}  // namespace microtome::cli
