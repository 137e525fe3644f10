#include "gateway/voxels.h"

#include "gateway/plane_params.h"
namespace microtome::gateway {
namespace {

using geometry::Selection;

constexpr double kMostVoxels = 1 << 26;
constexpr double kMostLightVoxels = 1 << 21;
constexpr double kMostLightExtents = 1 << 12;

}  // namespace

bool is_light(const Selection& selection) {
  double extents = 1;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double size = selection.size[axis];
    extents *= std::min(size, (size * selection.step[axis] / geometry::kExtentStep) + 1);
  }
  return extents <= kMostLightExtents &&
         static_cast<double>(Box{{}, selection.size}.voxels()) <= kMostLightVoxels;
}

// A user's readers each learn of a new version by themselves, so the box must be no older than the user's
// last open.
Async<Result<SliceOrder>> box_order(Call call, ops::BoxOrder box, std::size_t voxels) {
  const std::string& name = call.request.path[2];
  const ops::Version newest = MT_CO_TRY(co_await call.reach(box.version));
  if (newest) MT_CO_TRY(ops::require_version(newest->record.info, box.version));
  const ops::Version opened = call.readers->user()->opened(name);
  SliceOrder order{.scan = name,
                   .min_version = opened ? opened->record.info.version : 0,
                   .asked_at = call.request.asked_at(),
                   .stop = call.request.stop,
                   .box = std::move(box),
                   .box_voxels = voxels};
  order.opened = newest;
  co_return order;
}

Reply bare_voxels(const Slice& box) {
  return {.content_type = "application/octet-stream", .body = box.pixels, .storage = box.storage};
}

// A bulk box keeps its turn until `encode` has run, so that tokens share the encoders too.
Async<Result<Reply>> read_box(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                              SliceOrder order, Encode encode) {
  const Parcel parcel =
      MT_CO_TRY(co_await cut_slice(commons, std::move(readers), connection, std::move(order)));
  Result<Reply> reply = bare_voxels(parcel.slice);
  if (encode)
    reply =
        co_await on_pool(commons.encoders(parcel.weight), Time::max(), [&] { return encode(parcel.slice); });
  if (reply) reply->lease = parcel.lease;
  co_return reply;
}

Async<Result<Reply>> read_voxels(Call call) {
  Params& params = call.request.params;
  const auto version = params.number<std::uint64_t>("version");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  const Selection selection{.level = params.number<std::uint32_t>("level").value_or(0),
                            .start = params.numbers<std::uint32_t, 3>("start").value_or(Dims{}),
                            .size = size.value_or(Dims{}),
                            .step = params.numbers<std::uint32_t, 3>("step").value_or(Dims{1, 1, 1})};
  const FramePick frames = read_frames(params);
  const bool bulk = params.choice<bool>("bulk", {"false", "true"}).value_or(false);
  MT_CO_TRY(params.finish());
  if (!version || !size) co_return fail(Code::invalid, "a box needs a version and a size");
  if (static_cast<double>((*size)[0]) * (*size)[1] * (*size)[2] > kMostVoxels)
    co_return fail(Code::invalid, "a box has at most {} voxels; ask for it in parts", kMostVoxels);

  const auto select = [selection, frames](const ScanInfo& scan) -> Result<Selection> {
    Selection of_frame = selection;
    of_frame.frame = MT_TRY(only_frame(scan.volume, frames));
    return of_frame;
  };
  const ops::BoxOrder wanted{.version = *version, .select = select, .bulk = bulk || !is_light(selection)};
  const std::size_t voxels = Box{{}, *size}.voxels();
  SliceOrder order = MT_CO_TRY(co_await box_order(call, wanted, voxels));
  Encode encode;
  if (takes_gzip(call.request)) {
    order.copies = 1;
    encode = [](const Slice& box) {
      Reply reply = bare_voxels(box);
      compress(reply);
      return reply;
    };
  }
  co_return co_await read_box(call.commons, call.readers, call.connection, order, encode);
}

}  // namespace microtome::gateway
