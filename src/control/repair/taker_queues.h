// Keeps each node that has something to copy supplied with fills, from as many moves as it can work on.
#pragma once

#include <memory>

#include "base/runtime.h"
#include "control/repair/copies.h"
#include "control/repair/planner.h"
#include "wire/rpc.h"

namespace microtome::control {

// A fill waits only for the node that it is for, so a slow node leaves no other idle. Each node serves the
// viewed rounds first, then the small, and then the oldest, since new copies serve no reads until their whole
// move has ended. Thread-safe.
class TakerQueues {
  struct State;

 public:
  // A fill holds one of its node's 24 threads for bulk calls. Small fills mostly wait for syncs and round
  // trips, so many overlap. Half as many large ones reach enough sources to keep a node busy, and more would
  // only write smaller files.
  static constexpr std::size_t kMostFills = 16;
  static constexpr std::size_t kLargeFill = 256;  // Extents.

  enum class Urgency : std::uint8_t { last_copies, others };

  // The fills of one round of a move, at most one for each node at a time. Destroying it drops those that
  // wait, and gives up the places of the others.
  class Round final : public wire::Rpc {
   public:
    Round(TakerQueues& queues, Urgency urgency, ExtentCounts extents, bool viewed = false);
    ~Round() override;
    Round(const Round&) = delete;
    Round& operator=(const Round&) = delete;

    // The node's next fill will mostly wait for that source.
    void expect(NodeId node, NodeId source) { sources_[node] = source; }
    // The timeout counts from the end of the wait.
    void call_async(const wire::Peer& peer, const std::string& method, wire::Message request,
                    Duration timeout, Done done) override;
    // Drops its fill for that node, if that still waits. Returns whether it did.
    bool withdraw(NodeId node);
    [[nodiscard]] bool waits_for(NodeId node) const;
    // How long the node has had its fills.
    [[nodiscard]] Duration time_on(NodeId node) const;
    // How many fills of any round the node has now.
    [[nodiscard]] std::size_t fills_on(NodeId node) const;
    // Whether a fill of another round waits, and whether such a one is for last copies.
    [[nodiscard]] Waiting others_wait() const;
    // Whether it is viewed, or among the oldest quarter of the rounds.
    [[nodiscard]] bool is_senior() const;
    // Whether most of its nodes have done their part, and are short of work.
    [[nodiscard]] bool leaves_most_idle() const;

   private:
    const std::shared_ptr<State> state_;
    const Urgency urgency_;
    const bool viewed_;           // See ControllerJob.
    const ExtentCounts extents_;  // For each node.
    const std::uint64_t number_;
    std::map<NodeId, NodeId> sources_;
  };

  // Both must outlive every round.
  TakerQueues(wire::Rpc& rpc, Runtime& runtime);

 private:
  std::shared_ptr<State> state_;  // Replies can come after its end.
};

}  // namespace microtome::control
