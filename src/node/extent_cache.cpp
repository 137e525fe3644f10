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

// A large cache takes milliseconds to search, so the threads that cut get the lock between the steps.
void in_steps(std::mutex& mutex, const auto& step) {
  for (std::optional<std::size_t> slot = 0; slot; std::this_thread::sleep_for(kPauseBetweenSteps)) {
    const std::scoped_lock lock(mutex);
    slot = step(*slot);
  }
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
  std::vector<ExtentId> reads;
  std::vector<ExtentId> hurried;
  AskerPtr asker;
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
      if (!asker) asker = std::make_shared<Asker>(reader, demand);
      load.askers.push_back(asker);
      if (added) reads.push_back(key.extent);
      if (demand.bulk) continue;
      if (load.prefetch || load.bulk) hurried.push_back(key.extent);
      load.prefetch = load.bulk = false;
    }
  }
  counters().hits += static_cast<std::int64_t>(resident.size() - before);
  counters().misses += static_cast<std::int64_t>(extents.size() + before - resident.size());
  read(reader, demand, std::move(reads), store::Priority::slice);
  if (!hurried.empty()) reader.hurry(demand.version, hurried);
}

std::size_t ExtentCache::withdraw(Reader& reader, const Demand& demand) {
  const auto is_own = [&](const AskerPtr& asker) {
    return asker->demand.client == demand.client && asker->demand.task == demand.task;
  };
  std::size_t waits = 0;
  std::vector<ExtentId> unwanted;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [key, load] : loading_) {
      const auto own = std::ranges::remove_if(load.askers, is_own);
      if (own.empty()) continue;
      waits += own.size();
      load.askers.erase(own.begin(), own.end());
      if (!load.askers.empty()) continue;
      load.withdrawn = true;
      unwanted.push_back(key.extent);
    }
  }
  if (!unwanted.empty()) reader.withdraw(demand.version, unwanted);
  return waits;
}

void ExtentCache::prefetch(Reader& reader, const Demand& demand, std::span<const ExtentId> extents) {
  std::vector<ExtentId> reads;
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
        reads.push_back(key.extent);
    }
  }
  counters().prefetches += std::ssize(reads);
  read(reader, demand, std::move(reads), store::Priority::prefetch);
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
  in_steps(mutex_, [&](std::size_t slot) { return directory_.withdraw_some(version, slot); });
}

std::vector<CacheDirectory::Used> ExtentCache::recently_used() {
  std::vector<CacheDirectory::Used> used;
  used.reserve(bytes() / CacheDirectory::kSlotBytes);  // So it is not copied under the lock.
  in_steps(mutex_, [&](std::size_t slot) { return directory_.list_some(Clock::now(), slot, used); });
  return used;
}

void ExtentCache::clear() {
  const std::scoped_lock lock(mutex_);
  directory_.clear();
}

void ExtentCache::read(Reader& reader, const Demand& demand, std::vector<ExtentId> extents,
                       store::Priority priority) {
  if (extents.empty()) return;
  reader.read(demand, {demand.version, std::move(extents), demand.bulk ? store::Priority::bulk : priority,
                       !demand.insist && !demand.bulk, demand.client,
                       std::bind_front(&ExtentCache::on_read, this, Key{demand.version, 0, demand.type})});
}

// An extent's size is known only once it is decoded, and it is best stored while it is in the CPU's cache. So
// each takes the lock to find its room, and all are then published together.
void ExtentCache::on_read(Key key, std::span<const store::Found> found) {
  using Kind = Arrival::Kind;
  constexpr std::size_t kUsual = 16;
  absl::InlinedVector<Arrival, kUsual> arrivals;
  for (const auto& [extent, outcome, blob] : found) {
    Arrival& arrival = arrivals.emplace_back(0, outcome == store::Outcome::late ? Kind::late : Kind::missing);
    key.extent = arrival.extent.id = extent;
    const auto packed = outcome == store::Outcome::ok
                            ? geometry::decode_extent(key.type, blob).value_or(ByteView())
                            : ByteView();
    if (packed.empty()) continue;
    std::unique_lock lock(mutex_);
    const auto offset = directory_.reserve(packed.size(), {Clock::now(), loading_.find(key)->second.bulk});
    lock.unlock();
    arrival.kind =
        offset ? Kind::ready : Kind::retry;  // The extents that are pinned now will soon have been cut.
    if (!offset) continue;
    geometry::store_extent(packed, arena_.get() + *offset);
    arrival.extent.voxels = arena_.get() + *offset;
  }

  absl::InlinedVector<std::pair<AskerPtr, Arrival>, kUsual> owed;
  std::unique_lock lock(mutex_);
  for (const Arrival& arrival : arrivals) {
    key.extent = arrival.extent.id;
    const auto entry = loading_.find(key);
    Load& load = entry->second;
    if (arrival.kind == Kind::ready) {
      const std::size_t offset = arrival.extent.voxels - arena_.get();
      directory_.publish(offset, key, load.askers.size());
      if (load.forgotten) directory_.withdraw(offset);
    }
    for (AskerPtr& asker : load.askers) {
      // One who insists may have joined a read that was allowed to be late.
      const bool again =
          arrival.kind == Kind::late && (load.withdrawn || (asker->demand.insist && !load.insisted));
      const Arrival own{asker->demand.task, again ? Kind::retry : arrival.kind, arrival.extent};
      owed.emplace_back(std::move(asker), own);
    }
    loading_.erase(entry);
  }
  lock.unlock();
  // A crowd has many askers of each extent, and a delivery to another thread costs a wake-up.
  if (owed.size() > arrivals.size())
    std::ranges::sort(owed, {}, [](const auto& entry) { return std::pair(entry.first.get(), entry.second.extent.id); });
  for (auto next = owed.begin(); next != owed.end();) {
    const AskerPtr& asker = next->first;
    for (arrivals.clear(); next != owed.end() && next->first == asker; ++next) arrivals.push_back(next->second);
    asker->reader.deliver(asker->demand, arrivals);
  }
}

}  // namespace microtome::node
