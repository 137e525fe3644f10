#include "node/cache_directory.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/result.h"
#include "geometry/bricks.h"

namespace microtome::node {
namespace {

using geometry::kLineBytes;

constexpr std::size_t kMostSlotsSpanned =
    (geometry::kMaxPackedLines * kLineBytes / CacheDirectory::kSlotBytes) + 1;
constexpr std::size_t kBucketsInLine = kLineBytes / sizeof(std::uint32_t);
constexpr std::uint32_t kSampleOneIn = 64;
constexpr float kShortestFrameMs = 60;
constexpr float kLongestFrameMs = 1000;
constexpr float kFramesInView = 1.5;
constexpr std::uint32_t kBulkAgeMs = 60'000;  // A bulk read counts as a viewer's use this long ago.
constexpr std::size_t kStepSlots = 32768;
constexpr int kMostWindows = 3;
constexpr std::array<float, 2> kPinned{0, INFINITY};  // What no pin and a pin add to an extent's worth.
constexpr float kGapCost = 8;  // Of a gap too small for an extent, over that of as many evicted bytes.

static_assert(geometry::kChannelBytes >= CacheDirectory::kSlotBytes);

std::uint32_t millis(Time time) { return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms); }

}  // namespace

CacheDirectory::CacheDirectory(std::size_t arena_bytes)
    : slots_(arena_bytes / kSlotBytes),
      buckets_(std::bit_ceil(2 * slots_.size()), kNone),
      samples_(std::bit_ceil((4 * slots_.size() / kSampleOneIn) + 64)),
      frame_ms_(kShortestFrameMs) {}

// Neighbouring extents are looked up together, so their buckets are neighbours too.
std::uint32_t& CacheDirectory::bucket_of(const Key& key) {
  return buckets_[(mix64(key.version + (key.extent / kBucketsInLine)) + key.extent) & (buckets_.size() - 1)];
}

std::size_t CacheDirectory::search_chain(std::size_t slot, const Key& key) const {
  while (slot != kNone && slots_[slot].key != key) slot = slots_[slot].next;
  return slot;
}

std::size_t CacheDirectory::start_of(std::size_t slot) const {
  return (slot * kSlotBytes) + (slots_[slot].first_line * kLineBytes);
}

std::size_t CacheDirectory::end_of(std::size_t slot) const {
  return start_of(slot) + (slots_[slot].lines * kLineBytes);
}

// The tables are seldom in the CPU's cache, so each of the two dependent loads is started for the whole
// batch.
void CacheDirectory::find(Key first, std::span<const ExtentId> extents, Use use, std::uint32_t pins,
                          std::span<std::size_t> offsets) {
  const Millis now = millis(use.now);
  const auto key_of = [&](std::size_t index) { return Key{first.version, extents[index], first.type}; };
  for (std::size_t index = 0; index < extents.size(); ++index) __builtin_prefetch(&bucket_of(key_of(index)));
  for (std::size_t index = 0; index < extents.size(); ++index) {
    offsets[index] = bucket_of(key_of(index));
    __builtin_prefetch(&slots_[std::min(offsets[index], slots_.size() - 1)]);
  }
  for (std::size_t index = 0; index < extents.size(); ++index) {
    const Key key = key_of(index);
    if (!use.bulk) time_reuse(key, now);
    const std::size_t at = search_chain(std::exchange(offsets[index], kAbsent), key);
    if (at == kNone) continue;
    Slot& slot = slots_[at];
    slot.used_at = now - std::min(now - slot.used_at, use.bulk ? kBulkAgeMs : 0);
    slot.pins += pins;
    offsets[index] = start_of(at);
  }
}

// Behind a backlog, frames come further apart. With a fixed time in view, the cache would then thrash, and
// the backlog would never end.
void CacheDirectory::time_reuse(const Key& key, Millis now) {
  const std::uint64_t hash = mix64(key.version + key.extent);
  if (hash % kSampleOneIn != 0) return;
  const Sample sample{static_cast<std::uint32_t>(hash >> 32), now};
  const Sample last = std::exchange(samples_[(hash / kSampleOneIn) & (samples_.size() - 1)], sample);
  const auto gap = static_cast<float>(now - last.used_at);
  if (last.tag != sample.tag || gap > kLongestFrameMs) return;
  constexpr float kStep = 1.02;
  frame_ms_ = std::max(kShortestFrameMs, gap > frame_ms_ ? frame_ms_ * kStep : frame_ms_ / kStep);
}

float CacheDirectory::view_ms() const { return kFramesInView * frame_ms_; }

// An extent in view is worth more as its next use nears. Any other is worth less, and less as it ages.
float CacheDirectory::worth(Millis age) const {
  const float views = static_cast<float>(age) / view_ms();
  return views < 1 ? 4 + (16 * views) : 1 / views;
}

// The end of the last extent that starts shortly before the slot, or else the slot's start.
std::size_t CacheDirectory::free_from(std::size_t slot) const {
  for (std::size_t back = 1; back <= std::min(slot, kMostSlotsSpanned); ++back) {
    if (slots_[slot - back].lines > 0) return end_of(slot - back);
  }
  return slot * kSlotBytes;
}

// A new extent goes straight after an old one. Preferring a close fit keeps the arena nearly full.
CacheDirectory::Choice CacheDirectory::choose(std::size_t first_slot, std::size_t bytes, Millis now) const {
  constexpr std::size_t kMostHeld = kWindowSlots + kMostSlotsSpanned;
  // Places count from the window's start.
  std::array<std::int32_t, kMostHeld + 1> starts;
  std::array<std::int32_t, kMostHeld + 1> ends;
  std::array<Millis, kMostHeld + 1> ages;
  std::array<float, kMostHeld + 1> worths;
  const std::size_t base = first_slot * kSlotBytes;
  const std::size_t last_slot = std::min(first_slot + kMostHeld, slots_.size());
  std::size_t count = 0;
  const std::size_t coming = next_window(first_slot) - first_slot;
  // These two loops have no branches, which ages and pins would defeat, and the second is in vectors.
  for (std::size_t at = first_slot; at < last_slot; ++at) {
    __builtin_prefetch(&slots_[std::min(at + coming, slots_.size() - 1)]);
    starts[count] = static_cast<std::int32_t>(start_of(at) - base);
    ends[count] = static_cast<std::int32_t>(end_of(at) - base);
    ages[count] = now - slots_[at].used_at;
    worths[count] = kPinned[slots_[at].pins > 0 ? 1 : 0];
    count += slots_[at].lines > 0 ? 1 : 0;
  }
  for (std::size_t at = 0; at < count; ++at) worths[at] += worth(ages[at]);
  starts[count] = ends[count] = static_cast<std::int32_t>((last_slot * kSlotBytes) - base);
  worths[count] = 0;
  Choice best{.cost = INFINITY};
  const float gap_cost = kGapCost / static_cast<float>(bytes);
  auto offset = static_cast<std::ptrdiff_t>(free_from(first_slot) - base);
  const auto size = static_cast<std::ptrdiff_t>(bytes);
  for (std::size_t first = 0; best.cost > 0 && offset + size <= starts[count]; offset = ends[first++]) {
    if (worths[first] >= best.cost && starts[first] < offset + size) continue;
    float evicted = 0;
    std::size_t next = first;
    for (; starts[next] < offset + size; ++next) evicted += worths[next];
    const std::size_t gap = static_cast<std::size_t>(starts[next] - offset - size) % geometry::kChannelBytes;
    const float cost = evicted * (1 + (gap_cost * static_cast<float>(gap)));
    if (cost < best.cost) best = {base + offset, evicted, cost};
  }
  return best;
}

// The last window is moved back, so that it offers as much choice as the others.
std::size_t CacheDirectory::next_window(std::size_t first_slot) const {
  const std::size_t last = slots_.size() - std::min(slots_.size(), kWindowSlots);
  return first_slot >= last ? 0 : std::min(first_slot + kWindowSlots, last);
}

// Tries a few windows for a place that evicts nothing in view, and moves the hand past them.
CacheDirectory::Choice CacheDirectory::sweep(std::size_t bytes, Millis now) {
  Choice best{.cost = INFINITY};
  for (int tried = 0; tried < kMostWindows && (best.offset == kAbsent || best.worth >= worth(0)); ++tried) {
    const Choice choice = choose(hand_, bytes, now);
    // Free room is filled in order, so that memory is touched only as it is needed.
    hand_ = choice.cost == 0 ? choice.offset / kSlotBytes : next_window(hand_);
    if (choice.cost < best.cost) best = choice;
  }
  return best;
}

std::optional<std::size_t> CacheDirectory::reserve(std::size_t bytes, Use use) {
  MT_CHECK(bytes >= kSlotBytes && bytes % kLineBytes == 0 && bytes <= geometry::kMaxPackedLines * kLineBytes);
  const Millis now = millis(use.now);
  Choice choice = sweep(bytes, now);
  // Bulk reads that find only what viewers have used lately share the start of the arena.
  const bool confined = use.bulk && choice.worth > worth(kBulkAgeMs / 2);
  if (confined) choice = {};
  for (std::size_t slot = confined ? 0 : hand_, tried = 0; choice.offset == kAbsent;
       slot = next_window(slot)) {
    if (tried++ > (slots_.size() / kWindowSlots) + 1) return std::nullopt;
    choice = choose(slot, bytes, now);
  }
  const std::size_t first = choice.offset / kSlotBytes;
  const std::size_t end = choice.offset + bytes;
  for (std::size_t slot = first; slot < slots_.size() && start_of(slot) < end; ++slot) evict(slot);
  slots_[first] = {.used_at = now - (use.bulk ? kBulkAgeMs : 0),
                   .pins = 1,
                   .first_line = static_cast<std::uint16_t>(choice.offset % kSlotBytes / kLineBytes),
                   .lines = static_cast<std::uint16_t>(bytes / kLineBytes)};
  return choice.offset;
}

void CacheDirectory::publish(std::size_t offset, const Key& key, std::uint32_t pins) {
  Slot& slot = slots_[offset / kSlotBytes];
  slot.key = key;
  slot.pins = pins;
  slot.next = std::exchange(bucket_of(key), offset / kSlotBytes);
}

void CacheDirectory::unpin(std::size_t offset) {
  Slot& slot = slots_[offset / kSlotBytes];
  MT_CHECK(slot.pins > 0);
  if (--slot.pins == 0 && slot.next == kUnlisted) slot = {};
}

void CacheDirectory::unlist(std::size_t slot) {
  MT_CHECK(slots_[slot].next != kUnlisted);
  std::uint32_t* link = &bucket_of(slots_[slot].key);
  while (*link != slot) link = &slots_[*link].next;
  *link = std::exchange(slots_[slot].next, kUnlisted);
}

void CacheDirectory::evict(std::size_t slot) {
  if (slots_[slot].lines == 0) return;
  MT_CHECK(slots_[slot].pins == 0);
  unlist(slot);
  slots_[slot] = {};
}

void CacheDirectory::withdraw(std::size_t offset) {
  const std::size_t slot = offset / kSlotBytes;
  slots_[slot].pins > 0 ? unlist(slot) : evict(slot);
}

std::optional<std::size_t> CacheDirectory::withdraw_some(VersionId version, std::size_t first_slot) {
  const std::size_t end = std::min(first_slot + kStepSlots, slots_.size());
  for (std::size_t slot = first_slot; slot < end; ++slot) {
    if (slots_[slot].key.version == version && slots_[slot].next != kUnlisted) withdraw(start_of(slot));
  }
  return end < slots_.size() ? std::optional(end) : std::nullopt;
}

std::optional<std::size_t> CacheDirectory::list_some(Time now, std::size_t first_slot,
                                                     std::vector<Used>& used) const {
  const std::size_t end = std::min(first_slot + kStepSlots, slots_.size());
  for (const Slot& slot : std::span(slots_).subspan(first_slot, end - first_slot)) {
    const Millis age = millis(now) - slot.used_at;
    if (slot.next != kUnlisted && age < kBulkAgeMs) used.push_back({slot.key, age});
  }
  return end < slots_.size() ? std::optional(end) : std::nullopt;
}

bool CacheDirectory::forget(const Key& key) {
  const std::size_t slot = search_chain(bucket_of(key), key);
  if (slot == kNone) return true;
  if (slots_[slot].pins > 0) return false;
  evict(slot);
  return true;
}

void CacheDirectory::clear() {
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].pins == 0) evict(slot);
  }
  hand_ = 0;
}

bool CacheDirectory::full(Time now) { return sweep(geometry::kChannelBytes, millis(now)).worth >= worth(0); }

}  // namespace microtome::node
