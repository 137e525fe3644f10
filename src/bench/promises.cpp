#include "bench/promises.h"

#include <algorithm>
#include <map>

#include "bench/latency.h"
#include "bench/outages.h"

namespace microtome::bench {
namespace {

constexpr double kUnavailableWithinMs = 2000;
constexpr double kFollowsWithinMs = 3000;
constexpr double kAllowedRise = 1.2;
constexpr std::size_t kLeastForP99 = 500;

bool is(const EventRecord& record, Action action, const std::string& scan) {
  return record.event.action == action && record.event.scan.name == scan;
}

std::string name_of(const Scenario& scenario, const SliceRecord& slice) {
  const Request& request = scenario.trace.at(slice.line);
  return fmt::format("line {} (viewer {}, {}, {:.0f} to {:.0f} ms)", slice.line, request.viewer, request.scan,
                     slice.start_ms, slice.end_ms);
}

std::string name_of(const EventRecord& record) {
  return fmt::format("the {} of {} ({:.0f} to {:.0f} ms)", action_name(record.event.action),
                     record.event.scan.name, record.start_ms, record.end_ms);
}

// The newest version that was acknowledged before `read` began and that no delete can have removed; or 0.
std::uint64_t version_owed(const History& history, const std::string& scan, const Outcome& read) {
  std::uint64_t owed = 0;
  for (const EventRecord& ingest : history.events) {
    if (!is(ingest, Action::ingest, scan) || !ingest.ok() || ingest.end_ms >= read.start_ms) continue;
    const bool deleted = std::ranges::any_of(history.events, [&](const EventRecord& rm) {
      return is(rm, Action::rm, scan) && rm.start_ms < read.end_ms && rm.end_ms > ingest.start_ms;
    });
    if (!deleted) owed = std::max(owed, ingest.version);
  }
  return owed;
}

// Why a verified result is not from one committed version, if it is not.
std::optional<std::string> inexactness(const History& history, const std::string& scan, const Outcome& read) {
  if (!read.exact()) return fmt::format("is not the reference extraction of version {}", read.version);
  const EventRecord* same_content = nullptr;
  bool explained = false;
  for (const EventRecord& ingest : history.events) {
    if (!is(ingest, Action::ingest, scan)) continue;
    const bool same_seed = ingest.event.scan.seed == read.reference_seed;
    if (ingest.ok() && ingest.version == read.version) {
      if (!same_seed) return fmt::format("holds other voxels than version {} was given", read.version);
      return std::nullopt;
    }
    if (same_seed) same_content = &ingest;
    explained |= same_seed && !ingest.ok();  // It may have committed all the same.
  }
  if (same_content == nullptr || explained) return std::nullopt;
  return fmt::format("gives version {} the voxels of version {}", read.version, same_content->version);
}

// The stretches in which a viewer, or any viewer, was stalled or slowed.
class Limits {
 public:
  explicit Limits(const History& history) {
    for (const EventRecord& record : history.events) {
      const Event& event = record.event;
      if (event.action == Action::stall_viewer)
        stretches_.push_back({event.viewer, record.start_ms, record.end_ms});
      if (event.action != Action::throttle_viewer) continue;
      for (Stretch& open : stretches_) {
        if (open.viewer == event.viewer && open.end_ms == kNoLimit) open.end_ms = record.end_ms;
      }
      if (event.mb_per_s != kNoLimit) stretches_.push_back({event.viewer, record.start_ms, kNoLimit});
    }
  }

  [[nodiscard]] bool during(double from_ms, double to_ms, std::optional<std::uint32_t> viewer = {}) const {
    return std::ranges::any_of(stretches_, [&](const Stretch& stretch) {
      return viewer.value_or(stretch.viewer) == stretch.viewer && stretch.start_ms <= to_ms &&
             from_ms <= stretch.end_ms;
    });
  }

 private:
  struct Stretch {
    std::uint32_t viewer;
    double start_ms;
    double end_ms;
  };
  std::vector<Stretch> stretches_;
};

// What is wrong with how a slice failed, or with its not failing. Its viewer next asked at `next_ms`.
std::optional<std::string> bad_failure(const SliceRecord& slice, const Outages& outages, bool limited,
                                       double next_ms) {
  const double due_ms = outages.last_onset(slice.start_ms, slice.end_ms) + kUnavailableWithinMs;
  const bool late = !limited && slice.end_ms > due_ms;
  if (slice.status == "unavailable") {
    if (!outages.first_double(slice.start_ms, slice.end_ms))
      return "failed while at most one node was impaired";
    if (late) return "took over 2 s to fail";
  } else if (slice.dropped()) {
    if (slice.end_ms < next_ms) return "was dropped before its viewer asked for another";
    if (late) return "took over 2 s to be dropped";
  } else if (!slice.ok() && slice.status != "not_found") {  // check_durable judges that one.
    return "failed as " + slice.status;
  } else if (late && outages.unreachable(due_ms - kUnavailableWithinMs, due_ms) >= 2 &&
             (!slice.ok() || outages.unreachable(due_ms, slice.end_ms) < 2)) {
    return "waited over 2 s for unreachable nodes";
  }
  return std::nullopt;
}

// The lowest version that a client may show once it has learned of an acknowledged ingest or delete.
std::uint64_t version_after(const History& history, const EventRecord& change) {
  if (change.event.action == Action::ingest) return change.version;
  return version_owed(history, change.event.scan.name,
                      {.start_ms = change.start_ms, .end_ms = change.start_ms}) +
         1;
}

Verdict verdict_of(std::string promise, const History& history, std::initializer_list<Action> actions) {
  Verdict verdict{std::move(promise)};
  for (const EventRecord& record : history.events) {
    if (std::ranges::count(actions, record.event.action) == 0) continue;
    ++verdict.checked;
    if (record.ok()) continue;
    verdict.violations.push_back(
        fmt::format("from {:.0f} to {:.0f} ms, {}", record.start_ms, record.end_ms, record.message));
  }
  return verdict;
}

}  // namespace

Verdict check_repaired(const History& history) {
  return verdict_of("repaired", history, {Action::await_repair, Action::check_repaired});
}

Verdict check_reachable(const History& history) {
  return verdict_of("reachable", history, {Action::check_reachable});
}

Verdict check_durable(const Scenario& scenario, const History& history) {
  Verdict verdict{"durable"};
  const Outages outages(scenario, history);
  for (const EventRecord& audit : history.events) {
    if (audit.event.action != Action::audit) continue;
    const std::uint64_t owed = version_owed(history, audit.event.scan.name, audit);
    if (owed == 0 ||
        (audit.status == "unavailable" && outages.unreachable(audit.start_ms, audit.start_ms) >= 2))
      continue;
    if (audit.status == "unavailable" && outages.last_onset(audit.start_ms, audit.end_ms) > audit.start_ms)
      continue;
    ++verdict.checked;
    std::optional<std::string> fault;
    if (!audit.ok()) {
      fault = fmt::format("failed as {}: {}", audit.status, audit.message);
    } else if (audit.version < owed) {
      fault = fmt::format("found version {}", audit.version);
    } else {
      fault = inexactness(history, audit.event.scan.name, audit);
    }
    if (fault)
      verdict.violations.push_back(
          fmt::format("{}, after version {} was acknowledged, {}", name_of(audit), owed, *fault));
  }
  for (const SliceRecord& slice : history.slices) {
    if (slice.status != "not_found") continue;
    ++verdict.checked;
    if (const std::uint64_t owed = version_owed(history, scenario.trace.at(slice.line).scan, slice);
        owed != 0) {
      verdict.violations.push_back(
          fmt::format("{} found no scan after version {} was acknowledged", name_of(scenario, slice), owed));
    }
  }
  return verdict;
}

Verdict check_exact(const Scenario& scenario, const History& history) {
  Verdict verdict{"exact"};
  std::vector<int> results(scenario.trace.size());
  std::map<std::pair<std::string, std::uint64_t>, std::uint32_t> seed_of_version;
  for (const SliceRecord& slice : history.slices) {
    ++results.at(slice.line);
    if (!slice.ok()) continue;
    ++verdict.checked;
    const std::string& scan = scenario.trace[slice.line].scan;
    std::optional<std::string> fault = inexactness(history, scan, slice);
    if (!fault &&
        seed_of_version.emplace(std::pair(scan, slice.version), slice.reference_seed).first->second !=
            slice.reference_seed) {
      fault = fmt::format("holds other voxels than earlier slices of version {}", slice.version);
    }
    if (fault) verdict.violations.push_back(name_of(scenario, slice) + " " + *fault);
  }
  for (std::size_t line = 0; line < results.size(); ++line) {
    if (results[line] != 1)
      verdict.violations.push_back(fmt::format("line {} has {} results", line, results[line]));
  }
  return verdict;
}

Verdict check_monotonic(const Scenario& scenario, const History& history) {
  Verdict verdict{"monotonic"};
  std::vector<const SliceRecord*> delivered;
  for (const SliceRecord& slice : history.slices) {
    if (slice.ok()) delivered.push_back(&slice);
  }
  std::ranges::sort(delivered, {},
                    [](const SliceRecord* slice) { return std::pair(slice->end_ms, slice->version); });
  std::map<std::pair<std::uint32_t, std::string>, std::uint64_t> floors;
  for (const SliceRecord* slice : delivered) {
    const Request& request = scenario.trace.at(slice->line);
    std::uint64_t& floor = floors[{request.viewer, request.scan}];
    ++verdict.checked;
    if (slice->version < floor) {
      verdict.violations.push_back(
          fmt::format("{} got version {} after {}", name_of(scenario, *slice), slice->version, floor));
    }
    floor = std::max(floor, slice->version);
  }
  for (const EventRecord& later : history.events) {
    if (later.event.action != Action::ingest || !later.ok()) continue;
    for (const EventRecord& other : history.events) {
      if (&other == &later || !is(other, Action::ingest, later.event.scan.name) || !other.ok()) continue;
      if (other.version == later.version ||
          (other.end_ms < later.start_ms && other.version > later.version)) {
        verdict.violations.push_back(fmt::format("{} got version {}, and {} had {}", name_of(later),
                                                 later.version, name_of(other), other.version));
      }
    }
  }
  return verdict;
}

Verdict check_fresh(const Scenario& scenario, const History& history) {
  Verdict verdict{"fresh"};
  const Outages outages(scenario, history);
  const Limits limits(history);
  const auto due_ms = [&](const EventRecord& change, std::uint32_t viewer) {
    double from_ms = change.end_ms;
    while (from_ms < scenario.end_ms() && (outages.any(from_ms, from_ms + kFollowsWithinMs) ||
                                           limits.during(from_ms, from_ms + kFollowsWithinMs, viewer))) {
      from_ms += kFollowsWithinMs / 30;
    }
    return from_ms + kFollowsWithinMs;
  };
  std::map<std::string, std::vector<const SliceRecord*>> delivered;
  for (const SliceRecord& slice : history.slices) {
    if (slice.ok()) delivered[scenario.trace.at(slice.line).scan].push_back(&slice);
  }
  std::set<std::size_t> checked;
  std::map<std::size_t, std::string> stale;
  for (const EventRecord& change : history.events) {
    if (change.event.action > Action::rm || !change.ok() || change.end_ms < 0) continue;
    const std::uint64_t least = version_after(history, change);
    std::map<std::uint32_t, double> due;
    for (const SliceRecord* slice : delivered[change.event.scan.name]) {
      const std::uint32_t viewer = scenario.trace[slice->line].viewer;
      if (!due.contains(viewer)) due[viewer] = due_ms(change, viewer);
      if (slice->start_ms <= due[viewer]) continue;
      checked.insert(slice->line);
      if (slice->version >= least) continue;
      stale[slice->line] = fmt::format("{} got version {} long after {}", name_of(scenario, *slice),
                                       slice->version, name_of(change));
    }
  }
  verdict.checked = checked.size();
  for (const auto& [line, violation] : stale) verdict.violations.push_back(violation);
  return verdict;
}

Verdict check_unavailable(const Scenario& scenario, const History& history) {
  Verdict verdict{"unavailable"};
  const Outages outages(scenario, history);
  const Limits limits(history);
  std::vector<double> next_ms(scenario.trace.size(), kNoLimit);
  std::map<std::uint32_t, std::size_t> last_lines;
  for (const SliceRecord& slice : history.slices) {
    const auto [last, first] = last_lines.try_emplace(scenario.trace.at(slice.line).viewer, slice.line);
    if (!first) next_ms[std::exchange(last->second, slice.line)] = slice.start_ms;
  }
  for (const SliceRecord& slice : history.slices) {
    if (slice.ok() && slice.end_ms - slice.start_ms <= kUnavailableWithinMs) continue;
    ++verdict.checked;
    const bool limited = limits.during(slice.start_ms, slice.end_ms, scenario.trace.at(slice.line).viewer);
    if (const auto fault = bad_failure(slice, outages, limited, next_ms[slice.line])) {
      verdict.violations.push_back(
          fmt::format("{} {}: {}", name_of(scenario, slice), *fault, slice.ok() ? "ok" : slice.message));
    }
  }
  return verdict;
}

Verdict check_isolated(const Scenario& scenario, const History& history, const History* baseline) {
  const std::set<std::uint32_t> limited = limited_viewers(scenario);
  const Limits limits(history);
  const Outages outages(scenario, history);
  const auto beside_limited = [&](const Request& request) {
    return !limited.contains(request.viewer) && limits.during(request.t_ms, request.t_ms) &&
           !outages.any(request.t_ms, request.t_ms + kUnavailableWithinMs);
  };
  double first_event_ms = kNoLimit;
  for (const EventRecord& record : history.events) {
    if (record.event.action > Action::audit) first_event_ms = std::min(first_event_ms, record.start_ms);
  }
  const Latency beside = latency_of(scenario, history, beside_limited);
  const Latency alone = baseline != nullptr
                            ? latency_of(scenario, *baseline, beside_limited)
                            : latency_of(scenario, history, [&](const Request& request) {
                                return !limited.contains(request.viewer) && request.t_ms < first_event_ms;
                              });
  Verdict verdict{"isolated"};
  if (std::min(beside.slices, alone.slices) < kLeastForP99) return verdict;
  verdict.checked = beside.slices;
  if (beside.p99_ms > alone.p99_ms * kAllowedRise) {
    verdict.violations.push_back(
        fmt::format("the others' p99 rose from {} ms to {} ms", alone.p99_ms, beside.p99_ms));
  }
  return verdict;
}

std::vector<Verdict> check_promises(const Scenario& scenario, const History& history,
                                    const History* baseline) {
  return {check_durable(scenario, history),
          check_exact(scenario, history),
          check_monotonic(scenario, history),
          check_fresh(scenario, history),
          check_unavailable(scenario, history),
          check_isolated(scenario, history, baseline),
          check_repaired(history),
          check_reachable(history)};
}

}  // namespace microtome::bench
