#include "client/status.h"

#include <algorithm>

#include "client/second_look.h"
#include "wire/calls.h"

namespace microtome::client {
namespace {

constexpr Duration kProbeTime = 400ms;
constexpr Duration kReportTime = 10s;  // Outlasts a node's wait for silent ones, and an audit.
constexpr std::size_t kMaxProbed = 32;

bool has_catalog(const Json& report) { return report.at("catalog") == "ok"; }

bool is_silent(const Json& node) { return node.at("state") == "down" || node.at("state") == "lost"; }

// Those of the report's nodes that `wanted` picks, and that answer what its maker asked them.
std::vector<wire::Peer> probe(const Json& report, const auto& wanted, wire::Rpc& rpc, Runtime& runtime) {
  wire::Calls calls(rpc, runtime);
  for (const Json& node : report.at("nodes")) {
    if (wanted(node) && calls.in_flight() < kMaxProbed)
      calls.start({node.at("id"), node.at("address")}, "node.status", Json::object(), kProbeTime);
  }
  std::vector<wire::Peer> running;
  while (const auto answer = calls.next()) {
    if (answer->fields) running.push_back(answer->peer);
  }
  return running;
}

// The greater, the more the report shows.
auto reach_of(const Json& report) {
  const Json& nodes = report.at("nodes");
  return std::pair(has_catalog(report),
                   std::ssize(nodes) - std::count_if(nodes.begin(), nodes.end(), is_silent));
}

// A third node sees both ends of a bad link. One that was missed is of use only if it may have the quorum,
// and is slow to report without it.
void ask_others(Status& status, const wire::Peer& missed, const Json& request, wire::Rpc& rpc,
                Runtime& runtime) {
  const auto is_third = [&](const Json& node) {
    return !is_silent(node) && status.first != node.at("id").get<NodeId>();
  };
  wire::Calls calls(rpc, runtime);
  if (!has_catalog(status.report)) calls.start(missed, "cluster.status", request, kReportTime);
  if (const auto thirds = probe(status.report, is_third, rpc, runtime); !thirds.empty())
    calls.start(thirds.front(), "cluster.status", request, kReportTime);
  while (auto answer = calls.next()) {
    if (!answer->fields || !answer->fields->contains("nodes")) continue;
    if (reach_of(*answer->fields) <= reach_of(status.report)) continue;
    status.report = *std::move(answer->fields);
    status.reporter = answer->peer;
    if (has_catalog(status.report)) break;
  }
}

Result<> add_other_names(Status& status, Json request, catalog::Directory& directory, wire::Rpc& rpc) {
  Json& report = status.report;
  report.erase("damaged_count");
  while (report.contains("names_after")) {
    const std::string after = report.at("names_after");
    report.erase("names_after");
    request["names"]["after"] = after;
    const Json page =
        status.reporter ? MT_TRY(rpc.call(*status.reporter, "cluster.status", {request}, kReportTime)).fields
                        : MT_TRY(directory.call("cluster.status", request));
    if (!page.contains("nodes") || has_catalog(page) != has_catalog(report))
      return fail(Code::unavailable, "the catalog changed state while the damaged scans were listed");
    for (const char* list : {"damaged_scans", "unreachable_scans"}) {
      for (const Json& name : page.at(list)) {
        if (name.get_ref<const std::string&>() > after) report.at(list).push_back(name);
      }
    }
    if (page.contains("names_after")) report["names_after"] = page.at("names_after");
  }
  return {};
}

// By node, those of `running` that it calls silent now.
BrokenLinks ask_views(const std::vector<wire::Peer>& nodes, const std::set<NodeId>& running, wire::Rpc& rpc,
                      Runtime& runtime) {
  wire::Calls calls(rpc, runtime);
  for (const wire::Peer& node : nodes) calls.start(node, "cluster.status", {{"brief", true}}, kReportTime);
  BrokenLinks links;
  while (const auto answer = calls.next()) {
    if (!answer->fields || !answer->fields->contains("nodes")) continue;
    for (const Json& node : answer->fields->at("nodes")) {
      const NodeId id = node.at("id");
      if (is_silent(node) && running.contains(id) && id != answer->peer.id)
        links[answer->peer.id].push_back(id);
    }
  }
  return links;
}

}  // namespace

Result<Status> ask_status(catalog::Directory& directory, wire::Rpc& rpc, Runtime& runtime,
                          std::size_t page_bytes) {
  const Json request{{"names", {{"bytes", page_bytes}}}};
  Status status{MT_TRY(directory.call("cluster.status", request))};
  Json& report = status.report;
  status.first = report.value("reporter", status.first);
  std::vector<wire::Peer> missed;
  if (!has_catalog(report) || report.at("under_replicated") != 0)
    missed = probe(report, is_silent, rpc, runtime);
  // A node that can call nobody misses itself too, and would only repeat its report.
  std::ranges::partition(missed, [&](const wire::Peer& peer) { return status.first != peer.id; });
  if (!missed.empty()) ask_others(status, missed.front(), request, rpc, runtime);
  MT_TRY(add_other_names(status, request, directory, rpc));

  std::vector<wire::Peer> running;
  bool split = false;
  for (const Json& node : report.at("nodes")) {
    const bool answered = std::ranges::count(missed, node.at("id").get<NodeId>(), &wire::Peer::id) > 0;
    if (answered || !is_silent(node)) running.push_back({node.at("id"), node.at("address")});
    split |= answered && is_silent(node);
  }
  // The controller counts a node that it cannot call as down, though the reporter shows it running.
  split |= !report.value("unaudited", Json()).empty();
  const bool corrected =
      split && has_catalog(report) && drop_readable_scans(report, running, directory, rpc, runtime);
  if (!status.reporter && !corrected) return status;
  for (const wire::Peer& peer : missed) status.unreached.push_back(peer.id);
  std::ranges::sort(status.unreached);
  return status;
}

// A link counts as broken only if it fails twice, and its far end answers this client in between.
BrokenLinks find_broken_links(const Json& report, wire::Rpc& rpc, Runtime& runtime) {
  std::vector<wire::Peer> nodes;
  std::set<NodeId> running;
  for (const Json& node : report.at("nodes")) {
    if (is_silent(node)) continue;
    nodes.push_back({node.at("id"), node.at("address")});
    running.insert(nodes.back().id);
  }
  if (nodes.size() > kMaxProbed) {  // Each run asks other ones.
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(runtime.random() % nodes.size()));
    nodes.resize(kMaxProbed);
  }
  const BrokenLinks first = ask_views(nodes, running, rpc, runtime);
  std::set<NodeId> ends;
  for (const auto& [node, unreached] : first) ends.insert(unreached.begin(), unreached.end());
  running.clear();
  const auto is_end = [&](const Json& node) { return ends.contains(node.at("id").get<NodeId>()); };
  for (const wire::Peer& end : probe(report, is_end, rpc, runtime)) running.insert(end.id);
  std::erase_if(nodes, [&](const wire::Peer& node) { return running.empty() || !first.contains(node.id); });
  return ask_views(nodes, running, rpc, runtime);
}

}  // namespace microtome::client
