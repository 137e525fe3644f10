// A node's log file, which is also its audit log.
#pragma once

#include <vector>

#include "base/files.h"

namespace microtome::cluster {

// Makes the file the process's log. Call it once, before any other thread logs.
void log_to(const Path& file);

// That file and the names that rotation gives it, the newest first.
std::vector<Path> log_files(const Path& file);

// Syncs the lines so far. After a failure it also tries a line, to learn whether the log works again.
void sync_log();

// Why the log cannot be written, or nothing. It never waits for the file.
std::string log_error();

}  // namespace microtome::cluster
