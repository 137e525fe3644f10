#include "ops/render.h"

#include "render/caster.h"
#include "render/layer_code.h"
#include "render/scene_code.h"
#include "wire/cubes.h"

namespace microtome::ops {
namespace {

constexpr std::size_t kExtentsAStep = 1 << 15;
constexpr std::size_t kShadedExtentBytes = 4 * kKiB;  // About what an extent's own layer takes.
constexpr std::size_t kMostWeight = 1024;

}  // namespace

Result<Leaf> RenderJob::leaf(ByteView parameters) {
  const auto scene = std::make_shared<const render::Scene>(MT_TRY(render::decode_scene(parameters)));
  return Leaf{.type = scene->type(), .on_rays = scene};
}

Result<std::unique_ptr<flow::Job>> RenderJob::make(const Version& version, ByteView parameters,
                                                   std::shared_ptr<const render::Scene> scene,
                                                   std::shared_ptr<Receiver> receiver,
                                                   std::shared_ptr<ImageListener> listener) {
  std::unique_ptr<RenderJob> job(new RenderJob(version, kName, parameters));
  job->scene_ = std::move(scene);
  job->receiver_ = std::move(receiver);
  job->listener_ = std::move(listener);
  job->cubes_ = job->scene_->cubes();
  std::size_t by_extent = 0;
  for (const Box& cube : std::span(job->cubes_).first(std::min(job->cubes_.size(), kMaxCubes)))
    by_extent += job->whole_copies(cube) == 0 ? cube.voxels() : 0;
  if (job->cubes_.size() > kMaxCubes || by_extent > kMaxExtents) {
    return fail(Code::invalid,
                "the view needs too much of the scan: the limit is {} cubes, or {} extents of a scan that is "
                "not stored in cubes. Use a smaller clip box",
                kMaxCubes, kMaxExtents);
  }
  job->order.needs = wire::kCubesSince;
  job->order.background = job->takes_asides = job->costly_in_parts = job->uneven = true;
  job->for_cubes = {kName, job->order.parameters};
  job->answer_cost = job->scene_->shaded() ? kShadedExtentBytes : kKiB;
  return job;
}

std::size_t RenderJob::whole_copies(const Box& cube) const {
  const catalog::Placement& placement = *version()->placement;
  if (placement.cube_side() != scene_->division().side) return 0;
  return placement.whole_copies(scene_->grid().id(cube.start));
}

// A cube takes the credit of as many extents as would take its bytes. A ray in its shadow takes about a sixth
// of a byte in each channel, since many meet nothing.
std::uint16_t RenderJob::weight_of(const Box& cube) const {
  const std::size_t bytes = render::Caster::bytes_for(*scene_, cube) / 12;
  return std::clamp<std::size_t>(bytes / answer_cost, 1, kMostWeight);
}

bool RenderJob::plan() {
  for (const std::size_t end = names_.size() + kExtentsAStep;
       places_.size() < cubes_.size() && names_.size() < end;) {
    const std::size_t place = places_.size();
    const ExtentId name = cube_from(scene_->grid().id(cubes_[place].start));
    places_[name] = place;
    if (whole_copies(cubes_[place]) > 0) {
      names_.push_back(name);
    } else {
      std::ranges::copy(extents_of(name), std::back_inserter(names_));
    }
  }
  return places_.size() == cubes_.size();
}

std::vector<flow::Route> RenderJob::route(std::span<const ExtentId> extents) const {
  std::vector<ExtentId> firsts(extents.size());
  std::ranges::transform(extents, firsts.begin(), first_extent);
  std::vector<flow::Route> routes = VersionJob::route(firsts);
  for (std::size_t k = 0; k < extents.size(); ++k) {
    if (!names_cube(extents[k])) continue;
    const Box& cube = cubes_[places_.at(extents[k])];
    routes[k].cube_extents = weight_of(cube);
    routes[k].striped = whole_copies(cube) < routes[k].holders.size();
  }
  return routes;
}

// A cube is answered whole or not at all, so every extent that a ray crosses is still owed. The picture gets
// a blank piece for the other cells.
std::vector<ExtentId> RenderJob::extents_of(ExtentId cube) {
  const std::size_t place = places_.at(cube);
  const Box& box = cubes_[place];
  render::Cells idle = scene_->cells_of(box);
  std::vector<ExtentId> extents;
  for (const Dims& cell : scene_->in_depth_order(box, idle)) {
    extents.push_back(scene_->grid().id(cell));
    idle.take(geometry::local_cell(box, cell));
  }
  Bytes blank;
  idle.put(blank);
  if (render::is_folded(*scene_, box, idle)) render::put_layer({}, render::Precision::rounded, blank);
  receiver_->take(place, std::move(blank));
  return extents;
}

Result<> RenderJob::merge(ExtentId extent, ByteView answer) {
  // An error is how a job ends early, and has its other asks cancelled.
  hidden_ = receiver_->has_enough();
  if (hidden_) return fail(Code::superseded, "the rest is hidden");
  if (answer.empty()) return {};
  ByteReader in(answer);
  const auto fragment = in.get<Fragment>();
  const auto place = places_.find(fragment.cube);
  if (extent != wire::kAside || !in.ok() || place == places_.end())
    return fail(Code::damaged, "a node sent a malformed part of a 3-D view");
  MT_TRY(receiver_->admit(bytes_ += answer.size()));
  Bytes& piece = unfinished_[fragment.piece];
  piece.append(in.rest());
  if (fragment.last == 0) return {};
  receiver_->take(place->second, std::move(piece));
  unfinished_.erase(fragment.piece);
  return {};
}

void RenderJob::finish(Result<> outcome) {
  if (!outcome && !hidden_) return listener_->on_end(std::unexpected(outcome.error()));
  listener_->on_end(Slice{.scan = {version(), &version()->record.info},
                          .stats = {.extents = stats.extents,
                                    .moved_extents = stats.moved_extents,
                                    .wire_bytes = stats.wire_bytes,
                                    .nodes = stats.nodes,
                                    .phases = stats.phases}});
}

}  // namespace microtome::ops
