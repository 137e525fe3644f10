// A connection for the commands that manage a cluster.
#pragma once

#include <atomic>
#include <set>

#include "base/printable.h"
#include "cli/command.h"
#include "client/status.h"
#include "cluster/waiting.h"

namespace microtome::cli {

inline constexpr std::uint32_t kWaitS = 120;

// For a command with --wait-s.
inline cluster::Waiting waiting_for(std::uint32_t seconds) {
  return {std::chrono::seconds(seconds),
          [](const std::string& reason) { remark("microtome: waiting: {}\n", printable(reason)); }};
}

// For a status that has a `reporter`.
std::string describe_bad_link(const client::Status& seen);

struct Damage {
  std::set<std::string> damaged;  // The scans with an extent that has no good copy.
  std::set<std::string> unknown;  // Others with one that no node in reach has.
};

class Admin {
 public:
  static Result<Admin> connect(const Globals& globals);
  static Result<Admin> connect(ClientConfig config);

  // On any node that answers. Thread-safe.
  Result<Json> call(const std::string& method, const Json& fields = Json::object());

  Result<client::Status> status();

  // As `call`, for a change of the settings, or of the duty of `fields.node`. The request names the state
  // that it follows, so a copy that a paused node takes up late does nothing.
  Result<Json> change(const std::string& method, Json fields);

  // This client's configuration, with the nodes that the cluster has now as its seeds.
  Result<ClientConfig> current_config();

  // Fails as `unavailable` if the node that answers cannot name the scans.
  Result<Damage> damage();

  wire::Rpc& rpc() { return *rpc_; }
  catalog::Directory& directory() { return *directory_; }

 private:
  void remember_nodes();

  ClientConfig config_;
  std::unique_ptr<wire::Rpc> rpc_;
  std::unique_ptr<catalog::Directory> directory_;
  std::unique_ptr<std::atomic_flag> remembered_ = std::make_unique<std::atomic_flag>();
};

}  // namespace microtome::cli
