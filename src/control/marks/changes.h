// What a change makes of a mark.
#pragma once

#include "control/marks/book.h"

namespace microtome::control {

// Who changes marks, on what, and when.
struct Occasion {
  const ScanInfo& scan;
  std::string who;
  bool may_change_all = false;
  std::int64_t unix_ms = 0;
};

// What Mark::digest is for the scan.
std::string mark_digest(const ScanInfo& scan);

// The state that this very change gave the mark, if `who` has made it already.
const Mark* made_by(const Book& book, const MarkChange& change, const std::string& who);

// The mark's next state. `statistics` are those of the change's points.
Result<Mark> changed(const Book& book, const MarkChange& change, const MarkStatistics* statistics,
                     const Occasion& occasion);

// The state to store for a mark from a backup, unless the book has that one or a later.
std::optional<Mark> restored(const Book& book, Mark saved);

}  // namespace microtome::control
