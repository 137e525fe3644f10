#include "import/signs.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace microtome::import {
namespace {

constexpr std::size_t kLeast = 16;  // Half of a folder lacks all of these once in 65,536 times.

// Slices that repeat are usually blank, as those of other folders are, so they are the last choice.
using Rank = std::pair<bool, std::uint64_t>;

// Adds the least rank of each run that starts with the first slice.
void add_least_of_runs(auto&& slices, std::set<Rank>& found) {
  std::set<Rank> ranks;
  for (const std::uint64_t slice : slices) {
    if (!ranks.contains({true, slice})) ranks.emplace(ranks.erase({false, slice}) > 0, slice);
    found.insert(*ranks.begin());
  }
}

}  // namespace

std::vector<std::uint64_t> signs_of(std::span<const std::uint64_t> slices) {
  std::map<std::uint64_t, std::size_t> counts;
  for (const std::uint64_t slice : slices) ++counts[slice];
  std::set<Rank> found;
  for (const auto& [slice, count] : counts) found.emplace(count > 1, slice);
  if (found.empty()) return {};
  std::vector<std::uint64_t> signs{found.begin()->second};
  while (found.size() > kLeast) found.erase(std::prev(found.end()));
  add_least_of_runs(slices, found);
  add_least_of_runs(slices | std::views::reverse, found);
  for (const auto& [repeats, slice] : found) {
    if (std::ranges::count(signs, slice) == 0) signs.push_back(slice);
  }
  return signs;
}

std::vector<std::uint64_t> telling_signs_of(std::span<const std::uint64_t> slices) {
  const std::multiset<std::uint64_t> all(slices.begin(), slices.end());
  std::vector<std::uint64_t> signs;
  for (auto slice = all.begin(); slice != all.end() && signs.size() < 2; slice = all.upper_bound(*slice)) {
    if (all.count(*slice) == 1) signs.push_back(*slice);
  }
  return signs;
}

}  // namespace microtome::import
