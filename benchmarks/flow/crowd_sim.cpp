// A crowd on a simulated site of any size. It prints one line. journal/hot-scans.md has the results.
#include <CLI/CLI.hpp>

#include "flow/sim_site.h"

namespace microtome::flow {
namespace {

constexpr Duration kFaultAfter = 1500ms;  // From the crowd's start.
constexpr Duration kOnset = 5s;

void inflict(SimSite& site, const std::string& fault) {
  if (fault == "kill-holder") site.kill(site.busiest_holders()[0]);
  if (fault == "freeze-holder") site.freeze(site.busiest_holders()[0]);
  if (fault == "kill-borrower") site.kill(site.busiest_borrower());
  if (fault == "freeze-borrower") site.freeze(site.busiest_borrower());
  if (fault == "replace") site.replace_scan();
  if (fault == "cut-apart") site.cut_nodes_apart();
}

void simulate(const SiteOptions& options, const std::string& fault, bool by_time) {
  SimSite site(options);
  const Duration from = options.crowd_from;
  site.run_until(from);
  const SimSite::Totals before = site.totals;
  const std::size_t first = site.outcomes.size();
  site.run_until(from + kFaultAfter);
  inflict(site, fault);
  site.run_until(options.length + 10s);

  const Duration scored = fault.empty() ? from : from + kFaultAfter;
  const auto slices = static_cast<double>(site.outcomes.size() - first);
  const auto each = [&](std::size_t count) { return static_cast<double>(count) / slices; };
  std::size_t nodes = 0;
  std::size_t failed = 0;
  std::size_t dropped = 0;
  for (const SimSite::Outcome& outcome : std::span(site.outcomes).subspan(first)) {
    nodes += outcome.nodes;
    const bool superseded = outcome.error && outcome.error->code == Code::superseded;
    (superseded ? dropped : failed) += outcome.error || !outcome.wait ? 1 : 0;
  }
  for (Duration at = 0s; by_time && at < options.length; at += 250ms) {
    fmt::print("{:.2f} s: crowd {:.0f} {:.0f}, rest {:.0f} {:.0f}\n", to_ms(at) / 1000,
               site.wait_ms(0.5, true, at, at + 250ms), site.wait_ms(0.99, true, at, at + 250ms),
               site.wait_ms(0.5, false, at, at + 250ms), site.wait_ms(0.99, false, at, at + 250ms));
  }
  fmt::print(
      "crowd p50 {:.0f}, p99 {:.0f} in 5 s and {:.0f} after; rest p50 {:.0f}, p99 {:.0f}; a slice: {:.2f} "
      "CPU ms, "
      "{:.1f} nodes, {:.1f} reads, {:.1f} loans; {} handshakes; {} of {} dropped, {} failed\n",
      site.wait_ms(0.5, true, from, options.length), site.wait_ms(0.99, true, scored, scored + kOnset),
      site.wait_ms(0.99, true, scored + kOnset, options.length),
      site.wait_ms(0.5, false, from, options.length), site.wait_ms(0.99, false, from, options.length),
      to_ms(site.totals.cpu - before.cpu) / slices, each(nodes),
      each(site.totals.disk_reads - before.disk_reads), each(site.totals.borrowed), site.totals.handshakes,
      dropped, slices, failed);
}

}  // namespace
}  // namespace microtome::flow

int main(int argc, char** argv) {
  using namespace microtome;
  flow::SiteOptions options{.supersedes = true};
  std::string fault;
  bool by_time = false;
  int handshake_us = 3000;
  int seconds = 9;
  int crowd_seconds = 3600;
  CLI::App app("Simulate a crowd on one plane");
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.nodes);
  app.add_option("--viewers", options.viewers);
  app.add_option("--crowd", options.crowd, "How many follow the plane; at most three viewers in four");
  app.add_option("--seconds", seconds);
  app.add_option("--crowd-seconds", crowd_seconds);
  app.add_option("--threads", options.threads);
  app.add_option("--width", options.width, "Of a slice");
  app.add_option("--link", options.node_bytes_per_s, "A node's, in bytes a second");
  app.add_option("--disk", options.disk_bytes_per_s, "In bytes a second");
  app.add_option("--coarseness", options.coarseness);
  app.add_flag("--ct", options.crowd_on_ct, "The crowd is on a magnified CT");
  app.add_option("--ct-step", options.ct_step, "Voxels a pixel");
  app.add_option("--cut-cost", options.crowd_cut_cost, "Of the crowd's slices, over that of others");
  app.add_option("--handshake-us", handshake_us, "The CPU time at each end");
  app.add_flag("!--unconnected", options.viewers_connected, "Viewers start with no connections");
  app.add_flag("!--no-spread", options.spreads, "Only holders cut");
  app.add_flag("!--want-all", options.supersedes, "No slice is dropped for a newer one");
  app.add_option("--fault", fault)
      ->check(CLI::IsMember(
          {"kill-holder", "freeze-holder", "kill-borrower", "freeze-borrower", "replace", "cut-apart"}));
  app.add_flag("--by-time", by_time, "Also print p50 and p99 for each quarter of a second");
  CLI11_PARSE(app, argc, argv);
  options.handshake = handshake_us * 1us;
  options.length = seconds * 1s;
  options.crowd_until = options.crowd_from + (crowd_seconds * 1s);
  flow::simulate(options, fault, by_time);
}
