// Times the phases of one job. It only watches: nothing here changes what is asked of whom.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "microtome/phases.h"
#include "wire/frames.h"

namespace microtome::flow {

// What the timer keeps in each ask.
struct AskTimer {
  NodeId relieves = kAnyNode;  // The node that was first asked for its extents, if it repeats an earlier ask.
  Duration cutting{};          // For its frames so far.
};

class PhaseTimer {
 public:
  explicit PhaseTimer(Time asked_at) : asked_at_(asked_at), planned_at_(asked_at) {}

  // The job's last step of planning began at `now`. That step and merging are the only times that come from
  // the real clock, also in a simulation.
  void on_planned(std::size_t extents, Time now, Duration spent);
  // So many extents have been added to the job's list, in place of the cube at that index.
  void on_broken_up(std::uint32_t cube, std::size_t extents) {
    first_asked_.resize(first_asked_.size() + extents, NodeId{first_asked_[cube]});
  }
  // `extents` are indexes into the job's list.
  AskTimer on_sent(NodeId node, std::span<const std::uint32_t> extents, Time now);
  // A frame came while the job still lacked extents.
  void on_answers(NodeId node, AskTimer& ask, const wire::Answers& head, Time sent_at, Time now,
                  Duration merging);
  [[nodiscard]] Phases phases() const;

 private:
  struct Node {
    std::uint32_t open = 0;  // Asks that are the first for their extents, and have not ended.
    float ended_ms = 0;      // This and `ask` are of the latest that has.
    AskPhases ask;
  };

  [[nodiscard]] float since_request(Time moment) const;

  Time asked_at_;
  Time planned_at_;
  std::vector<NodeId> first_asked_;  // For each extent.
  boost::unordered_flat_map<NodeId, Node> nodes_;
  Phases phases_;
};

}  // namespace microtome::flow
