// A short text that stands for a set of slices, and from which any superset can tell which those were.
//
// Each slice's mark is hashed to a row of bits, and the sum is the exclusive or of the rows. While there are
// fewer rows than bits they are independent, so Gaussian elimination finds the only ones that give that sum.
#pragma once

#include <optional>
#include <set>
#include <string>

namespace microtome::import {

// It serves for supersets of up to `room` marks, or about 4,000 if that is less.
std::string sum_of_slices(const std::set<std::string>& marks, std::size_t room);

// Absent if `marks` lacks some of those that were summed, or has too many.
std::optional<std::set<std::string>> summed_slices(const std::string& sum,
                                                   const std::set<std::string>& marks);

}  // namespace microtome::import
