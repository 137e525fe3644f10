#include "gateway/panes.h"

#include "gateway/focus.h"
#include "gateway/links.h"
#include "gateway/shared_cuts.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kLeastPartBytes = 64 * kKiB;
constexpr std::size_t kTilePartBytes = 256 * kKiB;

}  // namespace

Panes::Panes(Socket& socket, Outbox& outbox, Commons& commons, std::shared_ptr<User> user,
             std::uint64_t connection, std::optional<std::size_t> part_bytes)
    : socket_(socket),
      outbox_(outbox),
      commons_(commons),
      readers_(std::make_shared<Readers>(std::move(user), false)),
      connection_(connection) {
  if (part_bytes) part_bytes_ = std::max(*part_bytes, kLeastPartBytes);
  if (is_guest(readers_->user()->caller()->token)) guest_slices_.emplace();
}

void Panes::want(const Json& message) {
  auto wanted = Wanted::parse(message, Clock::now());
  if (!wanted) {
    return socket_.send_error(
        wanted.error(), {{"id", message.value("id", Json(0))}, {"pane", message.value("pane", Json(0))}});
  }
  if (guest_slices_) wanted->likeness = likeness_of(message);
  if (!wanted->queued) {
    wanted->serial = ++newest_.at(wanted->pane);
    cutting_.at(wanted->pane).replaced.request_stop();
  }
  const std::string scan = wanted->scan;
  const std::uint32_t pane = wanted->pane;
  const std::uint64_t min_version = wanted->min_version;
  if (const auto replaced = scrubber_.want(*std::move(wanted))) pass_over(*replaced);
  advance();
  if (scrubber_.waits(pane)) readers_->user()->open_ahead(scan, min_version);
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): as in `advance`.

void Panes::stop() {
  stopped_ = true;
  for (Cutting& each : cutting_) each.stop.request_stop();
}

void Panes::cancel(std::uint64_t id) {
  std::optional<Wanted> removed = scrubber_.cancel(id);
  if (!removed && (removed = outbox_.cancel(id))) scrubber_.unsent(*removed);
  if (removed) return answer_error(*removed, {Code::superseded, "cancelled"});
  for (Cutting& each : cutting_) {
    if (each.id != id) continue;
    each.bulk = false;
    each.again.reset();
    each.stop.request_stop();
  }
}

// Busy nodes may keep a bulk slice waiting. So if one is being cut, and is this request or holds it up, it
// is stopped and put back in the queue.
void Panes::hurry(std::uint64_t id) {
  const std::optional<std::uint32_t> waits_for = scrubber_.hurry(id);
  outbox_.hurry(id);
  for (std::uint32_t pane = 0; pane < kMaxPanes; ++pane) {
    Cutting& each = cutting_.at(pane);
    if (!each.bulk || (each.id != id && pane != waits_for)) continue;
    each.again = each.id == id ? Urgency::foreground : each.again.value_or(Urgency::bulk);
    each.stop.request_stop();
  }
}

void Panes::pass_over(const Wanted& wanted) {
  if (wanted.tiles || wanted.queued)
    answer_error(wanted, {Code::superseded, "a newer request took its place"});
}

// A wait behind another slice counts towards a request's 2 s. One that ends
// with the reader's credit, or with its link, says nothing of the nodes, and does not. Nor does one in the
// queue.
void Panes::advance(bool behind_slice) {
  // A socket's heavy and light slices have different readers, and its panes overtake one another.
  while (auto outdated = outbox_.take_outdated()) {
    scrubber_.unsent(*outdated);
    if (outdated->queued || outdated->serial == newest_.at(outdated->pane)) {
      scrubber_.want(*std::move(outdated));
    } else {
      pass_over(*outdated);
    }
  }
  while (auto wanted = stopped_ ? std::nullopt : scrubber_.next()) {
    if (repeat_at_once(*wanted)) continue;
    const Time now = Clock::now();
    if (!behind_slice || wanted->queued) wanted->asked_at += now - std::exchange(wanted->arrived_at, now);
    const Cutting& cutting = cutting_.at(wanted->pane) = {.id = wanted->id,
                                                          .stop = std::stop_source(),
                                                          .bulk = wanted->urgency == Urgency::bulk,
                                                          .replaced = std::stop_source()};
    socket_.spawn(cut(*std::move(wanted), cutting.stop.get_token()));
  }
  socket_.write();
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it cannot follow a stop source's count of owners.

std::uint64_t Panes::floor_for(const Wanted& wanted) const {
  return std::max(wanted.min_version, outbox_.floor(wanted.scan));
}

std::string Panes::head_for(const Wanted& wanted, const Parcel& parcel) const {
  const ScanInfo& scan = *parcel.slice.scan;
  return first_head(
      wanted, parcel,
      commons_.cluster.confirmations.holds({scan.name, scan.version, scan.layout_epoch}, Clock::now()));
}

// The last answer to the same request, if it is new enough. Its version has yet to be confirmed.
const Parcel* Panes::last_answer(const Wanted& wanted) const {
  const Parcel* last = repeats_.find(wanted);
  return last != nullptr && last->slice.scan->version >= floor_for(wanted) ? last : nullptr;
}

// Most repeated requests need no wait, and allocating the coroutines' frames would be much of their cost.
bool Panes::repeat_at_once(const Wanted& wanted) {
  const Parcel* last = last_answer(wanted);
  if (last == nullptr || !readers_->user()->is_confirmed(*last->slice.scan)) return false;
  dropped_[wanted.pane] = false;
  scrubber_.cut(wanted);
  outbox_.add_slice(wanted, *last, head_for(wanted, *last), part_bytes_.value_or(SIZE_MAX));
  return true;
}

Async<Result<Parcel>> Panes::fetch(const Wanted* wanted, std::stop_token stop) {
  const std::uint64_t floor = floor_for(*wanted);
  if (const Parcel* last = last_answer(*wanted)) {
    if (co_await readers_->user()->confirm(last->slice.scan)) co_return *last;
  }
  SliceOrder order{.scan = wanted->scan,
                   .request = wanted->request,
                   .min_version = floor,
                   .asked_at = wanted->asked_at,
                   .stop = std::move(stop),
                   .pane = static_cast<std::uint8_t>(wanted->pane),
                   .has_waited = dropped_[wanted->pane],
                   .bulk = wanted->urgency == Urgency::bulk,
                   .extra_bytes = inside_bytes(*wanted)};
  if (!guest_slices_) order.when_busy = wanted->when_busy;  // A class shares its cuts, so it has no turns.
  if (!wanted->queued) order.replaced = cutting_.at(wanted->pane).replaced.get_token();
  if (wanted->tiles)
    order.tile_part_bytes = wanted->part_bytes.value_or(part_bytes_.value_or(kTilePartBytes));
  auto cutting = guest_slices_
                     ? guest_slices_->cut(commons_, readers_, connection_, std::move(order), wanted->likeness)
                     : cut_slice(commons_, readers_, connection_, std::move(order));
  Parcel parcel = MT_CO_TRY(co_await std::move(cutting));
  repeats_.keep(*wanted, parcel);
  if (wanted->focus && parcel.weight == Weight::light) {
    const auto sort = [&]() -> Result<std::shared_ptr<ops::Tiles>> {
      return std::make_shared<ops::Tiles>(
          nearest_first(*parcel.tiles, *parcel.slice.scan, parcel.slice.level, *wanted->focus));
    };
    parcel.tiles = MT_CO_TRY(co_await on_pool(commons_.light_encoders, Time::max(), sort));
  }
  co_return parcel;
}

Async<> Panes::cut(Wanted wanted, std::stop_token stop) {
  Result<Parcel> parcel = co_await fetch(&wanted, stop);
  Result<std::string> head = std::unexpected(parcel ? Error() : parcel.error());
  if (parcel && wanted.inside) {
    head = co_await on_pool(commons_.encoders(parcel->weight), Time::max(),
                            [&] { return Result<std::string>(head_for(wanted, *parcel)); });
  } else if (parcel) {
    head = head_for(wanted, *parcel);
  }
  dropped_[wanted.pane] = !head && head.error().code == Code::superseded && !stop.stop_requested();
  if (stop.stop_requested()) head = fail(Code::superseded, "cancelled");
  if (head) {
    scrubber_.cut(wanted);
    const std::size_t bytes =
        wanted.tiles ? SIZE_MAX : mapped_bytes(parcel->slice.pixels.size()) + head->capacity();
    if (parcel->lease) parcel->lease->await_reader(bytes, Clock::now(), socket_.dropper());
    outbox_.add_slice(std::move(wanted), *std::move(parcel), *std::move(head),
                      part_bytes_.value_or(SIZE_MAX));
  } else if (const std::optional<Urgency> again = cutting_.at(wanted.pane).again) {
    scrubber_.failed(wanted);
    wanted.urgency = *again;
    scrubber_.put_back(std::move(wanted));
  } else {
    scrubber_.failed(wanted);
    dropped_[wanted.pane] ? pass_over(wanted) : answer_error(wanted, head.error());
  }
  advance(/*behind_slice=*/true);
}

void Panes::answer_error(const Wanted& wanted, const Error& error) {
  socket_.send_error(error, {{"id", wanted.id}, {"pane", wanted.pane}});
}

}  // namespace microtome::gateway
