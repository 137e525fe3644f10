// Which nodes stand in for a cube's holders. Nothing is stored by this rule, but clients that share it also
// share the stand-ins' copies.
#pragma once

#include <vector>

#include "catalog/layout.h"

namespace microtome::catalog {

// At most `count` members, the best first. They are outside the first holder's cell if there is another,
// since the cell already has the work of its slow and dead nodes. A member that comes or goes changes no
// other's place in the order.
std::vector<NodeId> stand_ins(const Layout& layout, VersionId version, ExtentId first, const Holders& holders,
                              std::size_t count);

}  // namespace microtome::catalog
