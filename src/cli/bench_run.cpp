#include <algorithm>
#include <csignal>

#include "bench/latency.h"
#include "bench/phases.h"
#include "bench/run.h"
#include "bench/timeline.h"
#include "bench/verify.h"
#include "cli/bench.h"

namespace microtome::cli {
namespace {

struct Arguments {
  std::string dir;
  std::string out;
  std::string share = "0/1";
  std::uint32_t scanners = 0;
  std::optional<double> start_unix_s;
  std::vector<std::string> gateways;
  std::string gateway_ca;
  bench::LocalOptions local;
  bench::RunOptions run;
};

std::atomic<bool> interrupted = false;

// Turns SIGINT, SIGTERM and SIGHUP into a stop request, so that the run can clean up. Unlike LongJob, it
// outlasts a second signal, which would leave a whole cluster running.
class Interruption {
 public:
  Interruption() {
    for (const int number : {SIGINT, SIGTERM, SIGHUP})
      (void)std::signal(number, [](int) { interrupted = true; });
  }
  [[nodiscard]] std::stop_token token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::jthread watcher_{[this](const std::stop_token& done) {
    const bench::Timeline clock{.stop = done};
    while (!interrupted && clock.sleep_until(clock.now_ms() + 50)) {
    }
    source_.request_stop();
  }};
};

using Step = Result<> (*)(const Globals&, const bench::Scenario&, const Arguments&);

Action with_scenario(CLI::App& app, const std::shared_ptr<Arguments>& arguments, Step step) {
  app.add_option("dir", arguments->dir, "The scenario's folder")->required();
  app.add_option("--out", arguments->out, "The folder for the results")->required();
  return [=](const Globals& globals) -> Result<> {
    const bench::Scenario scenario = MT_TRY(bench::load_scenario(arguments->dir));
    std::filesystem::create_directories(arguments->out);
    const Interruption interruption;
    arguments->run.stop = interruption.token();
    arguments->run.say = [](const std::string& line) { remark("{}\n", line); };
    return step(globals, scenario, *arguments);
  };
}

void add_client_options(CLI::App& app, ClientOptions& client) {
  app.add_flag("!--no-shift", client.shift_replicas, "Never move reads away from slow disks or nodes");
  app.add_option("--prefetch", client.prefetch_steps, "Steps to read ahead")->capture_default_str();
  app.add_option_function<std::size_t>(
         "--window-mb", [&client](std::size_t mb) { client.window_bytes = mb * kMiB; },
         "Each viewer's credit")
      ->check(CLI::Range(1, 4096));
}

Result<> verify(const bench::Scenario& scenario, bench::History& history, const bench::RunOptions& options) {
  options.say(fmt::format("checking {} slices", history.slices.size()));
  bench::verify(scenario, history, options.stop);
  if (options.stop.stop_requested()) return fail(Code::superseded, "the benchmark was interrupted");
  return {};
}

Result<> run(const Globals& globals, const bench::Scenario& scenario, const Arguments& arguments) {
  bench::LocalOptions local = arguments.local;
  local.logs = Path(arguments.out) / "logs";
  bench::History history = MT_TRY(bench::run_locally(scenario, local, arguments.run));
  MT_TRY(verify(scenario, history, arguments.run));
  return report_run(globals, scenario, history, arguments.out);
}

Result<> load(const Globals& globals, const bench::Scenario& scenario, const Arguments& arguments) {
  const bench::Share share = MT_TRY(bench::Share::parse(arguments.share));
  const bench::History history = MT_TRY(bench::load_scans(scenario, globals.cluster, share, arguments.run));
  MT_TRY(bench::save_part(history, Path(arguments.out) / fmt::format("load-{}.jsonl.zst", share.index)));
  globals.print({{"scans", history.events.size()}}, "");
  return {};
}

Result<> replay(const Globals& globals, const bench::Scenario& scenario, const Arguments& arguments) {
  bench::Share share = MT_TRY(bench::Share::parse(arguments.share));
  share.scanners = arguments.scanners;
  if (share.scanners >= share.count)
    return fail(Code::invalid, "--scanners must leave a share for the viewers");
  bench::RunOptions options = arguments.run;
  const std::string ca_pem = arguments.gateway_ca.empty() ? "" : MT_TRY(read_file(arguments.gateway_ca));
  for (const std::string& url : arguments.gateways) options.gateways.push_back({url, ca_pem});
  bench::History history =
      MT_TRY(bench::replay_share(scenario, globals.cluster, share, arguments.start_unix_s, options));
  const bench::Latency latency = bench::latency_of(scenario, history, [](const auto&) { return true; });
  const std::string waits = fmt::format("{} slices, p50 {} ms, p99 {} ms, {} errors", latency.slices,
                                        latency.p50_ms, latency.p99_ms, latency.errors);
  arguments.run.say(waits);
  // The check takes long, and `merge` makes up for one that is cut short.
  const Path part = Path(arguments.out) / fmt::format("replay-{}.jsonl.zst", share.index);
  MT_TRY(bench::save_part(history, part));
  MT_TRY(verify(scenario, history, arguments.run));
  MT_TRY(bench::save_part(history, part));
  const auto wrong =
      std::ranges::count_if(history.slices, [](const auto& slice) { return slice.ok() && !slice.exact(); });
  if (wrong > 0) return fail(Code::damaged, "{} slices differ from the reference", wrong);
  Json summary = latency;
  summary["phases"] = bench::summarise_phases(scenario, history);
  globals.print(summary, bench::describe_phases(summary["phases"]) + waits + ", none wrong");
  return {};
}

}  // namespace

Action declare_run(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("--work", arguments->local.work, "Where to put the cluster while it runs")->required();
  app.add_flag("--tls", arguments->local.tls, "Encrypt the nodes' connections, as off loopback");
  app.add_option("--gateways", arguments->local.gateways,
                 "Start so many gateways, and put the viewers behind them");
  app.add_option("--node-threads", arguments->local.node_threads, "Network threads of each node");
  add_client_options(app, arguments->run.client);
  return with_scenario(app, arguments, run);
}

Action declare_load(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("--share", arguments->share, "K/N: every Nth scan, from scan K")->capture_default_str();
  return with_scenario(app, arguments, load);
}

Action declare_replay(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("--share", arguments->share, "K/N: every Nth viewer, from viewer K")->capture_default_str();
  app.add_option("--scanners", arguments->scanners, "So many of the last shares only ingest");
  app.add_option("--gateway", arguments->gateways, "Put the viewers behind the gateways at these URLs")
      ->delimiter(',');
  app.add_option("--gateway-ca", arguments->gateway_ca, "The PEM file of their authority");
  app.add_option("--start-at", arguments->start_unix_s, "The trace's time 0, in seconds since 1970");
  add_client_options(app, arguments->run.client);
  return with_scenario(app, arguments, replay);
}

}  // namespace microtome::cli
