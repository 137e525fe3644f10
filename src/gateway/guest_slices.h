// How the slices of one WebSocket whose token is a presentation's link are cut.
#pragma once

#include "gateway/slicer.h"

namespace microtome::gateway {

// A socket shares only after the nodes have served it a slice of its own. So they have judged its token for
// that scan, and their audit logs have its address. Use it on the socket's thread.
class GuestSlices {
 public:
  // As cut_slice. `likeness` is as likeness_of gives it.
  Async<Result<Parcel>> cut(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                            SliceOrder order, std::string likeness);

 private:
  std::shared_ptr<const ScanInfo> viewed_;
};

}  // namespace microtome::gateway
