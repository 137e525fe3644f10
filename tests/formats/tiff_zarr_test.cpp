#include "base/json.h"
#include "formats/files.h"

namespace microtome::formats {
namespace {

using TiffTest = FolderTest;

TEST_F(TiffTest, SortsByNumberAndRefusesAGap) {
  for (int i = 0; i < 11; ++i) write_tiff(folder / fmt::format("scan7_slice{}.tif", i + 1), 1, 6 * i);
  write_tiff(folder / "preview.tif", 1);
  put("._scan7_slice1.tif", "macOS litter");
  const Loaded scan = loaded(folder);
  EXPECT_EQ(scan.real(), counting(66));
  EXPECT_FALSE(scan.volume.spacing_mm || scan.volume.affine);
  remove(folder / "scan7_slice9.tif");
  EXPECT_TRUE(refused(folder, {"slice 9 is missing", "scan7_slice8.tif", "scan7_slice10.tif"}));
}

TEST_F(TiffTest, DoesNotMixChannelsOrSeriesInAFolder) {
  for (int i = 0; i < 4; ++i)
    write_tiff(folder / fmt::format("{}{}.tif", i < 2 ? "a" : "b", i % 2), 1, 6 * i);
  EXPECT_TRUE(refused(folder, {"--series b0.tif"}));
  EXPECT_EQ(loaded(folder, {.series = "b0.tif"}).real(), counting(12, 12));
  create_directory(folder / "two");
  for (int i = 0; i < 4; ++i) write_tiff(folder / fmt::format("two/z{}_c{}.tif", i / 2, i % 2), 1);
  EXPECT_TRUE(has_frames(folder / "two", 1, 2));
}

TEST_F(TiffTest, HonoursTheImageCountOfImageJ) {
  const std::string description = "ImageJ=1.54\nimages=5\nslices=5\n";
  EXPECT_EQ(loaded(put("a.tif", flat_imagej(description, 5))).real(), counting(30));
  EXPECT_TRUE(refused(put("a.tif", flat_imagej(description, 4)), {"claims 5 images", "4"}));
  EXPECT_TRUE(refused(write_tiff(folder / "b.tif", 4, 0, description), {"claims 5 images", "4"}));
}

TEST_F(TiffTest, ReadsTheAxesSpacingAndCalibrationOfImageJ) {
  const Path path = write_tiff(folder / "a.tif", 4, 0,
                               "ImageJ=1.54\nimages=4\nslices=2\nframes=2\nunit=\\u00B5m\nspacing=3\n"
                               "cf=0\nc0=-32768.0\nc1=1.0\n");
  EXPECT_TRUE(has_frames(path, 2, 1));
  const Loaded scan = loaded(path, {.time = 1});
  EXPECT_EQ(scan.real(), counting(12, 12 - 32768));
  EXPECT_TRUE(near(scan.volume.spacing_mm.value(), {0.0005, 0.00025, 0.003}, 1e-12));
}

class ZarrTest : public FolderTest {
 protected:
  // Uncompressed bytes, with the axes in the order of `letters`.
  void describe_array(std::string_view letters, const Json& shape, const Json& chunks) {
    Json axes;
    for (const char letter : letters)
      axes.push_back({{"name", std::string(1, letter)}, {"unit", "millimeter"}});
    const Json level =
        Json::parse(R"({"path": "0", "coordinateTransformations": [{"type": "scale", "scale": [2, 3, 4]}]})");
    put(".zattrs", dump({{"multiscales", {{{"axes", axes}, {"datasets", Json::array({level})}}}}}));
    put("0/.zarray", dump({{"shape", shape},
                           {"chunks", chunks},
                           {"dtype", "|u1"},
                           {"order", "C"},
                           {"compressor", nullptr},
                           {"fill_value", 9}}));
  }
};

TEST_F(ZarrTest, MatchesAxesByName) {
  describe_array("xyz", {3, 2, 2}, {3, 2, 2});
  put("0/0.0.0", packed<std::uint8_t>({0, 6, 3, 9, 1, 7, 4, 10, 2, 8, 5, 11}));
  const Loaded scan = loaded(folder);
  EXPECT_EQ(scan.volume.dims, (Dims{3, 2, 2}));
  EXPECT_EQ(scan.real(), counting(12));
  EXPECT_EQ(scan.volume.spacing_mm, (Vec3{2, 3, 4}));
  EXPECT_FALSE(scan.volume.affine);
}

TEST_F(ZarrTest, SaysHowManyChunksAreAbsent) {
  describe_array("zyx", {3, 1, 2}, {1, 1, 2});
  EXPECT_TRUE(refused(folder, {"3 of 3 chunks are absent"}));
  put("0/1.0.0", "\1\2");
  EXPECT_TRUE(refused(folder, {"2 of 3 chunks are absent"}));
  const Loaded scan = loaded(folder, {.absent_is_blank = true});
  EXPECT_EQ(scan.real(), (Values{9, 9, 1, 2, 9, 9}));
  EXPECT_TRUE(mentions(describe(scan.volume), {"2 of 3 chunks are absent"}));
  put("0/2.0.0", "\1");
  EXPECT_TRUE(refused(folder, {"2.0.0", "1 bytes instead of 2"}));
}

TEST_F(ZarrTest, ReadsABareArrayWithNanAsPythonWritesIt) {
  put(".zarray",
      R"({"shape": [2, 1, 1], "chunks": [1, 1, 1], "dtype": "<f4", "order": "C", "compressor": null,
                     "note": "a \" NaN", "low": -Infinity, "fill_value": NaN})");
  put("0.0.0", packed<float>({2}));
  EXPECT_TRUE(refused(folder, {"stops short"}));
  const Loaded scan = loaded(folder, {.absent_is_blank = true});
  EXPECT_EQ(scan.real()[0], 2);
  EXPECT_TRUE(std::isnan(scan.real()[1]));
  EXPECT_TRUE(mentions(describe(scan.volume), {"taken as zyx"}));
}

TEST_F(ZarrTest, RefusesAnAbsurdSizeOnOpening) {
  put("0/0.0.0", "\1");
  for (const std::uint64_t side : {10'000ULL, 10'000'000ULL, 1ULL << 62}) {
    describe_array("zyx", {side, side, side}, {1, 1, 1});
    EXPECT_FALSE(open_source(folder));
    describe_array("zyx", {1, 1, 1}, {side, side, side});
    EXPECT_FALSE(open_source(folder));
  }
}

}  // namespace
}  // namespace microtome::formats
