// Registers this node, and makes it the controller when there is none.
//
// The controller rewrites the key `pulse` every second. A node that misses heartbeats watches that key, and
// swaps itself in if it stands still. Clocks only decide when that happens: writes are fenced by revision.
// A controller that is about to stop names a successor, which then does not wait.
#pragma once

#include "control/controller.h"
#include "control/kv/relay.h"

namespace microtome::control {

// Thread-safe, except that one thread calls `step`.
class Election {
 public:
  // `relayed` reads the same catalog through the nodes that run its members.
  Election(const Context& context, RelayedKv& relayed, std::string address, std::optional<std::uint32_t> rack)
      : context_(context), relayed_(relayed), self_{context.self, std::move(address)}, rack_(rack) {}
  ~Election() { resign(); }
  Election(const Election&) = delete;
  Election& operator=(const Election&) = delete;

  // Returns how long to wait before the next step. A node that is `stalled` does not lead.
  Duration step(bool stalled, bool has_disk);

  // Serves controller.succeed. `hurry` must bring the next step forward, and must not block.
  void serve(wire::Router& router, std::function<void()> hurry);
  // Hands the term on, if this node has it, and never campaigns again.
  void leave();

  [[nodiscard]] bool registered() const { return registered_; }
  // Null unless this node leads.
  [[nodiscard]] std::shared_ptr<Controller> controller() const;

 private:
  Result<> register_self(bool has_disk);
  [[nodiscard]] Member as_others_recall(const Member& own) const;
  Result<> campaign();
  Result<> beat();
  void resign();
  [[nodiscard]] Duration turn() const;
  // The controller that has just asked this node to take over, if any.
  [[nodiscard]] std::optional<NodeId> predecessor() const;

  const Context& context_;
  RelayedKv& relayed_;
  const Member self_;
  const std::optional<std::uint32_t> rack_;  // See AgentOptions.
  std::atomic<bool> registered_ = false;
  std::atomic<bool> leaving_ = false;
  Time next_registration_;
  Time next_campaign_;
  Time next_beat_;
  catalog::Revision last_followed_ = 0;
  std::uint64_t epoch_ = 0;  // At the last pulse. See Kv::epoch.
  Row<NodeId> term_;
  Row<NodeId> pulse_;
  std::optional<Time> pulse_seen_;  // When it was first seen at its revision.
  mutable std::mutex mutex_;
  std::shared_ptr<Controller> controller_;
  NodeId predecessor_ = kAnyNode;
  Time invited_until_;
};

}  // namespace microtome::control
