// Reads of single keys, passed through the nodes that run the catalog's members.
//
// A node has a connection to one of those at all times, and one connection carries any number of calls.
// Asking etcd itself takes a handshake for each attempt, and a rush of opens on every node would swamp it
// with those.
#pragma once

#include <atomic>

#include "control/context.h"

namespace microtome::control {

// The addresses of those nodes, the nearest first. Empty on one of them. It must not block.
using CatalogHosts = std::function<std::vector<std::string>()>;

// Serves catalog.read.
void serve_relay(wire::Router& router, const Context& context);

// Everything else goes straight to the context's catalog. `direct` must outlive it.
class RelayedKv final : public catalog::Kv {
 public:
  RelayedKv(const Context& direct, CatalogHosts hosts) : direct_(direct), hosts_(std::move(hosts)) {}

  Result<std::vector<catalog::Entry>> read(const catalog::Range& range) override;
  Result<std::vector<catalog::Entry>> peek(const catalog::Range& range) override {
    return direct_.kv.peek(range);
  }
  Result<catalog::Revision> commit(const catalog::Transaction& transaction) override;
  [[nodiscard]] std::uint64_t epoch() const override { return epoch_; }

 private:
  // Absent if the hosts are not running, or do not relay.
  std::optional<Result<std::vector<catalog::Entry>>> relay(const std::string& key);

  const Context& direct_;
  const CatalogHosts hosts_;
  std::atomic<std::size_t> preferred_ = 0;  // The place of the host that last answered.
  std::atomic<std::uint64_t> epoch_ = 0;
};

}  // namespace microtome::control
