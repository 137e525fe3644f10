#include "gateway/scrubber.h"

#include <algorithm>

#include "gateway/plane_params.h"
#include "geometry/cut_code.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kLeastTilePartBytes = 4 * kKiB;

}  // namespace

Result<Wanted> Wanted::parse(const Json& message, Time now) {
  Params params = Params::from_json(message);
  params.text("type");
  Wanted wanted{.id = params.number<std::uint64_t>("id").value_or(0),
                .pane = params.number<std::uint32_t>("pane").value_or(0),
                .scan = params.text("scan").value_or(""),
                .min_version = params.number<std::uint64_t>("min_version").value_or(0),
                .inside = params.choice<bool>("inside", {"false", "true"}).value_or(false)};
  if (params.choice<bool>("background", {"false", "true"}).value_or(false))
    wanted.urgency = Urgency::background;
  wanted.queued = params.choice<bool>("bulk", {"false", "true"}).value_or(false);
  if (wanted.queued) wanted.urgency = Urgency::bulk;
  wanted.when_busy = params.choice<WhenBusy>("when_busy", {"wait", "coarsen", "tell"}).value_or(WhenBusy::wait);
  wanted.arrived_at = now;
  wanted.asked_at = now - (params.number<std::uint32_t>("waited_ms").value_or(0) * 1ms);
  const auto format = params.number<std::uint32_t>("tiles");
  wanted.tiles = format.has_value();
  if (wanted.tiles) {
    wanted.focus = params.numbers<double, 3>("focus");
    if (const auto bytes = params.number<std::size_t>("part_bytes"))
      wanted.part_bytes = std::max(*bytes, kLeastTilePartBytes);
  }
  const PlaneSpec plane = read_plane(params);
  MT_TRY(params.finish());
  if (format && format != geometry::kTileFormat)
    return fail(Code::invalid, "this gateway's tiles have format {}; reload the page", geometry::kTileFormat);
  if (wanted.tiles && wanted.inside) return fail(Code::invalid, "inside is not offered with tiles");
  if (plane.path && wanted.inside) return fail(Code::invalid, "inside is not offered with a path");
  MT_TRY(check_scan_name(wanted.scan));
  if (wanted.pane >= kMaxPanes) return fail(Code::invalid, "pane must be below {}", kMaxPanes);
  if (plane.needs_volume())
    return fail(Code::invalid,
                "the stream takes planes as voxel vectors only, and paths in voxels with a viewport");
  wanted.request = MT_TRY(plane.resolve({}));
  return wanted;
}

std::optional<Wanted> Scrubber::want(Wanted wanted) {
  const auto older = std::ranges::find_if(waiting_, [&](const Wanted& each) {
    return each.queued == wanted.queued && (wanted.queued || each.pane == wanted.pane);
  });
  if (older != waiting_.end() && !wanted.queued) return std::exchange(*older, std::move(wanted));
  std::optional<Wanted> removed;
  if (wanted.queued && std::ranges::count(waiting_, true, &Wanted::queued) >= kMaxWaitingQueued) {
    removed = std::move(*older);
    waiting_.erase(older);
  }
  waiting_.push_back(std::move(wanted));
  return removed;
}

std::optional<std::uint32_t> Scrubber::hurry(std::uint64_t id) {
  const auto found = std::ranges::find(waiting_, id, &Wanted::id);
  if (found == waiting_.end()) return std::nullopt;
  found->urgency = Urgency::foreground;
  return found->pane;
}

std::optional<Wanted> Scrubber::cancel(std::uint64_t id) {
  const auto found = std::ranges::find(waiting_, id, &Wanted::id);
  if (found == waiting_.end()) return std::nullopt;
  Wanted wanted = std::move(*found);
  waiting_.erase(found);
  return wanted;
}

std::optional<Wanted> Scrubber::next() {
  const auto blocked = [&](const Wanted& each) {
    const std::uint32_t most = each.urgency == Urgency::bulk ? kMaxHeldQueued : kMaxHeld;
    return cutting_.test(each.pane) || (each.queued ? held_queued_ : held_) >= most;
  };
  const auto turn = std::ranges::min_element(
      waiting_, {}, [&](const Wanted& each) { return std::pair(blocked(each), each.urgency); });
  if (turn == waiting_.end() || blocked(*turn) || credit_ == 0) return std::nullopt;
  const std::size_t bytes = most_bytes(turn->request);
  if (held_ + held_queued_ > 0 && held_bytes_ + bytes > kMaxHeldBytes) return std::nullopt;
  Wanted wanted = std::move(*turn);
  waiting_.erase(turn);
  cutting_.set(wanted.pane);
  --credit_;
  ++(wanted.queued ? held_queued_ : held_);
  held_bytes_ += bytes;
  return wanted;
}

void Scrubber::failed(const Wanted& wanted) {
  cut(wanted);
  unsent(wanted);
}

void Scrubber::unsent(const Wanted& wanted) {
  sent(wanted);
  ++credit_;
}

void Scrubber::sent(const Wanted& wanted) {
  --(wanted.queued ? held_queued_ : held_);
  held_bytes_ -= most_bytes(wanted.request);
}

}  // namespace microtome::gateway
