#include "cli/admin.h"

#include <cstdlib>

#include "client/known_nodes.h"
#include "cluster/deploy.h"
#include "cluster/process.h"
#include "cluster/voters.h"
#include "control/agent.h"

namespace microtome::cli {

Result<Admin> Admin::connect(const Globals& globals) {
  Admin admin = MT_TRY(connect(MT_TRY(globals.config())));
  const char* from_environment = std::getenv("MICROTOME_CLUSTER");
  const Path file =
      globals.cluster.empty() && from_environment != nullptr ? from_environment : globals.cluster;
  std::error_code error;
  const Path dir = std::filesystem::absolute(file, error).parent_path();
  if (file.filename() != "admin.json" || !cluster::may_found(dir)) return admin;
  if (const auto answer = admin.found()) {
    std::filesystem::remove(dir / control::kUnfoundedFile, error);
    if (*answer) remark("microtome: founded a new cluster, as this is the first use of its files\n");
  }
  return admin;
}

Result<Admin> Admin::connect(ClientConfig config) {
  Admin admin;
  admin.config_ = std::move(config);
  admin.rpc_ = MT_TRY(wire::Rpc::start({admin.config_.token, admin.config_.ca_pem}));
  admin.directory_ =
      client::Directory::make(*admin.rpc_, admin.config_.seeds, Runtime::real(),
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

Result<bool> Admin::found() {
  constexpr Duration kStartTime = 5s;
  const bool is_new = MT_TRY(call("cluster.found")).at("new");
  // A lone founder refuses the token until another node has started.
  if (is_new) cluster::wait_until([&] { return call("cluster.ids").has_value(); }, kStartTime, 100ms);
  std::ignore = call("cluster.settings");  // Waits for the catalog to open.
  const std::size_t joined = call("cluster.ids").value_or(Json::object()).value("below", 0);
  const auto all_started = [&] {
    const auto status = call("cluster.status", {{"brief", true}});
    return !status || status->at("nodes").size() >= joined;
  };
  if (is_new) cluster::wait_until(all_started, kStartTime, 100ms);
  return is_new;
}

Result<Json> Admin::change(const std::string& method, Json fields) {
  constexpr int kAttempts = 16;
  for (int attempt = 1;; ++attempt) {
    fields.update(MT_TRY(call("cluster.stamp", fields)));
    auto reply = call(method, fields);
    if (reply || reply.error().code != Code::conflict || attempt == kAttempts) return reply;
  }
}

Result<std::set<std::string>> Admin::damaged_scans() {
  const Json status = MT_TRY(call("cluster.status"));
  if (status.at("unassessed_scans") != 0) {
    return fail(Code::unavailable, "{} scans have not been examined yet; try again",
                dump(status.at("unassessed_scans")));
  }
  return status.at("damaged_scans").get<std::set<std::string>>();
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
    (config.seeds.size() < cluster::kCatalogMembers ? config.seeds : config.spare_seeds)
        .push_back(std::move(address));
  }
  return config;
}

}  // namespace microtome::cli
