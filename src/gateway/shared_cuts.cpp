#include "gateway/shared_cuts.h"

#include <bit>

#include "base/pages.h"

namespace microtome::gateway {
namespace {

// Another follower's request can fail for reasons of its own, so its failure is no answer until it repeats.
constexpr int kMostFailures = 2;

std::size_t bytes_in(const Parcel& parcel) {
  if (!parcel.tiles) return mapped_bytes(parcel.slice.pixels.size());
  std::size_t bytes = 0;
  for (const ByteView part : parcel.tiles->parts) bytes += part.size();
  return bytes;
}

// Each reader fits its parts to its link. These few sizes are never larger than that.
std::size_t common_part_bytes(std::size_t bytes) {
  constexpr std::size_t kLargest = 256 * kKiB;
  return std::size_t{1} << ((std::bit_width(std::min(bytes, kLargest)) - 1) / 2 * 2);
}

}  // namespace

std::string likeness_of(Json message) {
  for (const char* own :
       {"id", "pane", "min_version", "waited_ms", "background", "bulk", "focus", "part_bytes", "when_busy"})
    message.erase(own);
  return dump(message);
}

Async<Result<Parcel>> SharedCuts::get(Party party, std::string likeness, SliceOrder order, Cut cut,
                                      IsCurrent is_current) {
  if (order.tile_part_bytes) order.tile_part_bytes = common_part_bytes(*order.tile_part_bytes);
  const std::string key = fmt::format("{} {} {}", party.token, order.tile_part_bytes.value_or(0), likeness);
  std::optional<Parcel> parcel = at_hand(key);
  if (parcel && !co_await is_current(parcel->slice.scan)) parcel.reset();
  for (int failures = 0; !parcel;) {
    Result<Parcel> outcome = co_await join_or_cut(key, order, cut);
    if (outcome) {
      parcel = *std::move(outcome);
    } else if (outcome.error().code == Code::superseded
                   ? order.stop.stop_requested() || order.replaced.stop_requested()
                   : ++failures == kMostFailures) {
      co_return outcome;
    }
  }
  auto lease = std::make_shared<Budget::Lease>(budget_, party);
  if (const std::size_t bytes = bytes_in(*parcel) + order.extra_bytes; !lease->grow(bytes))
    MT_CO_TRY(co_await wait_for_memory(*lease, bytes, Clock::now() + kMemoryPatience, order.stop));
  parcel->lease = std::move(lease);
  co_return *std::move(parcel);
}

std::optional<Parcel> SharedCuts::at_hand(const std::string& key) {
  trim(Clock::now());
  const std::scoped_lock lock(mutex_);
  const auto found = parcels_.find(key);
  return found == parcels_.end() ? std::nullopt : std::optional(found->second);
}

Async<Result<Parcel>> SharedCuts::join_or_cut(std::string key, SliceOrder order, Cut cut) {
  Future<Result<Parcel>> ended(co_await own_executor());
  const std::pair flight(key, order.bulk);
  bool first = false;
  {
    const std::scoped_lock lock(mutex_);
    const auto [entry, added] = under_way_.try_emplace(flight);
    first = added;
    if (!first) entry->second.push_back(ended.setter());
  }
  if (!first) {
    const std::stop_callback leave(order.stop,
                                   [end = ended.setter()] { end(fail(Code::superseded, "cancelled")); });
    co_return co_await ended.get();
  }
  Result<Parcel> outcome;
  try {
    outcome = co_await cut(std::move(order));
  } catch (const std::bad_alloc&) {
    outcome = fail(Code::overloaded, "the gateway is out of memory");
  } catch (const std::exception& error) {
    outcome = fail(Code::internal, "{}", error.what());
  }
  if (outcome) keep(key, *outcome);
  std::unique_lock lock(mutex_);
  const Waiters waiters = std::move(under_way_.extract(flight).mapped());
  lock.unlock();
  for (const auto& waiter : waiters) waiter(outcome);
  co_return outcome;
}

void SharedCuts::keep(const std::string& key, const Parcel& parcel) {
  const Time now = Clock::now();
  {
    const std::scoped_lock lock(mutex_);
    if (!parcels_.try_emplace(key, parcel).second) return;
    kept_bytes_ += kept_.emplace_back(now, bytes_in(parcel) + key.size(), key).bytes;
  }
  trim(now);
}

void SharedCuts::trim(Time now) {
  const std::scoped_lock lock(mutex_);
  while (!kept_.empty() && (now - kept_.front().at > kLife || kept_.size() > kMaxKept ||
                            kept_bytes_ > kMaxKeptBytes || budget_.spare() == 0)) {
    parcels_.erase(kept_.front().key);
    kept_bytes_ -= kept_.front().bytes;
    kept_.pop_front();
  }
}

}  // namespace microtome::gateway
