// Has nodes copy every extent that they lack and can get, from wherever a good copy is.
#pragma once

#include <atomic>
#include <functional>

#include "control/repair/planner.h"
#include "control/repair/replica_audit.h"
#include "control/repair/slow_links.h"
#include "control/repair/taker_queues.h"

namespace microtome::control {

// Serves one turn of one job. A node that does not take its share is passed over, and holds up no other.
class Filler {
 public:
  // The nodes whose audits a survey does not trust.
  struct Distrust {
    NodeSet always{};
    NodeSet after_a_failure{};  // Once an extent could not be copied.
  };

  // Where the turn's time has gone.
  struct Spent {
    Duration surveying{};
    Duration copying{};
    std::size_t rounds = 0;
    // Sums over the rounds, for the taker that was given the most and for the one that ended last.
    std::size_t most_extents = 0;
    std::size_t last_takers_extents = 0;
    Duration until_half_ended{};
  };

  // All must outlive it. `current` is asked twice a second, and false ends the turn as `superseded`.
  Filler(const Context& context, ReplicaAudit& audit, const catalog::ScanRecord& record,
         std::atomic<std::uint64_t>& copied, SlowLinks& slow_links, TakerQueues& queues,
         const std::atomic<bool>& stopping, std::function<bool()> current,
         std::function<Waiting()> others_wait, bool viewed);

  // Asks the nodes that are up what they have. A node outside `afresh` is not asked if its audit is current
  // and found exactly its share. It takes over the last turn's notes, if those still hold.
  Census begin_turn(NodeSet afresh);
  void leave_notes();
  // Those of the nodes that are up and can write.
  NodeSet takers(NodeSet nodes);
  // Copies until each missing copy of `nodes` under `target` is made or has failed from every source. Returns
  // where the copies then are. `known` spares the first survey. Fails as `overloaded` if the turn ends first.
  Result<Census> fill(const catalog::Layout& target, NodeSet nodes, Distrust distrust,
                      Census* known = nullptr);
  // One round of that, for a layout of so many `nodes`. Returns the nodes that gave up. Fails as
  // `overloaded`, once the rest is copied, if some extents must wait for a slow link.
  Result<NodeSet> pull(const Copies& copies, Pulls pulls, std::size_t nodes, TakerQueues::Urgency urgency);
  [[nodiscard]] bool has_copied() const { return has_copied_; }
  [[nodiscard]] const Spent& spent() const { return spent_; }

 private:
  struct Transfer;
  using Call = NodeState::Call;
  enum class Scope : std::uint8_t { all, urgent };  // See Copies::most_urgent.

  Census census(NodeSet afresh, std::shared_ptr<CensusNotes> notes);
  Copies survey(const NodeSet& afresh, const Ranges::Run& extents);
  // Gives a turn to each part in which, as far as is `known`, the nodes lack something.
  Result<> fill_parts(const catalog::Layout& target, NodeSet& nodes, Distrust& distrust, Census* known,
                      Scope scope);
  // Drops the nodes that give up, and distrusts those that it has had copy.
  Result<Copies> fill_part(const catalog::Layout& target, const Ranges::Run& extents, NodeSet& nodes,
                           Distrust& distrust, std::optional<Copies> known, Scope scope = Scope::all);
  // Has other nodes of `target` take the extents with one copy that those among the `nodes` could not get.
  Pulls relay(const Copies& copies, const catalog::Layout& target, const NodeSet& nodes);
  [[nodiscard]] Time end_of_repair_turn(const TakerQueues::Round& round, Time now) const;
  void note_round(const std::map<NodeId, Transfer>& transfers, Time start);
  // Returns whether the node can go on.
  bool take_reply(const wire::Calls::Answer& answer, Transfer& transfer);
  [[nodiscard]] std::optional<NodeId> straggler(const std::map<NodeId, Transfer>& transfers,
                                                const TakerQueues::Round& round) const;
  // Whether some other node is passed over on suspicion.
  [[nodiscard]] bool blames_another(NodeId node) const;
  void note_answer(NodeId node, Call call, bool answered);
  void pass_over(NodeId node, const std::string& why, bool on_suspicion);

  const Context& context_;
  ReplicaAudit& audit_;
  const catalog::ScanRecord& record_;
  std::atomic<std::uint64_t>& copied_;
  SlowLinks& slow_links_;
  TakerQueues& queues_;
  const std::atomic<bool>& stopping_;
  const std::function<bool()> current_;
  const std::function<Waiting()> others_wait_;
  const bool viewed_;  // See ControllerJob.
  NodeSet afresh_;
  std::shared_ptr<CensusNotes> notes_;
  Time end_ = Time::max();  // A turn counts from its first copy, however long the census took.
  Spent spent_;
  bool has_copied_ = false;
  bool has_failed_ = false;  // To copy an extent.
};

}  // namespace microtome::control
