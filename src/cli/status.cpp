#include <fmt/ranges.h>

#include <future>
#include <thread>

#include "cli/admin.h"
#include "cluster/local/local.h"
#include "cluster/monitoring/problems.h"

namespace microtome::cli {
namespace {

constexpr double kGigabyte = 1e9;
constexpr std::size_t kMaxListedNodes = 32;  // Past this, only nodes that need attention are listed.
constexpr Duration kSettlingTime = 10s;
constexpr Duration kHealthTime = 10s;

// A node that is down cannot tell where its files are, but a local cluster's folder can.
void add_local_facts(Json& status, const std::string& path) {
  status["gateway"] = nullptr;
  const auto local = cluster::LocalCluster::open(path);
  if (!local) return;
  status["gateway"] = local->gateway_url();
  for (Json& node : status.at("nodes")) {
    if (!node.at("dir").is_null()) continue;
    const NodeId id = node.at("id");
    node["pid"] = local->node_pid(id);
    node["dir"] = local->node_dir(id).string();
    for (std::uint32_t disk = 0; disk < local->settings().disks; ++disk) {
      node["disks"].push_back((local->node_dir(id) / fmt::format("disk-{}", disk)).string());
    }
  }
}

void describe_nodes(const Json& nodes, std::vector<std::string>& lines) {
  lines.push_back(fmt::format("{:>5}  {:<9} {:<22} {:>5} {:>9} {:>9}", "node", "state", "address", "disks",
                              "used GB", "free GB"));
  for (const Json& node : nodes) {
    const std::string state = node.at("state");
    double used = 0;
    double free = 0;
    std::vector<std::string> troubles;
    if (node.contains("maintenance_s"))
      troubles.push_back(fmt::format("       in maintenance for {} s more", dump(node.at("maintenance_s"))));
    for (const Json& disk : node.at("disk_status")) {
      used += disk.at("used_bytes").get<double>() / kGigabyte;
      free += disk.at("free_bytes").get<double>() / kGigabyte;
      const std::string why = disk.value("problem", "");
      if (disk.at("state") == "ok" && why.empty()) continue;
      troubles.push_back(fmt::format("       disk {} is {}{}{}", dump(disk.at("path")),
                                     disk.at("state").get<std::string>(), why.empty() ? "" : ": ", why));
    }
    if (nodes.size() > kMaxListedNodes && state == "up" && troubles.empty()) continue;
    lines.push_back(fmt::format("{:>5}  {:<9} {:<22} {:>5} {:>9.2f} {:>9.1f}", node.at("id").get<NodeId>(),
                                state, node.at("address").get<std::string>(), node.at("disks").size(), used,
                                free));
    lines.insert(lines.end(), troubles.begin(), troubles.end());
  }
}

std::string describe(const Json& status) {
  const auto number = [&](const char* name) { return status.at(name).get<std::uint64_t>(); };
  const Json& nodes = status.at("nodes");
  std::vector<std::string> lines;
  describe_nodes(nodes, lines);
  const auto up =
      std::count_if(nodes.begin(), nodes.end(), [](const Json& node) { return node.at("state") == "up"; });
  const Json& controller = status.at("controller");
  lines.push_back(fmt::format("\nnodes:    {} of {} up", up, nodes.size()));
  lines.push_back(fmt::format(
      "catalog:  {}; {}", status.at("catalog").get<std::string>(),
      controller.is_null() ? "no controller yet" : "node " + dump(controller) + " is the controller"));
  lines.push_back(fmt::format("scans:    {}, in {} extents; {} arriving, {} old versions to free",
                              number("scans"), number("extents"), number("pending_ingests"),
                              number("garbage_versions")));
  lines.push_back(fmt::format(
      "copies:   {} extents under-replicated in {} scans: {} with one copy, {} out of reach, {} lost",
      number("under_replicated"), number("degraded_scans"), number("one_copy"), number("unreachable"),
      number("lost")));
  if (const Json& repair = status.at("repair");
      !repair.is_null() && (repair.at("jobs") != 0 || repair.at("failing") != 0)) {
    lines.push_back(fmt::format("repair:   {} jobs left, {} scans moving, {} extents copied",
                                dump(repair.at("jobs")), number("moving_scans"),
                                dump(repair.at("copied_extents"))));
    if (repair.at("failing") != 0) {
      lines.push_back(fmt::format("          {} failing, such as {}", dump(repair.at("failing")),
                                  repair.at("error").get<std::string>()));
    }
  }
  if (!status.at("gateway").is_null())
    lines.push_back("viewer:   " + status.at("gateway").get<std::string>());
  for (const Json& problem : status.at("problems"))
    lines.push_back("problem:  " + problem.get<std::string>());
  for (const Json& warning : status.at("warnings"))
    lines.push_back("warning:  " + warning.get<std::string>());
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Result<> show_status(const Globals& globals, bool check) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const auto ask_health = [&] { return admin.call("catalog.health"); };
  auto catalog = std::async(std::launch::async, ask_health);
  client::Status seen = MT_TRY(admin.status());
  Json& status = seen.report;
  // A monitor should not raise an alarm at each election, or each new node.
  const auto unsettled = [&] {
    return cluster::lacks_controller(status) || cluster::lacks_tolerance(status);
  };
  for (const Time end = Clock::now() + kSettlingTime; check && unsettled() && Clock::now() < end;) {
    std::this_thread::sleep_for(250ms);
    catalog = std::async(std::launch::async, ask_health);
    seen = MT_TRY(admin.status());
  }
  Result<Json> health = catalog.get();
  if (seen.reporter) {
    const auto answer = admin.rpc().call(*seen.reporter, "catalog.health", {Json::object()}, kHealthTime);
    if (answer) health = answer->fields;
  }
  std::vector<std::string> problems;
  for (cluster::Problem& problem : cluster::find_problems(status, health))
    problems.push_back(std::move(problem.text));
  if (!seen.unreached.empty()) problems.push_back(describe_bad_link(seen));
  if (check && problems.empty() && cluster::lacks_tolerance(status))
    problems.emplace_back(
        "the cluster has grown, and cannot yet do without as many nodes as its size allows");
  if (check && problems.empty()) {
    for (const auto& [node, unreached] : client::find_broken_links(status, admin.rpc()))
      problems.push_back(describe_bad_link({.first = node, .unreached = unreached}));
  }
  status["catalog_health"] = health.value_or(Json());
  status["problems"] = problems;
  status["warnings"] = cluster::find_warnings(status);
  for (const Json& warning : health ? health->value("warnings", Json()) : Json())
    status["warnings"].push_back(warning);
  add_local_facts(status, globals.cluster);
  globals.print(status, describe(status));
  if (check && !problems.empty()) return fail(Code::damaged, "the check failed: {}", problems.front());
  return {};
}

const Command kStatus("status", "Show the nodes, their disks, and what is short of copies",
                      [](CLI::App& app) -> Action {
                        const auto check = std::make_shared<bool>();
                        app.add_flag("--check", *check, "Exit with 1 if any problem is listed");
                        return [check](const Globals& globals) { return show_status(globals, *check); };
                      });

}  // namespace
}  // namespace microtome::cli
