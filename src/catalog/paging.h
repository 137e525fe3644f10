// Reads a long range of the catalog as many short ones.
//
// etcd visits every key of a range, whatever the limit, so a pass in pages that all run to the range's end
// takes quadratic time. Each page here ends where the keys stop sharing a prefix with its first. A full page
// lengthens that prefix, and a short one shortens it.
#pragma once

#include <optional>

#include "catalog/kv.h"

namespace microtome::catalog {

class Paging {
 public:
  static constexpr std::uint32_t kPageRows = 1024;

  // The range's limit, if it has one, applies to the first page alone.
  explicit Paging(Range range);

  [[nodiscard]] const Range& page() const { return page_; }
  // Moves on from a page with so many rows, and these as its first and last keys. False at the range's end.
  bool advance(std::size_t rows, std::string_view first, std::string_view last);
  // Gives away all that lies past the present page's range, if anything does, for another thread to read.
  std::optional<Paging> split();

 private:
  Range page_;
  std::string end_;
  std::size_t prefix_bytes_ = 0;
};

}  // namespace microtome::catalog
