// What the samples and pages of a TIFF or a picture stand for.
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

using namespace std::string_literals;
using TiffMeaning = FolderTest;

std::string indexed_tiff(int pages, const std::function<int(int index, int channel)>& entry) {
  std::vector<std::uint16_t> map(768);
  for (int i = 0; i < 768; ++i) map[i] = 257 * (entry(i % 256, i / 256) % 256);
  return tiff_file(std::vector(pages, "\0\1\2\3\4\5"s),
                   {tiff_number(258, 8), tiff_number(262, 3), {320, 3, 768, packed(map)}});
}

std::string rgba_tiff(const std::vector<std::string>& pages) {
  return tiff_file(pages,
                   {tiff_number(258, 8), tiff_number(262, 2), tiff_number(277, 4), tiff_number(338, 2)});
}

std::string rgba(std::string_view alphas) {
  std::string pixels;
  for (const char alpha : alphas) pixels += "rgb"s + alpha;
  return pixels;
}

TEST_F(TiffMeaning, AGreyPaletteGivesTheValues) {
  const Path path = put("a.tif", indexed_tiff(1, [](int i, int) { return 255 - i; }));
  EXPECT_EQ(loaded(path).real(), (Values{255, 254, 253, 252, 251, 250}));
  EXPECT_EQ(loaded(path, {.labels = true}).real(), counting(6));
  put("a.tif", indexed_tiff(1, [](int i, int) { return 101 * i; }));
  EXPECT_EQ(loaded(path).real(), (Values{0, 101, 202, 47, 148, 249}));
  EXPECT_FALSE(describe(loaded(put("a.tif", indexed_tiff(2, [](int i, int) { return i; }))).volume)
                   .contains("palette"));
}

TEST_F(TiffMeaning, IndicesIntoDifferentPalettesAreNotCompared) {
  for (int z = 0; z < 2; ++z)
    put(fmt::format("s{}.tif", z), indexed_tiff(1, [=](int i, int c) { return (18 * z) + (3 * i) + c; }));
  EXPECT_EQ(loaded(folder).voxels, packed(counting<std::uint8_t>(36)));
}

TEST_F(TiffMeaning, AFourthChannelIsDroppedOnlyIfItIsConstant) {
  const auto write = [&](std::string_view second) {
    put("png/0.png", png_file(rgba("aaaaaa"), 6));
    put("png/1.png", png_file(rgba(second), 6));
    return std::array{put("a.tif", rgba_tiff({rgba("aaaaaa"), rgba(second)})), folder / "png"};
  };
  for (const Path& path : write("aaaaaa")) EXPECT_EQ(loaded(path).voxels.substr(30), "rgbrgb");
  for (const Path& path : write("bbbbbb")) EXPECT_TRUE(refused(path, {"varies", "--channel 0 to 3"}));
  for (const Path& path : write("abcde\0"s)) {
    EXPECT_TRUE(refused(path, {"varies", "--absent-is-blank"}));
    EXPECT_EQ(loaded(path, {.channel = 3}).voxels, "aaaaaaabcde\0"s);
    EXPECT_EQ(loaded(path, {.absent_is_blank = true}).voxels.substr(30), "rgb\0\0\0"s);
  }
}

TEST_F(TiffMeaning, ChannelsOrFramesAreDepthOnlyIfTheUserSaysSo) {
  const std::string ome = R"(<OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06">)"
                          R"(<Pixels DimensionOrder="XYCZT" SizeC="12"/></OME>)";
  for (const auto& [description, axis] : {std::pair(ome, DepthAxis::channel),
                                          {"ImageJ=1.54\nimages=12\nchannels=12\n", DepthAxis::channel},
                                          {"ImageJ=1.54\nimages=12\nframes=12\n", DepthAxis::time}}) {
    const Path path = write_tiff(folder / "a.tif", 12, 0, description);
    EXPECT_TRUE(refused(path, {axis == DepthAxis::time ? "--depth time" : "--depth channel"}));
    EXPECT_EQ(loaded(path, {.depth = axis}).real(), counting(72));
  }
  EXPECT_EQ(loaded(put("a.tif", rgba_tiff({rgba("abcdef")})), {.depth = DepthAxis::channel}).voxels,
            "rrrrrrggggggbbbbbbabcdef");
}

TEST_F(TiffMeaning, NumberedStacksAreJoinedOnlyIfTheUserSaysSo) {
  write_tiff(folder / "part_0.tif", 3);
  write_tiff(folder / "part_1.tif", 3, 18);
  write_tiff(folder / "part_2.tif", 1, 36);
  EXPECT_TRUE(refused(folder, {"--depth files"}));
  EXPECT_EQ(loaded(folder, {.depth = DepthAxis::files}).real(), counting(42));
  write_tiff(folder / "part_4.tif", 3);
  EXPECT_TRUE(refused(folder, {"is missing"}, {.depth = DepthAxis::files}));
  EXPECT_TRUE(refused(folder, {"is missing"}, {.depth = DepthAxis::files, .absent_is_blank = true}));
}

TEST_F(TiffMeaning, CamerasNameTheirPartsInManyWays) {
  for (const auto& names :
       {std::array{"m", "m_X2", "m_X3"}, {"r", "r@0001", "r@0002"}, {"s_0-4", "s_5-9", "s_10-11"}}) {
    create_directory(folder / names[0]);
    for (int i = 0; i < 3; ++i) write_tiff(folder / names[0] / (names[i] + ".tif"s), i < 2 ? 5 : 2, 30 * i);
    EXPECT_TRUE(refused(folder / names[0], {"--depth files"}));
    EXPECT_EQ(loaded(folder / names[0], {.depth = DepthAxis::files}).real(), counting(72));
  }
}

TEST_F(TiffMeaning, SlicesMustShareTheirOrientation) {
  const std::string exif = "eXIfII" + packed<std::uint16_t>({42, 8, 0, 1, 274, 3, 1, 0, 2, 0, 0, 0});
  put("png/0.png", grey_png(0));
  put("png/1.png", grey_png(0).insert(33, big_endian(exif.size() - 4) + exif + big_endian(crc_of(exif))));
  for (int z = 0; z < 2; ++z)
    put(fmt::format("tif/{}.tif", z), tiff_file(counting_strips(1), {tiff_number(274, z + 1)}));
  for (const char* kind : {"png", "tif"}) EXPECT_TRUE(refused(folder / kind, {"turned or mirrored"}));
}

TEST_F(TiffMeaning, ABitmapsFourthByteMustBeConstant) {
  const std::string header = "BM" + packed<std::int32_t>({0, 0, 54, 40, 3, 2, 0x20'0001, 0, 0, 0, 0, 0, 0});
  for (const char* name : {"0.bmp", "1.bmp"}) put(name, header + rgba("aaaaaa"));
  EXPECT_EQ(loaded(folder).voxels.substr(33), "bgr");
  put("1.bmp", header + rgba("aaaaab"));
  EXPECT_TRUE(refused(folder, {"1.bmp", "varies"}));
}

TEST_F(TiffMeaning, EachSlicesFileMayHoldItsChannels) {
  for (int z = 0; z < 3; ++z)
    write_tiff(folder / fmt::format("z{}.tif", z), 2, 6 * z, "ImageJ=1.54\nimages=2\nchannels=2\n");
  EXPECT_TRUE(has_frames(folder, 1, 2));
  EXPECT_EQ(loaded(folder, {.channel = 1}).real(), counting(18, 6));
}

}  // namespace
}  // namespace microtome::formats
