#include "bench/events.h"

#include <future>
#include <set>

#include "base/parallel.h"
#include "bench/copies.h"
#include "bench/scans.h"
#include "bench/slow_machines.h"

namespace microtome::bench {
namespace {

constexpr double kPollMs = 100;
constexpr double kStartPatienceMs = 10'000;
constexpr double kOperatorPatienceMs = 15'000;
constexpr double kCheckEveryMs = 500;
constexpr double kProbeEveryMs = 20;
constexpr Duration kProbeTimeout = 500ms;
constexpr double kRepairPatienceMs = 300'000;
// `status` knows of a loss only after the nodes' next reports, so a healthy answer counts once it has lasted.
constexpr double kRepairSettlesMs = 3000;

class Player {
 public:
  explicit Player(const Stage& stage) : stage_(stage), clock_(stage.timeline) {}

  std::vector<EventRecord> play() {
    std::vector<std::shared_future<EventRecord>> started;
    std::map<std::pair<NodeId, bool>, std::shared_future<EventRecord>> last_of_node;
    double delay_ms = 0;
    for (const Event& event : stage_.scenario.events) {
      if (!is_mine(event)) continue;
      if (!clock_.sleep_until(event.t_ms + delay_ms)) break;
      // A disk's event may wait for a frozen node, and must not hold up its resume. A steal holds up nothing.
      const NodeId node = event.action == Action::steal ? kAnyNode : event.node;
      auto& last = last_of_node[{node, changes_disk_model(event.action)}];
      const auto before = node == kAnyNode ? std::shared_future<EventRecord>() : last;
      last = started.emplace_back(std::async(std::launch::async, [this, &event, before] {
        if (before.valid()) before.wait();
        return perform(event);
      }));
      if (!event.hold) continue;
      last.wait();
      delay_ms = clock_.now_ms() - event.t_ms;
    }
    std::vector<EventRecord> records;
    records.reserve(started.size());
    for (const auto& record : started) records.push_back(record.get());
    return records;
  }

 private:
  // Ingests are dealt out from the last share down, because the first has other work.
  [[nodiscard]] bool is_mine(const Event& event) const {
    const Share& share = stage_.share;
    if (event.action == Action::stall_viewer || event.action == Action::throttle_viewer)
      return share.owns(event.viewer);
    if (event.action != Action::ingest) return share.leads();
    const auto position = static_cast<std::size_t>(&event - stage_.scenario.events.data());
    return share.index == share.count - 1 - (position % (share.scanners > 0 ? share.scanners : share.count));
  }

  EventRecord perform(const Event& event) {
    EventRecord record{{.start_ms = clock_.now_ms(), .status = "ok"}, event};
    try {
      if (const Result<> result = act(record); !result) record.set_error(result.error());
    } catch (const std::exception& error) {
      record.set_error({Code::internal, error.what()});
    }
    if (record.end_ms == 0) record.end_ms = clock_.now_ms();
    return record;
  }

  Result<> act(EventRecord& record) {
    const Event& event = record.event;
    switch (event.action) {
      case Action::mark:
        return {};
      case Action::ingest:
        return ingest_phantom(stage_.testbed, record, clock_.stop);
      case Action::rm:
        return remove_scan(stage_.testbed, record);
      case Action::audit:
        return audit_scan(stage_.testbed, record, clock_.stop);
      case Action::bulk_read:
        return read_in_bulk(stage_.testbed, record, clock_.stop);
      case Action::await_repair:
        return await_repair(record);
      case Action::steal:
        if (stage_.faults == nullptr)
          return fail(Code::invalid, "only a local cluster's nodes can be slowed");
        record.stolen_share = steal_time(*stage_.faults, event, clock_);
        return {};
      case Action::stall_viewer:
        stage_.viewers.stall(event.viewer, from_ms(event.for_ms));
        return {};
      case Action::throttle_viewer:
        stage_.viewers.throttle(event.viewer, event.mb_per_s);
        return {};
      case Action::check_repaired:
        return await_invariant(record, &Copies::check_repaired);
      case Action::check_reachable:
        return await_invariant(record, &Copies::check_reachable);
      default:
        return changes_disk_model(event.action) ? stage_.disks.change(event) : inject(record);
    }
  }

  Result<> inject(EventRecord& record) {
    const Event& event = record.event;
    MT_TRY(stage_.faults != nullptr ? stage_.faults->inject(event) : watch_operator(record));
    if (stage_.testbed.local && stage_.scenario.has(Action::check_reachable) &&
        event.action >= Action::flip_bits && event.action <= Action::roll_back) {
      const std::scoped_lock lock(copies_mutex_);
      copies_.note_survivors();
    }
    if (event.action == Action::restart || event.action == Action::restart_all) {
      MT_TRY(on_each_node(event, [&](NodeId node) { return stage_.disks.restore(node); }));
    }
    return event.action == Action::restart_all ? await_catalog() : Result<>();
  }

  Result<> on_each_node(const Event& event, const std::function<Result<>(NodeId)>& act) const {
    if (names_node(event.action)) return act(event.node);
    const catalog::Roster& roster = stage_.testbed.roster;
    std::vector<Result<>> results(roster.size());
    parallel_each(roster.size(), roster.size(), [&](std::size_t i) {
      if (event.action == Action::kill_all || roster[i].id != event.node) results[i] = act(roster[i].id);
    });
    for (const Result<>& result : results) MT_TRY(result);
    return {};
  }

  // A fault counts only once its nodes have fallen silent, and its end once they answer again. A change to a
  // node's folder cannot be seen from here.
  Result<> watch_operator(EventRecord& record) {
    const Event& event = record.event;
    record.status = kLeftToOperator;
    const auto is = [&](std::initializer_list<Action> actions) {
      return std::ranges::count(actions, event.action) > 0;
    };
    const bool goes = is({Action::kill, Action::stop, Action::kill_all, Action::pause, Action::cut});
    if (!goes && !is({Action::restart, Action::restart_all, Action::resume, Action::heal})) return {};
    const double deadline_ms = record.start_ms + kOperatorPatienceMs;
    return on_each_node(event, [&](NodeId node) -> Result<> {
      std::unique_lock lock(mutex_);
      if (!goes && seen_out_.erase(node) == 0) return fail(Code::not_found, "node {} was never out", node);
      lock.unlock();
      const double seen_ms = MT_TRY(await_node(node, !goes, std::min(deadline_ms, next_event_ms(event))));
      lock.lock();
      if (goes) seen_out_.insert(node);
      record.start_ms = std::max(record.start_ms, seen_ms);
      return {};
    });
  }

  // When the same node's next event is due, after which this one can no longer be told from it.
  [[nodiscard]] double next_event_ms(const Event& event) const {
    for (const Event& later : stage_.scenario.events) {
      if (later.t_ms > event.t_ms && later.node == event.node && later.action >= Action::kill &&
          later.action < Action::await_repair) {
        return later.t_ms;
      }
    }
    return kNoLimit;
  }

  // Returns when the first probe was sent that found the node as wanted.
  [[nodiscard]] Result<double> await_node(NodeId node, bool answering, double deadline_ms) const {
    while (true) {
      const double sent_ms = clock_.now_ms();
      if (stage_.testbed.call(node, "node.usage", Json::object(), kProbeTimeout).has_value() == answering) {
        return sent_ms;
      }
      if (clock_.now_ms() > deadline_ms || !clock_.sleep_until(sent_ms + kProbeEveryMs)) {
        return fail(Code::not_found, "node {} {}", node, answering ? "stayed silent" : "went on answering");
      }
    }
  }

  // Repair needs time, so an invariant is broken only if it does not come to hold.
  Result<> await_invariant(const EventRecord& record, Result<> (Copies::*check)() const) {
    if (!stage_.testbed.local) return fail(Code::invalid, "only a local cluster's disks can be read");
    const std::scoped_lock lock(copies_mutex_);
    const double deadline_ms =
        record.start_ms + (record.event.for_ms > 0 ? record.event.for_ms : kRepairPatienceMs);
    while (true) {
      Result<> outcome = (copies_.*check)();
      if (outcome || clock_.now_ms() > deadline_ms || !clock_.sleep_until(clock_.now_ms() + kCheckEveryMs))
        return outcome;
    }
  }

  // A full restart is over when the catalog serves, as it is for `microtome up`.
  [[nodiscard]] Result<> await_catalog() const {
    const double deadline_ms = clock_.now_ms() + kStartPatienceMs;
    while (true) {
      const Result<ScanPage> page = stage_.testbed.directory->list({.limit = 1});
      if (page) return {};
      if (clock_.now_ms() > deadline_ms || !clock_.sleep_until(clock_.now_ms() + kPollMs)) {
        return std::unexpected(page.error());
      }
    }
  }

  // The record ends at the first of an unbroken run of healthy answers.
  Result<> await_repair(EventRecord& record) const {
    double healthy_since_ms = kNoLimit;
    std::string last_answer;
    while (clock_.now_ms() < record.start_ms + kRepairPatienceMs) {
      const Result<Json> status = stage_.testbed.directory->call("cluster.status", Json::object());
      const Json lacking = status ? status->value("under_replicated", Json()) : Json();
      last_answer = status ? dump(lacking) + " extents are under-replicated" : status.error().message;
      healthy_since_ms = lacking == 0 ? std::min(healthy_since_ms, clock_.now_ms()) : kNoLimit;
      if (clock_.now_ms() >= healthy_since_ms + kRepairSettlesMs) {
        record.end_ms = healthy_since_ms;
        return {};
      }
      if (!clock_.sleep_until(clock_.now_ms() + kPollMs)) break;
    }
    return fail(Code::unavailable, "repair did not end: {}", last_answer);
  }

  const Stage& stage_;
  const Timeline& clock_;
  std::mutex copies_mutex_;
  Copies copies_{stage_.testbed};
  std::mutex mutex_;
  std::set<NodeId> seen_out_;  // The nodes that an operator has taken out.
};

}  // namespace

std::vector<EventRecord> play_events(const Stage& stage) { return Player(stage).play(); }

}  // namespace microtome::bench
