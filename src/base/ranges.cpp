#include "base/ranges.h"

#include <algorithm>
#include <numeric>

namespace microtome {
namespace {

std::uint32_t first_of(const Ranges::Run& run) { return run[0]; }
std::uint32_t end_of(const Ranges::Run& run) { return run[1]; }

}  // namespace

void Ranges::add(std::uint32_t first, std::uint32_t end) {
  if (first >= end) return;
  const auto from = std::ranges::lower_bound(runs_, first, {}, end_of);
  const auto to = std::ranges::upper_bound(from, runs_.end(), end, {}, first_of);
  if (from == to) {
    runs_.insert(from, Run{first, end});
    return;
  }
  *from = {std::min(first, first_of(*from)), std::max(end, end_of(*std::prev(to)))};
  runs_.erase(std::next(from), to);
}

void Ranges::add(const Ranges& other) {
  for (const auto& [first, end] : other.runs_) add(first, end);
}

Ranges Ranges::without(const Ranges& other) const {
  Ranges rest;
  for (auto [first, end] : runs_) {
    for (auto hole = std::ranges::upper_bound(other.runs_, first, {}, end_of);
         hole != other.runs_.end() && first_of(*hole) < end; ++hole)
      rest.add(std::exchange(first, end_of(*hole)), first_of(*hole));
    rest.add(first, end);
  }
  return rest;
}

Ranges Ranges::coarsened(std::size_t most_runs) const {
  MT_CHECK(most_runs > 0);
  if (runs_.size() <= most_runs) return *this;
  std::vector<std::size_t> starts(runs_.size() - 1);  // The runs that follow a gap.
  std::iota(starts.begin(), starts.end(), 1);
  std::ranges::sort(starts, std::greater(),
                    [&](std::size_t at) { return first_of(runs_[at]) - end_of(runs_[at - 1]); });
  starts.resize(most_runs - 1);
  starts.push_back(runs_.size());
  std::ranges::sort(starts);
  Ranges coarse;
  for (std::size_t from = 0; const std::size_t next : starts)
    coarse.add(first_of(runs_[std::exchange(from, next)]), end_of(runs_[next - 1]));
  return coarse;
}

bool Ranges::contains(std::uint32_t number) const {
  const auto run = std::ranges::upper_bound(runs_, number, {}, end_of);
  return run != runs_.end() && first_of(*run) <= number;
}

std::uint64_t Ranges::count() const {
  std::uint64_t sum = 0;
  for (const auto& [first, end] : runs_) sum += end - first;
  return sum;
}

void to_json(Json& out, const Ranges& ranges) { out = ranges.runs(); }

void from_json(const Json& in, Ranges& ranges) {
  auto runs = in.get<std::vector<Ranges::Run>>();
  std::ranges::sort(runs);
  ranges = {};
  for (const auto& [first, end] : runs) ranges.add(first, end);
}

}  // namespace microtome
