// Keeps the version promise for callers who move between gateways, none of which remembers them.
#pragma once

#include "gateway/slicer.h"
#include "microtome/plane.h"

namespace microtome::gateway {

// One scan, for one request.
class ScanAccess {
 public:
  virtual ~ScanAccess() = default;
  // Reads the catalog, and returns the newest version. Slices that are started later are no older.
  virtual Async<Result<std::uint64_t>> open() = 0;
  // The same, unless a version as high as `floor` is open already. It then returns `floor`.
  virtual Async<Result<std::uint64_t>> reach(std::uint64_t floor) = 0;
  virtual Future<Result<Parcel>> start_slice(const SliceRequest& request) = 0;
};

// A slice of version `floor` or later. With a floor of 0, a slice of the newest version that was committed
// before the call: the catalog is read beside the extraction, and the slice is cut again if it was older.
// Fails as `conflict` if no version as high as the floor has been committed.
Async<Result<Parcel>> cut_above_floor(ScanAccess& scan, PlaneSpec plane, std::uint64_t floor);

}  // namespace microtome::gateway
