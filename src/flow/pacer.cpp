#include "flow/pacer.h"

#include <algorithm>

#include "flow/trial.h"

namespace microtome::flow {
namespace {

// Viewers begin and stop resting at the same wait. With a gap between the two, those who happened not to have
// begun would take the others' share.
constexpr Duration kHarmless = 55ms;
constexpr Duration kLongest = 250ms;  // A longer wait counts as this, so no rest is much over a second.
constexpr int kGain = 5;              // The rest tends to this many times the excess.
constexpr int kSmoothing = 6;         // In jobs.
// Paused machines make some waits long and others short, while a queue keeps them long. So resting begins
// once the waits' excesses, less their shortfalls, add up to this. One wait counts for at most a third.
constexpr Duration kOnsetExcess = 120ms;
constexpr Duration kNearlyLate = 130ms;  // For a job that may first have waited for a frame.
constexpr int kSteadiness = 16;          // None of a delay is distance if it varies by one part in so many.

}  // namespace

// A viewer learns of a surge only when a job ends. Each job that it begins until then lengthens the queues,
// and needs an image of fresh memory.
bool Pacer::may_overlap(Time begun_at, Time now) const {
  static const bool overlap = trial::get("T_OVERLAP", 0) != 0;
  if (overlap) return true;
  return begun_at - rests_until_ < kMemory && now - begun_at < std::max(kNearlyLate, usual_job_ * 3 / 2);
}

// Distance adds the same to every job's transits, while a queue grows and shrinks.
Duration Pacer::measure_distance(Duration least_transit) {
  *std::shift_left(least_transits_.begin(), least_transits_.end(), 1) = least_transit;
  const auto [least, most] = std::ranges::minmax(least_transits_);
  return std::max(least - (kSteadiness * (most - least)), Duration{});
}

void Pacer::on_job_ended(const JobSample& job) {
  const Duration delay = std::min(job.queued, kLongest);
  if (job.begun_at - rests_until_ >= kMemory) {
    late_reads_ = 0;
    limit_ = kNoLimit;
    rest_ = excess_ = {};
  }
  usual_job_ += (std::min(job.ended_at - job.begun_at, kTimely) - usual_job_) / 4;
  // Two long waits are enough where nodes are full, and so is one that is very long.
  const bool proven = delay > kHarmless && job.nodes_full;
  // Jobs that overlapped met the same queue, which counts once.
  if (job.begun_at >= adapted_at_) {
    adapted_at_ = job.ended_at;
    late_reads_ = job.read > kTimely ? std::min(late_reads_ + 1, kOnsetJobs) : 0;
    const Duration evidence = proven ? std::max(kOnsetExcess / 2, delay - kHarmless)
                                     : std::min(delay - kHarmless, kOnsetExcess / 3);
    excess_ = rest_ > 0s ? kOnsetExcess : std::clamp(excess_ + evidence, Duration{}, kOnsetExcess);
    if (excess_ == kOnsetExcess)
      rest_ = std::max(rest_ + (((kGain * (delay - kHarmless)) - rest_) / kSmoothing), Duration{});
    if (delay < kHarmless / 4) rest_ /= 2;
    // Viewers whose jobs ended together must not all come back together.
    rests_until_ = job.ended_at + (rest_ * static_cast<int>(96 + (job.lot % 64)) / 128);
  }
  // One at a time costs slices wherever a job outlasts a frame, so a long wait alone is no reason for it.
  const bool pressed = excess_ > kOnsetExcess / 3 || (delay > kHarmless && usual_job_ > kNearlyLate);
  const bool narrow = pressed || job.read > kTimely || congested(job.ended_at);
  limit_ = narrow ? 1 : std::min(limit_ + 1, kNoLimit);
}

}  // namespace microtome::flow
