// The commands `maintenance` and `can-stop`, which both name a node or a rack.
#include <fmt/ranges.h>

#include <ranges>

#include "cli/admin.h"
#include "cluster/call_all.h"
#include "cluster/monitoring/stop_check.h"
#include "control/services/maintenance_service.h"

namespace microtome::cli {
namespace {

using control::NodeSet;

constexpr Duration kHealthTime = 10s;

struct Options {
  std::optional<NodeId> node;
  std::optional<std::uint32_t> rack;
  std::uint32_t seconds = 0;
};

std::shared_ptr<Options> declare_nodes(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto* node = app.add_option("node", options->node, "The node's id");
  app.add_option("--rack", options->rack, "Every node of this rack")->excludes(node);
  return options;
}

Result<NodeSet> chosen_nodes(const Options& options, const Json& status) {
  if (!options.node && options.rack.value_or(0) == 0)
    return fail(Code::invalid, "name a node, or a rack with --rack");
  const char* field = options.node ? "id" : "rack";
  const std::uint32_t number = options.node.value_or(options.rack.value_or(0));
  NodeSet nodes;
  for (const Json& node : status.at("nodes")) {
    if (node.at(field) == number) nodes.insert(node.at("id").get<NodeId>());
  }
  if (nodes.empty())
    return fail(Code::invalid, "the cluster has no {} {}", options.node ? "node" : "rack", number);
  return nodes;
}

std::string name_of(const NodeSet& nodes) {
  return fmt::format("{} {}", nodes.size() == 1 ? "node" : "nodes", fmt::join(nodes, ", "));
}

Result<> announce(const Options& options, const Globals& globals) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const Json status = MT_TRY(admin.call("cluster.status", {{"brief", true}}));
  const NodeSet nodes = MT_TRY(chosen_nodes(options, status));
  const control::SetMaintenance request(nodes, options.seconds, std::nullopt);
  MT_TRY(admin.change(control::SetMaintenance::kMethod, request.to_fields()));
  globals.print({{"nodes", nodes}, {"for_s", options.seconds}},
                options.seconds == 0
                    ? fmt::format("The maintenance of {} has ended.", name_of(nodes))
                    : fmt::format("For {} s, no repair starts for {}.", options.seconds, name_of(nodes)));
  return {};
}

// A voter that one node reaches may not reach the others, so each speaks for itself.
Result<cluster::VoterViews> ask_voters(Admin& admin) {
  const auto first = MT_TRY(decode<cluster::CatalogHealth>(MT_TRY(admin.call("catalog.health"))));
  cluster::VoterViews views;
  for (const auto& [address, health] :
       cluster::call_all(admin.rpc(), first.running, "catalog.health", Json::object(), kHealthTime))
    views[address] = MT_TRY(decode<cluster::CatalogHealth>(health));
  return views;
}

// A node's copies count if it answers the other nodes, but one that cannot call them refuses every token.
// One that is still starting may be about to.
NodeSet closed_to_clients(Admin& admin, const Json& status, const NodeSet& stopping) {
  std::map<std::string, NodeId> staying;
  NodeSet closed;
  for (const Json& node : status.at("nodes")) {
    const std::string state = node.at("state");
    const NodeId id = node.at("id");
    if (stopping.contains(id) || state == "down" || state == "lost" || state == "drained") continue;
    staying[node.at("address")] = id;
    if (state == "starting") closed.insert(id);
  }
  const auto addresses = staying | std::views::keys;
  for (const auto& [address, outcome] : cluster::try_all(admin.rpc(), {addresses.begin(), addresses.end()},
                                                         "cluster.identity", Json::object(), kHealthTime)) {
    if (!outcome) closed.insert(staying.at(address));
  }
  return closed;
}

Result<> can_stop(const Options& options, const Globals& globals) {
  Admin admin = MT_TRY(Admin::connect(globals));
  NodeSet nodes;
  std::vector<std::string> reasons;
  const Result<> safe = waiting_for(options.seconds).retry([&]() -> Result<> {
    reasons.clear();
    const client::Status seen = MT_TRY(admin.status());
    nodes = MT_TRY(chosen_nodes(options, seen.report));
    reasons = cluster::reasons_not_to_stop(nodes, seen.report, MT_TRY(ask_voters(admin)));
    if (const NodeSet closed = closed_to_clients(admin, seen.report, nodes); !closed.empty())
      reasons.push_back(fmt::format("clients cannot rely on {}", name_of(closed)));
    if (seen.reporter) reasons.push_back(describe_bad_link(seen));
    if (reasons.empty()) return {};
    return fail(Code::unavailable, "{}", fmt::join(reasons, "; "));
  });
  if (!safe && reasons.empty()) return safe;
  globals.print({{"nodes", nodes}, {"safe", safe.has_value()}, {"reasons", reasons}},
                safe ? fmt::format("It is safe to stop {}.", name_of(nodes)) : "");
  if (safe) return {};
  return fail(Code::damaged, "it is not safe to stop {}: {}", name_of(nodes), safe.error().message);
}

const Command kMaintenance("maintenance", "Start no repair for a node or a rack, for a stated time",
                           [](CLI::App& app) -> Action {
                             const auto options = declare_nodes(app);
                             app.add_option("--for-s", options->seconds, "How long, from now; 0 ends it")
                                 ->required()
                                 ->check(CLI::Range(0U, control::kLongestMaintenanceS));
                             return [options](const Globals& globals) { return announce(*options, globals); };
                           });

const Command kCanStop("can-stop", "Exit with 0 only if it is safe to stop a node or a rack",
                       [](CLI::App& app) -> Action {
                         const auto options = declare_nodes(app);
                         app.add_option("--wait-s", options->seconds,
                                        "How long to wait for it to become safe");
                         return [options](const Globals& globals) { return can_stop(*options, globals); };
                       });

}  // namespace
}  // namespace microtome::cli
