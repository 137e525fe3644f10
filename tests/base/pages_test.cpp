#include "base/pages.h"

#include <gtest/gtest.h>

#include <bit>
#include <fstream>
#include <set>
#include <string>
#include <vector>

namespace microtome {
namespace {

// The kernel's mappings that hold them. Their gaps take as many again, and a sanitizer has its own.
int mappings_of(const std::vector<Pages>& kept) {
  std::set<std::uintptr_t> starts;
  for (const Pages& pages : kept) starts.insert(std::bit_cast<std::uintptr_t>(pages.get()));
  int count = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const auto next = starts.lower_bound(std::stoull(line, nullptr, 16));
    if (next != starts.end() && *next < std::stoull(line.substr(line.find('-') + 1), nullptr, 16)) ++count;
  }
  return count;
}

// A caller may keep every slice that it gets, and the kernel allows a process 65,530 mappings by default.
TEST(Pages, ManyThatAreKeptLeaveMostOfTheKernelsMappings) {
  std::vector<Pages> kept;
  for (int k = 0; k < 70'000; ++k) {
    auto pages = map_pages(kKiB);
    ASSERT_TRUE(pages) << "after " << k;
    kept.push_back(*std::move(pages));
  }
  EXPECT_LT(mappings_of(kept), 8'000);
  kept.clear();
  EXPECT_EQ(map_pages(kKiB).value().get_deleter().gap_bytes, kHugePage);
}

}  // namespace
}  // namespace microtome
