// When a node lists its segments, and how it learns of files that other programs take or bring.
#include "store/memory_store.h"

namespace microtome::store {
namespace {

using ListingTest = MemoryStore;

TEST_F(ListingTest, NoQuestionAfterItsOwnChangesMakesANodeList) {
  options.listing_interval = 1h;
  restart();
  const std::uint64_t stamp = store->loss_stamp();
  const int listings = files->listings;
  for (VersionId version = 1; version < 10; ++version) {
    ASSERT_TRUE(put(*store, version, all));
    EXPECT_GT(store->status()[0].used_bytes, 0);
    ASSERT_TRUE(store->remove(version - 1));
    EXPECT_EQ(store->versions(), std::vector{version});
    EXPECT_EQ(store->loss_stamp(), stamp);
  }
  EXPECT_EQ(files->listings, listings);
}

TEST_F(ListingTest, ItsOwnChangeDoesNotHideAnEarlierLoss) {
  ASSERT_TRUE(put(*store, 1, all));
  const auto writer = store->write(2, 2).value();
  ASSERT_TRUE(append(*writer, 2, all));
  const std::uint64_t stamp = store->loss_stamp();
  ASSERT_TRUE(files->unlink(segment("a")));
  ASSERT_TRUE(writer->seal());
  EXPECT_NE(store->loss_stamp(), stamp);
}

TEST_F(ListingTest, ALossThatTheStampHidesIsFoundAtASetPace) {
  files->clock_stands = true;
  options.listing_interval = 50ms;
  restart();
  ASSERT_TRUE(put(*store, 1, all));
  ASSERT_TRUE(files->unlink(segment("a")));
  EXPECT_TRUE(eventually([&] { return store->status()[0].used_bytes == 0; }));
}

TEST_F(ListingTest, AReadThatMissesOneFileFindsTheOthersThatAreGone) {
  files->clock_stands = true;
  options.listing_interval = 1h;
  restart();
  for (const VersionId version : {1, 2}) ASSERT_TRUE(put(*store, version, all));
  for (const Path& path : paths("a/segments")) ASSERT_TRUE(files->unlink(path));
  ASSERT_GT(store->status()[0].used_bytes, 0);
  EXPECT_LT(readable(*store, 1, all).size(), all.size());
  EXPECT_EQ(store->status()[0].used_bytes, 0);
}

}  // namespace
}  // namespace microtome::store
