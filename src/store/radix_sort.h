// A stable sort by a 32-bit key. Loading an index is mostly sorting, and this is several times as fast as
// std::sort there. See journal/paged-indexes.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>
#include <vector>

namespace microtome::store {

template <class T>
void radix_sort(std::vector<T>& items, std::uint32_t T::* key) {
  constexpr int kDigitBits = 8;
  if (items.empty()) return;
  std::uint32_t lowest = UINT32_MAX;
  std::uint32_t highest = 0;
  for (const T& item : items) {
    lowest = std::min(lowest, item.*key);
    highest = std::max(highest, item.*key);
  }
  std::vector<T> sorted(items.size());
  const auto bits = static_cast<int>(std::bit_width(highest - lowest));
  for (int shift = 0; shift < bits; shift += kDigitBits) {
    const auto digit = [&](const T& item) {
      return static_cast<std::uint8_t>((item.*key - lowest) >> shift);
    };
    std::array<std::uint32_t, 1U << kDigitBits> places{};
    for (const T& item : items) ++places[digit(item)];
    std::partial_sum(places.begin(), places.end(), places.begin());
    for (std::size_t k = items.size(); k-- > 0;) sorted[--places[digit(items[k])]] = items[k];
    items.swap(sorted);
  }
}

}  // namespace microtome::store
