#include "node/extent_cache.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "geometry/bricks.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

using Kind = Arrival::Kind;
constexpr Box kCube{{}, {32, 32, 32}};

// The higher its number, the more of an extent is rough, and the more memory it takes.
ByteView blob_of(VoxelType type, ExtentId extent) {
  static std::map<std::pair<VoxelType, ExtentId>, Bytes> blobs;
  Bytes& blob = blobs[{type, extent}];
  if (!blob.empty()) return blob.view();
  std::string voxels(geometry::extent_bytes(type), static_cast<char>(extent));
  for (std::size_t at = 0; at < voxels.size() * extent / 40; ++at)
    voxels[at] = static_cast<char>(mix64(at + extent));
  geometry::encode_extent(type, bytes_of(voxels), kCube, kCube, blob);
  return blob.view();
}

// Holds reads until the test answers them.
struct HeldStore : ExtentCache::Reader {
  void read(const Demand& /*demand*/, store::Reads reads) override { held.push_back(std::move(reads)); }
  void hurry(VersionId /*version*/, std::span<const ExtentId> extents) override {
    std::ranges::copy(extents, std::back_inserter(hurried));
  }
  void withdraw(VersionId /*version*/, std::span<const ExtentId> extents) override {
    std::ranges::copy(extents, std::back_inserter(withdrawn));
  }
  void deliver(const Demand& demand, std::span<const Arrival> arrivals) override {
    for (const Arrival& arrival : arrivals) demand.waiter.lock()->arrive(arrival);
  }

  // A version's number is its voxel type.
  void answer(store::Outcome outcome = store::Outcome::ok) {
    for (const store::Reads& reads : std::exchange(held, {})) {
      std::deque<Bytes> blobs;
      std::vector<store::Found> found;
      for (const ExtentId extent : reads.extents) {
        blobs.emplace_back(blob_of(static_cast<VoxelType>(reads.version), extent)).spare(64);
        found.push_back({extent, outcome, blobs.back().view()});
      }
      reads.done(found);
    }
  }

  std::deque<store::Reads> held;
  std::vector<ExtentId> hurried;
  std::vector<ExtentId> withdrawn;
};

struct Collector : Waiter {
  void arrive(const Arrival& arrival) override { arrivals.push_back(arrival); }
  std::vector<Arrival> arrivals;
};

class ExtentCacheTest : public testing::Test {
 protected:
  Demand demand(VoxelType type = VoxelType::uint16, bool insist = false) {
    return {.version = static_cast<VersionId>(type), .type = type, .insist = insist, .waiter = waiter};
  }
  std::vector<geometry::ExtentView> get(const Demand& demand, ExtentId extent) {
    std::vector<geometry::ExtentView> resident;
    cache->get(store, demand, {&extent, 1}, resident);
    return resident;
  }

  HeldStore store;
  std::shared_ptr<Collector> waiter = std::make_shared<Collector>();
  std::unique_ptr<ExtentCache> cache = ExtentCache::make(2 * kMiB).value();
};

TEST_F(ExtentCacheTest, AForgottenVersionServesOnlyThoseWhoHadAskedForIt) {
  constexpr ExtentId kIdle = 1;
  constexpr ExtentId kPinned = 2;
  constexpr ExtentId kBeingRead = 3;
  get(demand(), kIdle);
  get(demand(), kPinned);
  get(demand(VoxelType::uint8), kIdle);
  store.answer();
  cache->unpin({&waiter->arrivals.at(0).extent, 1});
  get(demand(), kBeingRead);
  cache->forget(demand().version);
  store.answer();
  ASSERT_EQ(waiter->arrivals.at(3).kind, Kind::ready);
  const std::array kept{waiter->arrivals[1].extent, waiter->arrivals[3].extent};
  for (const ExtentId extent : {kIdle, kPinned, kBeingRead}) EXPECT_TRUE(get(demand(), extent).empty());
  store.answer(store::Outcome::missing);
  EXPECT_EQ(get(demand(VoxelType::uint8), kIdle).size(), 1);

  const auto turn_over = [&] {
    for (ExtentId extent = 0; extent < 120; ++extent) {
      cache->unpin(get(demand(VoxelType::float32), extent % 40));
      waiter->arrivals.clear();
      store.answer();
      for (const Arrival& arrival : waiter->arrivals) cache->unpin({&arrival.extent, 1});
    }
  };
  const auto contents = [&] {
    std::string all;
    for (const geometry::ExtentView& view : kept) all += text_of({view.voxels, geometry::kChannelBytes});
    return all;
  };
  const std::string before = contents();
  turn_over();
  EXPECT_TRUE(contents() == before);
  cache->unpin(kept);
  turn_over();
}

TEST(CacheDirectory, AWithdrawnExtentGivesUpItsRoomWithItsLastPin) {
  constexpr std::size_t kBytes = geometry::kChannelBytes;
  CacheDirectory directory(2 * kMiB);
  std::vector<std::size_t> offsets;
  while (const std::optional<std::size_t> offset = directory.reserve(kBytes, {})) {
    directory.publish(*offset, {1, static_cast<ExtentId>(offsets.size())}, 2);
    offsets.push_back(*offset);
  }
  directory.withdraw(offsets.at(7));
  for (int pins = 2; pins > 0; --pins) {
    EXPECT_EQ(directory.reserve(kBytes, {}), std::nullopt);
    directory.unpin(offsets[7]);
  }
  EXPECT_EQ(directory.reserve(kBytes, {}), offsets[7]);
}

TEST_F(ExtentCacheTest, AReadIsWithdrawnWithItsLastWaiterAndMadeAgainForALaterOne) {
  Demand leaving = demand();
  leaving.task = 2;
  for (const ExtentId extent : {1, 2}) get(leaving, extent);
  get(demand(), 2);
  EXPECT_EQ(cache->withdraw(store, leaving), 2);
  EXPECT_EQ(cache->withdraw(store, leaving), 0);
  EXPECT_EQ(store.withdrawn, std::vector<ExtentId>{1});
  get(demand(), 1);
  store.answer(store::Outcome::late);
  ASSERT_EQ(waiter->arrivals.size(), 2);
  for (const Arrival& arrival : waiter->arrivals) {
    EXPECT_EQ(arrival.task, 0);
    EXPECT_EQ(arrival.kind, arrival.extent.id == 1 ? Kind::retry : Kind::late);
  }
}

TEST_F(ExtentCacheTest, OneReadServesAPrefetchAndEveryWaiter) {
  const ExtentId extent = 5;
  cache->prefetch(store, demand(), {&extent, 1});
  for (int k = 0; k < 300; ++k) EXPECT_TRUE(get(demand(), extent).empty());
  EXPECT_EQ(store.held.size(), 1);
  EXPECT_EQ(store.hurried, std::vector{extent});
  store.answer();
  EXPECT_EQ(waiter->arrivals.size(), 300);
  EXPECT_EQ(get(demand(), extent).size(), 1);
}

TEST_F(ExtentCacheTest, AViewerWhoJoinsABulkReadHurriesIt) {
  Demand bulk = demand();
  bulk.bulk = true;
  get(bulk, 1);
  get(bulk, 1);
  EXPECT_EQ(store.held.at(0).priority, store::Priority::bulk);
  EXPECT_TRUE(store.hurried.empty());
  get(demand(), 1);
  get(demand(), 1);
  EXPECT_EQ(store.hurried.size(), 1);
  EXPECT_EQ(store.held.size(), 1);
}

TEST_F(ExtentCacheTest, AnExtentIsForgottenOnlyOnceItIsUnpinned) {
  get(demand(), 1);
  store.answer();
  EXPECT_FALSE(cache->forget(demand().version, VoxelType::uint16, 1));
  cache->unpin({&waiter->arrivals.at(0).extent, 1});
  EXPECT_TRUE(cache->forget(demand().version, VoxelType::uint16, 1));
  EXPECT_TRUE(get(demand(), 1).empty());
}

TEST_F(ExtentCacheTest, OneWhoInsistsIsNotTurnedAwayWithAnothersRead) {
  get(demand(), 1);
  get(demand(VoxelType::uint16, true), 1);
  store.answer(store::Outcome::late);
  ASSERT_EQ(waiter->arrivals.size(), 2);
  EXPECT_EQ(waiter->arrivals[0].kind, Kind::late);
  EXPECT_EQ(waiter->arrivals[1].kind, Kind::retry);
}

TEST_F(ExtentCacheTest, ABlobOfAnotherTypeIsMissing) {
  auto lying = demand(VoxelType::uint8);
  lying.type = VoxelType::float32;
  get(lying, 1);
  store.answer();
  EXPECT_EQ(waiter->arrivals.at(0).kind, Kind::missing);
}

TEST_F(ExtentCacheTest, BackingKeepsWhatIsCachedAndMakesTheRestResident) {
  cache = ExtentCache::make(2 * kHugePage).value();
  get(demand(), 1);
  store.answer();
  const std::byte* voxels = waiter->arrivals.at(0).extent.voxels;
  for (std::size_t backed = 0; backed < cache->bytes();) backed = cache->back_from(backed);

  const ByteView packed = geometry::decode_extent(VoxelType::uint16, blob_of(VoxelType::uint16, 1)).value();
  EXPECT_EQ(std::memcmp(voxels, packed.data(), packed.size()), 0);
  std::vector<unsigned char> resident(cache->bytes() / ::getpagesize());
  auto* arena = const_cast<std::byte*>(voxels);
  ASSERT_EQ(::mincore(arena, cache->bytes(), resident.data()), 0);
  EXPECT_EQ(std::ranges::count(resident, 0), 0);
}

TEST_F(ExtentCacheTest, PinnedExtentsOfEverySizeStayIntactThroughEviction) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::deque<std::pair<VoxelType, geometry::ExtentView>> pinned;
  int full = 0;
  for (int step = 0; step < 4000; ++step) {
    const auto type = static_cast<VoxelType>(random() % 5);
    for (const auto& extent : get(demand(type), random() % 40)) pinned.emplace_back(type, extent);
    store.answer();
    for (const Arrival& arrival : std::exchange(waiter->arrivals, {})) {
      if (arrival.kind == Kind::ready) pinned.emplace_back(type, arrival.extent);
      full += arrival.kind == Kind::retry ? 1 : 0;
    }
    while (!pinned.empty() && (pinned.size() > 22 || random() % 40 == 0)) {
      const auto [held_type, extent] = pinned.front();
      const ByteView packed = geometry::decode_extent(held_type, blob_of(held_type, extent.id)).value();
      ASSERT_EQ(std::memcmp(extent.voxels, packed.data(), packed.size()), 0);
      cache->unpin({&extent, 1});
      pinned.pop_front();
    }
  }
  EXPECT_GT(full, 0);
  EXPECT_LT(full, 2000);
}

}  // namespace
}  // namespace microtome::node
