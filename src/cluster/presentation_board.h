// Where presenters' gateways leave the current view for followers' gateways. It is only in memory: both sides
// repeat their calls, so a node that restarts, or stands in for another, has it all within a second.
#pragma once

#include <map>
#include <mutex>

#include "wire/presentation_calls.h"

namespace microtome::cluster {

// Thread-safe. Apart from `install`, it knows no sockets or clocks.
class PresentationBoard {
 public:
  static constexpr Duration kLapse = 2s;  // A presenter or a gateway that is silent for this long has gone.
  static constexpr Duration kForgetAfter = 10s;
  static constexpr std::size_t kMaxPresentations = 2048;
  static constexpr std::size_t kMaxWatchers = 256;  // Of each. Further ones are answered, and not counted.

  void install(wire::Router& router, const std::string& token_key);

  Result<> show(const std::string& id, const wire::ShowView& call, Time now);
  Result<wire::PresentationState> watch(const std::string& id, const wire::WatchPresentation& call, Time now);

 private:
  struct Entry {
    std::uint64_t number = 0;
    std::string view;
    std::optional<Time> shown_at;
    Time used_at;
    std::map<std::uint64_t, std::pair<Time, wire::Attendance>> watchers;
  };

  Result<Entry*> entry_for(const std::string& id, Time now);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace microtome::cluster
