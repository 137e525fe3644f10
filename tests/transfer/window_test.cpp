// The display window that ingest finds for a source that has none.
#include <gtest/gtest.h>

#include "client/voxel_summary.h"

namespace microtome::client {
namespace {

// The real values shown as black and white, for a volume whose only other voxel is off the lattice.
template <class T>
std::pair<double, double> shown(Volume volume, T background, T focus) {
  volume.dims = {130, 130, 3};
  const Box whole{.size = volume.dims};
  std::vector<T> voxels(whole.voxels(), background);
  voxels[131] = focus;
  const DisplayWindow window =
      window_of(volume, summarise(volume, std::as_bytes(std::span(voxels)), whole, whole).samples);
  return {window.centre - (window.width / 2), window.centre + (window.width / 2)};
}

TEST(Window, ShowsOneSmallFocus) {
  using Ends = std::pair<double, double>;
  EXPECT_EQ(shown({.type = VoxelType::float32}, 0.0F, 2e-6F), Ends(0, 2e-6F));
  EXPECT_EQ(shown({.type = VoxelType::float32}, -1.0F, -3.0F), Ends(-3, -1));
  EXPECT_EQ(shown({.type = VoxelType::float32}, NAN, 700.0F), Ends(699.5, 700.5));
  EXPECT_EQ(shown({.type = VoxelType::float32}, 4.0F, INFINITY), Ends(3.5, 4.5));
  EXPECT_EQ(shown<std::uint8_t>({.type = VoxelType::uint8}, 255, 9), Ends(9, 255));
  EXPECT_EQ(shown<std::int16_t>({.type = VoxelType::int16, .slope = -2}, 0, -500), Ends(0, 1000));
  EXPECT_EQ(shown<std::uint32_t>({.type = VoxelType::uint32, .labels = true}, 0, 614'454'277),
            Ends(0, 614'454'277));
}

TEST(Window, AFewHugeLabelsLeaveTheOthersVisible) {
  const auto white = [](const std::vector<std::uint32_t>& ids) {
    const Volume volume{.dims = {std::uint32_t(ids.size()), 1, 1}, .type = VoxelType::uint32, .labels = true};
    const Box whole{.size = volume.dims};
    return window_of(volume, summarise(volume, std::as_bytes(std::span(ids)), whole, whole).samples).width;
  };
  EXPECT_EQ(white({0, 10, 20, 30, 40, 50, 60, 70, 182'305'689, 614'454'277}), 70);
  EXPECT_EQ(white({0, 2, 41, 53, 1001, 1035, 2001, 2035}), 2035);
  EXPECT_EQ(white({0, 182'305'689, 614'454'277}), 614'454'277);
}

TEST(Window, LeavesOutHalfAPercentHoweverItsSamplesAreThinnedAndMerged) {
  constexpr std::uint32_t kCount = 64 * 64 * 64;
  for (const bool labels : {false, true}) {
    const Volume volume{.type = VoxelType::uint32, .labels = labels};
    const auto window = [&](std::uint32_t parts) {
      catalog::VoxelSummary sum;
      for (std::uint32_t part = 0; part < parts; ++part) {
        catalog::VoxelSummary more{.samples = {0, 4e9, kCount / parts}};
        for (std::uint32_t k = part; k < kCount; k += parts) more.samples.values.push_back(k * 7919 % kCount);
        add_summary(sum, more);
        drop_needless_samples(volume, sum);
        EXPECT_LT(sum.samples.values.size(), 3000);
      }
      return window_of(volume, sum.samples).width;
    };
    EXPECT_EQ(window(1), window(16));
    if (!labels) EXPECT_EQ(window(16), kCount - 1 - (2 * (kCount / 200)));
  }
}

}  // namespace
}  // namespace microtome::client
