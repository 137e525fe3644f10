#include "gateway/slicer.h"

#include "base/pages.h"
#include "gateway/meters.h"
#include "geometry/lattice.h"
#include "geometry/resolve.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;

constexpr double kMostLightSamples = 1 << 23;  // A little over a screen of 3840 × 2160.
constexpr double kMostLightExtents = 1 << 16;
constexpr double kReformatPixelArea = 64;  // In square voxels. It is a high guess, for a scan not yet open.
constexpr Duration kLongestRetry = 80ms;
constexpr std::size_t kLeastCost = Cluster::kWindowBytes / 64;  // A lane runs 64 slices at once.

double pixels_of(const SliceRequest& request) { return static_cast<double>(request.width) * request.height; }

// The area of a pixel in square voxels of the full resolution. For a reformat it is the most in any row.
double pixel_area_of(const SliceRequest& request, const ScanInfo* scan) {
  if (!request.curve) return geometry::length(geometry::cross(request.u, request.v));
  if (scan == nullptr) return kReformatPixelArea;
  const double finest = std::ranges::min(geometry::Lattice::of(scan->volume).spacing());
  return std::max(1.0, std::pow(request.curve->pixel / finest, 2));
}

// Null after a stop.
Async<Turns::Turn> take_turn(Turns& turns, User& user, const SliceOrder& order) {
  const std::string& token = user.account();
  const std::size_t samples =
      order.box ? order.box_voxels : static_cast<std::size_t>(pixels_of(order.request));
  const std::size_t cost = std::max(kLeastCost, samples * sizeof(std::uint16_t));
  if (Turns::Turn turn = turns.take(token, cost)) co_return turn;
  user.open_ahead(order.scan, order.min_version);
  const Stopwatch waiting(meters().wait_for_turn);
  Future<Turns::Turn> granted(co_await own_executor());
  turns.wait(token, cost, Clock::now(), granted.setter(), order.has_waited);
  for (;;) {
    if (auto turn = co_await granted.until(Clock::now() + Turns::kPatience)) co_return *std::move(turn);
    if (order.stop.stop_requested()) co_return nullptr;
    turns.unstick(token, Clock::now());
  }
}

// The lane holds the lease for as long as it works on the slice, even after a cancellation.
Errand errand_for(const SliceOrder& order, const std::shared_ptr<Budget::Lease>& lease) {
  const auto admit = [lease, copies = order.copies, extra = order.extra_bytes](std::size_t image_bytes,
                                                                               std::size_t working_bytes) {
    return lease->grow(mapped_bytes(image_bytes) + working_bytes + (copies * image_bytes) + extra);
  };
  Errand errand{.scan = order.scan,
                .request = order.request,
                .options = {.min_version = order.min_version,
                            .stop = order.stop,
                            .asked_at = order.asked_at,
                            .admit = admit,
                            .view = order.pane,
                            .replaced = order.replaced,
                            .background = order.bulk,
                            .audience = order.audience,
.when_busy = order.when_busy},
                .opened = order.opened,
                .box = order.box};
  if (order.tile_part_bytes) {
    errand.tiles = std::make_shared<ops::Tiles>(*order.tile_part_bytes,
                                                [lease](std::size_t bytes) { return lease->grow(bytes); });
  }
  return errand;
}

}  // namespace

Async<Result<>> wait_for_memory(Budget::Lease& lease, std::size_t bytes, Time until, std::stop_token stop) {
  const Stopwatch waiting(meters().wait_for_memory);
  asio::steady_timer timer(co_await own_executor());
  for (Duration pause = 2ms;; pause = std::min(2 * pause, kLongestRetry)) {
    if (stop.stop_requested()) co_return fail(Code::superseded, "cancelled");
    Result<> room = lease.insist(bytes, Clock::now());
    if (room || room.error().code != Code::overloaded || Clock::now() >= until) co_return room;
    timer.expires_after(pause);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

// Tiles weigh as much as pixels: they hold the lane's credit for as long as the nodes work.
Weight weight_of(SliceRequest request, const ScanInfo* scan) {
  if (scan != nullptr) {
    if (const auto resolved = geometry::resolve(*scan, request)) request = resolved->order();
    // A sheared slab's tiles are costly however few samples they hold.
    const auto cut = geometry::Cut::make(geometry::shape_of(*scan), request);
    if (cut && cut->tile_cost(SIZE_MAX) >= geometry::extent_bytes(cut->type())) return Weight::heavy;
  }
  if (request.thickness != 0) return Weight::heavy;
  const double planes = request.slab == SlabMode::none ? 1 : request.samples;
  double voxel = request.level == kAutoLevel ? 0 : std::exp2(request.level);
  if (scan != nullptr && voxel > 1) voxel = std::ranges::min(level_factors(scan->volume, request.level));
  const double pixel_area = voxel == 0 ? 2 : pixel_area_of(request, scan) / (voxel * voxel);
  const double step = voxel == 0 ? 1 : geometry::length(request.w) / voxel;
  const double layers = std::max(1.0, planes * std::min(1.0, step / geometry::kExtentStep));
  const double extents = pixels_of(request) *
                         std::min(1.0, pixel_area / (geometry::kExtentStep * geometry::kExtentStep)) * layers;
  const bool light = pixels_of(request) * planes <= kMostLightSamples && extents <= kMostLightExtents;
  return light ? Weight::light : Weight::heavy;
}

// Only the lane learns how much memory the slice takes. If that is not free, the slice waits for it here, and
// starts again.
Async<Result<Parcel>> cut_slice(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                                SliceOrder order) {
  std::optional<Stopwatch> whole;
  if (!order.box) whole.emplace(meters().slice);
  const Party party{readers->user()->account(), connection};
  const ops::Version known = readers->user()->opened(order.scan);
  const bool bulk = order.box && order.box->bulk;
  const Weight weight = bulk        ? Weight::heavy
                        : order.box ? Weight::light
                                    : weight_of(order.request, known ? &known->record.info : nullptr);
  Turns& turns = bulk ? commons.copies : commons.cuts;
  auto lease = order.lease ? order.lease : std::make_shared<Budget::Lease>(commons.budget, party);
  for (std::optional<Time> give_up_at;;) {
    Turns::Turn turn;  // Only the memory limits a heavy slice.
    if (bulk || weight == Weight::light) turn = co_await take_turn(turns, *readers->user(), order);
    if (order.stop.stop_requested()) co_return fail(Code::superseded, "cancelled");
    Future<Result<Slice>> ended(co_await own_executor());
    Errand errand = errand_for(order, lease);
    std::shared_ptr<const ops::Tiles> tiles = errand.tiles;
    readers->slice(weight, std::move(errand), ended.setter());
    Result<Slice> slice = co_await ended.get();
    if (slice && turn) turns.note_success(party.token, Clock::now());
    if (!slice || !bulk) turn.reset();
    if (slice)
      co_return Parcel{std::move(lease), *std::move(slice), std::move(tiles), weight, std::move(turn)};
    if (slice.error().code == Code::unavailable) {
      if (auto missing = readers->user()->missing(order.scan, order.asked_at))
        co_return std::unexpected(*std::move(missing));
    }

    const std::size_t lacked = lease->lacked();
    if (!give_up_at) give_up_at = Clock::now() + kMemoryPatience;
    if (lacked == 0 || Clock::now() >= *give_up_at) co_return std::unexpected(slice.error());
    tiles.reset();
    lease = std::make_shared<Budget::Lease>(commons.budget, party);
    MT_CO_TRY(co_await wait_for_memory(*lease, lacked, *give_up_at, order.stop));
  }
}

}  // namespace microtome::gateway
