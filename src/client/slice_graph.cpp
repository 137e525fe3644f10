#include "client/slice_graph.h"

#include "client/engine.h"

namespace microtome::client {

SliceJob::SliceJob(std::shared_ptr<const OpenVersion> version, const SliceRequest& request,
                   const geometry::Cut& cut, bool traced, ImagePool& images,
                   std::shared_ptr<Listener> listener)
    : version_(std::move(version)), cut_(cut), images_(images), listener_(std::move(listener)) {
  order = order_for(version_->record, wire::Leaf::cut);
  order.request = request;
  order.trace = traced;
  answer_bytes =
      std::min(cut_.tile_samples() * voxel_bytes(order.shape.type), geometry::extent_bytes(order.shape.type));
}

std::vector<ExtentId> SliceJob::split() {
  const double start_us = trace_now_us();
  std::vector<ExtentId> extents = cut_.plan();
  if (order.trace)
    trace.push_back({"plan", -1, start_us, trace_now_us(), static_cast<std::uint32_t>(extents.size())});
  return extents;
}

std::vector<ExtentId> SliceJob::foresee(std::span<const ExtentId> listed) {
  if (!next_) return {};
  const auto cut = geometry::Cut::make(order.shape, *next_);
  if (!cut) return {};
  // Exact up to a million extents. Beyond that, a few are not read ahead.
  const std::size_t mask = std::bit_ceil(std::min(geometry::extent_count(order.shape), 1U << 20)) - 1;
  std::vector<bool> is_listed(mask + 1);
  for (const ExtentId extent : listed) is_listed[extent & mask] = true;
  std::vector<ExtentId> extents = cut->plan();
  std::erase_if(extents, [&](ExtentId extent) { return is_listed[extent & mask]; });
  return extents;
}

std::vector<Holders> SliceJob::route(std::span<const ExtentId> extents) const {
  return version_->placement->holders(version_->id, extents, version_->side);
}

Result<> SliceJob::merge(ExtentId extent, ByteView answer) { return MT_TRY(canvas())->merge(extent, answer); }

void SliceJob::finish(Result<> outcome) {
  listener_->on_end(outcome ? whole_slice() : std::unexpected(outcome.error()));
}

Result<geometry::Canvas*> SliceJob::canvas() {
  if (canvas_) return &*canvas_;
  image_ = MT_TRY(images_.take(cut_.image_bytes()));
  return &canvas_.emplace(cut_, std::span(image_.get(), cut_.image_bytes()));
}

Result<Slice> SliceJob::whole_slice() {
  geometry::Canvas* merged = MT_TRY(canvas());
  MT_TRY(merged->finish());
  stats.inside_pixels = merged->inside_pixels();
  const double origin_us = trace.empty() ? 0 : trace.front().start_us;
  for (TraceSpan& span : trace) {
    span.start_us -= origin_us;
    span.end_us -= origin_us;
  }
  return Slice{.scan = {version_, &version_->record.info},
               .width = order.request.width,
               .height = order.request.height,
               .level = cut_.level(),
               .pixels = {image_.get(), cut_.image_bytes()},
               .storage = std::move(image_),
               .stats = stats,
               .trace = std::move(trace)};
}

}  // namespace microtome::client
