#include "gateway/floor.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>

namespace microtome::gateway {
namespace {

// A client that knows version 1 until it opens the scan. Version N has voxels N millimetres wide.
class Floor : public testing::Test, public ScanAccess {
 protected:
  static ScanInfo info(std::uint64_t version) {
    const auto side = static_cast<double>(version);
    const Affine affine{{{side, 0, 0, 0}, {0, side, 0, 0}, {0, 0, side, 0}, {0, 0, 0, 1}}};
    return {.version = version, .volume = {.dims = {9, 9, 9}, .affine = affine}};
  }

  Async<Result<std::uint64_t>> open() override {
    calls += "open ";
    awaited_before_open = empty_slices;
    if (slices_use_up_the_time && (empty_slices > 0 || calls.contains("slice")))
      co_return fail(Code::unavailable, "no time is left");
    known = MT_CO_TRY(committed);
    co_return known;
  }

  Async<Result<std::uint64_t>> reach(std::uint64_t floor) override {
    if (known >= floor) co_return floor;
    co_return co_await open();
  }

  Future<Result<Parcel>> start_slice(const SliceRequest& request) override {
    if (request.width == 4) {
      calls += "slice ";
      last = request;
      known = std::max(known, learns_while_slicing);
    } else {
      ++empty_slices;
    }
    const Future<Result<Parcel>> parcel(io.get_executor());
    // A reader that is ahead hears of the new version just after the request's first open.
    const bool ahead = ahead_for_width == request.width;
    if (ahead) committed = 2;
    if (request.level >= static_cast<std::int32_t>(known)) {
      parcel.setter()(fail(Code::invalid, "no such level"));
    } else {
      parcel.setter()(Parcel{.slice = {.scan = std::make_shared<ScanInfo>(info(ahead ? 2 : known))}});
    }
    return parcel;
  }

  Result<Parcel> cut(std::uint64_t floor) {
    auto parcel = boost::asio::co_spawn(io, cut_above_floor(*this, plane, floor), boost::asio::use_future);
    io.restart();
    io.run();
    return parcel.get();
  }

  std::uint64_t version(std::uint64_t floor) { return cut(floor).value().slice.scan->version; }

  boost::asio::io_context io;
  PlaneSpec plane{.origin = Vec3{12, 0, 0}, .u = Vec3{1, 0, 0}, .v = Vec3{0, 1, 0}, .size = {{4, 4}}};
  Result<std::uint64_t> committed = 1;
  std::uint64_t known = 1;
  std::uint64_t learns_while_slicing = 0;
  std::optional<std::uint32_t> ahead_for_width;
  std::string calls;
  bool slices_use_up_the_time = false;
  int empty_slices = 0;
  int awaited_before_open = 0;
  SliceRequest last;
};

TEST_F(Floor, WithoutOneTheCatalogIsReadBesideTheSlice) {
  EXPECT_EQ(version(0), 1);
  EXPECT_EQ(calls, "slice open ");
}

TEST_F(Floor, TheCatalogIsNotReadBehindASliceThatMayWaitForItsTurn) {
  plane = {.centre = Vec3{4, 4, 4}, .normal = Vec3{0, 0, 1}, .size = {{4, 4}}};
  ASSERT_TRUE(plane.needs_volume());
  EXPECT_EQ(version(0), 1);
  EXPECT_EQ(awaited_before_open, 0);
}

TEST_F(Floor, ASliceOlderThanTheCatalogIsCutAgain) {
  committed = 2;
  EXPECT_EQ(version(0), 2);
  EXPECT_EQ(calls, "slice open slice ");
}

TEST_F(Floor, WithoutTheCatalogOnlyACallerWithAFloorIsServed) {
  committed = fail(Code::unavailable, "no quorum");
  EXPECT_EQ(cut(0).error().code, Code::unavailable);
  EXPECT_EQ(cut(2).error().code, Code::unavailable);
  EXPECT_EQ(version(1), 1);
}

TEST_F(Floor, AFloorAheadOfTheGatewayMakesItCatchUp) {
  committed = 3;
  EXPECT_EQ(version(2), 3);
  EXPECT_EQ(cut(4).error().code, Code::conflict);
}

TEST_F(Floor, AFloorAheadOfTheGatewayIsJudgedBeforeASliceWaitsForItsTurn) {
  slices_use_up_the_time = true;
  committed = 2;
  EXPECT_EQ(cut(3).error().code, Code::conflict);
  committed = 3;
  EXPECT_EQ(version(3), 3);
}

TEST_F(Floor, ARemovedScanIsNotServedFromMemory) {
  committed = fail(Code::not_found, "removed");
  EXPECT_EQ(cut(0).error().code, Code::not_found);
}

TEST_F(Floor, MillimetresAreConvertedWithTheVersionThatIsCut) {
  plane.mm = true;
  committed = learns_while_slicing = 2;
  EXPECT_EQ(version(1), 2);
  EXPECT_EQ(last.origin[0], 6);
}

TEST_F(Floor, OneReplacementIsServedThoughThePlaneIsPlacedAndCutByDifferentReaders) {
  plane.mm = true;
  for (const std::uint32_t width : {1, 4}) {
    committed = known = 1;
    calls.clear();
    ahead_for_width = width;
    const Result<Parcel> parcel = cut(0);
    ASSERT_TRUE(parcel) << parcel.error().message;
    EXPECT_EQ(parcel->slice.scan->version, 2);
    EXPECT_EQ(last.origin[0], 6);
    EXPECT_EQ(calls, "open slice open slice ");
  }
}

TEST_F(Floor, ARequestIsJudgedByTheNewestVersion) {
  plane.level = 1;
  EXPECT_EQ(cut(0).error().code, Code::invalid);
  committed = 2;
  EXPECT_EQ(version(0), 2);
}

}  // namespace
}  // namespace microtome::gateway
