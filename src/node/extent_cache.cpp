#include "node/extent_cache.h"

#include "base/metrics.h"
#include "geometry/bricks.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

constexpr std::size_t kUnitBytes = 4 * kKiB;
constexpr std::size_t kLeastUnits = 512;
constexpr std::size_t kMaxPrefetches = 2048;

struct Counters {
  metrics::Number& hits = metrics::number("cache_hits_total", "Extents found in the cache.");
  metrics::Number& misses = metrics::number("cache_misses_total", "Extents that a slice had to wait for.");
  metrics::Number& prefetches =
      metrics::number("cache_prefetches_total", "Extents read ahead of a moving viewer.");
};

Counters& counters() {
  static Counters all;
  return all;
}

// A write that changes nothing, so it may race with any other.
#ifdef __clang__
[[clang::disable_sanitizer_instrumentation]]
#else
[[gnu::no_sanitize_thread]]
#endif
void touch(std::byte* byte) {
  __atomic_fetch_or(reinterpret_cast<volatile std::uint8_t*>(byte), 0, __ATOMIC_RELAXED);
}

}  // namespace

Result<std::unique_ptr<ExtentCache>> ExtentCache::make(std::size_t bytes) {
  const std::size_t units = std::max(bytes / kUnitBytes, kLeastUnits);
  return std::make_unique<ExtentCache>(MT_TRY(map_pages(units * kUnitBytes)), units);
}

ExtentCache::ExtentCache(Pages arena, std::size_t units) : arena_(std::move(arena)), units_(units) {}

std::byte* ExtentCache::address(std::uint32_t unit) const {
  return arena_.get() + (unit * kUnitBytes) + geometry::kLineBytes;
}

ExtentCache::Key& ExtentCache::key_of(std::uint32_t unit) const {
  return *reinterpret_cast<Key*>(arena_.get() + (unit * kUnitBytes));
}

ExtentCache::Unit& ExtentCache::unit_of(const geometry::ExtentView& extent) {
  return units_[(extent.voxels - arena_.get()) / kUnitBytes];
}

// The table is seldom in the CPU's cache, so a batch's misses are started together.
void ExtentCache::foresee(const Demand& demand, std::span<const ExtentId> extents) const {
  for (const ExtentId extent : extents) resident_.prefetch({demand.version, extent, demand.type});
}

void ExtentCache::get(Reader& reader, const Demand& demand, std::span<const ExtentId> extents,
                      std::vector<geometry::ExtentView>& resident) {
  std::vector<store::Read> reads;
  std::vector<ExtentId> hurried;
  const std::size_t before = resident.size();
  {
    const std::scoped_lock lock(mutex_);
    foresee(demand, extents);
    for (const ExtentId extent : extents) {
      const Key key{demand.version, extent, demand.type};
      if (const auto found = resident_.find(key); found != resident_.end()) {
        __builtin_prefetch(&units_[found->second]);
        resident.push_back({extent, address(found->second)});
        continue;
      }
      const auto [load, added] = loading_.try_emplace(key);
      load->second.demands.emplace_back(&reader, demand);
      if (added) reads.push_back(read_for(key, demand, store::Priority::slice));
      if (std::exchange(load->second.prefetch, false)) hurried.push_back(extent);
    }
    for (const auto& extent : std::span(resident).subspan(before)) {
      Unit& unit = unit_of(extent);
      ++unit.pins;
      unit.used = true;
    }
  }
  counters().hits += static_cast<std::int64_t>(resident.size() - before);
  counters().misses += static_cast<std::int64_t>(extents.size() + before - resident.size());
  for (const ExtentId extent : hurried) reader.hurry(demand.version, extent);
  if (!reads.empty()) reader.read(std::move(reads));
}

void ExtentCache::prefetch(Reader& reader, const Demand& demand, std::span<const ExtentId> extents) {
  std::vector<store::Read> reads;
  {
    const std::scoped_lock lock(mutex_);
    foresee(demand, extents);
    for (const ExtentId extent : extents) {
      if (loading_.size() >= kMaxPrefetches) break;
      const Key key{demand.version, extent, demand.type};
      if (const auto found = resident_.find(key); found != resident_.end()) {
        units_[found->second].used = true;
      } else if (loading_.try_emplace(key, Load{.prefetch = true}).second) {
        reads.push_back(read_for(key, demand, store::Priority::prefetch));
      }
    }
  }
  counters().prefetches += std::ssize(reads);
  if (!reads.empty()) reader.read(std::move(reads));
}

void ExtentCache::unpin(std::span<const geometry::ExtentView> extents) {
  if (extents.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (const auto& extent : extents) --unit_of(extent).pins;
}

// MADV_POPULATE_WRITE would hold the lock on all of the process's mappings, and so stop every thread whose
// heap grows. A fault locks only the arena's.
std::size_t ExtentCache::back_from(std::size_t offset) const {
  const std::size_t end = std::min(offset + kHugePage, bytes());
  for (; offset < end; offset += kUnitBytes) touch(arena_.get() + offset);
  return end;
}

void ExtentCache::clear() {
  const std::scoped_lock lock(mutex_);
  for (std::uint32_t unit = 0; unit < units_.size(); ++unit) {
    if (units_[unit].pins == 0) evict(unit);
  }
}

store::Read ExtentCache::read_for(const Key& key, const Demand& demand, store::Priority priority) {
  return {key.version,
          key.extent,
          priority,
          !demand.insist,
          demand.client,
          [this, key, insisted = demand.insist](store::Outcome outcome, ByteView blob) {
            on_read(key, insisted, outcome, blob);
          }};
}

void ExtentCache::on_read(const Key& key, bool insisted, store::Outcome outcome, ByteView blob) {
  using Kind = Arrival::Kind;
  Kind kind = outcome == store::Outcome::late ? Kind::late : Kind::missing;
  const ByteView packed = outcome == store::Outcome::ok
                              ? geometry::decode_extent(key.type, blob).value_or(ByteView())
                              : ByteView();
  std::unique_lock lock(mutex_);
  std::optional<std::uint32_t> unit;
  if (!packed.empty()) {
    unit = allocate(geometry::kLineBytes + packed.size());
    kind = unit ? Kind::ready : Kind::retry;  // The extents that are pinned now will soon have been cut.
  }
  if (unit) {
    lock.unlock();
    key_of(*unit) = key;
    geometry::store_extent(packed, address(*unit));
    lock.lock();
  }
  const auto load = loading_.find(key);
  const auto demands = std::move(load->second.demands);
  loading_.erase(load);
  if (unit) {
    units_[*unit].pins = demands.size();
    resident_.emplace(key, *unit);
  }
  lock.unlock();
  for (const auto& [reader, demand] : demands) {
    // One who insists may have joined a read that was allowed to be late.
    const Kind own = kind == Kind::late && demand.insist && !insisted ? Kind::retry : kind;
    reader->deliver(demand, {demand.task, own, {key.extent, unit ? address(*unit) : nullptr}});
  }
}

// CLOCK over a ring of units: the hand frees a run of extents that nobody has used since it last passed.
std::optional<std::uint32_t> ExtentCache::allocate(std::size_t bytes) {
  const auto length = static_cast<std::uint32_t>((bytes + kUnitBytes - 1) / kUnitBytes);
  std::uint32_t start = hand_;
  for (std::size_t steps = 0; hand_ - start < length; ++steps) {
    if (steps > 2 * units_.size() + 8) return std::nullopt;
    if (start + length > units_.size()) start = hand_ = 0;
    Unit& unit = units_[hand_];
    hand_ += std::max<std::uint32_t>(unit.length, 1);
    if (unit.used || unit.pins > 0) start = hand_;
    unit.used = false;
  }
  for (std::uint32_t unit = start; unit < hand_; ++unit) evict(unit);
  hand_ = start + length;
  units_[start] = {1, length};
  return start;
}

void ExtentCache::evict(std::uint32_t unit) {
  if (units_[unit].length > 0) resident_.erase(key_of(unit));
  units_[unit] = {};
}

}  // namespace microtome::node
