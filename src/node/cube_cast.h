// Casting one view's rays through some cells of one cube. The serving thread gets the extents, in depth order
// and a few dozen at a time, and the renderer's threads work on each batch.
#pragma once

#include <deque>

#include "node/renderer.h"
#include "render/caster.h"

namespace microtome::node {

// Only `prepare`, `work_on_batch` and `finish` run on another thread, while `busy_` keeps this one away.
class CubeCast : public Waiter, public std::enable_shared_from_this<CubeCast> {
 public:
  struct Order {
    std::shared_ptr<const render::Scene> scene;
    Box cube;
    render::Cells cells;
    bool whole = false;  // It is of no use without all of its cells, so it ends at the first that is lacked.
  };
  struct Outcome {
    std::vector<Bytes> pieces;  // None if it lacked some cell, or memory.
    render::Cells lacked;
    std::size_t extents = 0;  // That it read.
  };

  // The most that it holds while it runs.
  static std::size_t bytes_for(const Order& order);

  // It calls `on_step` whenever it has got further, or needs a call of `advance`, but never from that call.
  CubeCast(const RayHost& host, Order order, Demand demand, std::function<void()> on_step);
  CubeCast(const CubeCast&) = delete;
  CubeCast& operator=(const CubeCast&) = delete;
  ~CubeCast() override;

  // Starts reads, and the next step if it can.
  void advance();
  // It starts nothing more, and calls nobody.
  void abandon() { on_step_ = nullptr; }
  [[nodiscard]] bool needs_advance() const { return stalled_; }
  // Null until it has ended.
  [[nodiscard]] Outcome* outcome() { return !busy_ && ended_ ? &outcome_ : nullptr; }

  std::unique_ptr<Renderer::Lease> lease;

 private:
  struct Slot {
    enum class State : std::uint8_t { unasked, reading, here };

    geometry::ExtentView extent;  // Its voxels are pinned, if it has any.
    Bytes blob;                   // Otherwise this has them, unless the node lacks them.
    State state = State::unasked;
    bool past_cache = false;
  };

  void arrive(const Arrival& arrival) override;
  void read();
  void tell();
  void offload(void (CubeCast::*step)());
  void release(std::vector<Slot>& slots);

  void prepare();
  void work_on_batch();
  void finish();
  std::optional<render::Bounds>& bounds_of(ExtentId extent);
  std::optional<ExtentId> next_to_cast();
  [[nodiscard]] Dims cell_of(ExtentId extent) const;

  const RayHost& host_;
  const Order order_;
  const render::Scene& scene_ = *order_.scene;
  Demand demand_;
  std::function<void()> on_step_;
  const Summaries::Key key_;

  std::deque<Slot> slots_;  // The extents after the batch.
  bool prepared_ = false;
  bool busy_ = false;
  bool stalled_ = false;  // Some read must be tried again.

  // The other thread has these while it is busy.
  Summaries::Found known_;
  bool learned_ = false;
  bool ended_ = false;
  std::vector<ExtentId> wanted_;
  std::size_t to_take_ = 0;  // Of those.
  std::vector<Slot> batch_;
  std::optional<render::Caster> caster_;
  std::optional<render::PeakFinder> finder_;
  Outcome outcome_;

  std::vector<ExtentId> unread_;  // Those of `wanted_` that have no slot yet. The next is at the back.
};

}  // namespace microtome::node
