#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

namespace microtome::gateway::dicomweb {

// The names of the scans behind the UIDs that each account was lately shown. They only save a search, so any
// gateway can answer for a UID that another gave. Thread-safe.
class Names {
 public:
  void note(const std::string& account, const std::string& uid, const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (names_.size() == kMost) names_.clear();
    names_[uid + ' ' + account] = name;
  }

  std::optional<std::string> find(const std::string& account, const std::string& uid) {
    const std::scoped_lock lock(mutex_);
    const auto found = names_.find(uid + ' ' + account);
    return found == names_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr std::size_t kMost = 100'000;

  std::mutex mutex_;
  std::unordered_map<std::string, std::string> names_;
};

}  // namespace microtome::gateway::dicomweb
