#include "cli/admin.h"
#include "client/known_nodes.h"
#include "cluster/call_all.h"
#include "cluster/config.h"
#include "cluster/etcd/founding.h"

namespace microtome::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kResetTimeout = 30s;

// Asks the seeds, the spare seeds if none of those answers, and then the members that they name. It needs no
// quorum.
Result<cluster::Membership> survey(wire::Rpc& rpc, const ClientConfig& config,
                                   cluster::MemberStatuses& statuses) {
  cluster::Membership view;
  std::optional<Error> refusal;
  const auto ask = [&](const auto& addresses) -> Result<> {
    for (const auto& [address, answer] : cluster::try_all(rpc, {addresses.begin(), addresses.end()},
                                                          "catalog.card", Json::object(), kStatusTimeout)) {
      if (!answer && (!refusal || refusal->code == Code::unavailable)) refusal = answer.error();
      if (!answer) continue;
      const auto member_status = MT_TRY(decode<cluster::MemberStatus>(answer->fields));
      if (member_status.view.newer_than(view)) view = member_status.view;
      statuses[member_status.address] = member_status;
    }
    return {};
  };
  MT_TRY(ask(config.seeds));
  if (statuses.empty()) MT_TRY(ask(client::spare_seeds(config)));
  if (statuses.empty() && refusal) {
    return fail(refusal->code, "{}{}", refusal->message,
                refusal->code == Code::unavailable ? "; name a running node with --seed" : "");
  }
  std::set<std::string> members = view.voters;
  members.insert(view.learners.begin(), view.learners.end());
  MT_TRY(ask(members));
  return view;
}

void print(const cluster::Membership& view, const cluster::MemberStatuses& statuses, const Globals& globals) {
  const bool quorum = cluster::ready_voters(view, statuses) >= view.quorum();
  Json members = Json::array();
  std::string text = quorum ? "A quorum of the catalog's voters is running." : "The catalog has no quorum.";
  for (const auto& [role, addresses] :
       {std::pair("voter", view.voters), std::pair("learner", view.learners)}) {
    for (const std::string& address : addresses) {
      members.push_back({{"address", address}, {"role", role}, {"state", state_of(address, statuses)}});
      text += fmt::format("\n{:7}  {:7}  {}", role, state_of(address, statuses), address);
    }
  }
  std::set<std::string> alarms;
  for (const auto& [address, member_status] : statuses)
    alarms.insert(member_status.alarms.begin(), member_status.alarms.end());
  for (const std::string& alarm : alarms) text += fmt::format("\netcd has raised its {} alarm.", alarm);
  globals.print({{"generation", std::to_string(view.generation)},
                 {"quorum", quorum},
                 {"members", members},
                 {"alarms", alarms}},
                text);
}

// A node that is cut off from a working quorum would take it for lost, and accept a reset.
std::string sees_most_voters(wire::Rpc& rpc, const cluster::Membership& view, std::string otherwise) {
  std::size_t most = 0;
  for (const auto& [address, health] :
       cluster::call_all(rpc, view.voters, "catalog.health", Json::object(), 2 * kStatusTimeout)) {
    const std::size_t voters = health.value("voters", std::size_t{0});
    if (voters <= most) continue;
    most = voters;
    otherwise = address;
  }
  return otherwise;
}

Result<> reset_at(wire::Rpc& rpc, const wire::Peer& peer, const Globals& globals) {
  const Json voters = MT_TRY(rpc.call(peer, "catalog.reset", {}, kResetTimeout)).fields["voters"];
  globals.print({{"voters", voters}}, "An empty catalog is starting. Fill it with: microtome rebuild");
  return {};
}

Result<> reset_with_key(const Path& dir, const Globals& globals) {
  const auto node = MT_TRY(cluster::NodeConfig::load(dir));
  return reset_at(*MT_TRY(wire::Rpc::start(node.credentials())), {node.id, node.address}, globals);
}

Result<> run(bool reset, const Globals& globals) {
  const ClientConfig config = MT_TRY(globals.config());
  const auto rpc = MT_TRY(wire::Rpc::start({config.token, config.ca_pem}));
  cluster::MemberStatuses statuses;
  const cluster::Membership view = MT_TRY(survey(*rpc, config, statuses));
  wire::Peer peer{.address = statuses.begin()->first};
  if (const auto answer = rpc->call(peer, "cluster.roster", {}, kStatusTimeout))
    client::remember_nodes(config.ca_pem, answer->fields.at("nodes"));
  if (!reset) {
    print(view, statuses, globals);
    return {};
  }
  if (cluster::ready_voters(view, statuses) >= view.quorum())
    peer.address = sees_most_voters(*rpc, view, peer.address);
  return reset_at(*rpc, peer, globals);
}

struct Options {
  std::string dir;
  std::uint32_t wait_s = kWaitS;
};

Result<> found(const Options& options, const Globals& globals) {
  const auto [is_new, created] = MT_TRY(cluster::found_catalog(options.dir, waiting_for(options.wait_s)));
  const char* otherwise = created ? "The catalog is founded again, and is filled from the nodes' disks."
                                  : "The cluster has a catalog already.";
  globals.print({{"new", is_new}, {"created", created.has_value()}},
                is_new ? "The cluster is founded. Its other machines can now join." : otherwise);
  return {};
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(0, 1);
  CLI::App* founds = app.add_subcommand("found", "Create the catalog of a new cluster, or one that is lost");
  founds->add_option("--dir", options->dir, "The folder of a node on this machine")->required();
  founds->add_option("--wait-s", options->wait_s, "How long to wait for the first nodes")
      ->capture_default_str();
  CLI::App* reset =
      app.add_subcommand("reset", "Start an empty catalog, though the old one's voters are only silent");
  reset->add_option("--dir", options->dir, "Use the key in this node's folder, in place of an admin token");
  return [=](const Globals& globals) {
    if (founds->parsed()) return found(*options, globals);
    return options->dir.empty() ? run(reset->parsed(), globals) : reset_with_key(options->dir, globals);
  };
}

const Command kCatalog("catalog", "Show the catalog's members, or found or reset it", declare);

}  // namespace
}  // namespace microtome::cli
