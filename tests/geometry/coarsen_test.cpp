#include "geometry/coarsen.h"

#include <gtest/gtest.h>

#include "geometry/pyramid.h"

namespace microtome::geometry {
namespace {

ScanInfo large_scan() { return with_levels({.dims = {3000, 3000, 3000}}); }

TEST(Coarsen, EachPixelLiesInTheMiddleOfThoseThatItCovers) {
  SliceRequest request{.origin = {10, 20, 30}, .u = {0, 1, 0}, .v = {0, 0, -1}, .width = 1001, .height = 3};
  EXPECT_EQ(coarsen(large_scan(), request), 4);
  EXPECT_EQ(request.origin, (Vec3{10, 21.5, 28.5}));
  EXPECT_EQ(request.u, (Vec3{0, 4, 0}));
  EXPECT_EQ(request.v, (Vec3{0, 0, -4}));
  EXPECT_EQ(std::pair(request.width, request.height), std::pair(251U, 1U));
  EXPECT_EQ(request.level, 2);
}

TEST(Coarsen, TheLevelNeverFalls) {
  SliceRequest request{.width = 300, .height = 300, .level = 3};
  EXPECT_EQ(coarsen(large_scan(), request), 2);
  EXPECT_EQ(request.level, 3);
}

TEST(Coarsen, LeavesSmallPicturesReformatsAndInvalidRequests) {
  for (SliceRequest request : {SliceRequest{.width = 255, .height = 255},
                               SliceRequest{.width = 1000, .height = 1000, .curve = Curve{}},
                               SliceRequest{.width = 20'000, .height = 20'000}}) {
    const std::uint32_t width = request.width;
    EXPECT_EQ(coarsen(large_scan(), request), 1);
    EXPECT_EQ(request.width, width);
  }
}

}  // namespace
}  // namespace microtome::geometry
