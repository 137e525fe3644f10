// Which cells of each cube a slice still lacks. A hedge can bring a cell twice, in a piece and as a tile.
#pragma once

#include <map>

#include "geometry/cells.h"
#include "geometry/division.h"

namespace microtome::geometry {

class Ledger {
 public:
  struct Entry {
    Box cube;
    Cells owed;
  };

  Ledger(const Grid& grid, Division division) : grid_(grid), division_(division) {}

  // Fails as `damaged` if no cube has that name.
  Result<Entry*> find(ExtentId name);
  // Strikes out the cells of a piece or a tile. Returns false for a tile whose cell was not owed.
  Result<bool> strike(ExtentId name, ByteView answer);

 private:
  Entry& entry_of(const Box& cube);

  Grid grid_;
  Division division_;
  std::map<ExtentId, Entry> entries_;
  Entry* latest_ = nullptr;  // Tiles come cube by cube.
};

}  // namespace microtome::geometry
