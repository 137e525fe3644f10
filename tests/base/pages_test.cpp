#include "base/pages.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <vector>

namespace microtome {
namespace {

std::ptrdiff_t kernel_mappings() {
  std::ifstream maps("/proc/self/maps");
  return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

// A caller may keep every slice that it gets, and the kernel allows a process 65,530 mappings by default.
TEST(Pages, ManyThatAreKeptLeaveMostOfTheKernelsMappings) {
  std::vector<Pages> kept;
  for (int k = 0; k < 70'000; ++k) {
    auto pages = map_pages(kKiB);
    ASSERT_TRUE(pages) << "after " << k;
    kept.push_back(*std::move(pages));
  }
  EXPECT_LT(kernel_mappings(), 16'000);
  kept.clear();
  EXPECT_EQ(map_pages(kKiB).value().get_deleter().gap_bytes, kHugePage);
}

}  // namespace
}  // namespace microtome
