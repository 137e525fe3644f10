#include "flow/phase_timer.h"

#include <algorithm>

namespace microtome::flow {
namespace {

float ms(Duration span) { return static_cast<float>(to_ms(span)); }

// A node's times overlap, since it reads some extents while it cuts others. So each part takes only what
// those before it have left, and the rest of the time on the node went in waiting for turns.
AskPhases divide(Duration wait, const wire::Answers& head, Duration cutting) {
  const Duration held = std::min<Duration>(head.held_us * 1us, wait);
  cutting = std::min(cutting, held);
  const Duration queued = std::min<Duration>(head.queued_us * 1us, held - cutting);
  const Duration disk = std::min<Duration>(head.read_us * 1us, held - cutting - queued);
  return {.queued_ms = ms(held - cutting - disk),
          .disk_ms = ms(disk),
          .cutting_ms = ms(cutting),
          .network_ms = ms(wait - held)};
}

}  // namespace

float PhaseTimer::since_request(Time moment) const { return ms(std::max(moment, asked_at_) - asked_at_); }

void PhaseTimer::on_planned(std::size_t extents, Time now, Duration spent) {
  first_asked_.assign(extents, kAnyNode);
  planned_at_ = now + spent;
}

AskTimer PhaseTimer::on_sent(NodeId node, std::span<const std::uint32_t> extents, Time now) {
  if (nodes_.empty()) {
    phases_.planned_ms = since_request(planned_at_);
    phases_.sent_ms = since_request(std::max(now, planned_at_));
  }
  const AskTimer ask{.relieves = extents.empty() ? kAnyNode : first_asked_[extents.front()]};
  if (ask.relieves == kAnyNode) ++nodes_[node].open;
  for (const std::uint32_t index : extents) {
    if (first_asked_[index] == kAnyNode) first_asked_[index] = node;
  }
  return ask;
}

void PhaseTimer::on_answers(NodeId node, AskTimer& ask, const wire::Answers& head, Time sent_at, Time now,
                            Duration merging) {
  const bool repeats = ask.relieves != kAnyNode;
  sent_at = std::min(std::max(sent_at, planned_at_), now);
  ask.cutting += head.work_us * 1us;
  phases_.last = divide(now - sent_at, head, ask.cutting);
  (repeats ? phases_.last.unhedged_ms : phases_.last.unsent_ms) = since_request(sent_at);
  phases_.last_ms = since_request(now);
  phases_.last_node = node;
  phases_.overtaken_node = repeats ? std::optional(ask.relieves) : std::nullopt;
  phases_.merging_ms += ms(merging);
  if (head.last == 0 || repeats) return;
  Node& first = nodes_[node];
  first = {first.open - 1, phases_.last_ms, phases_.last};
}

Phases PhaseTimer::phases() const {
  std::vector<const Node*> answered;
  answered.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) {
    if (node.open == 0) answered.push_back(&node);
  }
  std::ranges::sort(answered, {}, &Node::ended_ms);
  const auto count_of = [&](std::size_t percent) { return ((nodes_.size() * percent) + 99) / 100; };
  const auto time_of = [&](std::size_t count) {
    return count > 0 && count <= answered.size() ? answered[count - 1]->ended_ms : phases_.last_ms;
  };
  Phases phases = phases_;
  phases.half_ms = time_of(count_of(50));
  phases.ninety_ms = time_of(count_of(90));
  answered.resize(std::min(answered.size(), count_of(90)));
  for (const auto part : {&AskPhases::unsent_ms, &AskPhases::queued_ms, &AskPhases::disk_ms,
                          &AskPhases::cutting_ms, &AskPhases::network_ms}) {
    for (const Node* node : answered)
      phases.most.*part += node->ask.*part / static_cast<float>(answered.size());
  }
  return phases;
}

}  // namespace microtome::flow
