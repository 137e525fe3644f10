#include "bench/phases.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "bench/latency.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kNamedNodes = 10;

template <class Of>
struct Part {
  const char* key;
  float Of::* ms;
  const char* title;
};

constexpr std::array<Part<Phases>, 6> kMoments{{
    {"planned_ms", &Phases::planned_ms, "planned"},
    {"sent_ms", &Phases::sent_ms, "sent"},
    {"half_ms", &Phases::half_ms, "half of its nodes have answered"},
    {"ninety_ms", &Phases::ninety_ms, "90% have"},
    {"last_ms", &Phases::last_ms, "the last has"},
    {"merging_ms", &Phases::merging_ms, "the client's merging, meanwhile"},
}};

constexpr std::array<Part<AskPhases>, 6> kStages{{
    {"unsent_ms", &AskPhases::unsent_ms, "waiting to be sent"},
    {"unhedged_ms", &AskPhases::unhedged_ms, "waiting to be hedged"},
    {"queued_ms", &AskPhases::queued_ms, "waiting for its node's thread"},
    {"disk_ms", &AskPhases::disk_ms, "disks"},
    {"cutting_ms", &AskPhases::cutting_ms, "cutting and coding"},
    {"network_ms", &AskPhases::network_ms, "network or socket"},
}};

struct Sample {
  double wait_ms;
  const Phases* phases;
};

double rounded(double value) { return std::round(value * 100) / 100; }

Json write_parts(const auto& parts, const auto& times) {
  Json out;
  for (const auto& part : parts) out[part.key] = rounded(times.*part.ms);
  return out;
}

void read_parts(const auto& parts, const Json& in, auto& times) {
  for (const auto& part : parts) times.*part.ms = in.at(part.key);
}

void add_parts(const auto& parts, const auto& times, double weight, auto& sum) {
  for (const auto& part : parts) sum.*part.ms += static_cast<float>(weight * (times.*part.ms));
}

Json write_times(const Phases& phases) {
  Json out = write_parts(kMoments, phases);
  out.update({{"most", write_parts(kStages, phases.most)}, {"last", write_parts(kStages, phases.last)}});
  return out;
}

Json summarise_group(std::span<const Sample> samples) {
  const double weight = 1.0 / static_cast<double>(samples.size());
  Phases mean;
  AskPhases longest;  // The share of the slices in which each stage of the last ask was its longest.
  double wait_ms = 0;
  std::map<NodeId, double> blame;
  for (const Sample& sample : samples) {
    const Phases& phases = *sample.phases;
    wait_ms += weight * sample.wait_ms;
    add_parts(kMoments, phases, weight, mean);
    add_parts(kStages, phases.most, weight, mean.most);
    add_parts(kStages, phases.last, weight, mean.last);
    const auto stage = std::ranges::max(kStages, {}, [&](const auto& part) { return phases.last.*part.ms; });
    longest.*stage.ms += static_cast<float>(weight);
    blame[phases.overtaken_node.value_or(phases.last_node)] += weight;
  }
  Json out = write_times(mean);
  out.update({{"slices", samples.size()},
              {"wait_ms", rounded(wait_ms)},
              {"tail_ms", rounded(mean.last_ms - mean.ninety_ms)},
              {"longest_stage_share", write_parts(kStages, longest)}});
  std::vector<std::pair<NodeId, double>> nodes(blame.begin(), blame.end());
  std::ranges::sort(nodes, {}, [](const auto& entry) { return std::pair(-entry.second, entry.first); });
  nodes.resize(std::min(nodes.size(), kNamedNodes));
  for (const auto& [node, share] : nodes)
    out["last_nodes"].push_back({{"node", node}, {"share", rounded(share)}});
  return out;
}

}  // namespace

Json write_phases(const Phases& phases) {
  Json out = write_times(phases);
  out["last_node"] = phases.last_node;
  if (phases.overtaken_node) out["overtaken_node"] = *phases.overtaken_node;
  return out;
}

Phases read_phases(const Json& in) {
  Phases phases{.last_node = in.at("last_node"),
                .overtaken_node = in.value("overtaken_node", std::optional<NodeId>())};
  read_parts(kMoments, in, phases);
  read_parts(kStages, in.at("most"), phases.most);
  read_parts(kStages, in.at("last"), phases.last);
  return phases;
}

Json summarise_phases(const Scenario& scenario, const History& history) {
  std::vector<Sample> samples;
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (slice.ok() && !slice.coarse() && request.t_ms >= scenario.warmup_ms && slice.stats.phases.last_ms > 0)
      samples.push_back({wait_ms(request, slice), &slice.stats.phases});
  }
  if (samples.empty()) return nullptr;
  std::ranges::sort(samples, {}, &Sample::wait_ms);
  const auto between = [&](std::size_t low_percent, std::size_t high_percent) {
    const std::size_t first = samples.size() * low_percent / 100;
    return summarise_group(
        std::span(samples).subspan(first, (((samples.size() * high_percent) + 99) / 100) - first));
  };
  return {{"typical", between(40, 60)}, {"slowest", between(99, 100)}};
}

std::string describe_phases(const Json& phases) {
  if (phases.is_null()) return "";
  std::string text = fmt::format("{:<40}{:>12}{:>12}\n", "mean ms from the request", "typical", "slowest 1%");
  const auto add_row = [&](const std::string& title, const std::string& path) {
    const Json::json_pointer at('/' + path);
    text += fmt::format("{:<40}{:>12.1f}{:>12.1f}", title, phases["typical"][at].get<double>(),
                        phases["slowest"][at].get<double>());
  };
  for (const auto& moment : kMoments) {
    add_row(moment.title, moment.key);
    text += '\n';
  }
  add_row("the long tail, from 90% to the last", "tail_ms");
  text += '\n';
  add_row("whole in the viewer's memory", "wait_ms");
  text += "\nan ask among the first 90%\n";
  for (const auto& stage : kStages) {
    if (stage.ms == &AskPhases::unhedged_ms) continue;
    add_row(fmt::format("  {}", stage.title), fmt::format("most/{}", stage.key));
    text += '\n';
  }
  text += fmt::format("{:<64}{:>16}\n", "the last ask", "its longest in");
  for (const auto& stage : kStages) {
    add_row(fmt::format("  {}", stage.title), fmt::format("last/{}", stage.key));
    for (const char* group : {"typical", "slowest"})
      text += fmt::format("{:>7.0f}%", 100 * phases[group]["longest_stage_share"][stage.key].get<double>());
    text += '\n';
  }
  text += "the slowest 1% waited last for node";
  for (const Json& node : phases["slowest"]["last_nodes"])
    text += fmt::format(" {} ({:.0f}%)", node["node"].get<NodeId>(), 100 * node["share"].get<double>());
  return text + '\n';
}

}  // namespace microtome::bench
