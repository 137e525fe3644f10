#include "catalog/paging.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/types.h"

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

}  // namespace
}  // namespace microtome::catalog
