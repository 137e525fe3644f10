// One client's asks on a node: it runs their leaves. It has no socket, disk or clock of its own.
//
// Sessions on a thread take turns of bounded work. A session takes one only while its socket has taken
// all that it was given, and otherwise holds no cache entry, so a stalled client delays nobody.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/intake.h"

namespace microtome::node {

// By all of this process's sessions, so far.
std::int64_t tiles_cut();

class TileSession : public Waiter, public std::enable_shared_from_this<TileSession> {
 public:
  // `pass_key` is for catalog::identify.
  TileSession(SessionHost& host, wire::Principal principal, Extents& extents,
              const ops::Operations& operations, std::string pass_key = "");
  TileSession(const TileSession&) = delete;
  TileSession& operator=(const TileSession&) = delete;
  ~TileSession() override;

  // An error closes the connection.
  Result<> on_frame(wire::Kind kind, ByteView body);
  void follow(const wire::Rights& rights) { intake_.follow(rights); }
  void arrive(const Arrival& arrival) override;
  void take_turn();
  [[nodiscard]] bool idle() const { return tasks_.empty() && out_.empty() && unsent_ == 0; }
  // Whether the turn that it last asked for may wait for viewers' turns.
  [[nodiscard]] bool in_background() const { return in_background_; }

 private:
  // One ask.
  struct Task {
    std::uint32_t ask = 0;
    Demand demand;
    ops::Leaf leaf;
    geometry::Work work = 0;     // What an extent is expected to take.
    std::vector<ExtentId> todo;  // The next is at the back.
    std::size_t unanswered = 0;
    std::vector<geometry::ExtentView> pinned;       // Until the end of the next turn.
    std::vector<std::pair<ExtentId, Bytes>> blobs;  // Read, and waiting for a turn.
    Time asked_at;                                  // When it reached the socket.
    Duration queued{};                              // In the socket, and for its latest turns.
    bool background = false;
    Time read_at;  // When a read last ended.
    std::uint32_t popularity = 0;
    std::unique_ptr<CubeWork> cubes;  // If it names cubes. It then has no `todo` of its own.
    std::shared_ptr<RayWork> rays;    // Likewise.

    [[nodiscard]] std::size_t to_look_up() const { return cubes ? cubes->todo() : todo.size(); }
    [[nodiscard]] bool decodes() const { return !leaf.on_blob; }
  };
  using Tasks = std::map<std::uint64_t, Task>;  // Oldest first.

  bool has_room(std::size_t extents);
  Result<> add_task(wire::Ask ask);
  void decline_all(Task& task, std::span<const ExtentId> names);
  void drop(Tasks::iterator task);
  template <class Fill>
  void answer(Task& task, Fill fill);
  std::size_t look_up(const Task& task, std::vector<ExtentId>& todo,
                      std::vector<geometry::ExtentView>& pinned, std::size_t count);
  geometry::Work run_rays(Task& task, geometry::Work allowance);
  geometry::Work run_cubes(Task& task, geometry::Work allowance);
  [[nodiscard]] std::optional<Time> settle_pins();
  geometry::Work run_leaf(Task& task, geometry::Work allowance);
  void answer_blob(Task& task, ExtentId extent, ByteView blob);
  geometry::Work run_blob_leaf(Task& task, geometry::Work allowance);
  [[nodiscard]] std::size_t room_to_read(const Task& task) const;
  [[nodiscard]] std::size_t room_to_send() const;
  bool work_on(bool background, geometry::Work& allowance);
  void want_turn();
  void count_unsent();
  void flush();

  SessionHost& host_;
  Extents& extents_;
  Intake intake_;
  Tasks tasks_;
  std::uint64_t next_task_ = 0;
  std::size_t reading_ = 0;              // For cancelled tasks too.
  std::size_t reading_for_viewers_ = 0;  // Of those, the ones that are not background work.
  std::size_t blobs_ = 0;                // And the ones that are read as stored.
  std::size_t urgent_blobs_ = 0;   // Those of them that are not background work, which have their own room.
  std::size_t waiting_blobs_ = 0;  // In all tasks.
  std::size_t blob_depth_;         // How many blobs may be read at once. Less while the socket is full.
  Bytes out_;                      // Frames that wait for the rest of their reply.
  Time out_since_;
  bool urgent_ = false;  // `out_` ends an ask, or has something for the client to act on.
  std::optional<Time> turn_due_since_;
  bool in_background_ = false;
  std::size_t viewer_tasks_ = 0;  // Those that are not background work.
  std::uint64_t turns_ = 0;
  std::int64_t unsent_ = 0;  // Its part of the node's count of bytes that sockets have not taken.
};

}  // namespace microtome::node
