// One seeded run: clients ingest, open and remove scans under random faults, and then the cluster must heal.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace microtome::sim {

struct Outcome {
  std::optional<std::string> violation;  // Starts with the invariant's name.
  std::map<std::string, std::uint64_t> counts;
  bool operator==(const Outcome&) const = default;
};

Outcome run_schedule(std::uint64_t seed);
// The same, with clients that also save, resume and share drafts.
Outcome run_schedule_with_drafts(std::uint64_t seed);
// The same as the first, with clients that also add, edit and read marks.
Outcome run_schedule_with_marks(std::uint64_t seed);
// The same as the first, but the controller takes each scan in four parts, as it does a huge one.
Outcome run_schedule_in_parts(std::uint64_t seed);
// The same as the first, with six nodes of which five vote. They also replace outdated commit records.
Outcome run_schedule_with_five_voters(std::uint64_t seed);

}  // namespace microtome::sim
