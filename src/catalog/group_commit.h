// Lets the transactions of many threads share one request to etcd. Each keeps its own guards and outcome.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/types.h"
#include "catalog/etcd_messages.h"

namespace microtome::catalog {

// Those that arrive while a request is in flight share the next. That is sent when none is in flight, or
// after `patience`, so a frozen member holds up only what was sent to it. Thread-safe.
class GroupCommit {
 public:
  using Send = std::function<Result<etcd::Reply>(std::span<const Transaction* const>)>;

  explicit GroupCommit(Duration patience) : patience_(patience) {}

  // As Kv::commit. The `send` of a group's first caller is called, once.
  Result<Revision> commit(const Transaction& transaction, const Send& send);

 private:
  struct Group;

  const Duration patience_;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::shared_ptr<Group> open_;  // Not yet sent.
  int in_flight_ = 0;
};

}  // namespace microtome::catalog
