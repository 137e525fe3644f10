#include "cli/command.h"
#include "cluster/local/local.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string dir;
  cluster::LocalSettings settings;
  std::uint32_t added_nodes = 0;
};

Result<> up(const Options& options, const Globals& globals) {
  auto cluster = MT_TRY(cluster::LocalCluster::create(options.dir, options.settings));
  if (options.added_nodes != 0) MT_TRY(cluster.add_nodes(options.added_nodes));
  const std::vector<std::string> warnings = MT_TRY(cluster.up());
  for (const std::string& warning : warnings) remark("microtome: serving without {}\n", warning);

  const auto& saved = cluster.settings();
  const std::string dir = cluster.dir();
  const auto viewer = cluster.gateway_url();
  globals.print(
      {{"dir", dir},
       {"nodes", saved.nodes},
       {"disks", saved.disks},
       {"gateway", viewer},
       {"warnings", warnings}},
      fmt::format("The cluster is up, with {} nodes and {} disks.\nSet MICROTOME_CLUSTER to {}{}",
                  saved.nodes, saved.nodes * saved.disks, dir, viewer ? "\nViewer: " + *viewer : ""));
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto& settings = options->settings;
  app.add_option("--dir", options->dir, "The folder for all of the cluster's state")->required();
  app.add_option("--add-nodes", options->added_nodes, "Grow an existing cluster by this many nodes");
  app.option_defaults()->always_capture_default()->group("Settings, saved when the cluster is made");
  app.add_option("--nodes", settings.nodes, "Node processes");
  app.add_option("--racks", settings.racks, "Racks, which the nodes take in turn; 0 is none");
  app.add_option("--disks", settings.disks, "Disk folders of each node");
  app.add_option("--cache-mb", settings.cache_mb, "Each node's extent cache");
  app.add_option("--disk-mb-per-s", settings.throttle.mb_per_s, "Each disk's bandwidth; 0 is unlimited");
  app.add_option("--disk-latency-ms", settings.throttle.latency_ms, "Added to each disk operation");
  app.add_flag("--disk-serial", settings.throttle.serial, "One operation at a time, as on a hard disk");
  app.add_flag("--computed-disks", settings.computed_disks,
               "For benchmarks only: the disks compute test scans and do not store them");
  app.add_option("--threads", settings.threads, "Each node's network threads; 0 shares out the cores")
      ->check(CLI::Range(0, 256));
  app.add_option("--replace-after-s", settings.replace_after_s,
                 "Silence after which a catalog member is replaced");
  app.add_flag("--tls", settings.tls, "Use TLS between clients and nodes, as a deployment does");
  app.add_flag("!--no-gateway", settings.gateway, "Do not start the viewer's gateway");
  return [options](const Globals& globals) { return up(*options, globals); };
}

const Command kUp("up", "Start a cluster of local processes, or whatever of it is not running", declare);

}  // namespace
}  // namespace microtome::cli
