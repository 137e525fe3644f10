#include "cluster/monitoring/problems.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/monitoring/reported_fitness.h"
#include "store/store.h"

namespace microtome::cluster {
namespace {

using Kind = Problem::Kind;

constexpr std::size_t kMaxListedNames = 10;

std::string some_of(const Json& items) {
  std::vector<std::string> shown;
  for (const Json& item : items) {
    if (shown.size() < kMaxListedNames) shown.push_back(dump(item));
  }
  const std::size_t rest = items.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "), rest > 0 ? fmt::format(" and {} more", rest) : "");
}

struct Use {
  NodeId id = 0;
  std::uint32_t rack = 0;
  NodeId group = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;  // Before its disks are full.
};

std::vector<Use> uses_of(const Json& nodes) {
  std::vector<Use> serving;
  for (const Json& node : nodes) {
    if (node.at("state") != "up") continue;
    Use& use =
        serving.emplace_back(node.at("id").get<NodeId>(), node.value("rack", 0U), node.value("group", 0U));
    for (const Json& disk : node.at("disk_status")) {
      use.used_bytes += disk.at("used_bytes").get<std::uint64_t>();
      use.free_bytes += disk.value("room_bytes", disk.at("free_bytes").get<std::uint64_t>());
    }
  }
  return serving;
}

// Whether a new scan can be stored, and the copies of any one node made again.
void check_room(const Json& status, std::vector<Problem>& problems) {
  const control::Fitness fitness = reported_fitness(status);
  if (!fitness.stores && uses_of(status.at("nodes")).size() >= 2) {
    problems.emplace_back(Kind::room,
                          fmt::format("fewer than {} nodes have room, so no scan can be stored or repaired",
                                      copies_in(status) == 3 ? "three" : "two"));
  } else if (!fitness.irreparable.empty()) {
    problems.emplace_back(Kind::room,
                          fmt::format("the other nodes have no room to repair the loss of node {}",
                                      *fitness.irreparable.begin()));
  }
  if (problems.empty() && !(fitness.commits && fitness.stores))
    problems.emplace_back(Kind::room,
                          "too few nodes run with a disk that takes writes, so no scan can be stored");
}

// A node remembers the cluster by its disks, so one that cannot read them is no sign of a new cluster.
std::string advise_unfounded(const Json& nodes) {
  Json diskless = Json::array();
  for (const Json& node : nodes) {
    const auto unread = [](const Json& disk) {
      return !store::DiskStatus{.state = disk.at("state")}.readable();
    };
    const Json& disks = node.at("disk_status");
    if (!disks.empty() && std::all_of(disks.begin(), disks.end(), unread)) diskless.push_back(node.at("id"));
  }
  if (!diskless.empty())
    return "mount the disks of these nodes, which may remember the cluster: " + some_of(diskless);
  return "if the cluster is new, run `microtome catalog found --dir NODE_DIR` on a first node's machine; "
         "otherwise start its other nodes";
}

}  // namespace

std::vector<std::string> find_warnings(const Json& status) {
  constexpr double kNearlyFull = 0.8;
  std::map<NodeId, std::map<std::uint32_t, control::Vitals>> groups;  // Sums, by group and rack.
  for (const Use& use : uses_of(status.at("nodes"))) {
    groups[use.group][use.rack].used_bytes += use.used_bytes;
    groups[use.group][use.rack].room_bytes += use.free_bytes;
  }
  const auto usable = [](const control::Vitals& rack) {
    return rack.used_bytes + rack.room_bytes - rack.room_for_ingests();
  };
  std::vector<std::string> warnings;
  for (const Json& node : status.at("nodes")) {
    if (const std::int64_t ahead_s = node.value("clock_ahead_s", std::int64_t{0}); ahead_s != 0) {
      warnings.push_back(fmt::format("the clock of node {} is {} s {} the other nodes'; set it",
                                     dump(node.at("id")), std::abs(ahead_s),
                                     ahead_s > 0 ? "ahead of" : "behind"));
    }
    if (!node.contains("log_error")) continue;
    warnings.push_back(
        fmt::format("node {} cannot write its audit log, so it leaves changes to the others: {}",
                    dump(node.at("id")), dump(node.at("log_error"))));
  }
  if (const Json versions = status.value("unfreeable_versions", Json()); !versions.empty()) {
    std::set<NodeId> nodes;
    for (const Json& version : versions) nodes.merge(version.at("nodes").get<std::set<NodeId>>());
    warnings.push_back(fmt::format(
        "{} versions belong to no scan, and cannot be freed from the read-only disks of these nodes: {}",
        versions.size(), some_of(nodes)));
  }
  for (const auto& [group, racks] : groups) {
    control::Vitals all;
    for (const auto& [number, rack] : racks) {
      all.used_bytes += rack.used_bytes;
      all.room_bytes += rack.room_bytes;
    }
    const auto needed = std::ranges::find_if(racks, [&](const auto& rack) {
      return rack.first != 0 && racks.size() > 1 && all.used_bytes + usable(rack.second) > usable(all);
    });
    const double used =
        static_cast<double>(all.used_bytes) / static_cast<double>(all.used_bytes + all.room_bytes + 1);
    if (used < kNearlyFull && needed == racks.end()) continue;
    warnings.push_back(
        fmt::format("{} is {:.0f}% full{}; add room",
                    groups.size() > 1 ? fmt::format("stripe group {}", group) : "the cluster", 100 * used,
                    needed == racks.end()
                        ? ""
                        : fmt::format(", and has no room to repair the loss of rack {}", needed->first)));
  }
  return warnings;
}

bool lacks_controller(const Json& status) {
  return status.at("catalog") == "ok" && status.at("controller").is_null();
}

bool lacks_tolerance(const Json& status) {
  std::map<NodeId, std::uint32_t> racks;
  for (const Json& node : status.at("nodes")) {
    const Json& disks = node.at("disk_status");
    const auto sound = [](const Json& disk) {
      return store::DiskStatus{.state = disk.at("state")}.changeable();
    };
    if (node.at("state") != "up" || disks.empty() || !std::all_of(disks.begin(), disks.end(), sound))
      return false;
    racks[node.at("id")] = node.value("rack", 0U);
  }
  const control::Tolerance now = status.value("quorums", control::Quorums()).read;
  return status.at("catalog") == "ok" && (now | control::tolerance_of(racks)) != now;
}

std::vector<Problem> find_problems(const Json& status, const Result<Json>& catalog) {
  std::vector<Problem> problems;
  const auto count = [&](Kind kind, const char* key, std::string_view what) {
    if (status.value(key, Json(0)) != 0)
      problems.emplace_back(kind, fmt::format("{} {}", dump(status.at(key)), what));
  };
  const auto name = [&](Kind kind, const char* key, std::string_view what) {
    // Nodes of an earlier release lack some of the lists.
    if (!status.value(key, Json()).empty())
      problems.emplace_back(kind, fmt::format("{}: {}", what, some_of(status.at(key))));
  };
  name(Kind::damaged, "damaged_scans",
       "these scans are damaged, and `microtome ls --damaged` lists them all");
  count(Kind::damaged, "lost", "extents are lost: no node has a good copy");
  name(Kind::unreachable, "unreachable_scans", "parts of these scans cannot be read for now");
  count(Kind::unreachable, "unreachable",
        "extents are out of reach until a node returns or repair moves them");
  Json needed = Json::array();
  for (const Json& node : status.at("nodes")) {
    if (node.at("needed_by") != 0) needed.push_back(node.at("id"));
  }
  // A node that only deleted versions need raises no alarm.
  const auto any = [&](const char* key) { return status.value(key, Json(0)) != 0; };
  if (!needed.empty() && (any("unreachable") || any("lost") || any("unassessed_scans")))
    problems.emplace_back(Kind::unreachable, "their only copies may be on these nodes: " + some_of(needed));
  count(Kind::unassessed, "unassessed_scans",
        "scans have not been examined yet, and may be damaged; run `microtome status` again");
  count(Kind::one_copy, "one_copy", "extents have one copy");
  count(Kind::one_copy, "two_copies", "extents have two copies of three");
  count(Kind::rack, "scans_in_two_racks", "scans have extents whose three copies are not in three racks");
  name(Kind::rack, "racks_with_both_copies", "the loss of one of these racks would lose data");
  if (status.at("catalog") == "not founded")
    problems.emplace_back(Kind::catalog, advise_unfounded(status.at("nodes")));
  if (status.at("catalog") != "ok")
    problems.emplace_back(Kind::catalog,
                          "the catalog's state is: " + status.at("catalog").get<std::string>());
  if (status.at("catalog") == "no quorum" && catalog && !catalog->value("lost", false)) {
    problems.emplace_back(Kind::catalog,
                          "start the catalog's voters; if its quorum does not return, run `microtome catalog "
                          "reset --dir NODE_DIR`");
  }
  name(Kind::awaited_nodes, "awaited_nodes",
       "scans cannot be listed, and some or all cannot be opened or stored, until these nodes are back with "
       "their disks, or are given up "
       "with `microtome drain NODE --forget`");
  if (!catalog)
    problems.emplace_back(Kind::voters,
                          "the catalog's voters could not be counted: " + catalog.error().message);
  for (const Json& problem : catalog ? catalog->at("problems") : Json::array())
    problems.emplace_back(Kind::voters, problem.get<std::string>());
  for (const Json& problem : catalog ? catalog->value("unsafe_racks", Json()) : Json())
    problems.emplace_back(Kind::voters, problem.get<std::string>());
  if (lacks_controller(status))
    problems.emplace_back(Kind::controller, "no node is the controller, so nothing is repaired or freed");
  if (const Json& repair = status.at("repair"); !repair.is_null() && repair.value("stuck", 0) != 0) {
    problems.emplace_back(Kind::stuck_jobs,
                          fmt::format("{} jobs are stuck, such as {}", dump(repair.at("stuck")),
                                      repair.at("error").get<std::string>()));
  }
  if (const Json& repair = status.at("repair"); !repair.is_null() && repair.value("without_room", 0) != 0) {
    problems.emplace_back(Kind::room, fmt::format("there is no room to repair or move {} scans without "
                                                  "closing ingests; add nodes or disks, or remove scans",
                                                  dump(repair.at("without_room"))));
  }
  check_room(status, problems);
  if (const Json versions = status.value("unaccounted_versions", Json()); !versions.empty()) {
    problems.emplace_back(
        Kind::unaccounted,
        fmt::format(
            "{} versions on the disks belong to no scan; `microtome rebuild --discard-unmarked` frees them",
            versions.size()));
  }
  return problems;
}

}  // namespace microtome::cluster
