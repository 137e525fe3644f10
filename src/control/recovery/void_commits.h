// Commit records may outrank the catalog and yet be void. One kind is of a version that an operator discarded
// while its node was forgotten. Another comes from nodes that were given up, and is of a version that has
// ended or of a name that has since been numbered above the floor. The third reached too few nodes before the
// catalog lost its change, and has a later stamp than what was acknowledged since only because clocks differ.
#pragma once

#include "control/names/names.h"
#include "control/recovery/rebuild.h"

namespace microtome::control {

struct Voided {
  void add(const std::string& name, const Rank& rank) {
    all.emplace(name_hash(name), rank);
    ranks[name] = std::max(ranks[name], rank);
  }
  [[nodiscard]] bool has(std::uint64_t hash, const Rank& rank) const { return all.contains({hash, rank}); }

  std::set<std::pair<std::uint64_t, Rank>> all;  // By the hash of the name.
  std::map<std::string, Rank> ranks;             // The highest of each name.
  // Those of which a holder has a record, which shows that the change took effect.
  std::set<std::pair<std::uint64_t, Rank>> recorded;
};

// Takes void commit records out of the survey where they are the newest of a stale name. Returns whether
// there was any.
Result<bool> pass_over_void(const Context& context, const std::map<std::string, ScanRow>& stale,
                            Survey& survey, Voided& voided);

// Stamps each name anew, so that its void commit record no longer shows the catalog as behind.
Result<> outrank(const Context& context, const Row<Meta>& meta, const Voided& voided);

}  // namespace microtome::control
