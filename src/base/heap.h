// Keeps the heap of a process that runs for months at what it uses, and not at the most that it ever used.
#pragma once

#include "base/types.h"

namespace microtome {

// Call it before starting threads. Each of glibc's arenas has slack of its own, and by default there are
// eight for each core.
void limit_arenas(unsigned busy_threads);

// The opposite, for a process in which some threads must never wait for others: no two running threads share
// an arena, and so its lock. A thread that ends leaves its arena to the next.
void separate_arenas();

// By default, freeing one large block raises for good the slack that every arena may keep, up to 64 MiB.
// After this, a block of over 1 MiB is mapped afresh each time.
void limit_arena_slack();

// Gives free pages back to the kernel, and sets the metric `heap_bytes`. Returns how long to wait before
// the next call, which is longer for a heap that takes long.
Duration tidy_heap();

}  // namespace microtome
