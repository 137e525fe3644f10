// The three sequential operations of the curved reformat's graph. Each member does what cut.h says of the one
// with its name. A tile has the values of its pieces in turn.
#pragma once

#include <deque>

#include "geometry/cut.h"
#include "geometry/ribbon.h"
#include "geometry/tile.h"

namespace microtome::geometry {

class ReformatCanvas;

// Lists exactly the extents that own a sample, from the top of the image down.
class ReformatPlanner {
 public:
  explicit ReformatPlanner(std::shared_ptr<const Ribbon> ribbon) : ribbon_(std::move(ribbon)) {}

  bool advance(Work allowance);
  std::vector<ExtentId> finish();
  [[nodiscard]] Work work() const { return walk_.work; }

 private:
  std::shared_ptr<const Ribbon> ribbon_;
  Range bands_ = ribbon_->all_bands();  // That are left.
  Walk walk_;
};

// Immutable, and cheap to copy.
class Reformat {
 public:
  using Canvas = ReformatCanvas;
  using Planner = ReformatPlanner;

  // The bytes from which the client, the nodes and a browser all make the same Reformat. Takes a request
  // with a curve, as `resolve` leaves it.
  static Bytes encode(const ScanInfo& scan, const SliceRequest& request);
  // The bytes may be untrusted. Fails as `invalid`, with the reason.
  static Result<Reformat> decode(ByteView code);

  // What a node needs to queue the work. It checks all of the code but the path, which it does not trace.
  struct Outline {
    VoxelType type = VoxelType::uint16;
    Work tile_work = 0;   // For a typical tile.
    Work trace_work = 0;  // For `decode`.
  };
  static Result<Outline> outline(ByteView code);

  [[nodiscard]] VoxelType type() const { return ribbon_->frame().type; }
  [[nodiscard]] std::uint32_t level() const { return ribbon_->frame().level; }
  [[nodiscard]] std::size_t image_bytes() const { return ribbon_->frame().image_bytes(); }
  [[nodiscard]] static std::size_t partial_bytes() { return 0; }

  [[nodiscard]] Row row(std::int32_t j) const { return ribbon_->row(j); }

  [[nodiscard]] std::vector<ExtentId> plan() const { return planner().finish(); }
  [[nodiscard]] Planner planner() const { return Planner(ribbon_); }
  [[nodiscard]] std::size_t tile_cost(std::size_t tiles) const;
  [[nodiscard]] std::vector<std::int32_t> inside_columns() const;
  void cut_tiles(std::span<const ExtentView> extents, Bytes& out) const;
  Progress cut_tiles(std::span<ExtentView> extents, Allowance allowance, Bytes& out) const;

 private:
  friend class ReformatCanvas;

  std::shared_ptr<const Ribbon> ribbon_;
};

class ReformatCanvas {
 public:
  ReformatCanvas(const Reformat& reformat, std::span<std::byte> image);

  Result<> merge(ExtentId extent, ByteView tile);
  Result<> begin_merge(ExtentId extent, ByteView tile);
  [[nodiscard]] bool behind() const { return !put_off_.empty(); }
  bool step();
  Result<> finish();
  [[nodiscard]] Work work() const { return work_; }
  [[nodiscard]] std::uint64_t inside_pixels() const { return samples_; }

 private:
  // An extent that is cut here, and how far that has got.
  struct Whole {
    Dims cell{};
    std::int32_t band = 0;  // The next.
    Bytes blob{};
  };

  Result<> begin_extent(const Dims& cell, ByteView blob);
  bool cut_whole(Whole& whole, const std::byte* extent);
  void paste(std::span<const Spans> pieces, const Channels& values);

  std::shared_ptr<const Ribbon> ribbon_;
  Image image_;
  Filler filler_{image_, ribbon_->frame().fill};
  std::uint64_t samples_ = 0;
  Range unfinished_ = ribbon_->all_bands();
  std::uint64_t inside_samples_ = 0;  // Of the bands that are finished.
  Work work_ = 0;
  std::deque<Whole> put_off_;

  // Working memory.
  Pieces pieces_;
  Spans spans_;
  Channels words_;
  Scratch<std::byte> packed_;
  Points points_;
  Sampler sampler_;
};

}  // namespace microtome::geometry
