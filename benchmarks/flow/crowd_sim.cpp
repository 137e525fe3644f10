// A crowd on a simulated site of any size. It prints waits as p50/p90/p99/late, in ms and in the share that
// was dropped or took over 200 ms, and then the costs of a slice. journal/hot-scans.md has the results.
#include <CLI/CLI.hpp>

#include <set>
#include "flow/sim_site.h"

namespace microtome::flow {
namespace {

constexpr Duration kFaultAfter = 1500ms;  // From the crowd's start.
constexpr Duration kOnset = 5s;
constexpr Duration kSample = 250ms;

void inflict(SimSite& site, NodeId nodes, const std::string& fault) {
  if (fault == "kill-holder") site.kill(site.busiest_holders()[0]);
  if (fault == "freeze-holder") site.freeze(site.busiest_holders()[0]);
  if (fault == "kill-borrower") site.kill(site.busiest_borrower());
  if (fault == "freeze-borrower") site.freeze(site.busiest_borrower());
  for (NodeId node = 0; fault == "kill-rack" && node < nodes / 12; ++node) site.kill(node);
  if (fault == "replace") site.replace_scan();
  if (fault == "cut-apart") site.cut_nodes_apart();
}

// The waits of the crowd or of the rest, for the requests of a span.
std::string waits(const SimSite& site, bool of_crowd, Duration from, Duration until) {
  double count = 0;
  double late = 0;
  for (const SimSite::Outcome& outcome : site.outcomes) {
    if (outcome.of_crowd != of_crowd || outcome.asked_at < from || outcome.asked_at >= until) continue;
    ++count;
    late += outcome.error || outcome.wait.value_or(1h) > kTimely ? 1 : 0;
  }
  const auto wait_ms = [&](double quantile) {
    const double ms = site.wait_ms(quantile, of_crowd, from, until);
    return ms >= to_ms(1h) ? INFINITY : ms;
  };
  return fmt::format("{:.0f}/{:.0f}/{:.0f}/{:.2f}%", wait_ms(0.5), wait_ms(0.9), wait_ms(0.99),
                     100 * late / count);
}

// The means for a slice of a span, which ends at two samples of the totals.
std::string costs(const SimSite& site, std::span<const SimSite::Totals> totals, Duration from,
                  Duration until) {
  double slices = 0;
  std::size_t nodes = 0;
  for (const SimSite::Outcome& outcome : site.outcomes) {
    if (outcome.asked_at < from || outcome.asked_at >= until || outcome.nodes == 0) continue;
    ++slices;
    nodes += outcome.nodes;
  }
  const SimSite::Totals& first = totals[from / kSample];
  const SimSite::Totals& last = totals[until / kSample];
  const auto each = [&](std::size_t count) { return static_cast<double>(count) / slices; };
  return fmt::format(
      "{:.1f} CPU ms, {:.0f} nodes, {:.0f} messages, {:.0f} pings, {:.0f} reads, {:.0f} dealt, {:.1f} loans",
      to_ms(last.cpu - first.cpu) / slices, each(nodes), each(last.messages - first.messages),
      each(last.pings - first.pings), each(last.disk_reads - first.disk_reads),
      each(last.dealt - first.dealt), each(last.borrowed - first.borrowed));
}

// The second after each of the crowd's jumps, and where its slowest slices waited.
void print_jump(const SimSite& site, Duration at) {
  std::map<NodeId, int> ended;
  std::array<double, 7> sums{};
  double count = 0;
  const double slow_ms = std::min(site.wait_ms(0.9, true, at, at + 1s), to_ms(kTimely));
  for (const SimSite::Outcome& outcome : site.outcomes) {
    if (!outcome.of_crowd || outcome.asked_at < at || outcome.asked_at >= at + 1s || outcome.error || to_ms(outcome.wait.value_or(0s)) < slow_ms) continue;
    const Phases& p = outcome.phases;
    const std::array parts{p.half_ms, p.ninety_ms, p.last_ms, p.most.disk_ms, p.last.disk_ms, p.last.network_ms, p.last.unhedged_ms};
    std::ranges::transform(sums, parts, sums.begin(), std::plus());
    ++count;
    ++ended[p.overtaken_node.value_or(p.last_node)];
  }
  for (double& sum : sums) sum /= count;
  fmt::print("JUMP {:.2f} crowd {} rest {} half {:.0f} ninety {:.0f} last {:.0f} mostloan {:.0f} lastloan {:.0f} net {:.0f} unhedged {:.0f};", to_ms(at) / 1000, waits(site, true, at, at + 1s), waits(site, false, at, at + 1s), sums[0], sums[1], sums[2], sums[3], sums[4], sums[5], sums[6]);
  for (int k = 0; k < 4 && !ended.empty(); ++k) {
    const auto most = std::ranges::max_element(ended, {}, [](const auto& entry) { return entry.second; });
    const NodeId n = most->first, c = n / 4 * 4;
    fmt::print(" t{} {:.0f}% [{:.0f} {:.0f} {:.0f} {:.0f}]", n % 4, 100 * most->second / count, 100 * site.stolen_from(c), 100 * site.stolen_from(c + 1), 100 * site.stolen_from(c + 2), 100 * site.stolen_from(c + 3));
    ended.erase(most);
  }
  fmt::print("\n");
}

void simulate(const SiteOptions& options, const std::string& fault, bool by_time) {
  SimSite site(options);
  const Duration from = options.crowd_from;
  const Duration end = options.length;
  std::vector<SimSite::Totals> totals;
  for (Duration at = 0s; at <= end; at += kSample) {
    for (Duration t = at - kSample + 50ms; TRIAL(DUMP, 0) > 0 && t <= at && at >= from; t += 50ms) { site.run_until(t); site.dump(); }
    site.run_until(at);
    totals.push_back(site.totals);
    if (at > from && (at - from) % 1s == 250ms && at - from > 1s) print_jump(site, at - 1250ms);
    if (TRIAL(LAGS, 0) > 0 && (at == from || at == from + 1s)) {
      std::map<int, std::multiset<int>> by;
      for (NodeId n = 0; n < options.nodes; ++n) by[static_cast<int>(site.stolen_from(n) * 10)].insert(site.lag_of(n));
      for (auto& [s, l] : by) fmt::print("LAG stolen {}0: n {} min {} med {} p90 {} max {}\n", s, l.size(), *l.begin(), *std::next(l.begin(), l.size() / 2), *std::next(l.begin(), l.size() * 9 / 10), *l.rbegin());
    }
    if (at == from + kFaultAfter) inflict(site, options.nodes, fault);
  }
  site.run_until(end + 10s);
  print_jump(site, end - 1s);

  for (Duration at = 0s; by_time && at < end; at += kSample) {
    fmt::print("{:.2f} s: crowd {}, rest {}; {}\n", to_ms(at) / 1000, waits(site, true, at, at + kSample),
               waits(site, false, at, at + kSample), costs(site, totals, at, at + kSample));
  }
  const Duration scored = fault.empty() ? from : from + kFaultAfter;
  const auto failed = std::ranges::count_if(site.outcomes, [](const SimSite::Outcome& outcome) {
    return outcome.error ? outcome.error->code != Code::superseded : !outcome.wait;
  });
  fmt::print("crowd {} in 5 s, {} after; rest {}; {}; {} handshakes, {} failed\n",
             waits(site, true, scored, scored + kOnset), waits(site, true, scored + kOnset, end),
             waits(site, false, from, end), costs(site, totals, from, end), site.totals.handshakes, failed);
}

}  // namespace
}  // namespace microtome::flow

int main(int argc, char** argv) {
  using namespace microtome;
  flow::SiteOptions options{.nodes_connected = true, .by_cubes = true, .supersedes = true};
  std::string fault;
  bool by_time = false;
  int handshake_us = 3000;
  int message_us = 0;
  int caller_us = 30;
  int first_contact_ms = 0;
  int pause_ms = 10;
  int calm_quarters = 3;
  double seconds = 9;
  int crowd_seconds = 3600;
  CLI::App app("Simulate a crowd on one plane");
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.nodes);
  app.add_option("--viewers", options.viewers);
  app.add_option("--crowd", options.crowd, "How many follow the plane; at most three viewers in four");
  app.add_option("--seconds", seconds);
  app.add_option("--crowd-seconds", crowd_seconds);
  app.add_option("--calm-quarters", calm_quarters, "The quarters of a second before the crowd");
  app.add_option("--stolen", options.stolen, "The part of its time that the median machine is paused");
  app.add_option("--slow-machines", options.slow_machines, "Hosts shift as measured ones did, times this");
  app.add_option("--copies", options.copies);
  app.add_option("--pause-ms", pause_ms, "The median pause");
  app.add_option("--message-us", message_us, "What a node's link spends on each message");
  app.add_option("--caller-us", caller_us, "What a viewer or a borrower spends on each message");
  app.add_option("--first-contact-ms", first_contact_ms,
                 "The mean delay of a first connection between nodes");
  app.add_option("--tunnel", options.nodes_per_tunnel, "So many nodes share a link, in both directions");
  app.add_option("--viewer-link", options.viewer_bytes_per_s, "In bytes a second");
  app.add_option("--threads", options.threads);
  app.add_option("--width", options.width, "Of a slice");
  app.add_option("--link", options.node_bytes_per_s, "A node's, in bytes a second");
  app.add_option("--disk", options.disk_bytes_per_s, "In bytes a second");
  app.add_option("--coarseness", options.coarseness);
  app.add_flag("--declared", options.declared, "The crowd says how large it is");
  app.add_flag("--classes", options.classes, "It is four classes, with latecomers");
  app.add_flag("!--by-extents", options.by_cubes, "Viewers name no cubes");
  app.add_flag("--ct", options.crowd_on_ct, "The crowd is on a magnified CT");
  app.add_option("--ct-step", options.ct_step, "Voxels a pixel");
  app.add_option("--cut-cost", options.crowd_cut_cost, "Of the crowd's slices, over that of others");
  app.add_option("--handshake-us", handshake_us, "The CPU time at each end");
  app.add_flag("!--unconnected", options.viewers_connected, "Viewers start with no connections");
  app.add_flag("!--nodes-unconnected", options.nodes_connected, "Nodes start with none to one another");
  app.add_flag("!--striped", options.whole_cubes, "Layouts are as release 0.7 made them");
  app.add_flag("!--no-spread", options.spreads, "Only holders cut");
  app.add_flag("!--want-all", options.supersedes, "No slice is dropped for a newer one");
  app.add_option("--fault", fault)
      ->check(CLI::IsMember({"kill-holder", "freeze-holder", "kill-borrower", "freeze-borrower", "kill-rack",
                             "replace", "cut-apart"}));
  app.add_flag("--by-time", by_time, "Also print p50 and p99 for each quarter of a second");
  CLI11_PARSE(app, argc, argv);
  options.handshake = handshake_us * 1us;
  options.message_time = message_us * 1us;
  options.caller_time = caller_us * 1us;
  options.first_contact = first_contact_ms * 1ms;
  options.pause = pause_ms * 1ms;
  options.crowd_from = calm_quarters * flow::kSample;
  options.length = std::lround(seconds * 4) * flow::kSample;
  options.crowd_until = options.crowd_from + (crowd_seconds * 1s);
  flow::simulate(options, fault, by_time);
}
