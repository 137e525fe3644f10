// Lets many threads load one Mirror. Each applies its entries to a small mirror of its own, and holds the
// lock of the whole only to move that in.
#pragma once

#include "control/repair/mirror.h"

namespace microtome::control {

// Leaves `whole` as if the entries of `part`, which has had only `apply_unindexed`, had been applied to it.
// False, and neither changes, if `whole` has a subject between the first and the last of `part`'s.
[[nodiscard]] bool join(Mirror& whole, Mirror& part);

}  // namespace microtome::control
