// Which of a node's threads get the cores when there are too few. journal/control-beside-serving.md has the
// figures.
#pragma once

#include <cstdint>

namespace microtome {

// The values are steps of niceness below the threads that serve slices.
enum class Priority : std::uint8_t {
  control = 5,  // Calls, key exchanges, elections and etcd. Beside a busy thread it gets a quarter of a core.
  repair = 10,  // The controller's jobs, of which dozens may be ready to run.
};

// For the calling thread, and for the threads and processes that it starts afterwards. It cannot be undone.
// The kernel never stops a running thread for one of these, and stops these at once for any other that wakes.
void lower_priority(Priority priority);

}  // namespace microtome
