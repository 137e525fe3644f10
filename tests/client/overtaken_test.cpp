// The client's versions, against a real cluster.
#include <gtest/gtest.h>

#include <cstdlib>
#include <future>

#include "cluster/local/local.h"
#include "formats/phantom_source.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome {
namespace {

constexpr Dims kDims{150, 140, 90};
const SliceRequest kInside{.origin = {0, 0, 9}, .u = {1, 0, 0.1}, .width = 160, .height = 128};
const SliceRequest kOutside{.origin = {0, 0, 1000}, .width = 8, .height = 8};  // It needs no node.

class Versions : public testing::Test {
 protected:
  void SetUp() override {
    ::setenv("MICROTOME_BIN", PROGRAM, 1);  // NOLINT(concurrency-mt-unsafe)
    const auto cluster =
        cluster::LocalCluster::create(folder_, {.nodes = 3, .disks = 1, .cache_mb = 16, .gateway = false});
    ASSERT_TRUE(cluster) << cluster.error().message;
    const auto up = cluster->up();
    ASSERT_TRUE(up) << up.error().message;
    config_ = cluster->client_config().value();
  }
  void TearDown() override {
    if (const auto cluster = cluster::LocalCluster::open(folder_)) (void)cluster->down();
    remove_all(folder_);
  }

  [[nodiscard]] std::unique_ptr<Client> connect() const { return Client::connect(config_).value(); }

 private:
  const Path folder_ = Path(testing::TempDir()) / fmt::format("microtome-client-{}", ::getpid());
  ClientConfig config_;
};

// Each step waits for the one before, so a slow machine cannot change their order.
TEST_F(Versions, ASliceThatANewerVersionOvertakesStartsAgain) {
  const auto writer = connect();
  ASSERT_TRUE(writer->ingest("a", *formats::phantom_source(1, kDims)));
  std::promise<Result<Slice>> ended;
  const auto viewer = connect();
  ASSERT_TRUE(viewer->slice("a", kInside));

  viewer->limit_reading(0);
  viewer->slice_async("a", kInside, {}, [&](Result<Slice> slice) { ended.set_value(std::move(slice)); });
  auto stalled = ended.get_future();
  ASSERT_EQ(viewer->slice("a", kOutside).value().scan->version, 1);
  IngestOptions options;
  options.replace = true;
  ASSERT_TRUE(writer->ingest("a", *formats::phantom_source(2, kDims), options));
  ASSERT_EQ(viewer->slice("a", kOutside, {.min_version = 2}).value().scan->version, 2);
  ASSERT_EQ(stalled.wait_for(0s), std::future_status::timeout);

  viewer->limit_reading();
  const Result<Slice> slice = stalled.get();
  ASSERT_TRUE(slice) << slice.error().message;
  EXPECT_EQ(slice->scan->version, 2);
  Bytes expected;
  reference::phantom_slice(2, kDims, kInside, expected);
  EXPECT_TRUE(std::ranges::equal(slice->pixels, expected.view()));
}

// A plane is cropped on the nodes, a patch is one job of whole blobs, and a large box is read in blocks.
TEST_F(Versions, EveryKindOfBoxIsOfItsVersionOrAConflict) {
  constexpr Dims kLarge{150, 140, 120};
  const std::array boxes{Box{{0, 7, 0}, {150, 1, 120}}, Box{{9, 8, 7}, {64, 64, 64}}, Box{{}, kLarge}};
  const auto writer = connect();
  const auto reader = connect();
  IngestOptions options;
  options.replace = true;
  ScanInfo older = writer->ingest("a", *formats::phantom_source(1, kLarge)).value();
  ASSERT_TRUE(reader->open("a"));
  for (const Box& box : boxes) {
    const auto seed = static_cast<std::uint32_t>(older.version + 1);
    const ScanInfo newer = writer->ingest("a", *formats::phantom_source(seed, kLarge), options).value();
    Bytes expected(2 * box.voxels());
    reference::fill_phantom(seed, box, expected.span());
    Bytes voxels(expected.size());
    ASSERT_TRUE(reader->read_box(newer, 0, box, voxels.span()));
    EXPECT_TRUE(std::ranges::equal(voxels.view(), expected.view()));
    for (const Box& other : boxes) {
      const Result<> stale = reader->read_box(older, 0, other, Bytes(2 * other.voxels()).span());
      EXPECT_TRUE(!stale && stale.error().code == Code::conflict);
    }
    EXPECT_EQ(reader->slice("a", kOutside).value().scan->version, newer.version);
    EXPECT_EQ(reader->slice("a", kInside, {.expected_version = older.version}).error().code, Code::conflict);
    older = newer;
  }
}

}  // namespace
}  // namespace microtome
