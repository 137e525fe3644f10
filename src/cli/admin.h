// A connection for the commands that manage a cluster.
#pragma once

#include "cli/command.h"
#include "client/directory.h"

namespace microtome::cli {

class Admin {
 public:
  static Result<Admin> connect(const Globals& globals) {
    const ClientConfig config = MT_TRY(ClientConfig::load(globals.cluster));
    Admin admin;
    admin.rpc_ = MT_TRY(wire::Rpc::start({config.token, config.ca_pem}));
    admin.directory_ = client::Directory::make(*admin.rpc_, config.seeds);
    return admin;
  }

  // On any node that answers.
  Result<Json> call(const std::string& method, const Json& fields = Json::object()) {
    return directory_->call(method, fields);
  }

  wire::Rpc& rpc() { return *rpc_; }

 private:
  std::unique_ptr<wire::Rpc> rpc_;
  std::unique_ptr<client::Directory> directory_;
};

}  // namespace microtome::cli
