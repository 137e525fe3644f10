// Whether this gateway reaches any node, so that a proxy can pass it over for another.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "gateway/future.h"
#include "ops/engine.h"
#include "wire/knock.h"

namespace microtome::gateway {

// From the first question on, it knocks at one node four times a second, and at all while none answers. It
// lives until the process ends.
class Reach {
 public:
  // The seeds stand for the nodes until the engine has a roster.
  Reach(ops::Engine& engine, std::vector<std::string> seeds) : engine_(engine), seeds_(std::move(seeds)) {}

  // These are thread-safe.

  bool cut_off();
  // For a new request. If the proof is nearly there, it waits for that or for a node's answer. So in an
  // outage, a request that one gateway has given up does not begin its wait again at the next.
  Async<bool> refuses_request();
  // For a request that has failed as `unavailable`. While a knock is overdue, it waits likewise.
  Async<bool> explains_failure();

 private:
  Async<bool> verdict(std::uint64_t doubtful_rounds);
  void knock();

  ops::Engine& engine_;
  const std::vector<std::string> seeds_;
  std::once_flag started_;
  // Rounds are counted and not timed, so a pause of this process proves nothing.
  std::atomic<std::uint64_t> unanswered_rounds_ = 0;
  // The rest belong to the engine's thread.
  std::optional<wire::Event> round_;
  std::map<std::string, wire::Knocker> knockers_;  // By address.
  std::string answered_;                           // The address that last did.
};

}  // namespace microtome::gateway
