// Issues and revokes tokens, and keeps this node's book the same as the others'.
#pragma once

#include "access/token_book.h"
#include "cluster/etcd/supervisor.h"

namespace microtome::cluster {

// Serves "token.create", "token.revoke", "token.notify", "token.list", "group.set" and "group.list" to
// admins, "token.link", "presentation.begin", "presentation.end", "token.scope" and "token.revocations" to
// readers, "token.scrape", "session.begin" and "session.end" to every role, and "token.sync" and
// "token.decide" to nodes. The catalog members' nodes compare books with one another, and every other node
// with one of them. Every argument must outlive it.
class TokenService {
 public:
  // `roster` includes this node, and lost ones, which may have returned. `agreed_ms` gives the time that most
  // nodes have, and `format_level` the one that the cluster writes. None may block.
  TokenService(access::TokenBook& book, const NodeConfig& config, EtcdSupervisor& supervisor, wire::Rpc& rpc,
               std::function<catalog::Roster()> roster, std::function<std::int64_t()> agreed_ms,
               std::function<std::uint32_t()> format_level)
      : book_(book),
        config_(config),
        supervisor_(supervisor),
        rpc_(rpc),
        turn_(config.id),
        roster_(std::move(roster)),
        agreed_ms_(std::move(agreed_ms)),
        format_level_(std::move(format_level)) {
    book.set_doubtful(true);
  }

  // Call it before listening, so that a node whose book is old or empty admits no revoked token.
  // Returns whether any node answered.
  bool catch_up();
  void install(wire::Router& router);
  void start();
  void stop() {
    ticker_.stop();
    saver_.stop();
  }

 private:
  Result<Json> create(const wire::Principal& who, const Json& fields);
  Result<Json> begin_session(const wire::Principal& who, const Json& fields);
  Result<Json> end_session(const wire::Principal& who);
  Result<Json> begin_presentation(const wire::Principal& who, const Json& fields);
  Result<Json> end_presentation(const wire::Principal& who, const Json& fields);
  Result<Json> issue(const wire::Principal& who, const access::Grant& grant, const std::string& deed);
  Result<> take_notices(const wire::Principal& who, const Json& fields);
  Result<Json> set_group(const wire::Principal& who, const Json& fields);
  [[nodiscard]] Result<> check_level() const;
  [[nodiscard]] Result<> check_room() const;
  [[nodiscard]] std::set<std::string> other_nodes() const;
  Result<std::vector<access::Grant>> find(const std::string& id_or_name);
  Result<Json> revoke(const wire::Principal& who, const Json& fields);
  Result<> decide(const std::vector<access::Grant>& revoked);
  Result<> record(const std::vector<access::Grant>& grants);
  void step();
  std::map<std::string, Json> sync(std::set<std::string> addresses, Json fields, Duration timeout);
  std::size_t compare(const std::set<std::string>& addresses, Duration timeout);
  void note_company();

  access::TokenBook& book_;
  const NodeConfig& config_;
  EtcdSupervisor& supervisor_;
  wire::Rpc& rpc_;
  std::size_t turn_;
  const std::function<catalog::Roster()> roster_;
  const std::function<std::int64_t()> agreed_ms_;
  const std::function<std::uint32_t()> format_level_;
  std::atomic<Time> last_company_{};
  Ticker saver_;  // Apart, so that a disk that hangs keeps no revocation from this node.
  Ticker ticker_;
};

}  // namespace microtome::cluster
