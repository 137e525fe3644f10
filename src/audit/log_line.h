// Turns the audit lines of a node's log, which wire/audit.h writes, into events.
#pragma once

#include <vector>

#include "audit/event.h"

namespace microtome::audit {

// None for any other line, and two for a rename, so that each of its names leads to the other. It also reads
// the lines of earlier releases.
std::vector<Event> events_in(std::string_view log_line);

}  // namespace microtome::audit
