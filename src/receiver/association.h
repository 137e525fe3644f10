// One sender's connection: DICOM's C-ECHO and C-STORE (PS3.4, annexes A and B), through DCMTK.
#pragma once

#include "receiver/inbox.h"

namespace microtome::receiver {

// Call once, before forking.
Result<> prepare_dcmtk();

// Serves the socket until the sender is done. DCMTK takes it through a global, so use a process for each.
// With a `title`, a sender must call that one.
void serve(Fd socket, const std::string& address, const std::string& title, Inbox& inbox);

}  // namespace microtome::receiver
