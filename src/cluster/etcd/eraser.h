// Erases what purges have removed from this node's files. journal/erasing-purged-attributes.md has the
// reasons.
//
// etcd keeps earlier values in its log, and in its database's history and free pages. A round fills the log
// until etcd drops the files that it had at the purge, and then compacts the database and has it copied
// afresh.
#pragma once

#include "catalog/etcd_admin.h"
#include "cluster/ticker.h"
#include "control/agent.h"

namespace microtome::cluster {

class EtcdSupervisor;

// Every argument must outlive it.
class Eraser {
 public:
  Eraser(Path node_dir, control::Agent& agent, EtcdSupervisor& supervisor, catalog::EtcdHttp& http,
         wire::Rpc& rpc);
  ~Eraser() { stopping_.request_stop(); }

  // Serves "catalog.room", by which other members ask whether this node's has room for a round.
  static void install(wire::Router& router, const Path& node_dir);
  void start();

 private:
  // A purge, and when this node learned of it.
  struct Sighting {
    control::Row<control::Purge> purge{};
    std::uint64_t run = 0;    // Of the member, or 0 without one.
    std::uint64_t index = 0;  // The member's log has the purge at or before this.
  };

  Duration step();
  Result<> look();
  [[nodiscard]] bool lacks(const Path& folder) const;
  Result<> erase_set_aside();
  Result<> erase_member();
  Result<> check_room();
  Result<> renew_log(const Path& member);
  Result<> renew_database();

  const Path dir_;
  control::Agent& agent_;
  EtcdSupervisor& supervisor_;
  wire::Rpc& rpc_;
  catalog::EtcdAdmin etcd_;
  Sighting seen_;
  std::uint64_t replaced_ = 0;  // The last purge after which the node's commit records were replaced.
  Time looked_at_ = Clock::now();
  std::optional<Time> due_since_;
  Time rest_until_;
  std::stop_source stopping_;
  Ticker ticker_;
};

}  // namespace microtome::cluster
