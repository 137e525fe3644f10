// A connection for the commands that manage a cluster.
#pragma once

#include <atomic>
#include <set>

#include "cli/command.h"
#include "client/status.h"

namespace microtome::cli {

class Admin {
 public:
  // The first use of the admin.json that `init` wrote founds the cluster. See control::kUnfoundedFile.
  static Result<Admin> connect(const Globals& globals);
  static Result<Admin> connect(ClientConfig config);

  // On any node that answers. Thread-safe.
  Result<Json> call(const std::string& method, const Json& fields = Json::object());

  Result<client::Status> status();

  // Tells the nodes that the cluster is new, and waits briefly for those that have joined. False if it is
  // not.
  Result<bool> found();

  // As `call`, for a change of the settings, or of the duty of `fields.node`. The request names the state
  // that it follows, so a copy that a paused node takes up late does nothing.
  Result<Json> change(const std::string& method, Json fields);

  // This client's configuration, with the nodes that the cluster has now as its seeds.
  Result<ClientConfig> current_config();

  // The names of the scans with an extent that has no good copy.
  Result<std::set<std::string>> damaged_scans();

  wire::Rpc& rpc() { return *rpc_; }
  client::Directory& directory() { return *directory_; }

 private:
  void remember_nodes();

  ClientConfig config_;
  std::unique_ptr<wire::Rpc> rpc_;
  std::unique_ptr<client::Directory> directory_;
  std::unique_ptr<std::atomic_flag> remembered_ = std::make_unique<std::atomic_flag>();
};

}  // namespace microtome::cli
