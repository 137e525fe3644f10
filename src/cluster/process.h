// Starting processes, and proving which ones are ours. A process is ours if it holds our lock file:
// unlike a recorded pid, a lock cannot outlive its process.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/types.h"

namespace microtome::cluster {

struct Launch {
  Path program;
  std::vector<std::string> arguments;
  Path output;             // Its stdout and stderr are appended here. It inherits no other descriptor.
  Path lock;               // If given, the process holds this lock from its start to its end.
  bool dependent = false;  // It is killed when the calling thread ends.
};

// The process gets a session of its own, and the environment less etcd's and proxies' settings.
Result<pid_t> launch(const Launch& launch);

// Whether a child has ended. If so it is reaped.
bool has_ended(pid_t child);

bool is_paused(pid_t pid);

// Holds the lock until the descriptor is closed. The holder must never open the file again, since
// closing any descriptor of it drops the lock. Fails as `conflict` if another process holds it.
Result<Fd> take_lock(const Path& path);
std::optional<pid_t> lock_holder(const Path& path);

// Sends `signal` to the locks' holders, and SIGKILL to those that remain after `patience`. Waits for all.
Result<> end_holders(const std::vector<Path>& locks, int signal, Duration patience);

// Polls. Returns whether the condition came true in time.
bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration period = 5ms);

Result<Path> own_program();

}  // namespace microtome::cluster
