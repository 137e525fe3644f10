#include "cluster/local/local_watch.h"

#include <ranges>

#include "catalog/directory.h"
#include "cluster/call_all.h"
#include "cluster/etcd/decisions.h"
#include "cluster/process.h"
#include "control/members/cluster_view.h"

namespace microtome::cluster {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr Duration kRivalTimeout = 1s;
constexpr Duration kRivalPatience = 5s;   // A node whose folder was removed ends by itself.
constexpr Duration kSparePatience = 20s;  // How long to wait for more than a bare quorum.

Result<> check_lists(wire::Rpc& rpc, const std::string& address) {
  MT_TRY(catalog::Directory::make(rpc, {address})->list({.limit = 1}));
  return {};
}

Result<std::size_t> wanted_voters_at(wire::Rpc& rpc, const std::string& address) {
  const auto reply = MT_TRY(rpc.call({.address = address}, "catalog.health", {Json::object()}, kCallTimeout));
  return MT_TRY(decode<CatalogHealth>(reply.fields)).wanted_voters;
}

// Whether the cluster has yet to gain a tolerance that it will. With a node away, that may have to wait.
bool tolerance_is_rising(const Json& status) {
  std::map<NodeId, std::uint32_t> racks;
  for (const Json& node : status.at("nodes")) {
    const Json& disks = node.at("disk_status");
    const auto is_ok = [](const Json& disk) { return disk.at("state") == "ok"; };
    if (node.at("state") != "up" || std::none_of(disks.begin(), disks.end(), is_ok)) return false;
    racks[node.at("id")] = node.at("rack");
  }
  return !status.at("quorums").get<control::Quorums>().settled_at(control::tolerance_of(racks));
}

// By its own word. The controller does not hear such a node, so it records no run of its member.
bool is_forgotten(wire::Rpc& rpc, const MemberStatus& member_status) {
  const auto answer =
      rpc.call({.address = member_status.address}, "cluster.roster", {Json::object()}, kCallTimeout);
  if (!answer) return false;
  const auto roster = decode<catalog::Roster>(answer->fields.value("nodes", Json()));
  return roster && std::ranges::count(*roster, member_status.id, &catalog::NodeAddress::id) == 0;
}

}  // namespace

Result<> check_no_rivals(const LocalCluster& cluster, const LocalPlan& plan) {
  const auto rpc = MT_TRY(wire::Rpc::start(plan.node_config(0).credentials()));
  Result<> outcome;
  const auto alone = [&] {
    std::map<std::string, bool> ours;
    for (NodeId node = 0; node < plan.settings.nodes; ++node) {
      if (plan.ports[node] != 0) ours[plan.address(node)] = cluster.node_pid(node).has_value();
    }
    const auto addresses = ours | std::views::keys;
    outcome = {};
    for (const auto& [address, answer] :
         try_all(*rpc, {addresses.begin(), addresses.end()}, "node.process", Json::object(), kRivalTimeout)) {
      if (answer && !ours.at(address)) {
        outcome = fail(Code::conflict,
                       "a node of this cluster runs at {} from another folder, of which {} is a clone; stop "
                       "that one first with `microtome down`",
                       address, cluster.dir().string());
      } else if (!answer && ours.at(address) && answer.error().cause == Cause::other_protocol) {
        outcome = fail(Code::conflict,
                       "the nodes that run in {0} are of a release with another protocol; stop them first "
                       "with `microtome down --dir {0}`",
                       cluster.dir().string());
      }
    }
    return outcome.has_value();
  };
  wait_until(alone, kRivalPatience, 100ms);
  return outcome;
}

std::string last_words(const Path& output) {
  constexpr std::string_view kProgram = "microtome: ";
  std::string text = read_file(output).value_or("");
  while (text.ends_with('\n')) text.pop_back();
  text.erase(0, text.rfind('\n') + 1);
  if (text.starts_with(kProgram)) text.erase(0, kProgram.size());
  return text.empty() ? "its process ended" : text;
}

Result<LocalWatch> LocalWatch::start(const LocalCluster& cluster, const LocalPlan& plan) {
  // A node's token, since the admin's may have been revoked.
  return LocalWatch(cluster, plan, MT_TRY(wire::Rpc::start(plan.node_config(0).credentials())));
}

Duration LocalWatch::timeout() const { return 60s + plan_.settings.nodes * 200ms; }

void LocalWatch::await_nodes(std::map<NodeId, pid_t> started, Failures& failures) {
  const auto all_settled = [&] {
    std::set<std::string> addresses;
    for (const auto& [node, pid] : started) addresses.insert(plan_.address(node));
    const auto answers = call_all(*rpc_, addresses, "catalog.card", Json::object(), kCallTimeout);
    std::erase_if(started, [&](const auto& process) {
      const auto& [node, pid] = process;
      if (answers.contains(plan_.address(node))) return true;
      // One that lost the race for the folder to another starter is as good as started.
      if (!has_ended(pid) || cluster_.node_pid(node)) return false;
      failures[node] = last_words(cluster_.node_dir(node) / kStderrFile);
      return true;
    });
    return started.empty();
  };
  wait_until(all_settled, timeout(), 10ms + started.size() * 200us);
  for (const auto& [node, pid] : started) failures[node] = "it does not answer";
}

Result<> LocalWatch::await_service(const Failures& failures) {
  std::set<std::string> addresses;
  for (NodeId node = 0; node < plan_.settings.nodes; ++node) {
    if (!failures.contains(node)) addresses.insert(plan_.address(node));
  }
  const Time start = Clock::now();
  std::optional<Time> closed_since;
  Result<> state;
  const auto settled = [&] {
    const bool patient = Clock::now() - start < kSparePatience;
    state = check_catalog(addresses, failures, patient);
    if (state) state = check_registered(failures, patient);
    if (!state) {
      closed_since.reset();
      return false;
    }
    // A catalog that stays closed, though all that can run does, waits for an operator.
    if (!closed_since) closed_since = Clock::now();
    state = check_lists(*rpc_, *addresses.begin());
    return state || Clock::now() - *closed_since >= timeout() / 4;
  };
  wait_until(settled, timeout(), 25ms + addresses.size() * 500us);
  if (state) return {};
  return fail(Code::unavailable, "the cluster does not serve: {}; see the logs in {}", state.error().message,
              cluster_.dir().string());
}

// `up` is an operator's command, so it does what `catalog found` and `catalog reset` would.
Result<> LocalWatch::found_if_lost(const Membership& view, const MemberStatuses& statuses,
                                   const Failures& failures) {
  // A node whose process runs may yet wake, but one that cannot be started has lost its seat. So has one
  // that was moved to another port.
  std::set<std::string> gone = view.voters;
  bool may_wake = false;
  bool may_remember = false;
  for (NodeId node = 0; node < plan_.settings.nodes; ++node) {
    const bool failed = failures.contains(node);
    const bool runs = !failed || cluster_.node_pid(node);
    if (runs) gone.erase(plan_.address(node));
    may_wake |= failed && runs;
    std::error_code error;
    const auto member_status = statuses.find(plan_.address(node));
    may_remember |= member_status != statuses.end()
                        ? member_status->second.remembers
                        : std::filesystem::exists(cluster_.node_dir(node) / control::kRosterFile, error);
  }
  const bool lost = quorum_is_lost(view, statuses, gone);
  if (!lost && !is_rewound(view, statuses)) return {};
  const bool known = view.generation != 0;
  const FoundingOrder order{.may_be_new = !known && !may_remember,
                            .force = known || (!failures.empty() && !may_wake)};
  const auto& first =
      *std::ranges::min_element(statuses, {}, [](const auto& entry) { return entry.second.id; });
  MT_TRY(rpc_->call({.address = first.first}, "catalog.found", {order}, 5 * kCallTimeout));
  return fail(Code::unavailable, "the catalog is being founded");
}

Result<> LocalWatch::check_catalog(const std::set<std::string>& live, const Failures& failures,
                                   bool patient) {
  MemberStatuses statuses;
  Membership view;
  for (const auto& [address, answer] : call_all(*rpc_, live, "catalog.card", Json::object(), kCallTimeout)) {
    const MemberStatus& member_status = statuses[address] = MT_TRY(decode<MemberStatus>(answer));
    if (member_status.view.newer_than(view)) view = member_status.view;
  }
  if (statuses.empty()) return fail(Code::unavailable, "no node answers");
  const auto is_behind = [&](const auto& entry) { return entry.second.view.generation != view.generation; };
  MT_TRY(found_if_lost(view, statuses, failures));
  const std::size_t live_voters =
      std::ranges::count_if(view.voters, [&](const std::string& voter) { return live.contains(voter); });
  // With every voter's node alive, the catalog grows by itself.
  std::size_t wanted = live_voters;
  if (live_voters == view.voters.size()) {
    const bool small = plan_.settings.nodes < control::kNodesToTolerateTwo;
    wanted = std::min(live.size(),
                      small ? wanted_voters({}) : MT_TRY(wanted_voters_at(*rpc_, statuses.begin()->first)));
  }
  if (ready_voters(view, statuses) < (patient ? std::max(wanted, view.quorum()) : view.quorum())) {
    return fail(Code::unavailable, "too few catalog members run");
  }
  if (std::ranges::any_of(statuses, is_behind))
    return fail(Code::unavailable, "a node has not found the catalog");
  // Until then, the cluster closes if the controller dies with another node.
  const auto unrecorded = [&](const auto& entry) {
    return view.voters.contains(entry.first) && entry.second.ready && !entry.second.recorded &&
           !is_forgotten(*rpc_, entry.second);
  };
  if (patient && std::ranges::any_of(statuses, unrecorded))
    return fail(Code::unavailable, "the catalog has not been compared with the commit records");
  return {};
}

Result<> LocalWatch::check_registered(const Failures& failures, bool patient) {
  NodeId newest = plan_.settings.nodes - 1;
  while (failures.contains(newest)) --newest;
  const wire::Peer peer{newest, plan_.address(newest)};
  const Json status =
      MT_TRY(rpc_->call(peer, "cluster.status", {{{"brief", true}}}, 5 * kCallTimeout)).fields;
  // The newest node has the whole plan, so it lists every node but those that were forgotten.
  for (const Json& node : status.value("nodes", Json::array())) {
    const NodeId id = node.value("id", kAnyNode);
    const std::string state = node.value("state", "");
    if (!failures.contains(id) && state != "up" && !state.starts_with("drain")) {
      return fail(Code::unavailable, "node {} is {}", id, state);
    }
  }
  if (patient && tolerance_is_rising(status))
    return fail(Code::unavailable, "the commit records are being spread");
  return {};
}

}  // namespace microtome::cluster
