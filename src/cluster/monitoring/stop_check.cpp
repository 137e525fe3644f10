#include "cluster/monitoring/stop_check.h"

#include <fmt/ranges.h>

namespace microtome::cluster {

std::vector<std::string> reasons_not_to_stop(const control::NodeSet& stopping, const Json& status,
                                             const CatalogHealth& catalog) {
  if (status.at("catalog") != "ok")
    return {"the catalog's state is: " + status.at("catalog").get<std::string>()};
  control::NodeSet silent;
  control::NodeSet serving;
  std::multiset<std::uint32_t> racks;
  std::set<std::string> voters = catalog.running;
  for (const Json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const std::string state = node.at("state");
    const bool stops = stopping.contains(id) && state != "lost";
    if (stops || state == "down" || state == "starting" || node.value("awaited", false)) {
      silent.insert(id);
    } else if (state == "up") {
      serving.insert(id);
    }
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
  if (voters.size() < catalog.quorum)
    reasons.push_back(
        fmt::format("the catalog needs {} running voters, and would have {}", catalog.quorum, voters.size()));
  const control::Quorums quorums = status.at("quorums");
  const bool commits =
      quorums.write == control::Tolerance() ? serving.size() >= 2 : quorums.write.outlasted_by(serving);
  if (!commits || !quorums.read.tolerates(silent))
    reasons.push_back(
        fmt::format("the commit records cannot do without all of nodes {}", fmt::join(silent, ", ")));
  return reasons;
}

}  // namespace microtome::cluster
