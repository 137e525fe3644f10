#include "cli/command.h"
#include "cli/seeds.h"
#include "cluster/joining/deploy.h"

namespace microtome::cli {
namespace {

struct Options {
  std::string dir;
  std::vector<std::string> seeds;
  bool computed_disks = false;
};

Result<> init(const Options& options, const Globals& globals) {
  const Path dir = options.dir;
  const cluster::Charter charter = MT_TRY(cluster::init_cluster(dir, options.seeds, options.computed_disks));
  const std::string join = dir / "join.json";
  const std::string admin = dir / "admin.json";
  const std::string viewer = dir / "viewer.json";
  const std::string gateway = dir / "gateway.json";
  globals.print(
      {{"cluster_id", charter.cluster_id},
       {"join", join},
       {"admin", admin},
       {"viewer", viewer},
       {"gateway", gateway}},
      fmt::format(
          "{}     admits nodes and holds every secret\n{}    is a client file for an admin\n"
          "{}   is a client file that can only read\n{}  is a client file with no token, for gateways",
          join, admin, viewer, gateway));
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--dir", options->dir, "Where to write the cluster's files")->required();
  add_seeds(app, options->seeds, "HOST[:PORT] of each of the first three nodes")->required();
  app.add_flag("--computed-disks", options->computed_disks,
               "For benchmarks only: the disks compute test scans and do not store them");
  return [options](const Globals& globals) { return init(*options, globals); };
}

const Command kInit("init", "Make the configuration and credentials of a cluster of machines", declare);

}  // namespace
}  // namespace microtome::cli
