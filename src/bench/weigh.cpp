#include <algorithm>
#include <map>

#include "bench/generate.h"
#include "geometry/cut.h"
#include "geometry/pyramid.h"
#include "geometry/resolve.h"

namespace microtome::bench {
namespace {

constexpr std::size_t kSampledSlices = 3000;

// In rising order. Empty for an invalid request.
std::vector<ExtentId> extents_of(const Request& request, const Dims& dims) {
  const ScanInfo scan = geometry::with_levels({.dims = dims});
  const auto resolved = geometry::resolve(scan, request.plane);
  if (!resolved) return {};
  const auto cut = geometry::Cut::make(geometry::shape_of(scan), resolved->order());
  std::vector<ExtentId> extents = cut ? cut->plan() : std::vector<ExtentId>();
  std::ranges::sort(extents);
  return extents;
}

double sampled_inside_share(const SliceRequest& plane, const Dims& dims) {
  constexpr int kSide = 48;
  int inside = 0;
  for (int row = 0; row < kSide; ++row) {
    for (int column = 0; column < kSide; ++column) {
      const double i = (column + 0.5) * plane.width / kSide;
      const double j = (row + 0.5) * plane.height / kSide;
      const auto within = [&](std::size_t axis) {
        const double p = plane.origin.at(axis) + (i * plane.u.at(axis)) + (j * plane.v.at(axis));
        return p >= -0.5 && p < dims.at(axis) - 0.5;
      };
      inside += static_cast<int>(within(0) && within(1) && within(2));
    }
  }
  return static_cast<double>(inside) / (kSide * kSide);
}

}  // namespace

Weight weigh(const Scenario& scenario) {
  const std::size_t stride = (scenario.trace.size() / kSampledSlices) + 1;
  std::map<std::uint32_t, const Request*> last_of_viewer;
  Weight sum;
  double count = 0;
  for (std::size_t line = 0; line < scenario.trace.size(); ++line) {
    const Request& request = scenario.trace[line];
    const Request* last = std::exchange(last_of_viewer[request.viewer], &request);
    const auto scan = std::ranges::find(scenario.scans, request.scan, &Phantom::name);
    if (mix64(line) % stride != 0 || request.t_ms < scenario.warmup_ms || scan == scenario.scans.end())
      continue;
    const std::vector<ExtentId> extents = extents_of(request, scan->dims);
    std::vector<ExtentId> before;
    if (last != nullptr && last->scan == request.scan) before = extents_of(*last, scan->dims);
    std::vector<ExtentId> fresh;
    std::ranges::set_difference(extents, before, std::back_inserter(fresh));
    sum.inside_share += sampled_inside_share(request.plane, scan->dims);
    sum.extents += static_cast<double>(extents.size());
    sum.new_extents += static_cast<double>(fresh.size());
    ++count;
  }
  return count == 0 ? sum : Weight{sum.inside_share / count, sum.extents / count, sum.new_extents / count};
}

}  // namespace microtome::bench
