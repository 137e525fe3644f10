// Asking a holder which extents it lacks, which takes no read of them.
#pragma once

#include "wire/request.h"

namespace microtome::ops {

struct Lacked {
  std::vector<ExtentId> extents;  // In rising order.
  MT_FIELDS(Lacked, extents)
};

struct AskLacks {
  static constexpr std::size_t kMostExtents = 8192;  // So the call fits in a reader's frame.
  static constexpr ExtentId kMostSpan = 1U << 22;    // From the first to the last.

  std::string scan;  // These two are as in wire::Order.
  std::uint64_t nonce;
  std::vector<ExtentId> extents;  // In rising order.
  MT_REQUEST(AskLacks, "version.lacks", Lacked, scan, nonce, extents)
};

}  // namespace microtome::ops
