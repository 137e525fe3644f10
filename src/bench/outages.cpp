#include "bench/outages.h"

#include <algorithm>
#include <set>

namespace microtome::bench {
namespace {

// A client needs a moment to find that a node is back.
constexpr double kComebackMs = 1000;
// An operator's event is recorded when it is seen, and never before its planned time.
constexpr double kOperatorSlackMs = 1000;

double slack_ms(const EventRecord& record) { return record.status == kLeftToOperator ? kOperatorSlackMs : 0; }

}  // namespace

Outages::Outages(const Scenario& scenario, const History& history) {
  for (const EventRecord& record : history.events) {
    const Event& event = record.event;
    if (!record.happened() && event.action != Action::restart_all) continue;
    if (event.action != Action::kill_all && event.action != Action::restart_all &&
        event.action != Action::await_repair) {
      apply(event.node, record);
      continue;
    }
    for (NodeId node = 0; node < scenario.nodes; ++node) {
      if (node != event.node) apply(node, record);
    }
  }
}

void Outages::apply(NodeId node, const EventRecord& record) {
  switch (const Action action = record.event.action) {
    case Action::kill:
    case Action::stop:
    case Action::kill_all:
      begin(node, Action::kill, record);
      end(node, Action::pause, record);
      break;
    case Action::pause:
    case Action::cut:
      begin(node, action, record);
      break;
    case Action::fail_reads:
    case Action::flip_bits:
    case Action::rot_blobs:
    case Action::wipe:
    case Action::roll_back:
      begin(node, Action::wipe, record);
      break;
    case Action::restart:
    case Action::restart_all:
      end(node, Action::kill, record);
      break;
    case Action::resume:
      end(node, Action::pause, record);
      break;
    case Action::heal:
      end(node, Action::cut, record);
      break;
    case Action::await_repair:
      end(node, Action::wipe, record);
      break;
    default:
      break;
  }
}

void Outages::begin(NodeId node, Action cause, const EventRecord& record) {
  outages_.push_back({node, cause, record.start_ms - slack_ms(record), record.end_ms + slack_ms(record)});
}

void Outages::end(NodeId node, Action cause, const EventRecord& record) {
  for (Outage& outage : outages_) {
    if (outage.node != node || outage.cause != cause || outage.end_ms != kNoLimit) continue;
    outage.sure_end_ms = record.start_ms - slack_ms(record);
    outage.end_ms = record.end_ms + slack_ms(record) + kComebackMs;
  }
}

std::size_t Outages::impaired_at(double t_ms) const {
  std::set<NodeId> nodes;
  for (const Outage& outage : outages_) {
    if (outage.start_ms <= t_ms && t_ms <= outage.end_ms) nodes.insert(outage.node);
  }
  return nodes.size();
}

std::optional<double> Outages::first_double(double from_ms, double to_ms) const {
  if (impaired_at(from_ms) >= 2) return from_ms;
  for (const Outage& outage : outages_) {
    if (outage.start_ms > from_ms && outage.start_ms <= to_ms && impaired_at(outage.start_ms) >= 2)
      return outage.start_ms;
  }
  return std::nullopt;
}

double Outages::last_onset(double from_ms, double to_ms) const {
  for (const Outage& outage : outages_) {
    if (outage.start_ms <= to_ms && outage.sure_start_ms > from_ms && impaired_at(outage.start_ms) >= 2) {
      from_ms = outage.sure_start_ms;
    }
  }
  return from_ms;
}

std::size_t Outages::unreachable(double from_ms, double to_ms) const {
  std::set<NodeId> nodes;
  for (const Outage& outage : outages_) {
    if (outage.cause != Action::wipe && outage.sure_start_ms <= from_ms && to_ms <= outage.sure_end_ms) {
      nodes.insert(outage.node);
    }
  }
  return nodes.size();
}

bool Outages::any(double from_ms, double to_ms) const {
  return std::ranges::any_of(
      outages_, [&](const Outage& outage) { return outage.start_ms <= to_ms && from_ms <= outage.end_ms; });
}

}  // namespace microtome::bench
