// The scheduler over modelled devices, on simulated time.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "store/device_model.h"
#include "store/scheduler.h"

namespace microtome::store {

class Simulation {
 public:
  struct Request : Job {
    Time asked{};
    Time answered{};
    bool late = false;
    [[nodiscard]] double wait_ms() const { return to_ms(answered - asked); }
  };

  Simulation(std::size_t disks, const Throttle& throttle, std::uint64_t seed = 1)
      : scheduler(disks), devices(disks), random(seed) {
    for (DeviceModel& device : devices) device.set(throttle);
  }

  Request& add(const Job& job) {
    Request& request = requests.emplace_back(job, now);
    MT_CHECK(scheduler.add(request));
    return request;
  }
  // One viewer's reads for a slice, hashed over the disks.
  void add_slice(std::size_t reads) {
    const std::uint64_t client = random() % 40;
    for (std::size_t i = 0; i < reads; ++i) {
      add({.disk = static_cast<std::uint32_t>(random() % devices.size()),
           .bytes = static_cast<std::uint32_t>(4096 * (6 + random() % 5)),
           .priority = Priority::slice,
           .may_be_late = true,
           .client = client});
    }
  }
  // Slices arrive at random, `every` apart on average. Returns their reads once all are answered.
  std::vector<Request> play(Duration duration, Duration every, std::size_t reads) {
    const auto first = std::ssize(requests);
    for (const Time end = now + duration; now < end; run(Scheduler::kTick)) {
      if (random() % (every / Scheduler::kTick) == 0) add_slice(reads);
    }
    drain();
    return {requests.begin() + first, requests.end()};
  }

  // Like the I/O thread, it looks at completions once a tick.
  void run(Duration duration) {
    for (const Time end = now + duration; now < end; now += Scheduler::kTick) {
      for (; !running_.empty() && running_.begin()->first <= now; running_.erase(running_.begin())) {
        const Run& run = running_.begin()->second;
        scheduler.finished(run, running_.begin()->first);
        for (Job* job = run.jobs; job != nullptr; job = job->next) answer(*job, false);
      }
      Actions actions;
      scheduler.decide(now, actions);
      for (Job* job : actions.late) answer(*job, true);
      for (const Run& run : actions.sample) answer(*run.jobs, true);
      for (const auto* started : {&actions.sample, &actions.start}) {
        for (const Run& run : *started)
          running_.emplace(devices[run.disk].admit(now, run.bytes), runs.emplace_back(run));
      }
    }
  }
  void drain() {
    while (answers_ < requests.size()) run(Scheduler::kTick);
  }

  Scheduler scheduler;
  std::vector<DeviceModel> devices;
  std::deque<Request> requests;
  std::vector<Run> runs;
  std::mt19937_64 random;
  Time now = Time{} + 1h;

 private:
  void answer(Job& job, bool late) {
    auto& request = static_cast<Request&>(job);
    if (request.late) return;  // It was a sample.
    MT_CHECK(request.answered == Time{});
    request.answered = now;
    request.late = late;
    ++answers_;
  }

  std::multimap<Time, Run> running_;
  std::size_t answers_ = 0;
};

}  // namespace microtome::store
