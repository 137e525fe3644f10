// The graph of a 3-D view:
//
//   split   the cubes that its rays may cross
//   leaf    on a holder: cast the rays through a cube, or through those of its extents that the ask names
//   merge   join each piece's fragments, and hand it on to be folded in depth order
//
// A piece may be of any length, and for many extents. So it travels in asides, ahead of the empty answers
// that end its cube or its extents.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "ops/image.h"
#include "render/scene.h"

namespace microtome::ops {

// Starts each aside that has part of a piece. One piece's fragments come in order.
struct Fragment {
  std::uint64_t piece = 0;  // No other piece has this number, from any node.
  ExtentId cube = 0;
  std::uint32_t last = 0;
};

// One attempt at one view. It ends with a Slice that has no pixels.
class RenderJob : public VersionJob {
 public:
  static constexpr const char* kName = "render";
  static constexpr std::size_t kMaxCubes = 8192;       // Those of about 800 GB.
  static constexpr std::size_t kMaxExtents = 1 << 21;  // That are asked for one by one.
  static Result<Leaf> leaf(ByteView parameters);

  // These run on the engine's thread.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // So many bytes of pieces have come in all. An error ends the job.
    virtual Result<> admit(std::size_t bytes) = 0;
    // As render::Picture::add takes them.
    virtual void take(std::size_t cube, Bytes piece) = 0;
    // Whether the pieces so far hide all the others. The job then succeeds without them.
    [[nodiscard]] virtual bool has_enough() const { return false; }
  };

  // `scene` is what `parameters` decode to. Fails as `invalid` past kMaxCubes.
  static Result<std::unique_ptr<flow::Job>> make(const Version& version, ByteView parameters,
                                                 std::shared_ptr<const render::Scene> scene,
                                                 std::shared_ptr<Receiver> receiver,
                                                 std::shared_ptr<ImageListener> listener);

  bool plan() override;
  std::vector<ExtentId> split() override { return std::move(names_); }
  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const override;
  std::vector<ExtentId> extents_of(ExtentId cube) override;
  Result<> merge(ExtentId extent, ByteView answer) override;
  void on_stuck() override { listener_->on_stuck(); }
  void finish(Result<> outcome) override;

 private:
  using VersionJob::VersionJob;

  [[nodiscard]] std::size_t whole_copies(const Box& cube) const;
  [[nodiscard]] std::uint16_t weight_of(const Box& cube) const;

  std::shared_ptr<const render::Scene> scene_;
  std::shared_ptr<Receiver> receiver_;
  std::shared_ptr<ImageListener> listener_;
  std::vector<Box> cubes_;
  boost::unordered_flat_map<ExtentId, std::size_t> places_;  // In `cubes_`, of those that are planned.
  std::vector<ExtentId> names_;
  boost::unordered_flat_map<std::uint64_t, Bytes> unfinished_;  // By Fragment::piece.
  std::size_t bytes_ = 0;
  bool hidden_ = false;  // All that it has yet to get.
};

}  // namespace microtome::ops
