// What an operator must act on, in a reply to "cluster.status". The reply may be an earlier release's.
#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "base/json.h"

namespace microtome::cluster {

struct Problem {
  enum class Kind : std::uint8_t {
    damaged,
    unreachable,
    unassessed,
    one_copy,
    rack,
    catalog,
    awaited_nodes,
    voters,
    controller,
    stuck_jobs,
    room,
    unaccounted
  };

  Kind kind;
  std::string text;  // It may name scans.
};

// The kinds' names in the metric microtome_problems, on which the shipped alerts are built.
inline constexpr std::array<std::string_view, 12> kProblemKinds{
    "damaged",       "unreachable", "unassessed", "one_copy",   "rack", "catalog",
    "awaited_nodes", "voters",      "controller", "stuck_jobs", "room", "unaccounted"};
static_assert(kProblemKinds.size() == std::to_underlying(Problem::Kind::unaccounted) + 1);

// What needs an operator soon, and does not fail `status --check`.
std::vector<std::string> find_warnings(const Json& status);

bool lacks_controller(const Json& status);

// Whether all nodes are sound, and yet the cluster could not do without as many as their number and racks
// promise. That lasts for a while after it has grown.
bool lacks_tolerance(const Json& status);

// Every reason for `status --check` to fail, the worst first. `catalog` is the reply to "catalog.health".
std::vector<Problem> find_problems(const Json& status, const Result<Json>& catalog);

}  // namespace microtome::cluster
