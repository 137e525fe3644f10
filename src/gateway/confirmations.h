// Which descriptions of scans the cluster has lately called current. A gateway that has lost its nodes goes
// on serving what it has open, so that it answers is no proof.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <tuple>

#include "base/types.h"

namespace microtome::gateway {

// Thread-safe.
class Confirmations {
 public:
  using Stamp = std::tuple<std::string, std::uint64_t, std::uint64_t>;  // Name, version and layout epoch.
  static constexpr Duration kLife = 3s;

  void note(const Stamp& stamp, Time asked_at) {
    const std::scoped_lock lock(mutex_);
    Time& last = times_[stamp];
    last = std::max(last, asked_at);
    if (asked_at - swept_at_ < kLife) return;
    swept_at_ = asked_at;
    std::erase_if(times_, [&](const auto& entry) { return asked_at - entry.second > kLife; });
  }

  [[nodiscard]] bool holds(const Stamp& stamp, Time now) {
    const std::scoped_lock lock(mutex_);
    const auto found = times_.find(stamp);
    return found != times_.end() && now - found->second <= kLife;
  }

 private:
  std::mutex mutex_;
  std::map<Stamp, Time> times_;
  Time swept_at_;
};

}  // namespace microtome::gateway
