#include "geometry/ledger.h"

#include "base/cube_name.h"

namespace microtome::geometry {

Ledger::Entry& Ledger::entry_of(const Box& cube) {
  auto found = entries_.find(grid_.id(cube.start));
  if (found == entries_.end())
    found = entries_.emplace(grid_.id(cube.start), Entry{cube, Cells::all(cube)}).first;
  return found->second;
}

Result<Ledger::Entry*> Ledger::find(ExtentId name) {
  const std::optional<Box> cube = division_.cube_named(grid_, name);
  if (!cube) return fail(Code::damaged, "a piece came for a cube that the request does not have");
  return &entry_of(*cube);
}

Result<bool> Ledger::strike(ExtentId name, ByteView answer) {
  if (names_cube(name)) {
    Entry& entry = *MT_TRY(find(name));
    ByteReader in(answer);
    entry.owed -= MT_TRY(Cells::get(in, entry.cube));
    return true;
  }
  if (!division_.valid() || !grid_.holds(name)) return true;
  const Dims cell = grid_.cell(name);
  if (latest_ == nullptr || !is_in(latest_->cube, cell)) latest_ = &entry_of(division_.cube_at(grid_, cell));
  return latest_->owed.take(local_cell(latest_->cube, cell));
}

}  // namespace microtome::geometry
