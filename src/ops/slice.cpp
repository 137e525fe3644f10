#include "ops/slice.h"

namespace microtome::ops {
namespace {

// Four peak slices. Nobody scrubs through more, and such a request would take several viewers' disks and cache.
constexpr std::int64_t kMostViewedSamples = 4 * 2560 * 2048;

bool is_heavy(const geometry::Plane& plane) {
  return std::int64_t{plane.width} * plane.height * plane.planes > kMostViewedSamples;
}

geometry::Shape shape_of(const Version& version) { return geometry::shape_of(version->record.info); }

// Nobody waits for a read-ahead, so there is none for a plane that is not valid or takes long to plan.
std::vector<ExtentId> extents_ahead(const Version& version, const SliceRequest& request) {
  const auto cut = geometry::Cut::make(shape_of(version), request);
  if (!cut) return {};
  geometry::Planner planner = cut->planner();
  return planner.advance(4 * geometry::kStepWork) ? planner.finish() : std::vector<ExtentId>();
}

}  // namespace

Bytes SliceJob::parameters_of(const Version& version, const SliceRequest& request) {
  return geometry::encode_cut(shape_of(version), request);
}

Result<Leaf> SliceJob::leaf(ByteView parameters) {
  const geometry::Cut cut = MT_TRY(geometry::decode_cut(parameters));
  return Leaf{.type = cut.type(),
              .work = cut.tile_samples(),
              .heavy = is_heavy(cut.plane()),
              .on_voxels = [cut](std::span<geometry::ExtentView> extents, geometry::Allowance allowance,
                                 Bytes& out) { return cut.cut_tiles(extents, allowance, out); }};
}

std::vector<ExtentId> SliceJob::begin(std::span<const ExtentId> listed) {
  const std::optional<SliceRequest> next = listener_->on_begin(request_);
  if (!next) return {};
  // Exact up to a million extents. Beyond that, a few are not read ahead.
  const std::size_t mask = std::bit_ceil(std::min(geometry::extent_count(shape_of(version())), 1U << 20)) - 1;
  std::vector<bool> is_listed(mask + 1);
  for (const ExtentId extent : listed) is_listed[extent & mask] = true;
  std::vector<ExtentId> extents = extents_ahead(version(), *next);
  std::erase_if(extents, [&](ExtentId extent) { return is_listed[extent & mask]; });
  return extents;
}

ReadAheadJob::ReadAheadJob(const Version& version, const SliceRequest& request, double share)
    : VersionJob(version, SliceJob::kName, SliceJob::parameters_of(version, request).view()),
      request_(request),
      share_(share) {}

std::vector<ExtentId> ReadAheadJob::begin(std::span<const ExtentId> /*listed*/) {
  constexpr std::uint64_t kSteps = 1024;
  std::vector<ExtentId> extents = extents_ahead(version(), request_);
  std::erase_if(extents, [&](ExtentId extent) {
    return static_cast<double>(mix64(extent) % kSteps) >= share_ * kSteps;
  });
  return extents;
}

}  // namespace microtome::ops
