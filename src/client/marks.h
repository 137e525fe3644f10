// Changing marks, for the client and for a gateway.
#pragma once

#include "catalog/marks.h"
#include "client/statistics.h"

namespace microtome::client {

// One for each call, whose time counts from `asked_at`.
using Directories = std::function<std::unique_ptr<catalog::Directory>(Time asked_at)>;

// Whether a change may give a region its points. No other reads voxels.
bool may_measure(const MarkChange& change);

// As Client::change_marks. It blocks.
Result<std::vector<Mark>> change_marks(const StatisticsHost& host, const Directories& directories,
                                       const std::string& name, std::vector<MarkChange> changes,
                                       const MarkChangeOptions& options);

}  // namespace microtome::client
