#include "bench/summary.h"

#include <algorithm>
#include <map>

#include "bench/latency.h"
#include "bench/overload.h"
#include "bench/phases.h"

namespace microtome::bench {
namespace {

constexpr double kAftermathMs = 5000;
constexpr double kStarvedAbove = 0.15;  // Of a machine's time.
constexpr double kVoidAbove = 0.08;     // Of the machines.

double ratio(double amount, double count) { return count > 0 ? std::round(amount / count * 1000) / 1000 : 0; }

// The moments to score, with their names: faults, marks, and the commit of a scan in view.
std::set<std::pair<double, std::string>> moments_of(const Scenario& scenario, const History& history) {
  std::set<std::pair<double, std::string>> moments;
  const bool labelled =
      std::ranges::any_of(scenario.events, [](const Event& event) { return !event.label.empty(); });
  for (const EventRecord& record : history.events) {
    const Event& event = record.event;
    if (record.start_ms < 0 || !record.happened()) continue;
    if (event.action == Action::ingest) {
      if (std::ranges::count(scenario.scans, event.scan.name, &Phantom::name) == 0) continue;
      moments.emplace(std::floor(record.end_ms), "commit of " + event.scan.name);
    }
    const bool held_up = record.start_ms > event.t_ms + 100;
    const double t_ms = held_up ? std::floor(record.start_ms) : event.t_ms;
    if (!event.label.empty()) {
      moments.emplace(t_ms, event.label);
    } else if (!labelled && event.action > Action::audit && event.action != Action::steal) {
      moments.emplace(t_ms, action_name(event.action));
    }
  }
  return moments;
}

void add_latencies(const Scenario& scenario, const History& history, Json& out) {
  const std::set<std::uint32_t> limited = limited_viewers(scenario);
  const auto of_others = [&](const auto& wanted) {
    return latency_of(scenario, history, [&](const Request& request) {
      return wanted(request) && !limited.contains(request.viewer);
    });
  };
  out["latency"] = latency_of(scenario, history, [](const Request&) { return true; });
  out["unlimited_viewers"] = of_others([](const Request&) { return true; });

  const auto moments = moments_of(scenario, history);
  out["after"] = Json::array();
  if (!moments.empty()) {
    out["before_events"] =
        of_others([&](const Request& request) { return request.t_ms < moments.begin()->first; });
  }
  for (const auto& [t_ms, name] : moments) {
    const auto during = [&](const Request& request) {
      return request.t_ms >= t_ms && request.t_ms < t_ms + kAftermathMs;
    };
    Json& row = out["after"].emplace_back(of_others(during));
    row.update({{"event", name}, {"t_ms", t_ms}});
    if (name != "hot-scan" && name != "crowd") continue;
    row["crowd"] =
        of_others([&](const Request& request) { return during(request) && request.viewer % 4 != 3; });
    row["rest"] =
        of_others([&](const Request& request) { return during(request) && request.viewer % 4 == 3; });
  }
}

void add_groups(const Scenario& scenario, const History& history, Json& out) {
  const std::set<std::uint32_t> limited = limited_viewers(scenario);
  std::map<std::uint32_t, std::vector<double>> by_viewer;
  std::map<std::string, std::vector<double>> by_motion;
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (request.t_ms < scenario.warmup_ms) continue;
    by_viewer[request.viewer].push_back(wait_ms(request, slice));
    if (!request.motion.empty() && !limited.contains(request.viewer)) {
      by_motion[request.motion].push_back(wait_ms(request, slice));
    }
  }
  out["viewers"] = by_viewer.size();
  out["motions"] = Json::object();
  for (const auto& [motion, waits] : by_motion) out["motions"][motion] = Latency::of(waits);
  out["limited_viewers"] = Json::array();
  double worst_ms = -1;
  for (const auto& [viewer, waits] : by_viewer) {
    const Latency latency = Latency::of(waits);
    Json row = latency;
    row["viewer"] = viewer;
    if (limited.contains(viewer)) {
      out["limited_viewers"].push_back(row);
    } else if (latency.p99_ms > worst_ms) {
      worst_ms = latency.p99_ms;
      out["worst_viewer"] = row;
    }
  }
}

// A failed slice counts against the cluster on any machine.
void add_starved(const Scenario& scenario, const History& history, std::vector<Share> starved, Json& out) {
  Json& machines = out["client_machines"] = Json::array();
  for (const auto& [name, stolen_share] : history.usage.client_machines) {
    const Result<Share> share = Share::parse(name);
    if (!share) continue;
    const Latency latency =
        latency_of(scenario, history, [&](const Request& request) { return share->owns(request.viewer); });
    machines.emplace_back(latency).update({{"share", name}, {"stolen_share", ratio(stolen_share, 1)}});
    if (stolen_share > kStarvedAbove) starved.push_back(*share);
  }
  std::set<std::string> names;
  for (const Share& share : starved) names.insert(share.name());
  out["starved"] = names;
  if (!starved.empty() && static_cast<double>(names.size()) > kVoidAbove * starved.front().count) {
    out["void"].push_back(
        fmt::format("{} of {} client machines were starved", names.size(), starved.front().count));
  }

  History fed = history;
  std::erase_if(fed.slices, [&](const SliceRecord& slice) {
    const std::uint32_t viewer = scenario.trace.at(slice.line).viewer;
    return slice.ok() && !slice.coarse() && std::ranges::any_of(starved, [&](const Share& share) { return share.owns(viewer); });
  });
  add_latencies(scenario, fed, out["without_starved"]);
  add_groups(scenario, fed, out["without_starved"]);
  out["without_starved"]["phases"] = summarise_phases(scenario, fed);
}

// Returns how many slices were delivered after the warm-up.
double add_slices(const Scenario& scenario, const History& history, Json& out) {
  std::map<std::string, int> errors;
  std::map<std::string, double> sums;
  std::vector<double> send_lags_ms;
  double delivered = 0;
  double asked = 0;
  double arrived = 0;  // While the trace was still asking, so that a backlog shows.
  int wrong = 0;
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (!slice.ok() && !slice.dropped()) ++errors[slice.status];
    if (slice.ok() && !slice.exact()) ++wrong;
    if (request.t_ms >= scenario.warmup_ms) ++asked;
    if (slice.coarse()) continue;
    if (slice.ok() && slice.end_ms >= scenario.warmup_ms && slice.end_ms <= scenario.end_ms()) ++arrived;
    if (!slice.ok() || request.t_ms < scenario.warmup_ms) continue;
    ++delivered;
    send_lags_ms.push_back(slice.start_ms - request.t_ms);
    sums["pixels"] += static_cast<double>(request.plane.width) * request.plane.height;
    sums["inside_pixels"] += static_cast<double>(slice.stats.inside_pixels);
    sums["extents"] += slice.stats.extents;
    sums["moved_extents"] += slice.stats.moved_extents;
    sums["nodes"] += slice.stats.nodes;
    sums["wire_bytes"] += static_cast<double>(slice.stats.wire_bytes);
  }
  for (const char* name : {"pixels", "inside_pixels", "extents", "moved_extents", "nodes", "wire_bytes"}) {
    out[std::string(name) + "_per_slice"] = ratio(sums[name], delivered);
  }
  const double seconds = (scenario.end_ms() - scenario.warmup_ms) / 1000;
  out.update({{"requests", history.slices.size()},
              {"errors", errors},
              {"dropped", std::ranges::count_if(history.slices, &SliceRecord::dropped)},
              {"coarse", std::ranges::count_if(history.slices, &SliceRecord::coarse)},
              {"wrong_slices", wrong},
              {"requests_per_s", ratio(asked, seconds)},
              {"slices_per_s", ratio(arrived, seconds)},
              {"send_lag_p99_ms", Latency::of(send_lags_ms).p99_ms}});
  return delivered;
}

// An ingest counts by the part of its time that lies in the measured stretch.
void add_costs(const Scenario& scenario, const History& history, double slices, Json& out) {
  const Usage& usage = history.usage;
  const double end_ms = scenario.warmup_ms + (usage.seconds * 1000);
  double ingest_cpu_s = 0;
  double ingest_mb = 0;
  for (const EventRecord& record : history.events) {
    const double overlap_ms = std::min(record.end_ms, end_ms) - std::max(record.start_ms, scenario.warmup_ms);
    if (record.event.action != Action::ingest || overlap_ms <= 0) continue;
    const double part = overlap_ms / (record.end_ms - record.start_ms);
    ingest_cpu_s += part * record.cpu_s;
    if (record.ok()) ingest_mb += part * record.event.scan.bytes() / 1e6;
  }
  const double cpu_s = usage.node_cpu_s + usage.catalog_cpu_s + usage.client_cpu_s + ingest_cpu_s;
  const auto each_ms = [&](double seconds) { return ratio(seconds * 1000, slices); };
  out.update({{"cpu_ms_per_slice", each_ms(cpu_s)},
              {"cpu_ms_per_slice_of",
               {{"nodes", each_ms(usage.node_cpu_s)},
                {"catalog", each_ms(usage.catalog_cpu_s)},
                {"clients", each_ms(usage.client_cpu_s - usage.crc_cpu_s)},
                {"crc", each_ms(usage.crc_cpu_s)},
                {"ingest_clients", each_ms(ingest_cpu_s)}}},
              {"busy_cores", ratio(cpu_s, usage.seconds)},
              {"client_cores", usage.client_cores},
              {"node_peak_memory_mb", usage.node_peak_memory_mb},
              {"disk_reads_per_slice", ratio(usage.disk_reads, slices)},
              {"disk_bytes_per_slice", ratio(usage.disk_read_bytes, slices)},
              {"disk_busy_share", usage.disk_busy_share},
              {"busiest_disk_share", usage.busiest_disk_share},
              {"ingest_mb_per_s", ratio(ingest_mb, usage.seconds)}});
}

void add_events(const Scenario& scenario, const History& history, Json& out) {
  std::map<std::string, std::map<std::string, int>> counts;
  out["repairs_s"] = Json::array();
  int after_trace = 0;
  for (const EventRecord& record : history.events) {
    ++counts[std::string(action_name(record.event.action))][record.status];
    if (record.start_ms > scenario.end_ms()) ++after_trace;
    if (const auto missed = missed_fault(record)) out["void"].push_back(*missed);
    if (record.event.action == Action::await_repair && record.ok()) {
      out["repairs_s"].push_back(ratio(record.end_ms - record.start_ms, 1000));
    }
  }
  out.update({{"events", counts}, {"events_after_trace", after_trace}});
}

}  // namespace

Json summarise(const Scenario& scenario, const History& history, std::vector<Share> also_starved) {
  Json out{{"nodes", scenario.nodes}, {"disks_per_node", scenario.disks_per_node}, {"void", Json::array()}};
  add_latencies(scenario, history, out);
  add_groups(scenario, history, out);
  add_starved(scenario, history, std::move(also_starved), out);
  add_costs(scenario, history, add_slices(scenario, history, out), out);
  add_events(scenario, history, out);
  add_overload(scenario, history, out);
  out["phases"] = summarise_phases(scenario, history);
  return out;
}

}  // namespace microtome::bench
