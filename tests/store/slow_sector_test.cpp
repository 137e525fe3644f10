// A sector that takes 15 s to fail, and that nothing may write over, as under an index or an unread note.
#include <gtest/gtest-spi.h>

#include "store/disk_queue.h"
#include "store/memory_files.h"

namespace microtome::store {
namespace {

class SlowSector : public testing::Test {
 protected:
  static constexpr std::uint64_t kBad = 0;
  static constexpr std::uint64_t kGood = kBlockBytes;

  // Plays a port's part. Returns whether the read reached the disk.
  bool read(std::uint64_t offset, bool fails, bool of_index = false, std::uint32_t blocks = 1) {
    DiskQueue::Exchange exchange;
    Operation operation{.file = file, .of_index = of_index};
    operation.offset = offset;
    operation.bytes = blocks * kBlockBytes;
    exchange.submitted.push_back(&operation);
    queue.exchange(mailbox, exchange, now);
    if (exchange.to_start.empty()) return false;
    Transfer transfer = std::move(exchange.to_start.at(0));
    exchange.to_start.clear();
    transfer.due = now += fails ? Duration(15s) : 1ms;
    transfer.result = fails ? -EIO : static_cast<std::int64_t>(kBlockBytes);
    if (fails) queue.report_slow_failure(transfer, now);
    exchange.finished.push_back(&transfer);
    queue.exchange(mailbox, exchange, now);
    return true;
  }

  MemoryFiles files;
  std::shared_ptr<File> file = files.create("segment").value();
  DiskQueue queue{1, {}};
  Mailbox mailbox{Alarm::make_timer().value()};
  Time now{1h};
};

TEST_F(SlowSector, UnderAnIndexHangsItsDiskOnlyTwice) {
  int hangs = 0;
  for (const Time end = now + (14 * 24h); now < end; now += 30s) {
    hangs += read(kBad, true, true, 2) ? 1 : 0;
    hangs += read(kBad, true, true) ? 1 : 0;  // As when the index is read a block at a time.
    ASSERT_TRUE(read(2 * kBlockBytes, false, true));
  }
  EXPECT_EQ(hangs, 2);
  EXPECT_TRUE(read(kBad, false, false, 2)) << "a blob in the same blocks may be an only copy";
}

// Expected to fail in its last line: the sector under an unread note is never replaced.
TEST_F(SlowSector, HangsItsDiskEverMoreRarely) {
  int hangs = 0;
  for (const Time end = now + (14 * 24h); now < end; now += 30s) {
    hangs += read(kBad, true) ? 1 : 0;
    ASSERT_TRUE(read(kGood, false));
  }
  EXPECT_EQ(hangs, 13);  // In two weeks, and ten of them on the first day.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hangs, 1), "hangs");
}

TEST_F(SlowSector, ADiskThatWasCutOffForHoursIsReadAgainWithinMinutes) {
  ASSERT_TRUE(read(kGood, false));
  for (const Time end = now + 5h; now < end; now += 30s) read(kBad, true);
  now += 150s;
  EXPECT_TRUE(read(kBad, false));
}

// It may be an extent's only copy.
TEST_F(SlowSector, AReadThatThreeOutagesInARowHaveCaughtIsTriedAgainWithinTenMinutes) {
  for (int outage = 0; outage < 3; ++outage) {
    ASSERT_TRUE(read(kBad, true));
    ASSERT_TRUE(read(kGood, false));
    now += 10min;
  }
  EXPECT_TRUE(read(kBad, false));
}

TEST_F(SlowSector, OneThatHasBeenReadSinceStartsAfresh) {
  for (int outage = 0; outage < 3; ++outage) {
    ASSERT_TRUE(read(kBad, true));
    now += 150s;
    ASSERT_TRUE(read(kBad, false));
  }
}

}  // namespace
}  // namespace microtome::store
