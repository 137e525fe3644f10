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

double Turn::strain(Time now) const { return now - heard_at_ < 5s ? strain_ : 0; }

void Turn::hear(Strain strain, Time now) {
  const double part = now - heard_at_ > kFresh ? 1 : TRIAL(HEAR, 0.0625) + std::min(0.5, to_ms(now - heard_at_) / 200);
  strain_ += part * (std::min<double>(strain, kMostStrain) - strain_);
  heard_at_ = now;
  if (static Time shown; TRIAL(SHOW, 0) != 0 && now - shown > 500ms) shown = now, std::fprintf(stderr, "%.0f ", strain_);
}

void Turn::on_slice_ended(const Ordeal& slice, Time now) {
  last_ = slice;
  ended_at_ = now;
  strain_before_last_ = std::exchange(strain_after_last_, strain(now));
}

std::optional<Strain> Turn::vote(const Ordeal& waiting, Time now) {
  votes_at_ = now + 60ms;
  if (now - heard_at_ > 2 * kFresh) return std::nullopt;
  const auto step_for = [](const Ordeal& slice) {
    const double excess = std::log((to_ms(slice.queued) + TRIAL(FLOOR, 3)) / TRIAL(AIM, 50));
    const bool late = slice.paced || to_ms(slice.age) > TRIAL(LATE, 150);
    if (excess > 0 && late) return std::min(TRIAL(UGAIN, 200) * excess, TRIAL(UP, 600));
    return std::clamp(-TRIAL(GAIN, 40) * std::pow(std::max(-excess, 0.0), TRIAL(POW, 1)), -TRIAL(DOWN, 250), TRIAL(EARLY, -10));
  };
  const bool known = now - ended_at_ < 2 * kFresh;
  const double running = step_for(waiting);
  if (!known && running < 0) return std::nullopt;
  const bool by_running = running > 0 && (!known || running > step_for(last_));
  const double step = by_running ? running : step_for(last_);
  if (step < 0 && strain_ < 50) return std::nullopt;
  const double from = by_running ? strain_after_last_ : strain_before_last_;
  const double smith = TRIAL(SMITH, 0);
  const double wanted = step > 0 && smith != 0 && known ? std::clamp(from + smith * step, strain_, strain_ + step) : strain_ + step;
  return static_cast<Strain>(std::lround(std::clamp(wanted, 0.0, kMostStrain)));
}

bool Turn::is_out(Time now) {
  const double admitted = std::exp((kSlack - strain(now)) / kUnit);
  const double rank =
      std::fmod(to_ms(now.time_since_epoch()) + static_cast<double>(mix64(seed_) >> 40), kRound) / kRound;
  return out_ = admitted < 1 && rank + (out_ ? kReturnMargin : 0) > admitted;
}

}  // namespace microtome::flow
