// Reads of the catalog, and a starting node's write, passed through the nodes that run its members.
//
// A node has a connection to one of those at all times, and one connection carries any number of calls.
// Asking etcd itself takes a handshake for each attempt, and a rush of opens or starts on every node would
// swamp it with those.
#pragma once

#include <atomic>

#include "control/context.h"
#include "control/kv/shared_read.h"

namespace microtome::control {

// The addresses of those nodes, the nearest first. Empty on one of them. It must not block.
using CatalogHosts = std::function<std::vector<std::string>()>;

// Relays reads of single keys, and serves catalog.read, catalog.pending, catalog.members and
// catalog.register. Everything else goes straight to the context's catalog. `direct` must outlive it.
class RelayedKv final : public catalog::Kv {
 public:
  RelayedKv(wire::Router& router, const Context& direct, CatalogHosts hosts);

  Result<std::vector<catalog::Entry>> read(const catalog::Range& range) override;
  Result<std::vector<catalog::Entry>> read_keys(std::span<const std::string> keys) override;
  Result<std::vector<catalog::Entry>> peek(const catalog::Range& range) override {
    return direct_.kv.peek(range);
  }
  Result<catalog::Revision> commit(const catalog::Transaction& transaction) override;
  [[nodiscard]] std::uint64_t epoch() const override { return epoch_; }
  [[nodiscard]] Time quorum_seen_at() const override { return direct_.kv.quorum_seen_at(); }

  // Linearizable. Every node of every ingest asks this, so a node's callers share one call to a host, and a
  // host's callers share one read.
  Result<bool> is_pending(VersionId id);
  // As in Context.
  Result<> read_members();
  // Fails as `conflict` if the row has changed. After any failure it may have taken effect.
  Result<> put_member(const Row<Member>& row);
  // The same as `peek` on a host. Elsewhere it needs a quorum.
  Result<std::vector<catalog::Entry>> glance(const std::string& key);

 private:
  // How hard to press the hosts.
  struct Hedge {
    int at_first = 1;
    Duration next_after{};
    Duration timeout{};
  };

  // Absent if this node is a host, or none of them is running.
  std::optional<Result<Json>> relay(const std::string& method, const Json& fields, const Hedge& hedge);
  // The same, and also absent if the hosts are of a release without that method.
  std::optional<Result<Json>> relay_patiently(const std::string& method, const Json& fields);
  Result<Json> read_pending() const;

  const Context& direct_;
  const CatalogHosts hosts_;
  std::atomic<std::size_t> preferred_ = 0;  // The place of the host that last answered.
  std::atomic<std::uint64_t> epoch_ = 0;
  SharedRead<Result<Json>> own_pending_;  // Both give the keys under pending/.
  SharedRead<Result<Json>> relayed_pending_;
  SharedRead<Result<Json>> own_members_;
};

}  // namespace microtome::control
