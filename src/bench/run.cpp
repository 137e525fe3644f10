#include "bench/run.h"

#include <cstdlib>
#include <future>

#include "base/parallel.h"
#include "bench/events.h"
#include "bench/gateways.h"
#include "bench/meter.h"
#include "bench/planting.h"
#include "bench/scans.h"

namespace microtome::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kIngestsAtOnce = 3;
constexpr std::size_t kPlantingsAtOnce = 4;
constexpr std::size_t kResetsAtOnce = 256;
constexpr Duration kDropTimeout = 180s;  // A node first takes all of its cache's memory from the kernel.
constexpr Duration kLeadTime = 100ms;    // For the viewers' threads to start.

Result<> check_not_stopped(const RunOptions& options) {
  if (options.stop.stop_requested()) return fail(Code::superseded, "the benchmark was interrupted");
  return {};
}

// Times the records from `timeline`'s zero.
Result<History> load(const Scenario& scenario, const Testbed& testbed, const Share& share,
                     const Timeline& timeline, const RunOptions& options) {
  History history;
  for (std::size_t i = 0; i < scenario.scans.size(); ++i) {
    if (share.owns(i))
      history.events.push_back({{.status = "ok"}, {.action = Action::ingest, .scan = scenario.scans[i]}});
  }
  // Versions of one name keep their order.
  const bool repeats = std::ranges::any_of(scenario.scans, [&](const Phantom& scan) {
    return std::ranges::count(scenario.scans, scan.name, &Phantom::name) > 1;
  });
  const std::size_t at_once = scenario.computed_disks ? kPlantingsAtOnce : kIngestsAtOnce;
  parallel_each(history.events.size(), repeats ? 1 : at_once, [&](std::size_t i) {
    if (options.stop.stop_requested()) return;
    EventRecord& record = history.events[i];
    record.start_ms = timeline.now_ms();
    const Result<> done = scenario.computed_disks ? plant_phantom(testbed, record)
                                                  : ingest_phantom(testbed, record, options.stop);
    if (!done) record.set_error(done.error());
    record.end_ms = timeline.now_ms();
  });
  MT_TRY(check_not_stopped(options));
  double gb = 0;
  for (const EventRecord& record : history.events) {
    if (!record.ok())
      return fail(parse_code(record.status), "cannot ingest {}: {}", record.event.scan.name, record.message);
    gb += record.event.scan.bytes() / 1e9;
  }
  options.say(fmt::format("loaded {:.1f} GB in {:.1f} s", gb, timeline.now_ms() / 1000));
  return history;
}

void move_back(History& history, Duration earlier) {
  for (EventRecord& record : history.events) {
    record.start_ms -= to_ms(earlier);
    record.end_ms -= to_ms(earlier);
    record.event.t_ms = record.start_ms;
  }
}

// Gives every disk the scenario's speed, and empties the caches.
Result<> reset_nodes(const Testbed& testbed, DiskModels& disks) {
  const auto reset = [&](NodeId node) -> Result<> {
    MT_TRY(testbed.call(node, "cache.drop", Json::object(), kDropTimeout));
    return disks.restore(node);
  };
  std::vector<Result<>> results(testbed.roster.size());
  parallel_each(results.size(), kResetsAtOnce,
                [&](std::size_t i) { results[i] = reset(testbed.roster[i].id); });
  for (const Result<>& result : results) MT_TRY(result);
  return {};
}

// `zero` is the moment to start. If it is empty, it is set once the viewers are ready.
Result<History> replay(const Scenario& scenario, const Testbed& testbed, const Faults* faults,
                       const Share& share, std::optional<Time>& zero, const RunOptions& options) {
  Viewers viewers(scenario, share);
  MT_TRY(viewers.connect(testbed.config, options.client, options.gateways));
  DiskModels disks(testbed, scenario);
  if (const Result<> reset = share.leads() ? reset_nodes(testbed, disks) : Result<>(); !reset) {
    if (testbed.local) return std::unexpected(reset.error());
    // An operator's cluster may have a node down on purpose.
    options.say("not every node was reset: " + reset.error().message);
  }
  const Timeline timeline{zero.value_or(Clock::now() + kLeadTime), options.stop};
  zero = timeline.zero;
  options.say(fmt::format("replaying {:.0f} s; ready at {:.1f} s", scenario.end_ms() / 1000,
                          timeline.now_ms() / 1000));

  Meter meter(testbed, timeline, scenario.warmup_ms, share, [&](NodeId node) { (void)disks.restore(node); });
  const Stage stage{scenario, testbed, faults, disks, viewers, timeline, share};
  auto events = std::async(std::launch::async, [&] { return play_events(stage); });
  History history{.slices = viewers.replay(timeline), .usage = meter.finish()};
  history.usage.crc_cpu_s = viewers.crc_cpu_s();
  history.events = events.get();
  MT_TRY(check_not_stopped(options));
  return history;
}

// Owns a new folder, and the cluster in it.
class Scratch {
 public:
  Scratch(Path dir, Path logs) : dir_(std::move(dir)), logs_(std::move(logs)) {}
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;

  ~Scratch() {
    std::error_code ignored;
    if (const auto cluster = cluster::LocalCluster::open(dir_)) {
      (void)cluster->down();
      for (NodeId node = 0; node < cluster->settings().nodes; ++node) keep_logs(cluster->node_dir(node));
    }
    fs::remove_all(dir_, ignored);
  }

 private:
  void keep_logs(const Path& node_dir) const {
    std::error_code ignored;
    fs::create_directories(logs_, ignored);
    for (const fs::directory_entry& entry : fs::directory_iterator(node_dir, ignored)) {
      if (entry.path().extension() != ".log") continue;
      const std::string name = node_dir.filename().string() + "-" + entry.path().filename().string();
      fs::copy_file(entry, logs_ / name, fs::copy_options::overwrite_existing, ignored);
    }
  }

  Path dir_;
  Path logs_;
};

}  // namespace

Result<History> run_locally(const Scenario& scenario, const LocalOptions& local, const RunOptions& options) {
  const bool cuttable = scenario.has(Action::cut);
  if (cuttable || scenario.network_mbit_per_s > 0) MT_TRY(enter_private_network());
  fs::create_directories(local.work);
  std::string dir = fs::absolute(local.work / "cluster-XXXXXX");
  if (::mkdtemp(dir.data()) == nullptr) return fail_errno(Code::invalid, "cannot make " + dir);
  const Scratch scratch(dir, local.logs);
  const auto cluster = MT_TRY(
      cluster::LocalCluster::create(dir, {.nodes = scenario.nodes,
                                          .disks = scenario.disks_per_node,
                                          .cache_mb = scenario.cache_mb_per_node,
                                          .throttle = scenario.disk,
                                          .threads = local.node_threads.value_or(scenario.threads_per_node),
                                          .tls = local.tls,
                                          .gateway = false,
                                          .racks = scenario.racks,
                                          .computed_disks = scenario.computed_disks}));
  const Faults faults(cluster, cuttable);
  MT_TRY(faults.start_all());
  Testbed testbed = MT_TRY(Testbed::reach(dir));
  testbed.local = cluster;
  if (!scenario.settings.empty()) MT_TRY(testbed.directory->call("cluster.settings", scenario.settings));
  options.say(fmt::format("started {} nodes in {}", scenario.nodes, dir));

  const Timeline loading;
  History history = MT_TRY(load(scenario, testbed, {}, loading, options));
  std::optional<Time> zero;
  LocalGateways gateways;
  RunOptions routed = options;
  if (local.gateways > 0) routed.gateways = MT_TRY(gateways.start(dir, local.gateways, local.tls));
  if (scenario.network_mbit_per_s > 0) MT_TRY(limit_private_network(scenario.network_mbit_per_s));
  History replayed = MT_TRY(replay(scenario, testbed, &faults, {}, zero, routed));
  if (local.gateways > 0) {
    options.say(fmt::format("the gateways took {:.2f} ms of CPU a slice",
                            1000 * gateways.cpu_s() / static_cast<double>(replayed.slices.size())));
  }
  move_back(history, zero.value_or(loading.zero) - loading.zero);
  history.add(std::move(replayed));
  return history;
}

Result<History> load_scans(const Scenario& scenario, const std::string& cluster, const Share& share,
                           const RunOptions& options) {
  const Testbed testbed = MT_TRY(Testbed::reach(cluster));
  const Timeline loading;
  History history = MT_TRY(load(scenario, testbed, share, loading, options));
  move_back(history, Clock::now() + kLeadTime - loading.zero);
  return history;
}

Result<History> replay_share(const Scenario& scenario, const std::string& cluster, const Share& share,
                             std::optional<double> start_unix_s, const RunOptions& options) {
  std::optional<Time> zero;
  if (start_unix_s) {
    const double wait_ms =
        (*start_unix_s * 1000) - to_ms(std::chrono::system_clock::now().time_since_epoch());
    if (wait_ms < 0) return fail(Code::invalid, "the start time passed {:.1f} s ago", wait_ms / -1000);
    zero = Clock::now() + from_ms(wait_ms);
  }
  return replay(scenario, MT_TRY(Testbed::reach(cluster)), nullptr, share, zero, options);
}

}  // namespace microtome::bench
