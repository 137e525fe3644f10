// One ask of a 3-D view, on a node. It names cubes, or extents that are gathered by their cubes. Several
// cubes are cast at once, and each one's pieces go out as asides, ahead of the answers for its names.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "node/extents.h"
#include "node/session_host.h"

namespace microtome::render {
class Scene;
}

namespace microtome::node {

class RayWork {
 public:
  // An ask that is getting on says so this often, since peaks can take seconds to find.
  static constexpr Duration kPulse = 200ms;
  // A client that takes nothing for so long loses the pieces that wait for it, and must ask again.
  static constexpr Duration kUnreadTime = 10s;

  // The ask is untrusted.
  static Result<std::shared_ptr<RayWork>> list(SessionHost& host, std::shared_ptr<const render::Scene> scene,
                                               const wire::Ask& ask);
  RayWork(SessionHost& host, std::shared_ptr<const render::Scene> scene);
  RayWork(const RayWork&) = delete;
  RayWork& operator=(const RayWork&) = delete;
  ~RayWork();

  // It calls `want_turn` when it has an answer, or needs a call of `advance`.
  void start(const Demand& demand, std::function<void()> want_turn);
  void advance();
  [[nodiscard]] bool has_answer() const;
  // Appends about `room` bytes at most. Returns how many of the ask's names it has answered.
  std::size_t answer(std::size_t room, Bytes& out);
  // When it needs a call of `advance`, if nothing else happens.
  [[nodiscard]] std::optional<Time> due_at() const;

 private:
  struct Part;

  void gather(std::span<const ExtentId> extents);
  void on_step();
  void collect(std::list<Part>::iterator part);
  [[nodiscard]] bool may_begin() const;

  SessionHost& host_;
  const std::shared_ptr<const render::Scene> scene_;
  Demand demand_;
  std::function<void()> want_turn_;
  std::list<Part> waiting_;
  std::list<Part> running_;
  std::list<Part> ended_;
  bool got_further_ = false;  // Since `answered_at_`.
  Time answered_at_;
};

}  // namespace microtome::node
