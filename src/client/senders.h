// The threads and connections that carry a client's ingests.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "wire/rpc.h"

namespace microtome::client {

// All ingests share them, so only the first shakes hands with a node. They are apart from the client's other
// calls, which must not queue behind batches. Thread-safe.
class Senders {
 public:
  // Starts them, if they are not running yet.
  Result<std::vector<wire::Rpc*>> get(const wire::Credentials& credentials) {
    const std::scoped_lock lock(mutex_);
    std::vector<wire::Rpc*> all;
    while (running_.size() < kCount) running_.push_back(MT_TRY(wire::Rpc::start(credentials)));
    all.reserve(kCount);
    for (const auto& rpc : running_) all.push_back(rpc.get());
    return all;
  }

 private:
  // One thread cannot write both copies to the sockets as fast as the others encode them.
  static constexpr std::size_t kCount = 4;

  std::mutex mutex_;
  std::vector<std::unique_ptr<wire::Rpc>> running_;
};

}  // namespace microtome::client
