// Which releases this one still talks to.
#pragma once

#include "wire/frames.h"

namespace microtome::wire {

inline constexpr Revision kOldestRevision = 6;  // Of release 0.7.2.

// An older peer counts as down, since it would pass over fields that this release relies on. Every release
// states a revision, so only a frame that was made by hand has 0.
inline Result<> check_peer(Revision revision) {
  if (revision == 0 || revision >= kOldestRevision) return {};
  return fail(
      Code::unavailable,
      "one side{}{} at revision {}, which is too old for the other; upgrade it to release 0.7.2 first",
      kOtherProtocol, kProtocolVersion, revision);
}

}  // namespace microtome::wire
