// A store on two disks in memory, and what its files really hold.
#pragma once

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/fixture.h"
#include "store/freed.h"
#include "store/memory_files.h"

namespace microtome::store {

inline constexpr auto kKeepAll = [](ExtentId) { return true; };

class MemoryStore : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    restart();
  }
  void restart() {
    store.reset();
    options.files = files;
    store = Store::open(options).value();
  }
  // Returns once a whole pass has begun and ended.
  void restart_and_scrub(double mb_per_s = 1000) {
    store.reset();
    const auto& passes = metrics::number("scrub_passes_total", "");
    const std::int64_t before = passes;
    options.scrub_rest = 1ms;
    options.scrub_mb_per_s = mb_per_s;
    restart();
    ASSERT_TRUE(eventually([&] { return passes > before; }));
  }
  std::string state(std::size_t disk) { return health_of(store->status()[disk]); }
  std::vector<Path> paths(const Path& folder) {
    std::vector<Path> found;
    for (const auto& [path, bytes] : files->durable(folder)) found.push_back(path);
    return found;
  }
  Path segment(const Path& disk) { return paths(disk / "segments").at(0); }
  static SegmentName name_of(const Path& path) {
    return SegmentName::parse(path.filename().string()).value();
  }

  // An entry for each intact copy, not freed, that a power cut would leave.
  std::multiset<ExtentId> stored(VersionId version) {
    std::multiset<ExtentId> extents;
    for (const Path& disk : options.disks) {
      for (const auto& [path, text] : files->durable(disk / "segments")) {
        const SegmentName name = name_of(path);
        const ByteView bytes = bytes_of(text);
        const auto index = parse_tail(name, bytes.subspan(name.record_bytes, name.tail_bytes()));
        const FreedRanges freed =
            parse_freed_lists(name, bytes.subspan(std::min(bytes.size(), name.freed_offset())))
                .value_or(FreedRanges());
        std::uint64_t offset = 0;
        for (const auto [extent, blob_bytes] : index.value_or(std::vector<IndexEntry>())) {
          if (!freed.contains(offset) &&
              parse_record(version, extent, bytes.subspan(offset, kChecksumBytes + blob_bytes)))
            extents.insert(extent);
          offset += kChecksumBytes + blob_bytes;
        }
      }
    }
    return extents;
  }
  bool is_stored(VersionId version, std::span<const ExtentId> extents) {
    return std::ranges::includes(stored(version), extents);
  }

  // Extents whose blobs have under 8 bytes, as those of a blank background do.
  static std::vector<ExtentId> tiny(ExtentId count) {
    std::vector<ExtentId> extents = range(0, count);
    for (ExtentId& extent : extents) extent *= 5;
    return extents;
  }

  StoreOptions options{.cluster_id = "c", .disks = {"a", "b"}, .scrub_mb_per_s = 0, .retry_failed_after = 0s};
  std::shared_ptr<MemoryFiles> files = std::make_shared<MemoryFiles>();
  std::unique_ptr<Store> store;
  const std::vector<ExtentId> all = range(0, 40);
};

}  // namespace microtome::store
