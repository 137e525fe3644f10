// What a gateway counts, and its page of metrics.
#pragma once

#include "base/metrics.h"
#include "gateway/api.h"

namespace microtome::gateway {

// Records the time from its making to its end.
class Stopwatch {
 public:
  explicit Stopwatch(metrics::Histogram& histogram) : histogram_(histogram) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() { histogram_.record(Clock::now() - start_); }

 private:
  metrics::Histogram& histogram_;
  const Time start_ = Clock::now();
};

// Thread-safe. All are made together, since Prometheus misses the first rise of a series that starts above 0.
struct Meters {
  Meters();
  void count_error(Code code) const { ++*errors.at(code); }

  metrics::Histogram& slice;
  metrics::Histogram& wait_for_turn;
  metrics::Histogram& wait_for_memory;
  std::map<Code, metrics::Number*> errors;
};
const Meters& meters();

// GET /metrics, for a token of any role, and not for a link.
Async<Reply> answer_metrics(Request request, const Guest& guest, Commons& commons);

}  // namespace microtome::gateway
