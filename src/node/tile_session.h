// One client's tile stream on a node: the leaf of the gather graphs.
//
// Sessions on a thread take turns of bounded work. A session takes one only while its socket has taken
// all that it was given, and holds no cache entry between turns, so a stalled client delays nobody.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "node/inbox.h"
#include "wire/connection.h"

namespace microtome::node {

// By all of this process's sessions, so far.
std::int64_t tiles_cut();

class TileSession : public wire::Session {
 public:
  TileSession(wire::Connection& connection, wire::Principal principal, ExtentCache& cache,
              store::Store& store);
  TileSession(const TileSession&) = delete;
  TileSession& operator=(const TileSession&) = delete;
  ~TileSession() override;

  Result<> on_frame(wire::Kind kind, ByteView body) override;
  void on_drained() override { turn_.after(0s); }

 private:
  // One ask.
  struct Task {
    std::uint32_t job = 0;
    ExtentCache::Demand demand;
    std::optional<geometry::Cut> cut;  // Absent for a fetch.
    std::vector<ExtentId> todo;        // The next is at the back.
    std::size_t reading = 0;
    std::vector<geometry::ExtentView> pinned;  // Within a turn only.
    wire::Declined missing;
    wire::Declined late;
    bool trace = false;
    Time asked_at;
    Time read_at;  // When the reads now in flight began.
  };

  // A fetched blob that waits for the socket.
  struct Parcel {
    Arrival arrival;
    Time since;
  };

  Result<> admit(wire::Ask ask);
  void withdraw(std::uint32_t job);
  void take_turn();
  void collect(Bytes& out);
  void start_fetches(Task& task);
  void send_parcels(bool blocked, Bytes& out);
  void look_up(Task& task, std::size_t count);
  std::size_t cut(Task& task, std::size_t samples, Bytes& out);
  [[nodiscard]] std::size_t room_to_read(const Task& task) const;

  wire::Connection& connection_;
  const wire::Principal principal_;
  ExtentCache& cache_;
  store::Store& store_;
  const std::uint64_t client_;
  wire::Event turn_;
  wire::Event linger_;
  std::shared_ptr<Inbox> inbox_;
  std::map<std::uint64_t, Task> tasks_;  // Oldest first.
  std::uint64_t next_task_ = 0;
  std::uint32_t traced_job_ = 0;
  Time traced_from_;         // Its first ask.
  std::size_t reading_ = 0;  // For withdrawn tasks too. A fetch counts until its blob is sent.
  std::int64_t unsent_ = 0;  // Its part of the node's count of bytes that sockets have not taken.
  std::deque<Parcel> parcels_;
  Bytes held_;  // Tiles that wait for the rest of their reply.
  Time turn_ended_;
  Time slow_until_;  // Till then it fetches one blob at a time.
  struct {
    std::string scan;
    std::uint64_t nonce = 0;
    VersionId id = 0;
  } last_version_;
};

}  // namespace microtome::node
