#include "bench/overload.h"

#include <algorithm>
#include <map>

#include "bench/latency.h"

namespace microtome::bench {
namespace {

constexpr double kTimelyMs = 200;
constexpr double kRecoveryMs = 2000;

std::vector<double> marks(const Scenario& scenario, const std::string& label) {
  std::vector<double> times_ms;
  for (const Event& event : scenario.events) {
    if (event.action == Action::mark && event.label == label) times_ms.push_back(event.t_ms);
  }
  return times_ms;
}

Latency latency_between(const Scenario& scenario, const History& history, double from_ms, double to_ms) {
  return latency_of(scenario, history,
                    [&](const Request& request) { return request.t_ms >= from_ms && request.t_ms < to_ms; });
}

double per_second(double count, double span_ms) { return std::round(count / span_ms * 10'000) / 10; }

// The rate of the last step before the first whose p99 is late. A step is scored once its newcomers are in.
void add_ramp(const Scenario& scenario, const History& history, std::vector<double> steps_ms, Json& out) {
  steps_ms.push_back(scenario.end_ms());
  out.update({{"capacity_per_s", 0.0}, {"capacity_reached", false}, {"ramp", Json::array()}});
  for (std::size_t step = 0; step + 1 < steps_ms.size(); ++step) {
    const double from_ms = steps_ms[step] + kRecoveryMs;
    const Latency latency = latency_between(scenario, history, from_ms, steps_ms[step + 1]);
    if (latency.slices == 0) continue;
    const double rate = per_second(static_cast<double>(latency.slices), steps_ms[step + 1] - from_ms);
    out["ramp"].emplace_back(latency)["requests_per_s"] = rate;
    if (latency.p99_ms > kTimelyMs) out["capacity_reached"] = true;
    if (out["capacity_reached"] == false) out["capacity_per_s"] = rate;
  }
}

// A viewer's share is the timely part of its own requests, since people who rest ask for less.
Json score_surge(const Scenario& scenario, const History& history, double from_ms, double to_ms) {
  struct Counts {
    double asked = 0;
    double timely = 0;
    double coarse = 0;  // Pictures that came in time.
  };
  std::map<std::uint32_t, Counts> by_viewer;
  Counts all;
  double slowest_ms = 0;
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (request.t_ms < from_ms || request.t_ms >= to_ms) continue;
    for (Counts* counts : {&all, &by_viewer[request.viewer]}) {
      ++counts->asked;
      if (wait_ms(request, slice) <= kTimelyMs) ++counts->timely;
      if (slice.coarse() && slice.end_ms - request.t_ms <= kTimelyMs) ++counts->coarse;
    }
    slowest_ms = std::max(slowest_ms, slice.end_ms - request.t_ms);
  }
  double least = 1;
  double least_pictures = 1;
  for (const auto& [viewer, counts] : by_viewer) {
    least = std::min(least, counts.timely / counts.asked);
    least_pictures = std::min(least_pictures, (counts.timely + counts.coarse) / counts.asked);
  }
  return {{"requests_per_s", per_second(all.asked, to_ms - from_ms)},
          {"timely_per_s", per_second(all.timely, to_ms - from_ms)},
          {"least_share", all.timely > 0 ? std::round(100 * least * all.asked / all.timely) / 100 : 0},
          {"coarse_per_s", per_second(all.coarse, to_ms - from_ms)},
          {"least_pictures", std::round(100 * least_pictures) / 100},
          {"slowest_end_ms", std::round(slowest_ms)},
          {"recovered", latency_between(scenario, history, to_ms + kRecoveryMs, kNoLimit)}};
}

}  // namespace

void add_overload(const Scenario& scenario, const History& history, Json& summary) {
  std::vector<int> timely(static_cast<std::size_t>(std::max(scenario.end_ms(), 0.0) / 1000) + 1);
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (request.t_ms >= 0 && wait_ms(request, slice) <= kTimelyMs)
      ++timely.at(static_cast<std::size_t>(request.t_ms / 1000));
  }
  summary["timely_by_second"] = timely;
  if (const auto steps = marks(scenario, kRampMark); !steps.empty())
    add_ramp(scenario, history, steps, summary);
  if (const auto starts = marks(scenario, kSurgeMark); !starts.empty()) {
    const auto ends = marks(scenario, kSurgeEndMark);
    summary["surge"] = score_surge(scenario, history, starts[0], ends.empty() ? scenario.end_ms() : ends[0]);
  }
  for (const EventRecord& record : history.events) {
    if (record.event.action != Action::bulk_read) continue;
    summary["bulk_reads"].push_back(
        {{"mb_per_s", per_second(record.read_mb, record.end_ms - record.start_ms)},
         {"viewers", latency_between(scenario, history, record.start_ms, record.end_ms)}});
  }
}

std::string describe_overload(const Json& summary) {
  std::string text;
  for (const Json& step : summary.value("ramp", Json::array()))
    text +=
        fmt::format("ramp     {} slices/s: p99 {} ms\n", dump(step["requests_per_s"]), dump(step["p99_ms"]));
  if (summary.contains("capacity_per_s")) {
    text += fmt::format("capacity {}{} slices/s\n", summary["capacity_reached"] == true ? "" : "at least ",
                        dump(summary["capacity_per_s"]));
  }
  if (summary.contains("surge")) {
    const Json& surge = summary["surge"];
    text += fmt::format(
        "surge    {} slices/s on time of {} asked; the worst viewer got {} of the mean; all ended within {} "
        "ms; "
        "p99 {} ms from 2 s after\n",
        dump(surge["timely_per_s"]), dump(surge["requests_per_s"]), dump(surge["least_share"]),
        dump(surge["slowest_end_ms"]), dump(surge["recovered"]["p99_ms"]));
    if (surge["coarse_per_s"] > 0) {
      text += fmt::format("coarse   {} pictures/s besides; every viewer got some picture on time for {} of its requests\n",
                          dump(surge["coarse_per_s"]), dump(surge["least_pictures"]));
    }
  }
  for (const Json& read : summary.value("bulk_reads", Json::array())) {
    text += fmt::format("bulk     {} MB/s beside {} slices with p99 {} ms\n", dump(read["mb_per_s"]),
                        dump(read["viewers"]["slices"]), dump(read["viewers"]["p99_ms"]));
  }
  return text;
}

}  // namespace microtome::bench
