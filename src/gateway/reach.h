// Whether this gateway reaches any node, so that a proxy can pass it over for another.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "ops/engine.h"
#include "wire/knock.h"

namespace microtome::gateway {

// From the first question on, it knocks at one node twice a second, and at all while none answers. It lives
// until the process ends.
class Reach {
 public:
  explicit Reach(ops::Engine& engine) : engine_(engine) {}

  // Thread-safe.
  bool cut_off();

 private:
  void knock();

  ops::Engine& engine_;
  std::once_flag started_;
  // Rounds are counted and not timed, so a pause of this process proves nothing.
  std::atomic<std::uint64_t> unanswered_rounds_ = 0;
  // The rest belong to the engine's thread.
  std::optional<wire::Event> round_;
  std::map<std::string, wire::Knocker> knockers_;  // By address.
  std::string answered_;                           // The address that last did.
};

}  // namespace microtome::gateway
