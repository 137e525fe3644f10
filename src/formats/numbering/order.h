// Putting the slices of one volume in order by their names.
#pragma once

#include "formats/numbering/fields.h"
#include "formats/reader.h"

namespace microtome::formats::numbering {

// The number that best counts the files, of those that differ in every name. Null if there is none.
const Field* counting_field(const Table& table);

// The indices of the names, from the lowest value to the highest.
std::vector<std::size_t> sorted_rows(const Field& field);

struct Stack {
  std::vector<Path> files;                         // In order.
  std::vector<std::optional<std::size_t>> planes;  // The index of each plane's file. Nothing if it is blank.
  // The numbers that a further slice would have, before the first and after the last.
  std::optional<std::array<Number, 2>> neighbours;
};

// Refuses if the names allow two orders, or leave a gap, unless an option settles that.
Result<Stack> put_in_order(const Opening& opening, const Table& table, Volume& volume);

}  // namespace microtome::formats::numbering
