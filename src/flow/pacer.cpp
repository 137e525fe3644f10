#include "flow/pacer.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace microtome::flow {
double knob(const char* name, double usual) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : usual;
}
namespace {

const int kOnsetJobs = knob("STRIKES", 2);
const Duration kHarmless = int(knob("Q0", 55)) * 1ms;
const Duration kLongest = int(knob("LONGEST", 250)) * 1ms;
const int kGain = knob("GAIN", 5);
const int kSmoothing = knob("SMOOTH", 6);
const Duration kLongRead = int(knob("READ", 100)) * 1ms;
const Duration kSureRead = int(knob("SURE", 400)) * 1ms;
const Duration kReadOnset = int(knob("RONSET", 1000)) * 1ms;
const Duration kPause = int(knob("PAUSE", 1500)) * 1ms;

}  // namespace

void Pacer::on_job_ended(const JobSample& job) {
  const Duration delay = std::min(job.queued, kLongest);
  if (job.begun_at - rests_until_ >= kMemory) {
    long_queues_ = 0;
    long_reads_since_.reset();
    limit_ = kNoLimit;
    rest_ = {};
  }
  usual_job_ += (std::min(job.ended_at - job.begun_at, kTimely) - usual_job_) / 4;
  // Jobs that overlapped met the same queue, which counts once.
  if (job.begun_at >= adapted_at_) {
    adapted_at_ = job.ended_at;
    long_queues_ = delay > kHarmless ? long_queues_ + 1 : 0;
    if (long_queues_ >= kOnsetJobs || rest_ > 0s)
      rest_ = std::max(rest_ + (((kGain * (delay - kHarmless)) - rest_) / kSmoothing), Duration{});
    if (delay < kHarmless / 4) rest_ /= 2;
    // Viewers whose jobs ended together must not all come back together.
    rests_until_ = job.ended_at + (std::max(rest_, pause_for_disks(job)) * static_cast<int>(96 + (job.lot % 64)) / 128);
  }
  const bool narrow = delay > kHarmless || job.read > kTimely || congested(job.ended_at);
  limit_ = narrow ? 1 : std::min(limit_ + 1, kNoLimit);
}

Duration Pacer::pause_for_disks(const JobSample& job) {
  const bool reloaded = std::exchange(paused_, false);
  if (job.read <= kLongRead) {
    long_reads_since_.reset();
    return {};
  }
  if (!long_reads_since_) {
    long_reads_since_ = job.begun_at;
    if (job.begun_at > disks_busy_until_) return {};
  }
  if (job.ended_at - *long_reads_since_ < kReadOnset && job.begun_at > disks_busy_until_) return {};
  if (reloaded || (job.lot >> 8) % 1000 * (kSureRead - kLongRead) / 1000 > job.read - kLongRead) return {};
  paused_ = true;
  disks_busy_until_ = job.ended_at + kPause + kMemory;
  return kPause;
}

}  // namespace microtome::flow
