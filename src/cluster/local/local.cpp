#include "cluster/local/local.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <cstdlib>

#include "base/json_file.h"
#include "cluster/etcd/local_member.h"
#include "cluster/local/local_watch.h"
#include "cluster/local/ports.h"
#include "cluster/process.h"
#include "control/members/newcomer.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStopPatience = 10s;
constexpr Duration kPortPatience = 5s;  // For a node that was just killed, or whose folder was removed.
constexpr Duration kGatewayTimeout = 30s;

// Keeps two commands from changing one cluster at once. Waits for the other.
Result<Fd> lock_folder(const Path& dir) {
  Fd folder(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::flock(folder.get(), LOCK_EX) != 0) return fail_errno(Code::invalid, dir.string());
  return folder;
}

Result<Path> program() {
  const char* given = std::getenv("MICROTOME_BIN");
  return given != nullptr && *given != '\0' ? fs::absolute(given) : own_program();
}

// Keeps each port unless another program has taken it since.
Result<> hold_ports(LocalPlan& plan, const std::vector<std::uint16_t*>& ports, PortHolder& holder) {
  std::set<std::uint16_t> taken(plan.ports.begin(), plan.ports.end());
  taken.insert(plan.gateway_port);
  const Time deadline = Clock::now() + kPortPatience;
  for (std::uint16_t* port : ports) {
    if (*port != 0 && wait_until([&] { return holder.hold_again(*port); }, deadline - Clock::now())) continue;
    *port = MT_TRY(holder.hold_free(taken));
  }
  return {};
}

Result<pid_t> launch_node(const Path& folder, const NodeConfig& config) {
  std::error_code error;
  if (!fs::exists(folder / kNodeFile, error)) {
    MT_TRY(make_private_folder(folder));
    for (const std::string& disk : config.disks) MT_TRY(make_private_folder(folder / disk));
  }
  MT_TRY(config.save(folder));
  fs::remove(folder / kStderrFile, error);
  return launch({MT_TRY(program()), {"node", "--dir", folder}, folder / kStderrFile});
}

Result<> start_gateway(const Path& dir, std::uint16_t port) {
  const Path output = dir / "gateway.log";
  const pid_t pid =
      MT_TRY(launch({MT_TRY(program()),
                     {"gateway", "--cluster", dir, "--listen", fmt::format("127.0.0.1:{}", port)},
                     output,
                     dir / kGatewayLock}));
  wait_until([&] { return is_listening(port) || has_ended(pid); }, kGatewayTimeout);
  if (is_listening(port)) return {};
  return fail(Code::internal, "{}", last_words(output));
}

}  // namespace

Result<LocalCluster> LocalCluster::create(const Path& dir, const LocalSettings& settings) {
  MT_TRY(check_settings(settings));
  MT_TRY(check_etcd_version(MT_TRY(find_etcd())));
  MT_TRY(make_private_folder(dir));
  const Fd lock = MT_TRY(lock_folder(dir));
  std::error_code error;
  if (!fs::exists(dir / "cluster.json", error)) {
    if (fs::exists(dir / "node-0", error) || fs::exists(dir / "client.json", error)) {
      return fail(Code::invalid, "{} has parts of a cluster, but no cluster.json", dir.string());
    }
    MT_TRY(MT_TRY(LocalPlan::make(settings)).save(dir));
  }
  return open(dir);
}

Result<LocalCluster> LocalCluster::open(const Path& dir) {
  const LocalPlan plan = MT_TRY(LocalPlan::load(dir));
  return LocalCluster(fs::canonical(dir), plan.settings);
}

Result<> LocalCluster::add_nodes(std::uint32_t count) {
  const Fd lock = MT_TRY(lock_folder(dir_));
  LocalPlan plan = MT_TRY(LocalPlan::load(dir_));
  const NodeId first = plan.settings.nodes;
  plan.settings.nodes = std::max(count, plan.settings.nodes + count);  // The sum may wrap.
  MT_TRY(check_settings(plan.settings));
  plan.ports.resize(plan.settings.nodes);
  for (NodeId node = first; node < plan.settings.nodes; ++node) {
    MT_TRY(make_private_folder(node_dir(node)));
    MT_TRY(control::flag_newcomer(node_dir(node)));
  }
  MT_TRY(plan.save(dir_));
  settings_ = plan.settings;
  return {};
}

Result<std::vector<std::string>> LocalCluster::up() const {
  const Fd lock = MT_TRY(lock_folder(dir_));
  LocalPlan plan = MT_TRY(LocalPlan::load(dir_));
  MT_TRY(check_no_rivals(*this, plan));
  std::vector<NodeId> stopped;
  std::vector<std::uint16_t*> ports;
  Failures failures;
  for (NodeId node = 0; node < plan.settings.nodes; ++node) {
    if (const auto pid = node_pid(node)) {
      if (is_paused(*pid)) failures[node] = "it is paused";
      continue;
    }
    stopped.push_back(node);
    ports.push_back(&plan.ports[node]);
  }
  const bool needs_gateway = plan.settings.gateway && !lock_holder(dir_ / kGatewayLock);
  if (needs_gateway) ports.push_back(&plan.gateway_port);
  PortHolder holder;
  MT_TRY(hold_ports(plan, ports, holder));
  MT_TRY(plan.save(dir_));

  std::map<NodeId, pid_t> started;
  for (const NodeId node : stopped) {
    const auto pid = launch_node(node_dir(node), plan.node_config(node));
    pid ? void(started[node] = *pid) : void(failures[node] = pid.error().message);
  }
  LocalWatch watch = MT_TRY(LocalWatch::start(*this, plan));
  watch.await_nodes(std::move(started), failures);
  std::vector<std::string> warnings;
  for (const auto& [node, reason] : failures) warnings.push_back(fmt::format("node {}: {}", node, reason));
  if (failures.size() + 1 >= plan.settings.nodes)
    return fail(Code::unavailable, "fewer than two nodes run; {}", warnings.front());
  if (const auto gateway = needs_gateway ? start_gateway(dir_, plan.gateway_port) : Result<>(); !gateway) {
    warnings.push_back("the gateway: " + gateway.error().message);
  }
  MT_TRY(watch.await_service(failures));
  return warnings;
}

Result<> LocalCluster::down() const {
  const Fd lock = MT_TRY(lock_folder(dir_));
  const std::uint32_t nodes = MT_TRY(LocalPlan::load(dir_)).settings.nodes;
  std::vector<Path> processes{dir_ / kGatewayLock};
  std::vector<Path> members;
  for (NodeId node = 0; node < nodes; ++node) {
    processes.push_back(node_dir(node) / kNodeLock);
    members.push_back(node_dir(node) / kEtcdLock);
  }
  MT_TRY(end_holders(processes, SIGTERM, kStopPatience));
  return end_holders(members, SIGKILL, 0s);
}

Result<> LocalCluster::start_node(NodeId node) const {
  const LocalPlan plan = MT_TRY(LocalPlan::load(dir_));
  if (node >= plan.settings.nodes || plan.ports[node] == 0) {
    return fail(Code::invalid, "the cluster has no node {} that has run before", node);
  }
  if (node_pid(node)) return {};
  const pid_t pid = MT_TRY(launch_node(node_dir(node), plan.node_config(node)));
  Failures failures;
  MT_TRY(LocalWatch::start(*this, plan)).await_nodes({{node, pid}}, failures);
  if (failures.empty()) return {};
  return fail(Code::unavailable, "node {}: {}", node, failures[node]);
}

Result<> LocalCluster::kill_node(NodeId node) const {
  return end_holders({node_dir(node) / kNodeLock, node_dir(node) / kEtcdLock}, SIGKILL, 0s);
}

Result<> LocalCluster::stop_node(NodeId node) const {
  MT_TRY(end_holders({node_dir(node) / kNodeLock}, SIGTERM, kStopPatience));
  return kill_node(node);
}

std::optional<pid_t> LocalCluster::node_pid(NodeId node) const {
  return lock_holder(node_dir(node) / kNodeLock);
}

std::optional<pid_t> LocalCluster::etcd_pid(NodeId node) const {
  return lock_holder(node_dir(node) / kEtcdLock);
}

std::optional<std::string> LocalCluster::gateway_url() const {
  const auto plan = LocalPlan::load(dir_);
  if (!plan || !lock_holder(dir_ / kGatewayLock)) return std::nullopt;
  return fmt::format("http://127.0.0.1:{}/#token={}", plan->gateway_port,
                     access::sign_token(plan->charter.viewer, plan->charter.token_key));
}

Result<ClientConfig> LocalCluster::client_config() const {
  return MT_TRY(LocalPlan::load(dir_)).client_config();
}

Path LocalCluster::node_dir(NodeId node) const { return dir_ / fmt::format("node-{}", node); }

}  // namespace microtome::cluster
