#include "client/operation.h"

#include "base/catching.h"
#include "geometry/coarsen.h"
#include "geometry/resolve.h"
#include "ops/reformat.h"
#include "ops/slice.h"

namespace microtome::client {
namespace {

template <class Job>
Result<std::unique_ptr<flow::Job>> image_job(const ops::ImageOrder& order, const SliceOptions& options,
                                             const std::shared_ptr<ops::Tiles>& tiles) {
  const Bytes parameters = Job::parameters_of(order.version, order.request);
  const auto cut = MT_TRY(Job::cut_of(parameters.view()));
  if (options.admit) MT_TRY(options.admit(cut.image_bytes(), tiles ? 0 : cut.partial_bytes()));
  if (tiles) return std::make_unique<ops::RelayJob<Job>>(parameters.view(), cut, order, tiles);
  return std::make_unique<Job>(parameters.view(), cut, order);
}

class SliceOperation : public Operation {
 public:
  SliceOperation(SliceRequest request, std::shared_ptr<ops::Tiles> tiles)
      : request_(std::move(request)), tiles_(std::move(tiles)) {}

  Result<std::unique_ptr<flow::Job>> make_job(const Attempt& attempt) override {
    return catching([&]() -> Result<std::unique_ptr<flow::Job>> {  // `place` and `admit` are the caller's.
      const ScanInfo& info = attempt.version->record.info;
      const SliceOptions& options = attempt.options;
      resolved_ = MT_TRY(geometry::resolve(info, MT_TRY(options.place ? options.place(info) : request_)));
      coarsening_ = attempt.coarse ? geometry::coarsen(info, resolved_.request) : 1;
      const ops::ImageOrder order{attempt.version, resolved_.order(), attempt.images, attempt.listener,
                                  tiles_ ? tiles_->part_bytes : SIZE_MAX};
      return order.request.curve ? image_job<ops::ReformatJob>(order, options, tiles_)
                                 : image_job<ops::SliceJob>(order, options, tiles_);
    });
  }
  void describe(Slice& result) const override {
    resolved_.describe(result);
    result.coarsening = coarsening_;
    result.coarse |= coarsening_ > 1 && result.level > 0 && result.request.slab != SlabMode::none;
  }
  [[nodiscard]] bool replaceable() const override { return true; }

 private:
  const SliceRequest request_;
  const std::shared_ptr<ops::Tiles> tiles_;
  geometry::Resolved resolved_;  // For the latest job's version.
  std::uint32_t coarsening_ = 1;
};

class BoxOperation : public Operation {
 public:
  explicit BoxOperation(ops::BoxOrder box) : box_(std::move(box)) {}

  Result<std::unique_ptr<flow::Job>> make_job(const Attempt& attempt) override {
    return ops::BoxJob::make(attempt.version, box_, attempt.images, attempt.listener, attempt.options.admit);
  }

 private:
  const ops::BoxOrder box_;
};

}  // namespace

std::unique_ptr<Operation> slice_operation(const SliceRequest& request, std::shared_ptr<ops::Tiles> tiles) {
  return std::make_unique<SliceOperation>(request, std::move(tiles));
}

std::unique_ptr<Operation> box_operation(const ops::BoxOrder& box) {
  return std::make_unique<BoxOperation>(box);
}

}  // namespace microtome::client
