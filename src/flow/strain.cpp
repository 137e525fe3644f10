#include "flow/strain.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace microtome::flow {
namespace {

double P(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }
const double kGentle = P("GENTLE", 1), kSat = P("SAT", 0.95), kEarly = P("EARLY", 0), kPre = P("PRE", 0.7);
constexpr double kFold = 1000;
constexpr double kSlack = 500;  // Up to this all are in turn, so a short spell of late slices does nothing.
const double kMostStrain = P("MOST", 2500);  // One viewer in seven is then in turn.
constexpr double kCalm = 50;

constexpr Duration kAveraging = 100ms;  // Of votes.
const Duration kDiskAveraging = int(P("DAVG", 300)) * 1ms;
constexpr Duration kFresh = 500ms;
constexpr Duration kMemory = 5s;  // A viewer's, through a rest.
constexpr Duration kBetweenVotes = 60ms;
constexpr Duration kRound = 40s;  // Each turn begins with a whole slice of reads, so turns are long.
constexpr double kReturnMargin = 0.05;

// A vote's step follows the logarithm of a slice's wait over the aim.
constexpr Duration kAim = 50ms;
constexpr Duration kLeastWait = 3ms;
constexpr Duration kNearlyLate = 150ms;
const double kRise = P("RISE", 150);
const double kMostRise = P("MRISE", 450);
constexpr double kPacedRise = 60;  // Rests keep the queues short, and so hide how far the demand is too high.
const double kFall = P("FALL", 100);
const double kMostFall = P("MFALL", 250);
const double kLeastFall = P("LFALL", 10);
// Most slices read nothing, so their waits give no warning that the disks are nearly full. A viewer who is
// let back too early reads its whole slice for nothing. So the strain falls at full pace only beside idle
// disks.
const double kIdleDisks = P("IDLE", 0.3);
const double kFullDisks = P("FULL", 0.65);

// The weight of news that stands for so long, in a mean over `span`.
double weight_of(Duration passed, Duration span) { return 1 - std::exp(-to_ms(passed) / to_ms(span)); }

// Without votes, nobody is known to be kept waiting.
double faded(double strain, Duration age) {
  return std::max(strain - (kFold * std::max(to_ms(age - kFresh), 0.0) / to_ms(kFresh)), 0.0);
}

Strain rounded(double strain) {
  return static_cast<Strain>(std::lround(std::clamp(strain, 0.0, kMostStrain)));
}

// Only a slice that is late, or nearly, argues for fewer viewers.
double step_for(const Ordeal& slice, double disks_busy) {
  const double excess = std::log(to_ms(slice.queued + kLeastWait) / to_ms(kAim));
  const double full = disks_busy < kIdleDisks ? 1 : std::clamp((disks_busy - kFullDisks) / (kSat - kFullDisks), kGentle, 1.0);
  if (excess > 0 && (slice.paced || slice.age > kNearlyLate))
    return std::clamp(kRise * excess * full, slice.paced ? kPacedRise : 0, kMostRise * full);
  if (kEarly > 0 && disks_busy > kPre) return kEarly * (disks_busy - kPre);
  const double room = std::clamp((kFullDisks - disks_busy) / (kFullDisks - kIdleDisks), 0.0, 1.0);
  return std::clamp(kFall * excess * room, -kMostFall, -kLeastFall);
}

}  // namespace

void MeanStrain::add(Strain vote, double disks_busy_s, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now <= told_at_) return;
  const Duration passed = now - std::exchange(told_at_, now);
  const double busy = (disks_busy_s - std::exchange(disks_busy_s_, disks_busy_s)) * 1000 / to_ms(passed);
  disks_busy_ += weight_of(passed, kDiskAveraging) * (busy - disks_busy_);
  strain_ = faded(strain_, passed);
  strain_ += weight_of(std::min(passed, kAveraging), kAveraging) * (rounded(vote) - strain_);
}

Poll MeanStrain::get(Time now) const {
  const std::scoped_lock lock(mutex_);
  return {rounded(faded(strain_, now - told_at_)),
          static_cast<std::uint8_t>(100 * std::clamp(disks_busy_, 0.0, 1.0))};
}

double Turn::strain(Time now) const { return now - heard_at_ < kMemory ? strain_ : 0; }

// A slice's answers come together, and each counts for a sixteenth. What was heard before them counts less.
void Turn::hear(const Poll& poll, Time now) {
  const Duration passed = now - std::exchange(heard_at_, now);
  const double weight =
      passed > kFresh ? 1 : (1.0 / 16) + std::min(0.5, to_ms(passed) / to_ms(2 * kAveraging));
  strain_ += weight * (rounded(poll.strain) - strain_);
  disks_busy_ += weight * ((poll.disks_busy_percent / 100.0) - disks_busy_);
}

bool Turn::is_out(Time now) {
  const double in_turn = std::exp((kSlack - strain(now)) / kFold);
  const Duration since_start = now.time_since_epoch() + (static_cast<int>(mix64(seed_) >> 40) * 1ms);
  const double rank = to_ms(since_start % kRound) / to_ms(kRound);
  return out_ = in_turn < 1 && rank + (out_ ? kReturnMargin : 0) > in_turn;
}

void Turn::on_slice_ended(const Ordeal& slice, Time now) {
  last_ = slice;
  ended_at_ = now;
  strain_before_last_ = std::exchange(strain_after_last_, strain(now));
}

std::optional<Strain> Turn::vote(const Ordeal& waiting, Time now) {
  votes_at_ = now + kBetweenVotes;
  const double disks_busy = strain_ < kSlack ? 0 : disks_busy_;
  const double for_waiting = step_for(waiting, disks_busy);
  if (now - heard_at_ > 2 * kFresh) return std::nullopt;
  if (now - ended_at_ > 2 * kFresh)
    return for_waiting > 0 ? std::optional(rounded(strain_ + for_waiting)) : std::nullopt;
  const double for_last = step_for(last_, disks_busy);
  const bool by_waiting = for_waiting > std::max(for_last, 0.0);
  const double step = by_waiting ? for_waiting : for_last;
  if (step <= 0) return strain_ < kCalm ? std::nullopt : std::optional(rounded(strain_ + step));
  // A slice shows what came of the strain before it began. A rise since then may have been enough.
  const double before = by_waiting ? strain_after_last_ : strain_before_last_;
  return rounded(std::clamp(before + (2 * step), strain_, strain_ + step));
}

}  // namespace microtome::flow
