#include "store/inventory.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "store/file_system.h"

namespace microtome::store {
namespace {

constexpr Duration kMostBetweenReads = 10min;
constexpr Duration kMostBetweenIndexReads = 30s;  // Its file may be one that is being restored.

std::uint64_t file_bytes(const SegmentName& name) {
  return block_ceil(name.record_bytes + name.tail_bytes());
}

std::uint64_t hash_of(const SegmentName& name) {
  return mix64(mix64(mix64(mix64(name.version) + name.serial) + name.record_bytes) + name.blobs);
}

// Random, so that a restart changes it, and below 2^53, so that JSON keeps it exact.
std::uint64_t first_loss_stamp() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 52)(random);
}

}  // namespace

Condition Segment::condition(Part part) const {
  if (!usable_) return Condition::lost;
  if (!flawed_ && !has_freed_) return Condition::sound;
  const std::lock_guard lock(mutex_);
  if (freed_.contains(part.first)) return Condition::lost;
  const auto flaw = flaws_.find(part);
  if (flaw == flaws_.end()) return Condition::sound;
  return Clock::now() - flaw->second.last_failed < kLeastBetweenReads ? Condition::unreadable
                                                                      : Condition::doubtful;
}

FreedRanges Segment::freed() const {
  const std::lock_guard lock(mutex_);
  return freed_;
}

std::shared_ptr<const RecoveredIndex> Segment::recovered() const {
  const std::lock_guard lock(mutex_);
  return recovered_;
}

void Segment::keep_recovered(std::shared_ptr<const RecoveredIndex> index) {
  const std::lock_guard lock(mutex_);
  recovered_ = std::move(index);
}

Inventory::Inventory(std::size_t disks)
    : used_bytes_(disks),
      digests_(disks),
      flaws_revisions_(disks),
      relapses_(disks),
      serial_(std::chrono::system_clock::now().time_since_epoch() / 1ns),
      loss_stamp_(first_loss_stamp()) {}

void Inventory::add(const SegmentName& name, std::uint32_t disk) {
  const std::lock_guard lock(mutex_);
  add_locked(name, disk);
  const std::vector<SegmentPtr>& segments = versions_.at(name.version).segments;
  for (const SegmentPtr& other : segments) {
    if (other->disk != disk || !other->flawed_) continue;
    const std::lock_guard flaws_lock(other->mutex_);
    if (!other->flaws_.empty())
      segments.back()->repairs_ = std::max(segments.back()->repairs_, other->repairs_ + 1);
  }
}

void Inventory::note_scrubbed(Segment& segment) {
  const std::scoped_lock lock(mutex_, segment.mutex_);
  if (segment.flaws_.empty()) segment.repairs_ = 0;
}

void Inventory::count_relapses_locked(Segment& segment, std::size_t flaws) {
  const std::uint64_t relapses = flaws * segment.repairs_;
  relapses_.at(segment.disk) += relapses - std::exchange(segment.relapses_, relapses);
}

void Inventory::add_locked(const SegmentName& name, std::uint32_t disk) {
  Version& version = versions_[name.version];
  version.segments.push_back(std::make_shared<Segment>(name, disk));
  version.revision = ++revision_;
  used_bytes_.at(disk) += file_bytes(name);
  digests_.at(disk) += hash_of(name);
  serial_ = std::max(serial_, name.serial);
}

void Inventory::retire(const SegmentPtr& segment) {
  const std::lock_guard lock(mutex_);
  retire_locked(segment);
}

void Inventory::retire_locked(const SegmentPtr& segment) {
  const auto version = versions_.find(segment->name.version);
  if (version == versions_.end() || std::erase(version->second.segments, segment) == 0) return;
  segment->usable_ = false;
  count_relapses_locked(*segment, 0);
  flaws_revisions_.at(segment->disk) += in_doubt_.erase(segment);
  used_bytes_.at(segment->disk) -= file_bytes(segment->name) - segment->freed_.hole_bytes();
  digests_.at(segment->disk) -= hash_of(segment->name);
  version->second.revision = ++revision_;
  if (version->second.segments.empty()) versions_.erase(version);
}

void Inventory::reconcile(std::uint32_t disk, std::vector<SegmentName> names) {
  std::ranges::sort(names);
  std::vector<bool> known(names.size());
  std::vector<SegmentPtr> vanished;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, version] : versions_) {
    for (const SegmentPtr& segment : version.segments) {
      if (segment->disk != disk) continue;
      const auto found = std::ranges::lower_bound(names, segment->name);
      if (found != names.end() && *found == segment->name) {
        known[found - names.begin()] = true;
      } else {
        vanished.push_back(segment);
      }
    }
  }
  for (const SegmentPtr& segment : vanished) retire_locked(segment);
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (!known[i]) add_locked(names[i], disk);
  }
  if (!vanished.empty() || std::ranges::count(known, false) > 0) note_loss();
}

SegmentPtr Inventory::find_locked(std::uint32_t disk, const SegmentName& name) const {
  const auto version = versions_.find(name.version);
  if (version == versions_.end()) return nullptr;
  const auto& segments = version->second.segments;
  const auto found = std::ranges::find_if(
      segments, [&](const SegmentPtr& segment) { return segment->disk == disk && segment->name == name; });
  return found == segments.end() ? nullptr : *found;
}

bool Inventory::matches(std::uint32_t disk, std::span<const SegmentName> names) const {
  std::uint64_t digest = 0;
  for (const SegmentName& name : names) digest += hash_of(name);
  const std::lock_guard lock(mutex_);
  return digest == digests_.at(disk);
}

bool Inventory::has_all(std::uint32_t disk, std::span<const SegmentName> names) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(names,
                             [&](const SegmentName& name) { return find_locked(disk, name) != nullptr; });
}

void Inventory::note_freed(Segment& segment, std::span<const ByteRange> ranges) {
  if (ranges.empty()) return;
  const std::scoped_lock lock(mutex_, segment.mutex_);
  if (!segment.usable_) return;
  used_bytes_.at(segment.disk) += segment.freed_.hole_bytes();
  segment.freed_.add(ranges);
  segment.has_freed_ = true;
  used_bytes_.at(segment.disk) -= segment.freed_.hole_bytes();
  flaws_revisions_.at(segment.disk) += std::erase_if(
      segment.flaws_, [&](const auto& flaw) { return segment.freed_.contains(flaw.first.first); });
  count_relapses_locked(segment, segment.flaws_.size());
}

bool Inventory::note_read(const SegmentPtr& segment, Part part, bool succeeded) {
  if (succeeded && !segment->flawed_) return false;
  const std::scoped_lock lock(mutex_, segment->mutex_);
  if (!segment->usable_ || segment->freed_.contains(part.first)) return false;
  if (succeeded) {
    if (segment->flaws_.erase(part) == 0) return false;
    if (part == kIndexPart) segment->recovered_.reset();
  } else {
    const Time now = Clock::now();
    const auto [flaw, first] = segment->flaws_.try_emplace(part, now, now, now + kLeastBetweenReads);
    flaw->second.last_failed = now;
    if (!first) return false;
    segment->flawed_ = true;
    segment->retry_at_ = std::min(segment->retry_at_, flaw->second.retry_at);
    in_doubt_.insert(segment);
  }
  count_relapses_locked(*segment, segment->flaws_.size());
  if (part == kIndexPart) versions_.at(segment->name.version).revision = ++revision_;  // To load it again.
  ++flaws_revisions_.at(segment->disk);
  note_loss();
  return true;
}

Flaws Inventory::flaws(std::uint32_t disk) const {
  Flaws all;
  for (const SegmentPtr& segment : flawed(disk)) {
    const std::lock_guard flaws_lock(segment->mutex_);
    if (segment->flaws_.empty()) continue;
    const auto parts = segment->flaws_ | std::views::keys;
    all[segment->name] = {{parts.begin(), parts.end()}, segment->repairs_};
  }
  return all;
}

std::uint64_t Inventory::flaws_revision(std::uint32_t disk) const {
  const std::lock_guard lock(mutex_);
  return flaws_revisions_.at(disk);
}

std::vector<SegmentPtr> Inventory::flawed(std::uint32_t disk) const {
  std::vector<SegmentPtr> segments;
  const std::lock_guard lock(mutex_);
  std::ranges::copy_if(in_doubt_, std::back_inserter(segments),
                       [&](const SegmentPtr& segment) { return segment->disk == disk; });
  return segments;
}

void Inventory::note_file_stamp(Segment& segment, std::uint64_t stamp) {
  const std::scoped_lock lock(mutex_, segment.mutex_);
  if (!segment.usable_ || segment.flaws_.empty() || segment.file_stamp_.exchange(stamp) == stamp) return;
  segment.retry_at_ = Clock::now();
  for (auto& [part, flaw] : segment.flaws_) flaw.first_failed = flaw.retry_at = segment.retry_at_;
  versions_.at(segment.name.version).revision = ++revision_;
  note_loss();
}

void Inventory::recall(std::uint32_t disk, const Flaws& flaws) {
  const Time then = Clock::now() - kLeastBetweenReads;
  const std::lock_guard lock(mutex_);
  for (const auto& [name, seen] : flaws) {
    const SegmentPtr segment = find_locked(disk, name);
    if (!segment) continue;
    const std::lock_guard flaws_lock(segment->mutex_);
    for (const Part& part : seen.parts) segment->flaws_.try_emplace(part, then, then, then);
    segment->repairs_ = std::max(segment->repairs_, seen.repairs);
    count_relapses_locked(*segment, segment->flaws_.size());
    segment->flawed_ = true;
    segment->retry_at_ = then;
    in_doubt_.insert(segment);
    ++flaws_revisions_.at(disk);
    note_loss();
  }
}

std::vector<std::pair<VersionId, ExtentId>> Inventory::take_retries(std::size_t most) {
  std::vector<std::pair<VersionId, ExtentId>> due;
  const Time now = Clock::now();
  const std::lock_guard lock(mutex_);
  for (const SegmentPtr& segment : in_doubt_) {
    const std::lock_guard flaws_lock(segment->mutex_);
    if (now < segment->retry_at_) continue;
    Time next = Time::max();
    for (auto& [part, flaw] : segment->flaws_) {
      if (now >= flaw.retry_at) {
        if (due.size() == most) return due;
        const Duration longest = part == kIndexPart ? kMostBetweenIndexReads : kMostBetweenReads;
        flaw.retry_at = now + std::min(now - flaw.first_failed, longest);
        due.emplace_back(segment->name.version, part.second);
      }
      next = std::min(next, flaw.retry_at);
    }
    segment->retry_at_ = next;
  }
  return due;
}

Inventory::Version Inventory::version(VersionId version) const {
  const std::lock_guard lock(mutex_);
  const auto found = versions_.find(version);
  return found == versions_.end() ? Version{} : found->second;
}

std::uint64_t Inventory::revision(VersionId version) const {
  const std::lock_guard lock(mutex_);
  const auto found = versions_.find(version);
  return found == versions_.end() ? 0 : found->second.revision;
}

std::vector<VersionId> Inventory::versions() const {
  const std::lock_guard lock(mutex_);
  std::vector<VersionId> ids;
  ids.reserve(versions_.size());
  for (const auto& [id, version] : versions_) ids.push_back(id);
  return ids;
}

std::optional<VersionId> Inventory::first_version_from(VersionId first) const {
  const std::lock_guard lock(mutex_);
  const auto found = versions_.lower_bound(first);
  return found == versions_.end() ? std::nullopt : std::optional(found->first);
}

std::uint64_t Inventory::used_bytes(std::uint32_t disk) const {
  const std::lock_guard lock(mutex_);
  return used_bytes_.at(disk);
}

std::uint64_t Inventory::next_serial() {
  const std::lock_guard lock(mutex_);
  return ++serial_;
}

}  // namespace microtome::store
