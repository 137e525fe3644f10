// Follows one user's scans and versions on the shared lanes.
#pragma once

#include <mutex>
#include <vector>

#include "client/viewer.h"
#include "gateway/cluster.h"

namespace microtome::gateway {

// A slice for a reader to cut, in the terms of client::Viewer.
struct Errand {
  std::string scan;
  SliceRequest request;
  SliceOptions options;
  std::shared_ptr<ops::Tiles> tiles;
  ops::Version opened;                             // If set, the slice is of this version or a later one.
  std::optional<ops::BoxOrder> box;                // In place of `request`.
  std::unique_ptr<client::Operation> operation{};  // In place of either.
};

// A reader is a client::Viewer on one lane. These are those of one WebSocket, or of one user's HTTP requests.
// Each has its own version floors. Destroying them ends their slices as `superseded`. Thread-safe.
class Readers {
 public:
  // With `spread`, slices that overlap in time go to different lanes. Without it they stay with one reader,
  // which can then read ahead along their motion.
  Readers(std::shared_ptr<User> user, bool spread) : user_(std::move(user)), spread_(spread) {}

  [[nodiscard]] const std::shared_ptr<User>& user() const { return user_; }
  // Calls `done` once, on the lane's thread.
  void slice(Weight weight, Errand errand, client::Viewer::Done done);

 private:
  class Reader;

  const std::shared_ptr<User> user_;
  const bool spread_;
  std::mutex mutex_;
  std::array<std::vector<std::shared_ptr<Reader>>, 2> readers_;  // By weight.
};

// The users who have lately made HTTP requests, with their open scans. Thread-safe.
class Visitors {
 public:
  explicit Visitors(Cluster& cluster) : cluster_(cluster) {}

  // Fails as `denied` if the cluster refuses the token.
  Async<Result<std::shared_ptr<Readers>>> admit(wire::Caller caller, Time asked_at);
  // Forgets those who have been idle for long.
  void trim();

 private:
  struct Visit {
    std::shared_ptr<Readers> readers;
    Time at;
  };
  using Key = std::pair<std::string, std::string>;

  std::shared_ptr<Readers> recall(const Key& key);
  // Returns the first that was remembered, if requests overlap.
  std::shared_ptr<Readers> remember(const Key& key, const std::shared_ptr<Readers>& readers);

  Cluster& cluster_;
  std::mutex mutex_;
  std::map<Key, Visit> visits_;
};

}  // namespace microtome::gateway
