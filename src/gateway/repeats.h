// A viewer at rest learns of new versions through a slice of one pixel. While the version stands, the
// socket's own thread says so, or gives the last answer again, and no lane or node works for it.
#pragma once

#include <map>

#include "gateway/scrubber.h"
#include "gateway/slicer.h"

namespace microtome::gateway {

class Repeats {
 public:
  // Keeps a copy for the request's pane, if the slice is one pixel of a plane.
  void keep(const Wanted& wanted, const Parcel& parcel);
  // The pane's last such answer, if that was to the same request. Its version may no longer be the newest.
  [[nodiscard]] const Parcel* find(const Wanted& wanted) const;
  // The versions of the answers that are kept.
  [[nodiscard]] std::vector<std::shared_ptr<const ScanInfo>> scans() const;

 private:
  std::map<std::uint32_t, std::pair<Wanted, Parcel>> answers_;  // By pane.
};

}  // namespace microtome::gateway
