// Bringing an empty or rolled-back catalog up to the commit records.
#pragma once

#include "control/context.h"
#include "control/names/commit_store.h"

namespace microtome::control {

using Survey = std::map<NodeId, std::map<std::string, Rank>>;

// The ranks of the commit records on each of the nodes that answer.
Survey survey_commits(const Context& context, const NodeSet& nodes, const NameRange& names = {});

// Fetches the newest surveyed commit record of each name that `wanted` accepts, as an entry with its metadata
// replicas.
Result<> visit_newest(const Context& context, const Survey& survey,
                      const std::function<bool(const std::string&, const Rank&)>& wanted,
                      const std::function<Result<>(ScanEntry)>& visit);

// For a version whose moves are forgotten: any other node of its group may hold a copy.
NodeSet possible_strays(const ClusterView& view, const catalog::ScanRecord& record);

struct RebuildReport {
  std::size_t nodes = 0;  // That answered.
  NodeSet silent;
  std::size_t restored = 0;  // Names.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RebuildReport, nodes, silent, restored)

// The error for a rebuild that these nodes did not answer. See `unwitnessed`.
std::unexpected<Error> too_silent(const ClusterView& view, const NodeSet& nodes);

// Only ever moves a name forwards, so any node may run it at any time. If the silent nodes could hide a
// commit record and `force` is not set, it fails as `unavailable`, and the catalog stays closed.
Result<RebuildReport> rebuild(const Context& context, bool force);

// Fails as `unavailable` unless the commit records of enough witnesses agree with the catalog, for the
// names in the range.
Result<> check_names(const Context& context, const NameRange& names);

}  // namespace microtome::control
