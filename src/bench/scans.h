// The events that act on scans. Each blocks, and fills in its record's results.
#pragma once

#include <stop_token>

#include "bench/history.h"
#include "bench/testbed.h"

namespace microtome::bench {

// Runs `microtome ingest` as a process of its own, so that its CPU is counted apart from the viewers'.
Result<> ingest_phantom(const Testbed& testbed, EventRecord& record, const std::stop_token& stop);

Result<> remove_scan(const Testbed& testbed, const EventRecord& record);

// Reads every voxel through a new client.
Result<> audit_scan(const Testbed& testbed, EventRecord& record, const std::stop_token& stop);

// Reads random boxes through a new client, as a training job does, until the event's time is up.
Result<> read_in_bulk(const Testbed& testbed, EventRecord& record, const std::stop_token& stop);

}  // namespace microtome::bench
