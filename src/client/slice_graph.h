// The slice graph. flow::Gather overlaps these operations across the nodes:
//
//   split   the extents that the plane crosses
//   route   each extent's two holders
//   leaf    on a holder: read the extent and cut its tile (node/tile_session.cpp)
//   merge   paste the tile into the image
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "catalog/record.h"
#include "catalog/sides.h"
#include "client/image_pool.h"
#include "flow/gather.h"
#include "geometry/cut.h"

namespace microtome::client {

// A version, ready for slicing. Immutable.
struct OpenVersion {
  // `lot` is the client's own random number.
  OpenVersion(const catalog::ScanRecord& opened, std::uint16_t lot)
      : record(opened),
        id(record.id()),
        placement(catalog::Placement::of(record.layout)),
        side(catalog::side_to_read(record.layout, lot)) {}

  catalog::ScanRecord record;
  VersionId id;
  std::shared_ptr<const catalog::Placement> placement;
  std::uint32_t side;
};

// One attempt at one slice of one version.
class SliceJob : public flow::Job {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The job has begun. Returns the plane that the viewer will probably want next, if any.
    virtual std::optional<SliceRequest> on_begin(const SliceRequest& request) = 0;
    virtual void on_stuck() = 0;
    virtual void on_end(Result<Slice> slice) = 0;
  };

  SliceJob(std::shared_ptr<const OpenVersion> version, const SliceRequest& request, const geometry::Cut& cut,
           bool traced, ImagePool& images, std::shared_ptr<Listener> listener);

  std::vector<ExtentId> split() override;
  void on_begin() override { next_ = listener_->on_begin(order.request); }
  std::vector<ExtentId> foresee(std::span<const ExtentId> listed) override;
  [[nodiscard]] std::vector<Holders> route(std::span<const ExtentId> extents) const override;
  [[nodiscard]] bool needs(ExtentId extent) const override { return cut_.needs(extent); }
  Result<> merge(ExtentId extent, ByteView answer) override;
  void on_stuck() override { listener_->on_stuck(); }
  void finish(Result<> outcome) override;

 private:
  Result<geometry::Canvas*> canvas();
  Result<Slice> whole_slice();

  std::shared_ptr<const OpenVersion> version_;
  geometry::Cut cut_;
  ImagePool& images_;
  std::shared_ptr<Listener> listener_;
  std::optional<SliceRequest> next_;
  std::shared_ptr<std::byte> image_;  // Taken when the first tile comes.
  std::optional<geometry::Canvas> canvas_;
};

}  // namespace microtome::client
