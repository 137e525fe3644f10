#include "client/status.h"

#include <algorithm>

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

}  // namespace

Result<Status> ask_status(catalog::Directory& directory, wire::Rpc& rpc, Runtime& runtime) {
  Status status{MT_TRY(directory.call("cluster.status", Json::object()))};
  status.first = status.report.value("reporter", status.first);
  if (has_catalog(status.report) && status.report.at("under_replicated") == 0) return status;
  const std::vector<wire::Peer> missed = probe(status.report, is_silent, rpc, runtime);
  if (missed.empty()) return status;

  // A third node sees both ends of a bad link. One that was missed is of use only if it may have the quorum,
  // and is slow to report without it.
  const auto is_third = [&](const Json& node) {
    return !is_silent(node) && status.first != node.at("id").get<NodeId>();
  };
  wire::Calls calls(rpc, runtime);
  if (!has_catalog(status.report)) calls.start(missed.front(), "cluster.status", Json::object(), kReportTime);
  if (const auto thirds = probe(status.report, is_third, rpc, runtime); !thirds.empty())
    calls.start(thirds.front(), "cluster.status", Json::object(), kReportTime);
  while (auto answer = calls.next()) {
    if (!answer->fields || !answer->fields->contains("nodes")) continue;
    if (reach_of(*answer->fields) <= reach_of(status.report)) continue;
    status.report = *std::move(answer->fields);
    status.reporter = answer->peer;
    if (has_catalog(status.report)) break;
  }
  if (!status.reporter) return status;
  for (const wire::Peer& peer : missed) status.unreached.push_back(peer.id);
  std::ranges::sort(status.unreached);
  return status;
}

}  // namespace microtome::client
