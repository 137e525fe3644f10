#include "bench/verify.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/parallel.h"
#include "bench/timeline.h"
#include "geometry/coarsen.h"
#include "geometry/pyramid.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kVoters = 5;

using Version = std::pair<std::string, std::uint64_t>;

// A result to check: a slice, or without a plane the whole scan.
struct Claim {
  Outcome* outcome = nullptr;
  std::optional<SliceRequest> plane;
  bool telling = true;  // A slice wholly outside the scan matches every phantom.
};

std::uint32_t reference_crc32(const Claim& claim, const Phantom& phantom) {
  if (claim.plane) {
    return reference::phantom_slice_crc32(phantom.seed, phantom.dims, *claim.plane,
                                          geometry::with_levels({.dims = phantom.dims}).volume.halved_axes);
  }
  Box plane{.size = {phantom.dims[0], phantom.dims[1], 1}};
  Bytes voxels(plane.voxels() * 2);
  std::uint32_t crc = 0;
  for (; plane.start[2] < phantom.dims[2]; ++plane.start[2]) {
    reference::fill_phantom(phantom.seed, plane, voxels.span());
    crc = crc32(voxels.view(), crc);
  }
  return crc;
}

std::map<Version, std::vector<Claim>> claims_of(const Scenario& scenario, History& history) {
  std::map<Version, std::vector<Claim>> claims;
  for (SliceRecord& slice : history.slices) {
    if (!slice.ok()) continue;
    const Request& request = scenario.trace.at(slice.line);
    SliceRequest plane = slice.coarse() ? geometry::coarsened(request.plane, slice.coarsening) : request.plane;
    if (plane.level == kAutoLevel || slice.coarse()) plane.level = static_cast<std::int32_t>(slice.level);
    claims[{request.scan, slice.version}].push_back({&slice, plane, slice.stats.inside_pixels > 0});
  }
  for (EventRecord& record : history.events) {
    if (record.ok() && record.event.action == Action::audit) {
      claims[{record.event.scan.name, record.version}].push_back({&record});
    }
  }
  return claims;
}

std::optional<Phantom> identify(const Scenario& scenario, const History& history, const Version& version,
                                std::vector<Claim> claims) {
  for (const EventRecord& record : history.events) {
    const Event& event = record.event;
    if (event.action == Action::ingest && record.ok() &&
        Version(event.scan.name, record.version) == version) {
      return event.scan;
    }
  }
  std::erase_if(claims, [](const Claim& claim) { return !claim.telling; });
  claims.resize(std::min(claims.size(), kVoters));
  std::optional<Phantom> best;
  std::ptrdiff_t best_votes = -1;
  for (const Phantom& phantom : scenario.phantoms(version.first)) {
    const std::ptrdiff_t votes = std::ranges::count_if(
        claims, [&](const Claim& claim) { return reference_crc32(claim, phantom) == claim.outcome->crc32; });
    if (votes > best_votes) std::tie(best, best_votes) = std::pair(phantom, votes);
    if (votes == std::ssize(claims)) break;
  }
  return best;
}

}  // namespace

void verify(const Scenario& scenario, History& history, const std::stop_token& stop) {
  const std::size_t cores = usable_cores();
  const auto by_version = claims_of(scenario, history);
  const std::vector<std::pair<Version, std::vector<Claim>>> groups(by_version.begin(), by_version.end());
  std::vector<std::optional<Phantom>> phantoms(groups.size());
  parallel_each(groups.size(), cores, [&](std::size_t i) {
    if (!stop.stop_requested()) phantoms[i] = identify(scenario, history, groups[i].first, groups[i].second);
  });

  std::vector<std::pair<const Claim*, const Phantom*>> checks;
  for (std::size_t i = 0; i < groups.size(); ++i) {
    const std::optional<Phantom>& phantom = phantoms[i];
    for (const Claim& claim : groups[i].second) {
      claim.outcome->reference_crc32.reset();
      if (phantom) checks.emplace_back(&claim, &*phantom);
    }
  }
  parallel_each(checks.size(), cores, [&](std::size_t i) {
    if (stop.stop_requested()) return;
    const auto [claim, phantom] = checks[i];
    claim->outcome->reference_seed = phantom->seed;
    claim->outcome->reference_crc32 = reference_crc32(*claim, *phantom);
  });
}

}  // namespace microtome::bench
