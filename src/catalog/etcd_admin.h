// etcd's membership and maintenance calls, on one member.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/etcd_http.h"

namespace microtome::catalog {

struct EtcdMember {
  std::uint64_t id = 0;
  std::string peer_url;
  bool learner = false;
};

struct EtcdStatus {
  std::uint64_t self = 0;
  std::uint64_t leader = 0;     // 0 if it knows of none.
  std::uint64_t committed = 0;  // Indexes into the replicated log.
  std::uint64_t applied = 0;
  std::uint64_t revision = 0;
  std::uint64_t file_bytes = 0;  // Of its database.
  std::uint64_t used_bytes = 0;
  std::set<std::string> alarms;  // Of any member, such as NOSPACE.
};

// Thread-safe. Calls block for at most 2 s, except those that free space. `http` must outlive it.
class EtcdAdmin {
 public:
  EtcdAdmin(EtcdHttp& http, std::string endpoint) : http_(http), endpoint_(std::move(endpoint)) {}
  virtual ~EtcdAdmin() = default;

  virtual Result<EtcdStatus> status();
  virtual Result<std::vector<EtcdMember>> members();  // As of the entries that this member has applied.
  virtual Result<std::uint64_t> add_learner(const std::string& peer_url);
  virtual Result<> promote(std::uint64_t id);  // Fails until the learner has caught up.
  virtual Result<> remove(std::uint64_t id);
  virtual Result<> hand_over(std::uint64_t id);  // This member must lead.
  [[nodiscard]] EtcdAdmin at(std::string endpoint) const { return {http_, std::move(endpoint)}; }

  // Adds an entry of about that size to every member's log, and stores nothing.
  virtual Result<> fill_log(std::size_t bytes);
  // Drops all history. It fails if another member has just done the same.
  Result<> compact(Duration timeout);
  // Copies this member's keys to a new file. The member votes meanwhile, but answers no call.
  Result<> defragment(Duration timeout);
  // Drops all history, shrinks this member's file, and ends the NOSPACE alarms. If the member is still over
  // its quota, it raises the alarm again before this returns.
  Result<> free_space();

 private:
  EtcdHttp& http_;
  const std::string endpoint_;
};

}  // namespace microtome::catalog
