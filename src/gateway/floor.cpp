#include "gateway/floor.h"

namespace microtome::gateway {
namespace {

constexpr int kMaxAttempts = 4;

// It lies outside every scan, so it reads nothing, and its answer describes the reader's version.
constexpr SliceRequest kEmptySlice{.origin = {-2, -2, -2}, .width = 1, .height = 1};

struct Started {
  Future<Result<Parcel>> parcel;
  std::uint64_t planned_for = 0;  // The version whose geometry placed the plane; 0 if any would do.
};

Async<Result<Started>> start(ScanAccess& scan, const PlaneSpec& plane) {
  if (!plane.needs_volume()) co_return Started{scan.start_slice(MT_CO_TRY(plane.resolve({})))};
  auto empty = scan.start_slice(kEmptySlice);
  const auto known = MT_CO_TRY(co_await empty.get()).slice.scan;
  co_return Started{scan.start_slice(MT_CO_TRY(plane.resolve_in(*known))), known->version};
}

Result<std::uint64_t> at_least(std::uint64_t floor, Result<std::uint64_t> newest) {
  if (!newest || *newest >= floor) return newest;
  return fail(Code::conflict, "min_version is {}, and the scan's newest version is {}", floor, *newest);
}

// The newest version, which becomes the floor.
Async<Result<std::uint64_t>> catch_up(ScanAccess& scan, std::uint64_t floor) {
  co_return at_least(floor, co_await scan.open());
}

}  // namespace

Async<Result<Parcel>> cut_above_floor(ScanAccess& scan, PlaneSpec plane, std::uint64_t floor) {
  // A slice, even the empty one, may wait for its turn until too little time is left for the catalog.
  if (floor > 0) (void)MT_CO_TRY(at_least(floor, co_await scan.reach(floor)));
  bool opened = floor == 0 && plane.needs_volume();
  if (opened) floor = MT_CO_TRY(co_await catch_up(scan, floor));
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const bool began_current = opened;
    auto started = co_await start(scan, plane);
    if (!started && started.error().code != Code::invalid) co_return std::unexpected(started.error());
    if (floor == 0) {
      floor = MT_CO_TRY(co_await catch_up(scan, floor));
      opened = true;
    }
    Result<Parcel> parcel = std::unexpected(started ? Error() : started.error());
    if (started) parcel = co_await started->parcel.get();
    if (parcel) {
      const std::uint64_t version = parcel->slice.scan->version;
      if (version >= floor && (started->planned_for == 0 || started->planned_for == version))
        co_return parcel;
    } else if (parcel.error().code != Code::invalid || began_current) {
      co_return parcel;  // An invalid request gets one more try: it may suit a newer version.
    }
    if (!std::exchange(opened, true)) {
      floor = MT_CO_TRY(co_await catch_up(scan, floor));
    } else if (parcel && started->planned_for != 0) {
      // One reader placed the plane and another cut it, and only one has heard of a new version. This tells
      // both. If it fails, their polls may yet do so.
      std::ignore = co_await scan.open();
    }
  }
  co_return fail(Code::unavailable, "the scan was replaced again and again during the request");
}

}  // namespace microtome::gateway
