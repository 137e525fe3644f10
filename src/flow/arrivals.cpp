#include "flow/arrivals.h"

#include "flow/pacer.h"
#include <algorithm>
#include <utility>

namespace microtome::flow {

// The best rate at which any half of the bytes came. A smaller part might be only a burst.
double Arrivals::least_ms_per_byte(Time since) const {
  auto from = std::ranges::lower_bound(points_, since, {}, &Point::at);
  if (from == points_.begin() || from == points_.end()) return kUnknown;
  const std::uint64_t half = ((points_.back().total - std::prev(from)->total) / 2) + 1;
  double shortest_ms = kUnknown;
  for (auto to = from; to != points_.end(); ++to) {
    for (; to->total - std::prev(from)->total >= half; ++from)
      shortest_ms = std::min(shortest_ms, to_ms(to->at - from->at + kResolution));
  }
  return shortest_ms / static_cast<double>(half);
}

// A client that was held up reads its backlog faster than its link could carry it, so a rate counts only once
// two jobs in a row have reached it.
Arrivals::Cost Arrivals::measure(Time since) {
  const Time now = points_.back().at;
  const double latest = least_ms_per_byte(since);
  const double confirmed = std::max(latest, std::exchange(last_ms_per_byte_, latest));
  while (!best_.empty() && best_.back().second >= confirmed) best_.pop_back();
  best_.emplace_back(now, confirmed);
  while (now - best_.front().first > K(AM,3) * 1s) best_.pop_front();
  return {latest, std::min(latest, best_.front().second)};
}

}  // namespace microtome::flow
