#include "cli/command.h"
#include "cluster/local/local.h"

namespace microtome::cli {
namespace {

Action declare(CLI::App& app) {
  auto dir = std::make_shared<std::string>();
  app.add_option("--dir", *dir, "The cluster's folder")->required();
  return [dir](const Globals& globals) -> Result<> {
    const auto cluster = MT_TRY(cluster::LocalCluster::open(*dir));
    MT_TRY(cluster.down());
    globals.print({{"dir", cluster.dir().string()}}, "The cluster is down.");
    return {};
  };
}

const Command kDown("down", "Stop a local cluster, keeping its scans", declare);

}  // namespace
}  // namespace microtome::cli
