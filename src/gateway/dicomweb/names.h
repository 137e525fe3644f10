#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

namespace microtome::gateway::dicomweb {

// The names of the scans behind the UIDs that each token was lately shown. A name is only a hint that saves a
// search: the scan may have been renamed, and any gateway can answer for a UID that another gave.
// Thread-safe.
class Names {
 public:
  void note(const std::string& token, const std::string& uid, const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (names_.size() == kMost) names_.clear();
    names_[key_of(token, uid)] = name;
  }

  std::optional<std::string> find(const std::string& token, const std::string& uid) {
    const std::scoped_lock lock(mutex_);
    const auto found = names_.find(key_of(token, uid));
    return found == names_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr std::size_t kMost = 100'000;

  static std::size_t key_of(const std::string& token, const std::string& uid) {
    return std::hash<std::string>()(uid + ' ' + token);
  }

  std::mutex mutex_;
  std::unordered_map<std::size_t, std::string> names_;
};

}  // namespace microtome::gateway::dicomweb
