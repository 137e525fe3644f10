// A wide layout has two sides, each of which holds a whole copy, so that a slice asks only half of its nodes.
//
// The sides are recorded as racks 1 and 2. Odd racks make up the first and even ones the second, and a node
// of unknown rack goes by its id. So no rack is split, and a node's side does not depend on who else is up.
#pragma once

#include "catalog/placement.h"

namespace microtome::catalog {

// The layout for a new version. `racked` gives the nodes' true racks, and is returned if it is too narrow or
// would be lopsided.
Layout with_sides(const Layout& racked);
// The same for a version that has sides already. It is more lenient, since giving them up moves data.
Layout keeping_sides(const Layout& racked);
// Whether a layout gives the node its side in place of its true `rack`.
bool shows_side(const Layout::Member& placed, std::uint32_t rack);

// The rack that a reader with this random `lot` should prefer, or 0 if the layout has no sides. Each side
// gets readers in proportion to its nodes, and few of them change sides when a node comes or goes.
std::uint32_t side_to_read(const Layout& layout, std::uint16_t lot);

}  // namespace microtome::catalog
