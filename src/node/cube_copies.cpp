#include "node/cube_copies.h"

#include <cstdlib>
#include <numeric>

#include "geometry/extent.h"
#include "ops/fetch.h"

namespace microtome::node {
namespace {

// A slow machine is short of messages and not of bytes, so a copy is worth far more than the tiles it saves.
const std::size_t kEagerness = std::getenv("EAGERNESS") != nullptr ? std::atoi(std::getenv("EAGERNESS")) : 16;
constexpr Duration kWishLife = 5s;
constexpr Duration kIdleLife = 60s;
constexpr Duration kInUse = 5s;  // A copy that was wished for so lately gives way to no other.
constexpr Duration kRenewAfter = CubeCopies::kLease / 3;
constexpr std::size_t kMostCubes = 1024;
constexpr std::size_t kBlobPadding = 64;

}  // namespace

// Fills a copy, or renews its lease. It waits for no silent holder, and searches no other node.
class CubeCopies::Fetch : public flow::Job {
 public:
  Fetch(CubeCopies& owner, std::shared_ptr<Copy> copy, Time now)
      : owner_(owner), copy_(std::move(copy)), holders_(copy_->holders), fills_(!copy_->leased_at), leased_at_(now) {
    order = {ops::FetchJob::kName, "", copy_->scan, copy_->nonce};
    order.background = salvages = true;
    answer_cost = geometry::extent_bytes(copy_->type);
    deadline = {now};
    pacer = std::make_shared<flow::Pacer>();
    nodes_.assign(holders_.begin(), holders_.end());
    std::ranges::sort(nodes_);
    copy_->fetching = true;
  }

  std::vector<ExtentId> split() override {
    const CubeExtents& cube = copy_->key.extents;
    std::vector<ExtentId> extents = fills_ ? cube.list() : std::vector{cube.first};
    awaited_ = extents.size();
    return extents;
  }
  // The holders take turns by layers.
  [[nodiscard]] std::vector<flow::Route> route(std::span<const ExtentId> extents) const override {
    std::vector<flow::Route> routes;
    for (const ExtentId extent : extents) {
      const std::uint32_t layer = extent / copy_->key.extents.layer;
      Holders& holders = routes.emplace_back(holders_, layer).holders;
      std::swap(holders[0], holders[layer % holders.size()]);
    }
    return routes;
  }
  Result<> merge(ExtentId extent, ByteView answer) override {
    --awaited_;
    if (!fills_) return {};
    auto blob = std::make_shared<Bytes>();
    std::fill_n(blob->spare(answer.size() + kBlobPadding) + answer.size(), kBlobPadding, std::byte{});
    blob->append(answer);
    const std::scoped_lock lock(owner_.mutex_);
    if (copy_->dropped || answer.size() > geometry::kMaxBlobBytes)
      return fail(Code::superseded, "the copy is not wanted");
    copy_->blobs[copy_->key.extents.index_of(extent)] = std::move(blob);
    stored_ += answer.size() + kBlobPadding;
    return {};
  }
  // A fill can outlast a lease, which then runs from its start, and is renewed before the copy is used.
  void finish(Result<> outcome) override {
    const std::scoped_lock lock(owner_.mutex_);
    copy_->fetching = false;
    if (fills_) owner_.filling_ = false;
    if (copy_->dropped) return;
    if (!outcome || awaited_ > 0) return void(owner_.drop(owner_.copies_.find(copy_->key)));
    copy_->leased_at = leased_at_;
    if (fills_) owner_.bytes_ += stored_ - std::exchange(copy_->bytes, stored_);
  }
  [[nodiscard]] std::span<const NodeId> nodes() const override { return nodes_; }
  [[nodiscard]] bool needs(ExtentId /*extent*/) const override { return false; }

 private:
  CubeCopies& owner_;
  const std::shared_ptr<Copy> copy_;
  const Holders holders_;
  const bool fills_;
  const Time leased_at_;
  std::vector<NodeId> nodes_;
  std::size_t awaited_ = 1;
  std::size_t stored_ = 0;
};

bool CubeCopies::has(const Wish& wish, Time now) {
  const Key key{wish.version, wish.cube.extents};
  const std::scoped_lock lock(mutex_);
  if (copies_.size() >= kMostCubes && !copies_.contains(key)) return false;
  std::shared_ptr<Copy>& copy = copies_[key];
  if (!copy) copy = std::make_shared<Copy>(key, wish.order.scan, wish.order.nonce, wish.type);
  if (wish.type != copy->type) return false;
  copy->holders = wish.cube.holders;
  copy->wished_at = now;
  copy->wished_voxels += wish.voxels;
  return copy->leased_at && now - *copy->leased_at < kLease;
}

std::shared_ptr<const Bytes> CubeCopies::blob(VersionId version, const CubeExtents& cube, ExtentId extent) {
  const std::scoped_lock lock(mutex_);
  const auto found = copies_.find({version, cube});
  if (found == copies_.end() || !found->second->leased_at || !cube.contains(extent)) return nullptr;
  return found->second->blobs[cube.index_of(extent)];
}

void CubeCopies::forget(VersionId version) {
  const std::scoped_lock lock(mutex_);
  for (auto copy = copies_.lower_bound({version}); copy != copies_.end() && copy->first.version == version;)
    copy = drop(copy);
}

CubeCopies::Copies::iterator CubeCopies::drop(Copies::iterator copy) {
  Copy& dropped = *copy->second;
  if (dropped.leased_at) just_dropped_.emplace_back(dropped.key, dropped.type);
  dropped.dropped = true;
  dropped.blobs.clear();
  bytes_ -= dropped.bytes;
  return copies_.erase(copy);
}

// The copies that have been idle longest go first.
bool CubeCopies::make_room(std::size_t bytes, Time now) {
  std::vector<Copies::iterator> idle;
  std::size_t kept = bytes_;
  for (auto copy = copies_.begin(); copy != copies_.end(); ++copy) {
    if (copy->second->bytes == 0 || now - copy->second->wished_at < kInUse) continue;
    idle.push_back(copy);
    kept -= copy->second->bytes;
  }
  if (kept + bytes > max_bytes_) return false;
  std::ranges::sort(idle, {}, [](const auto& copy) { return copy->second->wished_at; });
  for (auto next = idle.begin(); bytes_ + bytes > max_bytes_; ++next) drop(*next);
  return true;
}

std::shared_ptr<CubeCopies::Copy> CubeCopies::worth_fetching() const {
  std::shared_ptr<Copy> best;
  for (const auto& [key, copy] : copies_) {
    if (copy->leased_at || copy->wished_voxels * kEagerness < key.extents.size() * geometry::kExtentVoxels)
      continue;
    if (!best || copy->wished_voxels > best->wished_voxels) best = copy;
  }
  return best;
}

std::vector<std::unique_ptr<flow::Job>> CubeCopies::upkeep(Time now) {
  std::vector<std::unique_ptr<flow::Job>> jobs;
  const std::scoped_lock lock(mutex_);
  std::erase_if(to_evict_, [&](const auto& dropped) {
    const auto stays = [&](ExtentId extent) { return !evict_(dropped.first.version, dropped.second, extent); };
    return std::ranges::count_if(dropped.first.extents.list(), stays) == 0;
  });
  std::ranges::copy(std::exchange(just_dropped_, {}), std::back_inserter(to_evict_));
  for (auto entry = copies_.begin(); entry != copies_.end();) {
    const Copy& copy = *entry->second;
    const Duration age = now - copy.leased_at.value_or(now);
    if (now - copy.wished_at > (copy.blobs.empty() ? kWishLife : kIdleLife) || (copy.fetching && age >= kLease)) {
      entry = drop(entry);
      continue;
    }
    if (!copy.fetching && age >= kRenewAfter) jobs.push_back(std::make_unique<Fetch>(*this, entry->second, now));
    ++entry;
  }
  const std::shared_ptr<Copy> copy = filling_ ? nullptr : worth_fetching();
  if (!copy) return jobs;
  const std::size_t bytes = copy->key.extents.size() * (geometry::extent_bytes(copy->type) + (2 * kBlobPadding));
  if (!make_room(bytes, now)) {
    copy->wished_voxels = 0;
    return jobs;
  }
  filling_ = true;
  bytes_ += copy->bytes = bytes;
  copy->blobs.resize(copy->key.extents.size());
  jobs.push_back(std::make_unique<Fetch>(*this, copy, now));
  return jobs;
}

bool CubeCopies::idle() const {
  const std::scoped_lock lock(mutex_);
  return copies_.empty() && just_dropped_.empty() && to_evict_.empty();
}

std::size_t CubeCopies::bytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

}  // namespace microtome::node
