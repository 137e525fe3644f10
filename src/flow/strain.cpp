#include "flow/strain.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "flow/pacer.h"
#include "flow/trial.h"

namespace microtome::flow {
namespace {

constexpr double kUnit = 1000;
#define kSlack TRIAL(SLACK, 500)
#define kMostStrain (kSlack + TRIAL(MOST, 2000))
constexpr Duration kAveraging = 100ms;
constexpr Duration kFresh = 500ms;
#define kRound (TRIAL(ROUND, 30) * 1000)
constexpr double kReturnMargin = 0.05;

// Without news, nobody is known to be kept waiting.
double faded(double strain, Duration age) {
  return std::max(strain - (kUnit * std::max(to_ms(age - kFresh), 0.0) / to_ms(kFresh)), 0.0);
}

}  // namespace

void MeanStrain::add(Strain proposal, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now <= told_at_) return;
  const Duration passed = now - std::exchange(told_at_, now);
  strain_ = faded(strain_, passed);
  const double part = 1 - std::exp(-to_ms(std::min(passed, kAveraging)) / to_ms(kAveraging));
  strain_ += part * (std::min<double>(proposal, kMostStrain) - strain_);
}

Strain MeanStrain::get(Time now) const {
  const std::scoped_lock lock(mutex_);
  return static_cast<Strain>(std::lround(faded(strain_, now - told_at_)));
}

double Turn::strain(Time now) const { return faded(strain_, now - heard_at_); }

void Turn::hear(Strain strain, Time now) {
  const double part = now - heard_at_ > kFresh ? 1 : TRIAL(HEAR, 0.125);
  strain_ += part * (std::min<double>(strain, kMostStrain) - strain_);
  heard_at_ = now;
  if (static Time shown; TRIAL(SHOW, 0) != 0 && now - shown > 500ms) shown = now, std::fprintf(stderr, "%.0f ", strain_);
  if (past_.empty() || now - past_.back().first > 30ms) past_.emplace_back(now, strain_);
  if (past_.size() > 100) past_.pop_front();
}

void Turn::on_slice(Duration took, Duration queued, bool paced, Time now) {
  stepped_at_ = now;
  const double excess = std::log((to_ms(queued) + TRIAL(FLOOR, 3)) / TRIAL(AIM, 50));
  const bool late = paced || to_ms(took) > TRIAL(LATE, 150);
  step_ = excess > 0 && late ? std::min(TRIAL(UGAIN, 100) * std::min(excess, TRIAL(XMAX, 1)) * std::max(1.0, to_ms(took) / 67), TRIAL(UP, 2000)) : std::clamp(TRIAL(GAIN, 40) * excess, -TRIAL(DOWN, 200), TRIAL(EARLY, -10));
  // What it met came of the strain before it began, which may have been raised since.
  from_ = 0;
  for (const auto& [at, then] : past_) {
    if (at <= now - took - std::chrono::duration_cast<Duration>(TRIAL(BACK, 0) * 1ms) || &at == &past_.front().first) from_ = then;
  }
}

std::optional<Strain> Turn::proposal(Time now) const {
  if (now - stepped_at_ > 2 * kFresh) return std::nullopt;
  const double wanted = step_ > 0 && TRIAL(SMITH, 1) != 0 ? std::clamp(from_ + step_, strain(now), strain(now) + step_) : strain(now) + step_;
  return static_cast<Strain>(std::lround(std::clamp(wanted, 0.0, kMostStrain)));
}

bool Turn::is_out(Time now) {
  const double admitted = std::exp((kSlack - strain(now)) / kUnit);
  const double rank =
      std::fmod(to_ms(now.time_since_epoch()) + static_cast<double>(mix64(seed_) >> 40), kRound) / kRound;
  return out_ = admitted < 1 && rank + (out_ ? kReturnMargin : 0) > admitted;
}

}  // namespace microtome::flow
