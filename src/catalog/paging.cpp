#include "catalog/paging.h"

#include <algorithm>

namespace microtome::catalog {

Paging::Paging(Range range) : page_(std::move(range)), end_(page_.to) {
  page_.limit = page_.limit == 0 ? kPageRows : std::min(page_.limit, kPageRows);
}

bool Paging::advance(std::size_t rows, std::string_view first, std::string_view last) {
  if (rows < page_.limit) {
    if (page_.to == end_) return false;
    page_.from = page_.to;
    prefix_bytes_ = page_.to.size() - 1;
  } else {
    page_.from = std::string(last) + '\0';
    if (rows == kPageRows) prefix_bytes_ = std::ranges::mismatch(first, last).in1 - first.begin();
  }
  std::string bound = page_.from.substr(0, prefix_bytes_);
  while (bound.ends_with('\xFF')) bound.pop_back();
  if (!bound.empty()) bound.back() = static_cast<char>(static_cast<unsigned char>(bound.back()) + 1);
  page_.to = bound.empty() ? end_ : std::min(bound, end_);
  page_.limit = kPageRows;
  return page_.from < end_;
}

std::optional<Paging> Paging::split() {
  Paging rest = *this;
  if (!rest.advance(0, "", "")) return std::nullopt;
  end_ = page_.to;
  return rest;
}

}  // namespace microtome::catalog
