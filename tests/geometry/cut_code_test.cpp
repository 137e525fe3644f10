#include "geometry/cut_code.h"

#include <gtest/gtest.h>

#include "geometry/reformat.h"
#include "geometry/selection.h"

namespace microtome::geometry {
namespace {

TEST(Parameters, AFieldOfALaterReleaseIsRefusedAndNotIgnored) {
  const ScanInfo scan{.volume = {.dims = {99, 99, 9}, .halved_axes = {"xy"}}, .levels = 2};
  const SliceRequest request{.width = 9, .height = 9, .level = 1, .curve = Curve{{{0, 0, 0}, {9, 9, 9}}, 1}};
  const auto expect_refusal = [](Bytes code, const auto& decode) {
    EXPECT_TRUE(decode(code.view()));
    code.put(std::uint8_t{1});
    const auto longer = decode(code.view());
    EXPECT_TRUE(!longer && longer.error().message.contains("this release does not know"));
  };
  expect_refusal(encode_cut(shape_of(scan), request), decode_cut);
  expect_refusal(Reformat::encode(scan, request), Reformat::decode);
  expect_refusal(Crop::make(shape_of(scan), {.size = {1, 1, 1}}).value().encode(), Crop::decode);
}

}  // namespace
}  // namespace microtome::geometry
