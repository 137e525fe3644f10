#include "cluster/local/local_plan.h"

#include "base/json_file.h"
#include "base/parallel.h"
#include "cluster/process.h"

namespace microtome::cluster {
namespace {

constexpr const char* kHost = "127.0.0.1";
constexpr std::uint32_t kMaxNodes = 2000;
constexpr std::uint32_t kMaxDisks = 64;
constexpr unsigned kMaxThreads = 4;

// Half as many threads again as cores, over the whole cluster.
unsigned share_of_cores(std::uint32_t nodes) {
  return std::min(kMaxThreads, (3 * usable_cores() + 2 * nodes - 1) / (2 * nodes));
}

}  // namespace

Result<> check_settings(const LocalSettings& settings) {
  if (settings.nodes < 2 || settings.nodes > kMaxNodes) {
    return fail(Code::invalid, "a local cluster has from 2 to {} nodes", kMaxNodes);
  }
  if (settings.disks < 1 || settings.disks > kMaxDisks) {
    return fail(Code::invalid, "a node has from 1 to {} disks", kMaxDisks);
  }
  return check_throttle(settings.throttle);
}

Result<LocalPlan> LocalPlan::make(const LocalSettings& settings) {
  LocalPlan plan{settings, MT_TRY(Charter::make({}, settings.computed_disks))};
  plan.identity = MT_TRY(access::issue_certificate(plan.charter.authority, {kHost}));
  plan.ports.resize(settings.nodes);
  return plan;
}

Result<LocalPlan> LocalPlan::load(const Path& dir) {
  auto plan = load_json<LocalPlan>(dir / "cluster.json");
  if (!plan && plan.error().code == Code::not_found) {
    return fail(Code::invalid, "there is no local cluster in {}", dir.string());
  }
  if (plan) {
    MT_TRY(check_settings(plan->settings));
    plan->ports.resize(plan->settings.nodes);
  }
  return plan;
}

Result<> LocalPlan::save(const Path& dir) const {
  MT_TRY(save_json(dir / "cluster.json", *this, kNodeFileFormat));
  return save_client_file(dir / "client.json", client_config());
}

std::string LocalPlan::address(NodeId node) const { return Address{kHost, ports[node]}.text(); }

ClientConfig LocalPlan::client_config() const {
  ClientConfig config = charter.client(charter.admin);
  for (NodeId node = 0; node < ports.size(); ++node) config.seeds.push_back(address(node));
  if (!settings.tls) config.ca_pem.clear();
  return config;
}

NodeConfig LocalPlan::node_config(NodeId node) const {
  NodeConfig config = NodeConfig::under(charter);
  config.id = node;
  config.address = address(node);
  config.listen_ip = config.metrics_ip = kHost;
  for (std::uint32_t disk = 0; disk < settings.disks; ++disk)
    config.disks.push_back(fmt::format("disk-{}", disk));
  if (settings.racks != 0) config.rack = 1 + (node % settings.racks);
  config.cache_mb = settings.cache_mb;
  config.threads = settings.threads != 0 ? settings.threads : share_of_cores(settings.nodes);
  config.throttle = settings.throttle;
  config.tls = settings.tls;
  config.local = true;
  config.replace_after_s = settings.replace_after_s;
  config.identity = identity;
  for (NodeId other = 0; other < ports.size(); ++other) {
    config.known.push_back({other, address(other)});
    if (other < kMostSeeds) config.founders.push_back(address(other));
  }
  return config;
}

}  // namespace microtome::cluster
