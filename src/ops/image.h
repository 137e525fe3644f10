// What the graphs that make an image share. `Cut` is geometry::Cut or geometry::Reformat.
#pragma once

#include <memory>
#include <optional>

#include "ops/image_pool.h"
#include "ops/lattice.h"
#include "ops/operation.h"
#include "ops/version.h"

namespace microtome::ops {

static_assert(sizeof(geometry::TileHeader) == sizeof(wire::Answer));

class ImageListener {
 public:
  virtual ~ImageListener() = default;
  // The job has begun. Returns the plane that the viewer will probably want next, if any.
  virtual std::optional<SliceRequest> on_begin(const SliceRequest& request) = 0;
  virtual void on_stuck() = 0;
  virtual void on_end(Result<Slice> slice) = 0;
};

// What to make, and for whom.
struct ImageOrder {
  Version version;
  SliceRequest request;  // As `Resolved::order` gives it.
  ImagePool& images;
  std::shared_ptr<ImageListener> listener;
  std::size_t piece_pixels = SIZE_MAX;  // About the most that one answer should have.
};

// Times count from the start of the first span.
std::vector<TraceSpan> describe(std::span<const flow::Span> trace);

// One attempt at one image of one version.
template <class Cut>
class ImageJob : public VersionJob {
 public:
  bool plan() override {
    if (!planner_) planner_ = cut_.planner();
    return planner_->advance(geometry::kStepWork);
  }
  std::vector<ExtentId> split() override {
    std::vector<ExtentId> extents = std::exchange(planner_, {}).value().finish();
    answer_cost = cut_.tile_cost(extents.size());
    return extents;
  }
  Result<> merge(ExtentId extent, ByteView answer) override { return paint(extent, answer); }
  [[nodiscard]] std::uint32_t lot_of(ExtentId extent) const override {
    return lattice_lot(grid_.cell(extent), stats.extents);
  }
  void catch_up() override {
    canvas_->step();
    behind = canvas_->behind();
  }
  bool complete() override {
    const Result<Canvas*> merged = canvas();
    return !merged || (*merged)->step();
  }
  void on_stuck() override { listener_->on_stuck(); }
  void finish(Result<> outcome) override {
    listener_->on_end(outcome ? whole_slice() : std::unexpected(outcome.error()));
  }

 protected:
  // `parameters` is the code of `cut`.
  ImageJob(const char* operation, ByteView parameters, Cut cut, const ImageOrder& wanted)
      : VersionJob(wanted.version, operation, parameters),
        cut_(std::move(cut)),
        images_(wanted.images),
        request_(wanted.request),
        listener_(wanted.listener) {
    memory_bytes = cut_.image_bytes();
    loan_cost = geometry::extent_bytes(version()->record.info.volume.type);
  }

  virtual Result<> paint(ExtentId extent, ByteView answer) {
    Canvas* merged = MT_TRY(canvas());
    MT_TRY(merged->begin_merge(extent, answer));
    behind = merged->behind();
    return {};
  }
  // From which a reader elsewhere makes the same canvas.
  [[nodiscard]] virtual std::string canvas_code() const { return order.parameters; }

  // With no pixels.
  [[nodiscard]] Slice bare_slice() const {
    return Slice{.scan = {version(), &version()->record.info},
                 .width = request_.width,
                 .height = request_.height,
                 .level = cut_.level(),
                 .stats = {.extents = stats.extents,
                           .moved_extents = stats.moved_extents,
                           .wire_bytes = stats.wire_bytes,
                           .nodes = stats.nodes,
                           .phases = stats.phases},
                 .trace = describe(trace)};
  }

  Cut cut_;
  ImagePool& images_;
  SliceRequest request_;
  std::shared_ptr<ImageListener> listener_;

 private:
  using Canvas = Cut::Canvas;

  Result<Canvas*> canvas() {
    if (canvas_) return &*canvas_;
    image_ = MT_TRY(images_.take(cut_.image_bytes()));
    return &canvas_.emplace(cut_, std::span(image_.get(), cut_.image_bytes()));
  }

  virtual Result<Slice> whole_slice() {
    Canvas* merged = MT_TRY(canvas());
    MT_TRY(merged->finish());
    Slice slice = bare_slice();
    slice.pixels = {image_.get(), cut_.image_bytes()};
    slice.storage = std::move(image_);
    slice.stats.inside_pixels = merged->inside_pixels();
    return slice;
  }

  const geometry::Grid grid_ = geometry::grid_of(version()->record.shape(), cut_.level());
  std::optional<typename Cut::Planner> planner_;
  std::shared_ptr<std::byte> image_;  // Taken when the first tile comes.
  std::optional<Canvas> canvas_;
};

}  // namespace microtome::ops
