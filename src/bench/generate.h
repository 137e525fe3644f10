// The standard scenarios and their variants. The same recipe gives the same scenario on every machine.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/scenario.h"

namespace microtome::bench {

// An absent field takes the named scenario's value.
struct Recipe {
  std::string scenario;
  std::uint64_t seed = 1;
  std::vector<std::string> variants;  // They follow one another, `gap_s` apart.
  double gap_s = 8;
  std::string habits = "reader";
  std::optional<std::uint32_t> viewers;
  std::optional<std::uint32_t> peak_viewers;  // Of a surge or a ramp. By default four times `viewers`.
  double surge_s = 60;
  bool coarsens = false;  // As in Scenario.
  double network_mbit_per_s = 0;
  std::uint32_t racks = 0;
  std::optional<double> seconds;
  std::optional<std::array<std::uint32_t, 2>> size;
  double step = 1;
  std::optional<std::uint32_t> nodes;
  std::optional<std::uint32_t> cache_mb;
  std::optional<double> disk_mb_per_s;
  std::optional<double> ingest_mb_per_s;
  std::optional<double> scans_gb;    // In all, before replication.
  std::optional<double> largest_gb;  // Of that, one cube. The rest is slabs.
  // With these, the disks are computed, and scans that nobody views make up the count and the size.
  std::uint32_t computed_scans = 0;
  double computed_gb = 0;
  std::uint32_t faults = 200;  // For `chaos`.
  bool disk_faults = false;    // For `chaos`: also fill disks, fail reads and destroy data.
  bool cuts = false;           // For `chaos`: also cut the network, which needs privileges.
};

std::vector<std::string> scenario_names();
std::vector<std::string> variant_names();

Result<Scenario> generate(const Recipe& recipe);

// Means over a sample of a trace's slices.
struct Weight {
  double inside_share = 0;
  double extents = 0;
  double new_extents = 0;  // Those that the viewer's last slice did not touch.
};
Weight weigh(const Scenario& scenario);

}  // namespace microtome::bench
