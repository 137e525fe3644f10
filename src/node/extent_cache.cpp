#include "node/extent_cache.h"

#include <thread>

#include "base/metrics.h"
#include "geometry/bricks.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

constexpr std::size_t kPageBytes = 4 * kKiB;
constexpr std::size_t kLeastBytes = 2 * kMiB;
constexpr std::size_t kMaxPrefetches = 2048;
constexpr Duration kPauseBetweenSteps = 20us;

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
  bytes = std::max(bytes, kLeastBytes);
  return std::make_unique<ExtentCache>(MT_TRY(map_pages(bytes)), bytes);
}

ExtentCache::ExtentCache(Pages arena, std::size_t bytes) : arena_(std::move(arena)), directory_(bytes) {}

void ExtentCache::get(Reader& reader, const Demand& demand, std::span<const ExtentId> extents,
                      std::vector<geometry::ExtentView>& resident) {
  std::vector<store::Read> reads;
  std::vector<ExtentId> hurried;
  const std::size_t before = resident.size();
  resident.reserve(before + extents.size());
  {
    const std::scoped_lock lock(mutex_);
    offsets_.resize(extents.size());
    directory_.find({demand.version, 0, demand.type}, extents, {Clock::now(), demand.bulk}, 1, offsets_);
    reads.reserve(std::ranges::count(offsets_, CacheDirectory::kAbsent));
    for (std::size_t index = 0; index < extents.size(); ++index) {
      const Key key{demand.version, extents[index], demand.type};
      if (offsets_[index] != CacheDirectory::kAbsent) {
        resident.push_back({key.extent, arena_.get() + offsets_[index]});
        continue;
      }
      const auto [entry, added] =
          loading_.try_emplace(key, Load{.insisted = demand.insist, .bulk = demand.bulk});
      Load& load = entry->second;
      load.demands.emplace_back(&reader, demand);
      if (added) reads.push_back(read_for(key, demand, store::Priority::slice));
      if (demand.bulk) continue;
      if (load.prefetch || load.bulk) hurried.push_back(key.extent);
      load.prefetch = load.bulk = false;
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
    const Time now = Clock::now();
    offsets_.resize(extents.size());
    directory_.find({demand.version, 0, demand.type}, extents, {now, demand.bulk}, 0, offsets_);
    // In a full cache, a guess would evict an extent that is certain to be needed.
    const std::size_t absent = std::ranges::count(offsets_, CacheDirectory::kAbsent);
    if (absent == 0 || directory_.full(now)) return;
    reads.reserve(absent);
    for (std::size_t index = 0; index < extents.size() && loading_.size() < kMaxPrefetches; ++index) {
      const Key key{demand.version, extents[index], demand.type};
      if (offsets_[index] == CacheDirectory::kAbsent &&
          loading_.try_emplace(key, Load{.prefetch = true, .bulk = demand.bulk}).second)
        reads.push_back(read_for(key, demand, store::Priority::prefetch));
    }
  }
  counters().prefetches += std::ssize(reads);
  if (!reads.empty()) reader.read(std::move(reads));
}

void ExtentCache::unpin(std::span<const geometry::ExtentView> extents) {
  if (extents.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (const auto& extent : extents) directory_.unpin(extent.voxels - arena_.get());
}

// MADV_POPULATE_WRITE would hold the lock on all of the process's mappings, and so stop every thread whose
// heap grows. A fault locks only the arena's.
std::size_t ExtentCache::back_from(std::size_t offset) const {
  const std::size_t end = std::min(offset + kHugePage, bytes());
  for (; offset < end; offset += kPageBytes) touch(arena_.get() + offset);
  return end;
}

bool ExtentCache::forget(VersionId version, VoxelType type, ExtentId extent) {
  const std::scoped_lock lock(mutex_);
  return directory_.forget({version, extent, type});
}

void ExtentCache::forget(VersionId version) {
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [key, load] : loading_) load.forgotten |= key.version == version;
  }
  // A large cache takes milliseconds to search, so the threads that cut get the lock between the steps.
  for (std::optional<std::size_t> slot = 0; slot; std::this_thread::sleep_for(kPauseBetweenSteps)) {
    const std::scoped_lock lock(mutex_);
    slot = directory_.withdraw_some(version, *slot);
  }
}

void ExtentCache::clear() {
  const std::scoped_lock lock(mutex_);
  directory_.clear();
}

store::Read ExtentCache::read_for(const Key& key, const Demand& demand, store::Priority priority) {
  return {key.version,
          key.extent,
          demand.bulk ? store::Priority::bulk : priority,
          !demand.insist && !demand.bulk,
          demand.client,
          [this, key](store::Outcome outcome, ByteView blob) { on_read(key, outcome, blob); }};
}

void ExtentCache::on_read(const Key& key, store::Outcome outcome, ByteView blob) {
  using Kind = Arrival::Kind;
  Kind kind = outcome == store::Outcome::late ? Kind::late : Kind::missing;
  const ByteView packed = outcome == store::Outcome::ok
                              ? geometry::decode_extent(key.type, blob).value_or(ByteView())
                              : ByteView();
  std::unique_lock lock(mutex_);
  std::optional<std::size_t> offset;
  if (!packed.empty()) {
    offset = directory_.reserve(packed.size(), {Clock::now(), loading_.find(key)->second.bulk});
    kind = offset ? Kind::ready : Kind::retry;  // The extents that are pinned now will soon have been cut.
  }
  std::byte* const voxels = offset ? arena_.get() + *offset : nullptr;
  if (offset) {
    lock.unlock();
    geometry::store_extent(packed, voxels);
    lock.lock();
  }
  const Load load = std::move(loading_.extract(key).mapped());
  if (offset) directory_.publish(*offset, key, load.demands.size());
  if (offset && load.forgotten) directory_.withdraw(*offset);
  lock.unlock();
  for (const auto& [reader, demand] : load.demands) {
    // One who insists may have joined a read that was allowed to be late.
    const Kind own = kind == Kind::late && demand.insist && !load.insisted ? Kind::retry : kind;
    reader->deliver(demand, {demand.task, own, {key.extent, voxels}});
  }
}

}  // namespace microtome::node
