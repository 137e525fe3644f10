#include "catalog/paging.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/types.h"
#include "control/kv/parallel_scan.h"

namespace microtome::catalog {
namespace {

struct Pass {
  std::vector<std::string> seen;
  std::size_t visited = 0;  // By etcd, which goes through the whole range of each request.
  std::size_t requests = 0;
};

Pass read_all(const std::vector<std::string>& keys, const Range& range) {
  Pass pass;
  for (Paging paging(range);;) {
    const auto first = std::ranges::lower_bound(keys, paging.page().from);
    const std::span all(first, std::ranges::lower_bound(keys, paging.page().to));
    const auto page = all.first(std::min<std::size_t>(all.size(), paging.page().limit));
    pass.seen.insert(pass.seen.end(), page.begin(), page.end());
    pass.visited += all.size();
    ++pass.requests;
    if (!paging.advance(page.size(), page.empty() ? "" : page.front(), page.empty() ? "" : page.back()))
      return pass;
  }
}

TEST(Paging, SeesEachKeyOnceInTimeThatFollowsTheirNumber) {
  constexpr std::size_t kKeys = 150'000;
  const std::vector<std::function<std::string(std::uint64_t)>> namings{
      [](std::uint64_t k) { return fmt::format("trial-with-a-long-name-{:07}", k); },
      [](std::uint64_t k) { return fmt::format("{:016x}", mix64(k)); },
      [](std::uint64_t k) {
        return fmt::format("site-{}-patient-{:x}-series-{}", k % 7, mix64(k / 35), k % 5);
      },
      [](std::uint64_t k) { return std::string(1 + (k % 3), '\xFF') + std::to_string(k); }};
  for (const auto& naming : namings) {
    std::vector<std::string> keys{"runs", "scan0"};
    for (std::size_t k = 0; k < kKeys; ++k) keys.push_back("scan/" + naming(k));
    std::ranges::sort(keys);
    const Pass pass = read_all(keys, Range::under("scan/"));
    EXPECT_TRUE(std::ranges::equal(pass.seen, std::span(keys).subspan(1, kKeys)));
    EXPECT_LT(pass.visited, 25 * kKeys);  // With no bounds it is 73 times.
    EXPECT_LT(pass.requests, 4 * kKeys / Paging::kPageRows);
  }
}

TEST(Paging, KeepsToAnyRangeOfAnyBytes) {
  std::mt19937_64 random(3);
  std::set<std::string> distinct;
  while (distinct.size() < 6000) {
    std::string key(1 + (random() % 9), '\0');
    for (char& byte : key) byte = std::array{'\0', '\x7F', '\x80', '\xFE', '\xFF'}.at(random() % 5);
    distinct.insert(key);
  }
  const std::vector keys(distinct.begin(), distinct.end());
  for (int round = 0; round < 50; ++round) {
    const std::size_t first = random() % keys.size();
    const std::size_t count = random() % (keys.size() - first);
    const Pass pass =
        read_all(keys, {keys[first], keys[first + count], static_cast<std::uint32_t>(random() % 3)});
    ASSERT_TRUE(std::ranges::equal(pass.seen, std::span(keys).subspan(first, count)));
  }
}

// Slow enough for reads to overlap. One read fails.
struct SlowKeys final : Kv {
  [[nodiscard]] Time quorum_seen_at() const override { return {}; }
  Result<std::vector<Entry>> read(const Range& range) override {
    if (++reads == 20) return fail(Code::unavailable, "no answer in time");
    overlaps += ++reading > 1 ? 1 : 0;
    std::this_thread::sleep_for(10ms);
    --reading;
    std::vector<Entry> page;
    for (auto key = keys.lower_bound(range.from);
         key != keys.end() && *key < range.to && page.size() < range.limit; ++key)
      page.push_back({*key, "0"});
    return page;
  }
  Result<std::vector<Entry>> peek(const Range& range) override { return read(range); }
  Result<Revision> commit(const Transaction& /*transaction*/) override { return 0; }
  [[nodiscard]] std::uint64_t epoch() const override { return 0; }

  std::set<std::string> keys;
  std::atomic<int> reads = 0;
  std::atomic<int> reading = 0;
  std::atomic<int> overlaps = 0;
};

TEST(Paging, InParallelSeesEachKeyOnceThoughAReadFails) {
  SlowKeys kv;
  for (std::uint64_t k = 0; k < 20'000; ++k)
    kv.keys.insert({fmt::format("scan/trial-{:06}", k), fmt::format("scan/{:x}", mix64(k))});
  std::mutex mutex;
  std::multiset<std::string> seen;
  ASSERT_TRUE(control::scan_in_parallel(Runtime::real(), kv, Range::under("scan/"), [&](auto page) {
    const std::scoped_lock lock(mutex);
    for (const Entry& entry : page) seen.insert(entry.key);
  }));
  EXPECT_TRUE(std::ranges::equal(seen, kv.keys));
  EXPECT_GT(kv.overlaps, 0);
}

}  // namespace
}  // namespace microtome::catalog
