// The parts of a simulated machine whose host runs other machines too.
#pragma once

#include <algorithm>
#include <numbers>
#include <numeric>
#include <optional>

#include "bench/random.h"

namespace microtome::flow {

// How much of a machine's time its host takes, and in what pauses. Copies go the same way.
class SimHost {
 public:
  struct Theft {
    double median = 0;
    double most = 0;
  };
  // As measured. Viewers' machines count only if they are not starved.
  static constexpr Theft kOfNodes{0.05, 0.65};
  static constexpr Theft kOfViewers{0.02, 0.25};

  SimHost() = default;
  // It always takes that part. Most pauses are short, and the longest are five times the median.
  static SimHost even(double stolen, Duration median) {
    SimHost host;
    host.stolen_ = stolen;
    host.median_ = median;
    return host;
  }
  // As journal/what-a-slow-machine-is.md measured. What it takes wanders, so
  // that a changing tenth of the nodes lose 30 to 70% of their time.
  static SimHost shifting(std::uint64_t seed, Theft theft) {
    SimHost host;
    host.random_ = bench::Random(seed);
    host.theft_ = theft;
    host.wander(0);
    return host;
  }

  [[nodiscard]] double stolen() const { return stolen_; }
  // What the machine can know of that: as a StolenMeter gives it, and so a second or two behind.
  [[nodiscard]] std::uint8_t told_percent() const { return std::lround(100 * told_.value_or(stolen_)); }
  [[nodiscard]] bool steals() const { return stolen_ > 0; }

  // The length of a run that begins at that age, and of the pause after it. The age never falls.
  std::pair<Duration, Duration> draw(bench::Random& random, Duration age) {
    const bool shifts = theft_.most > 0;
    for (; shifts && age >= (seconds_ + 1) * 1s; ++seconds_) {
 told_ = std::midpoint(told_.value_or(stolen_), stolen_);
 wander(kMemory);
}
    const auto times = [&](double factor) {
      return std::chrono::duration_cast<Duration>((shifts ? kLeastPause : median_) * factor);
    };
    const double mean = shifts ? kTail / (kTail - 1) : kMeanOverMedian;
    const Duration run = times(-std::log(1 - random.between(0, 1)) * mean * (1 - stolen_) / stolen_);
    if (!shifts) return {run, times(random.spread(kSpread))};
    return {run, std::min(times(std::pow(1 - random.between(0, 1), -1 / kTail)), kLongestPause)};
  }

 private:
  static constexpr double kSpread = 5;
  static constexpr double kMeanOverMedian = 1.235;
  static constexpr double kMemory = 0.95;  // The correlation of one second with the next.
  static constexpr double kLogDeviation = 1.35;
  static constexpr double kTail = 2.7;  // The pauses follow Pareto's law, with this exponent.
  static constexpr Duration kLeastPause = 1550us;
  static constexpr Duration kLongestPause = 100ms;

  void wander(double memory) {
    const double radius = std::sqrt(-2 * std::log(1 - random_.between(0, 1)));
    const double normal = radius * std::cos(random_.between(0, 2 * std::numbers::pi));
    offset_ = (memory * offset_) + (std::sqrt(1 - (memory * memory)) * normal);
    stolen_ = std::clamp(theft_.median * std::exp(kLogDeviation * offset_), 0.005, theft_.most);
  }

  double stolen_ = 0;
  std::optional<double> told_;
  Duration median_{};
  bench::Random random_{0};
  Theft theft_;
  double offset_ = 0;
  int seconds_ = 0;
};

// The times at which a host does not run one core.
class Pauses {
 public:
  Pauses() = default;
  Pauses(std::uint64_t seed, Time start, const SimHost& host)
      : random_(seed), host_(host), start_(start), begins_at_(start), ends_at_(start) {}

  [[nodiscard]] std::uint8_t told_percent() const { return host_.told_percent(); }
  [[nodiscard]] double stolen() const { return host_.stolen(); }

  // When work that is ready at `from` ends. No call may name a time before the last one's result.
  Time finish(Time from, Duration work) {
    while (host_.steals() && from + work >= begins_at_) {
      work -= std::max(begins_at_ - from, Duration{});
      from = std::max(from, ends_at_);
      const auto [run, pause] = host_.draw(random_, ends_at_ - start_);
      begins_at_ = ends_at_ + run;
      ends_at_ = begins_at_ + pause;
    }
    return from + work;
  }

 private:
  bench::Random random_{0};
  SimHost host_;
  Time start_;
  Time begins_at_;  // The next pause.
  Time ends_at_;
};

// Serves work in order of arrival.
struct SimQueue {
  Time take(Time from, Duration work) {
    busy += work;
    return free_at = pauses.finish(std::max(free_at, from), work);
  }

  Pauses pauses;
  Time free_at;
  Duration busy{};
};

}  // namespace microtome::flow
