#include "client/second_look.h"

#include <algorithm>

#include "catalog/fill.h"
#include "wire/calls.h"

namespace microtome::client {
namespace {

constexpr Duration kLookTime = 5s;

// What the nodes that answered say of one version. See control::Holding.
struct Sightings {
  std::set<NodeId> answered;
  std::set<std::pair<ExtentId, NodeId>> lacked;
  std::set<ExtentId> spared;

  // Returns the first extent of which the reply says nothing.
  Result<ExtentId> add(NodeId node, Json reply) {
    const auto list = [&](const char* name) {
      return decode<catalog::ExtentList>(reply["holding"].value(name, Json(catalog::ExtentList())));
    };
    const catalog::ExtentList lacks = MT_TRY(list("lacks"));
    const catalog::ExtentList spares = MT_TRY(list("spares"));
    const catalog::ExtentList still_served = MT_TRY(list("at_risk"));
    for (const ExtentId extent : lacks.ids) {
      if (!still_served.contains(extent)) lacked.emplace(extent, node);
    }
    spared.insert(spares.ids.begin(), spares.ids.end());
    return decode<ExtentId>(reply["end"]);
  }
};

Sightings ask_nodes(const catalog::Placed& version, const std::vector<wire::Peer>& nodes, wire::Rpc& rpc,
                    Runtime& runtime, Time deadline) {
  wire::Calls calls(rpc, runtime);
  const auto ask = [&](const wire::Peer& node, ExtentId from) {
    calls.start(node, "holdings.locate", {{"version", version}, {"from", from}}, kLookTime);
  };
  for (const wire::Peer& node : nodes) ask(node, 0);
  Sightings seen;
  while (auto answer = calls.next(deadline)) {
    if (!answer->fields || !answer->fields->contains("holding")) continue;
    const Result<ExtentId> end = seen.add(answer->peer.id, *std::move(answer->fields));
    if (end && *end < version.extents()) ask(answer->peer, *end);
    if (end && *end >= version.extents()) seen.answered.insert(answer->peer.id);
  }
  return seen;
}

// A reader takes an extent from a holder, and searches the other nodes once a holder has said that it lacks
// it.
std::uint64_t count_unreadable(const catalog::Placed& version, const Sightings& seen) {
  const auto placement = version.placement();
  std::vector<NodeId> silent;
  std::ranges::set_difference(placement->nodes(), seen.answered, std::back_inserter(silent));
  std::set<ExtentId> doubtful;
  for (const ExtentId extent : placement->share(silent, 0, version.extents())) doubtful.insert(extent);
  for (const auto& [extent, node] : seen.lacked) doubtful.insert(extent);
  return std::ranges::count_if(doubtful, [&](ExtentId extent) {
    return std::ranges::none_of(placement->holders(extent), [&](NodeId holder) {
      return seen.answered.contains(holder) &&
             (!seen.lacked.contains({extent, holder}) || seen.spared.contains(extent));
    });
  });
}

}  // namespace

bool drop_readable_scans(Json& report, const std::vector<wire::Peer>& nodes, catalog::Directory& directory,
                         wire::Rpc& rpc, Runtime& runtime) {
  const Time deadline = runtime.now() + kLookTime;
  bool dropped = false;
  bool saw_all = report.value("unassessed_scans", Json(0)) == 0;
  std::uint64_t unreadable = 0;
  for (const char* list : {"damaged_scans", "unreachable_scans"}) {
    auto names = report.value(list, std::vector<std::string>());
    const auto is_readable = [&](const std::string& name) {
      const auto record = runtime.now() < deadline ? directory.open(name) : fail(Code::unavailable, "");
      saw_all &= record.has_value();
      if (!record) return false;
      const catalog::Placed version = catalog::Placed::of(*record);
      const std::uint64_t count =
          count_unreadable(version, ask_nodes(version, nodes, rpc, runtime, deadline));
      unreadable += count;
      return count == 0;
    };
    dropped |= std::erase_if(names, is_readable) > 0;
    report[list] = names;
  }
  if (!dropped) return false;
  if (!saw_all) return true;
  // What was found still lacks a copy that repair can reach, so the sum of the counts stays.
  for (const char* count : {"lost", "unreachable"}) {
    const std::uint64_t before = report.at(count);
    const std::uint64_t left = std::min(before, unreadable);
    unreadable -= left;
    report[count] = left;
    report["one_copy"] = report.at("one_copy").get<std::uint64_t>() + before - left;
  }
  return true;
}

}  // namespace microtome::client
