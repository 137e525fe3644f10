#include "cluster/monitoring/stop_check.h"

#include <fmt/ranges.h>

#include "cluster/monitoring/reported_fitness.h"

namespace microtome::cluster {
namespace {

// The most voters that one of them, as the leader, would reach and be reached by. It counts itself.
std::size_t most_in_touch(const VoterViews& voters) {
  std::size_t most = 0;
  for (const auto& leader : voters) {
    const auto in_touch = [&](const auto& other) {
      return leader.second.running.contains(other.first) && other.second.running.contains(leader.first);
    };
    most = std::max<std::size_t>(most, std::ranges::count_if(voters, in_touch));
  }
  return most;
}

}  // namespace

std::vector<std::string> reasons_not_to_stop(const control::NodeSet& stopping, const Json& status,
                                             VoterViews voters) {
  if (status.at("catalog") != "ok")
    return {"the catalog's state is: " + status.at("catalog").get<std::string>()};
  control::NodeSet silent;
  std::multiset<std::uint32_t> racks;
  std::size_t quorum = 1;
  for (const auto& [address, health] : voters) quorum = std::max(quorum, health.quorum);
  for (const Json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const std::string state = node.at("state");
    const bool stops = stopping.contains(id) && state != "lost";
    if (stops || state == "down" || state == "starting" || node.value("awaited", false)) silent.insert(id);
    if (!stops) continue;
    racks.insert(node.at("rack").get<std::uint32_t>());
    voters.erase(node.at("address").get<std::string>());
  }

  std::vector<std::string> reasons;
  if (status.at("controller").is_null()) reasons.emplace_back("no node is the controller");
  if (const std::uint64_t extents = status.at("under_replicated"); extents != 0)
    reasons.push_back(fmt::format("{} extents lack a copy, or have yet to be counted", extents));
  if (racks.size() > 1) {
    const std::uint32_t rack = *racks.begin();
    const auto crowded = status.at("racks_with_both_copies").get<std::set<std::uint32_t>>();
    if (rack == 0 || racks.count(rack) < racks.size() || crowded.contains(rack))
      reasons.emplace_back("these nodes may hold every copy of some extents");
  }
  if (const std::size_t left = most_in_touch(voters); left < quorum) {
    reasons.push_back(fmt::format("the catalog needs {} running voters{}, and would have {}", quorum,
                                  left < voters.size() ? " that reach one another" : "", left));
  }
  const control::Fitness after = reported_fitness(status, stopping);
  if (!after.commits || !after.reads) {
    reasons.push_back(
        fmt::format("the commit records cannot do without all of nodes {}", fmt::join(silent, ", ")));
  }
  if (!after.stores && reported_fitness(status).stores) {
    reasons.push_back(fmt::format("no scan could be stored meanwhile, since that takes {} nodes with room{}",
                                  copies_in(status), reasons.empty() ? ", but all else would go on" : ""));
  }
  return reasons;
}

}  // namespace microtome::cluster
