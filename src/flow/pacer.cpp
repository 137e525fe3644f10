#include "flow/pacer.h"

#include <algorithm>

namespace microtome::flow {
namespace {

// Viewers begin and stop resting at the same wait. With a gap between the two, those who happened not to have
// begun would take the others' share.
const Duration kHarmless = K(H,55) * 1ms;
constexpr Duration kLongest = 250ms;  // A longer wait counts as this, so no rest is much over a second.
const int kGain = K(G,5);              // The rest tends to this many times the excess.
const int kSmoothing = K(S,6);         // In jobs.

}  // namespace

void Pacer::on_job_ended(const JobSample& job) {
  const Duration delay = std::min(job.queued, kLongest);
  if (job.begun_at - rests_until_ >= kMemory) {
    long_queues_ = late_reads_ = 0;
    limit_ = kNoLimit;
    rest_ = {};
  }
  usual_job_ += (std::min(job.ended_at - job.begun_at, kTimely) - usual_job_) / 4;
  // Jobs that overlapped met the same queue, which counts once.
  if (job.begun_at >= adapted_at_) {
    adapted_at_ = job.ended_at;
    long_queues_ = delay > kHarmless ? std::min(long_queues_ + 1, kOnsetJobs) : 0;
    late_reads_ = job.read > kTimely ? std::min(late_reads_ + 1, kOnsetJobs) : 0;
    if (long_queues_ == kOnsetJobs || rest_ > 0s)
      rest_ = std::max(rest_ + (((kGain * (delay - kHarmless)) - rest_) / kSmoothing), Duration{});
    if (delay < kHarmless / 4) rest_ /= 2;
    // Viewers whose jobs ended together must not all come back together.
    lot_ = static_cast<int>(96 + (job.lot % 64));
    rests_until_ = (K(B,1) ? last_ : job.ended_at) + (rest_ * lot_ / 128);
  }
  const bool narrow = job.read > kTimely || (K(B,1) ? delay > K(N,130) * 1ms : delay > kHarmless || congested(job.ended_at));
  limit_ = narrow ? 1 : std::min(limit_ + 1, kNoLimit);
}

}  // namespace microtome::flow
