// Versions with so many extents that their indexes are read in pages.
#include "store/memory_store.h"
#include "store/page_table.h"

namespace microtome::store {
namespace {

constexpr VersionId kVersion = 1;

std::int64_t index_bytes_read() { return metrics::number("index_read_bytes_total", ""); }

// As an ingest writes them: three levels at once, each rising but for short distances.
std::vector<ExtentId> ingest_order(ExtentId count, std::mt19937_64& random) {
  std::vector<ExtentId> extents;
  for (ExtentId k = 0; k < count; ++k) {
    extents.push_back(3 * k);
    if (k % 8 == 0) extents.push_back(3 * (count + k / 8));
    if (k % 64 == 0) extents.push_back(3 * (count + count / 8 + 1 + k / 64));
  }
  for (auto next = extents.begin(); extents.end() - next >= 40; next += 40)
    std::shuffle(next, next + 40, random);
  return extents;
}

std::vector<ExtentId> sorted(std::vector<ExtentId> extents) {
  std::ranges::sort(extents);
  return extents;
}

// Each blob is its extent's number.
class PagedIndexes : public MemoryStore {
 protected:
  void write(std::span<const ExtentId> extents, VersionId version = kVersion) {
    const auto writer = store->write(version, 2).value();
    std::vector<Blob> blobs;
    for (const ExtentId& extent : extents) blobs.push_back({extent, std::as_bytes(std::span(&extent, 1))});
    ASSERT_TRUE(writer->append(blobs) && writer->seal());
  }

  std::vector<ExtentId> found(std::span<const ExtentId> extents, VersionId version = kVersion) {
    std::set<ExtentId> answered;
    read_all(*store, {version, {extents.begin(), extents.end()}}, [&](const Found& each) {
      EXPECT_TRUE(each.outcome == Outcome::missing || ByteReader(each.blob).get<ExtentId>() == each.extent);
      if (each.outcome == Outcome::ok) answered.insert(each.extent);
    });
    std::vector<ExtentId> present;
    std::ranges::copy_if(extents, std::back_inserter(present),
                         [&](ExtentId extent) { return answered.contains(extent); });
    return present;
  }

  // Leaves the segments as releases up to 0.4.1 wrote them.
  void remove_page_tables() {
    for (const Path& disk : options.disks) {
      for (const Path& path : paths(disk / "segments")) {
        const std::uint64_t end = name_of(path).record_bytes + name_of(path).tail_bytes();
        files->edit(path, [&](std::string& bytes) {
          bytes.resize(end);
          bytes.resize(block_ceil(end));
        });
      }
    }
  }

  std::mt19937_64 random{55};
};

TEST(PageTables, CoverEveryEntryAndRefuseAnyFlippedBit) {
  std::mt19937_64 random(5);
  for (const int clusters : {1, 3, 12, 1000}) {
    std::vector<IndexEntry> index(4097 + (random() % 3000));
    SegmentName name{random(), random(), 0, index.size()};
    for (std::size_t k = 0; k < index.size(); ++k) {
      index[k] = {static_cast<ExtentId>(mix64(random() % clusters) + k),
                  static_cast<std::uint32_t>(random() % 99)};
      name.record_bytes += kChecksumBytes + index[k].blob_bytes;
    }
    Bytes bytes = encode_page_table(name, index);
    EXPECT_LE(bytes.size(), (index.size() / 4) + 256);
    const PageTable table = PageTable::parse(name, bytes.view()).value();
    const std::vector<PlacedEntry> placed = place_entries(index);
    std::vector<PlacedEntry> page;
    for (std::size_t k = 0; k < index.size(); ++k) {
      const std::uint32_t number = k / PageTable::kPageEntries;
      if (k % PageTable::kPageEntries == 0)
        ASSERT_TRUE(table.parse_page(name, number, std::as_bytes(std::span(index).subspan(k)), page));
      ASSERT_EQ(page.at(k % PageTable::kPageEntries).entry, index[k]);
      ASSERT_EQ(page.at(k % PageTable::kPageEntries).offset, placed[k].offset);
      ASSERT_TRUE(std::ranges::any_of(table.ranges, [&](const PageTable::Range& range) {
        return range.page == number && range.first <= index[k].extent && index[k].extent <= range.last;
      }));
    }
    EXPECT_FALSE(table.parse_page(name, 1, std::as_bytes(std::span(index)), page));
    for (std::byte& byte : bytes.span()) {
      const auto bit = static_cast<std::byte>(1U << random() % 8);
      byte ^= bit;
      ASSERT_FALSE(PageTable::parse(name, bytes.view()));
      byte ^= bit;
    }
    ++name.serial;
    EXPECT_FALSE(PageTable::parse(name, bytes.view()));
  }
}

TEST_F(PagedIndexes, AFirstReadTakesASmallPartOfTheIndex) {
  const std::vector<ExtentId> extents = ingest_order(200'000, random);
  write(extents);
  restart();
  const std::int64_t before = index_bytes_read();
  EXPECT_EQ(found(std::array{300'000U, 300'001U, 300'003U, 630'000U}),
            (std::vector{300'000U, 300'003U, 630'000U}));
  EXPECT_GT(index_bytes_read(), before);
  EXPECT_LT(index_bytes_read() - before, extents.size() * sizeof(IndexEntry) / 8);
}

TEST_F(PagedIndexes, VersionsThatOutgrowTheCacheAreReadInTurnWithoutLoadingAgain) {
  for (const VersionId version : {1, 2, 3}) write(ingest_order(60'000, random), version);
  remove_page_tables();
  options.index_cache_bytes = 256 * kKiB;  // A quarter of one whole index.
  restart();
  const auto look = [&] {
    for (const VersionId version : {1, 2, 3}) EXPECT_EQ(found(range(9000, 9300), version).size(), 100);
    return index_bytes_read();
  };
  const std::int64_t loaded = look();
  EXPECT_EQ(look(), loaded);
  EXPECT_LE(metrics::number("index_cache_bytes", ""), 2 * options.index_cache_bytes);
}

TEST_F(PagedIndexes, AgreeWithAModelThroughAnyWritesTrimsAndRestarts) {
  for (const std::size_t cache_bytes : {std::size_t{0}, kMiB}) {
    options.index_cache_bytes = cache_bytes;
    restart();
    std::set<ExtentId> model;
    for (int step = 0; step < 12; ++step) {
      std::vector<ExtentId> added = ingest_order(random() % 14'000, random);
      const auto base = static_cast<ExtentId>(random() % (20'000UL * (step + 1)));
      for (ExtentId& extent : added) extent += base;
      if (step % 4 == 1) std::ranges::shuffle(added, random);
      if (step == 9) added.push_back(UINT32_MAX);
      write(added);
      model.insert(added.begin(), added.end());
      if (step == 3) remove_page_tables();
      if (step % 4 == 3) restart();
      if (step == 6) {
        const auto drop = [&](ExtentId extent) { return extent / 1000 % 3 == 0; };
        ASSERT_TRUE(store->trim(kVersion, std::not_fn(drop)));
        std::erase_if(model, drop);
      }

      std::vector<ExtentId> asked{0, UINT32_MAX};
      while (asked.size() < 300) asked.push_back(random() % 300'000);
      const std::vector<ExtentId> present = found(asked);
      std::erase_if(asked, [&](ExtentId extent) { return !model.contains(extent); });
      ASSERT_EQ(present, asked);
      ASSERT_TRUE(std::ranges::equal(store->extents(kVersion), model));
      const ExtentRange part{base, base + (random() % 50'000)};
      ASSERT_EQ(store->held(kVersion, part).extents,
                std::vector(model.lower_bound(part.first), model.lower_bound(part.end)));
    }
    ASSERT_TRUE(store->remove(kVersion));
    EXPECT_TRUE(found(std::array{*model.begin()}).empty());
  }
}

TEST_F(PagedIndexes, ADamagedPageTableCostsNothing) {
  const std::vector<ExtentId> extents = ingest_order(20'000, random);
  write(extents);
  const SegmentName name = name_of(segment("a"));
  files->flip(segment("a"), name.record_bytes + name.tail_bytes() + 100);
  restart();
  EXPECT_EQ(store->extents(kVersion), sorted(extents));
}

TEST_F(PagedIndexes, ADamagedPageCostsAtMostOneExtentAndCallsForRepair) {
  options.disks = {"a"};
  restart();
  write(range(0, 20'000));
  for (const int byte : {0, 4}) {  // Of an extent's number, and of its length.
    const std::uint64_t offset = name_of(segment("a")).record_bytes + (7000 * sizeof(IndexEntry)) + byte;
    files->flip(segment("a"), offset);
    restart();
    EXPECT_EQ(found(range(6900, 7100)).size(), 199);
    const Held held = store->held(kVersion);
    EXPECT_TRUE(held.extents.empty());
    EXPECT_GE(held.at_risk.size(), 19'999);

    files->flip(segment("a"), offset);
    EXPECT_TRUE(eventually([&] { return store->extents(kVersion).size() == 20'000; }));
  }
}

TEST_F(PagedIndexes, AnUnreadablePageIsMissingAndSparesTheRestAndItsSegmentIsNotFreed) {
  options.disks = {"a"};
  restart();
  write(range(0, 20'000));
  files->spoil(segment("a"), name_of(segment("a")).record_bytes + (7000 * sizeof(IndexEntry)));
  restart();
  EXPECT_EQ(found(std::array{0U, 7000U, 19'999U}), (std::vector{0U, 19'999U}));
  EXPECT_TRUE(store->extents(kVersion).empty());
  std::ignore = store->trim(kVersion, [](ExtentId extent) { return extent == 7000; });
  files->mend_blocks();
  EXPECT_TRUE(eventually([&] { return found(std::array{7000U}).size() == 1; }));
}

TEST_F(PagedIndexes, ATrimReadsEachSegmentsIndexOnlyAFewTimes) {
  constexpr ExtentId kSegments = 24;
  constexpr ExtentId kEach = 2000;
  options.disks = {"a"};
  restart();
  for (ExtentId k = 0; k < kSegments; ++k) write(range(k * kEach, (k + 1) * kEach));
  const std::int64_t before = index_bytes_read();
  ASSERT_TRUE(store->trim(kVersion, [](ExtentId extent) { return extent % 8 < 3; }));
  EXPECT_LT(index_bytes_read() - before, sizeof(IndexEntry) * kSegments * kEach * 5);
  EXPECT_EQ(store->extents(kVersion).size(), kSegments * kEach / 8 * 3);
}

TEST_F(PagedIndexes, ALackOfDescriptorsIsNotRememberedAsALoss) {
  const std::vector<ExtentId> extents = ingest_order(20'000, random);
  write(extents);
  for (const bool tables_loaded : {false, true}) {
    restart();
    if (tables_loaded) ASSERT_EQ(store->extents(kVersion), sorted(extents));
    files->run_out_of_descriptors(true);
    EXPECT_TRUE(found(std::array{3U}).empty());
    files->run_out_of_descriptors(false);
    EXPECT_EQ(found(std::array{3U}).size(), 1);
    EXPECT_EQ(store->extents(kVersion), sorted(extents));
  }
}

}  // namespace
}  // namespace microtome::store
