// No channel, time point, position or energy becomes depth, or is mixed with another.
#include <random>

#include "base/json.h"
#include "formats/files.h"

namespace microtome::formats {
namespace {

struct Taken {
  Json axes;
  int first = 0;  // Its 3 x 2 pixels count from this.
};

// 2 time points of 2 channels of 3 slices, in no order.
std::vector<Taken> shuffled_run(const Json& others = Json::object(), int first = 0) {
  std::vector<Taken> run;
  for (int i = 0; i < 12; ++i) {
    run.push_back({{{"time", i / 6}, {"channel", i / 3 % 2}, {"z", (i % 3) - 1}}, first + (6 * i)});
    run.back().axes.update(others);
  }
  std::shuffle(run.begin(), run.end(), std::mt19937(1));
  return run;
}

std::string counted(const std::string& text) {
  return packed(std::vector<std::uint32_t>(1, text.size())) + text;
}

class MixingTest : public FolderTest {
 protected:
  // Gives the file's part of the index.
  std::string write_pages(const std::string& name, std::span<const Taken> pages,
                          std::uint32_t mark = 483729) {
    std::string summary = R"({"PixelSize_um": 0.5, "z-step_um": 2})";
    summary.resize(40, ' ');
    std::string file = "II" + packed<std::uint16_t>({42}) + packed<std::uint32_t>({68, mark, 3, 2, 2355492}) +
                       counted(summary);
    std::string index;
    for (const Taken& page : pages) {
      std::string note = dump({{"Axes", page.axes}});
      note.resize(100);
      const std::uint32_t pixels = file.size() + 6 + (7 * 12);
      file += packed<std::uint16_t>({7});
      for (const auto& [tag, value] :
           {std::pair(256U, 3U), {257, 2}, {258, 16}, {262, 1}, {273, pixels}, {279, 12}})
        file += packed<std::uint32_t>({tag | (4 << 16), 1, value});
      file += packed<std::uint32_t>(
          {51123 | (2 << 16), 100, pixels + 12, &page == &pages.back() ? 0 : pixels + 112});
      file += packed(counting<std::uint16_t>(6, page.first)) + note;
      index += counted(dump(page.axes)) + counted(name) +
               packed<std::uint32_t>({pixels, 3, 2, 1, 0, pixels + 12, 99, 0});
    }
    put(name, file);
    return index;
  }

  void write_run(std::span<const Taken> run) {
    put("NDTiff.index", write_pages("a_NDTiffStack.tif", run.first(5)) +
                            write_pages("a_NDTiffStack_1.tif", run.subspan(5)) + std::string(64, '\0'));
  }

  // Two volumes of 4 slices whose numbers follow no pattern.
  void write_pair(const std::function<void(Dicom&, int)>& describe, double offset = 0) {
    for (int i = 0; i < 8; ++i) {
      const int which = (i + (i / 2)) % 2;
      const int z = i / 2;
      Dicom image = Dicom::slice(z + (which * offset), (24 * which) + (6 * z)).instance(i + 1);
      describe(image, which);
      put(std::to_string(i), image.file());
    }
  }

  void expect_pair(std::string_view first, std::string_view second) {
    EXPECT_TRUE(refused(folder, {"holds 2 volumes", first, second}));
    EXPECT_EQ(loaded(folder, {.series = "1"}).real(), counting(24));
    EXPECT_EQ(loaded(folder, {.series = "2"}).real(), counting(24, 24));
  }
};

TEST_F(MixingTest, NdTiffsPagesGoWhereItsIndexSays) {
  write_run(shuffled_run());
  for (const Path& path : {folder, folder / "a_NDTiffStack.tif", folder / "a_NDTiffStack_1.tif"}) {
    for (std::uint32_t i = 0; i < 4; ++i) {
      const Loaded scan = loaded(path, {.time = i / 2, .channel = i % 2});
      EXPECT_EQ(scan.real(), counting(18, 18 * i));
      EXPECT_TRUE(near(scan.volume.spacing_mm.value_or(Vec3{}), {0.0005, 0.0005, 0.002}, 1e-9));
    }
  }
}

TEST_F(MixingTest, AnNdTiffIsOneScanWithItsChannelsNames) {
  std::vector<Taken> run = shuffled_run();
  std::ranges::sort(run, {}, &Taken::first);
  for (Taken& page : run) page.axes["channel"] = page.axes["channel"] == 0 ? "GFP" : "DAPI";
  write_run(run);
  EXPECT_TRUE(has_frames(folder, 2, 2));
  EXPECT_EQ(loaded(folder).real(), counting(72));
  EXPECT_EQ(loaded(folder).volume.channel_info.at(1).name, "DAPI");
}

TEST_F(MixingTest, NdTiffsPositionsAreSeries) {
  std::vector<Taken> run = shuffled_run({{"position", "A1"}});
  std::ranges::copy(shuffled_run({{"position", "B1"}}, 100), std::back_inserter(run));
  write_run(run);
  EXPECT_TRUE(refused(folder, {"holds 2 volumes", "B1"}));
  EXPECT_EQ(loaded(folder, {.series = "1", .time = 0, .channel = 1}).real(), counting(18, 118));
}

TEST_F(MixingTest, AnNdTiffThatLacksAPartIsRefused) {
  const OpenOptions last{.time = 1, .channel = 1};
  std::vector<Taken> run = shuffled_run();
  std::erase_if(run, [](const Taken& page) { return page.first == 66; });
  write_run(run);
  EXPECT_TRUE(refused(folder, {"slice 2", "never saved"}, last));
  EXPECT_EQ(loaded(folder, {.time = 0, .channel = 0}).real(), counting(18));
  put("NDTiff.index", write_pages("a_NDTiffStack.tif", run));
  EXPECT_TRUE(refused(folder, {"a_NDTiffStack_1.tif", "not in the NDTiff.index"}, {.time = 0, .channel = 0}));
  write_run(shuffled_run());
  std::filesystem::resize_file(folder / "NDTiff.index", 100);
  EXPECT_TRUE(refused(folder, {"NDTiff.index", "truncated"}, last));
  remove(folder / "NDTiff.index");
  EXPECT_TRUE(refused(folder / "a_NDTiffStack.tif", {"is NDTiff", "--depth files"}));
}

TEST_F(MixingTest, MicroManagersNotesPlacePagesThatNothingElseDescribes) {
  write_pages("a.tif", shuffled_run(), 54773648);
  EXPECT_EQ(loaded(folder / "a.tif", {.time = 1, .channel = 0}).real(), counting(18, 36));
}

TEST_F(MixingTest, AnOmeRunThatWasStoppedEarlyGivesItsWholeVolumes) {
  const auto run = [&](int first_z) {
    std::string xml = R"(<OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06"><Image>)"
                      R"(<Pixels DimensionOrder="XYZCT" SizeX="3" SizeY="2" SizeZ="2" SizeC="1" SizeT="4">)";
    for (int i = 0; i < 5; ++i)
      xml += fmt::format(R"(<TiffData IFD="{}" FirstZ="{}" FirstT="{}"/>)", i, first_z + (i % 2), i / 2);
    return write_tiff(folder / "a.tif", 5, 0, xml + "</Pixels></Image></OME>");
  };
  EXPECT_EQ(loaded(run(0), {.time = 1}).real(), counting(12, 12));
  EXPECT_TRUE(refused(run(0), {"slice 1 of time point 2", "--time"}));
  EXPECT_TRUE(refused(run(1), {"has pages for 5"}, {.time = 1}));
}

TEST_F(MixingTest, TilesThatAreLeftOutAreBlankOnRequest) {
  const Path path = folder / "a.tif";
  TIFF* tiff = TIFFOpen(path.c_str(), "w");
  for (const auto& [tag, value] : {std::pair(TIFFTAG_IMAGEWIDTH, 16),
                                   {TIFFTAG_IMAGELENGTH, 32},
                                   {TIFFTAG_TILEWIDTH, 16},
                                   {TIFFTAG_TILELENGTH, 16},
                                   {TIFFTAG_BITSPERSAMPLE, 16},
                                   {TIFFTAG_PHOTOMETRIC, 1}})
    TIFFSetField(tiff, tag, value);
  TIFFWriteEncodedTile(tiff, 1, counting<std::uint16_t>(256, 1).data(), 512);
  TIFFClose(tiff);
  EXPECT_TRUE(refused(path, {"leaves out", "--absent-is-blank"}));
  Values wanted(256);
  std::ranges::copy(counting(256, 1), std::back_inserter(wanted));
  EXPECT_EQ(loaded(path, {.absent_is_blank = true}).real(), wanted);
}

TEST_F(MixingTest, EnergiesAreVolumesOfTheirOwn) {
  for (const double offset : {0.0, 0.5, 4.0}) {
    write_pair([](Dicom& image,
                  int k) { image.sequence(0x0018'9364, {Dicom().reals(0x0018'937C, {40.0 + (100 * k)})}); },
               offset);
    expect_pair("40 keV", "140 keV");
  }
  write_pair([](Dicom& image, int k) { image.text(0x0018'0060, "DS", k == 0 ? "80" : "140"); });
  expect_pair("80 kV", "140 kV");
  write_pair([](Dicom& image, int k) { image.text(0x0018'0060, "DS", k == 0 ? "80" : "140"); }, 0.5);
  expect_pair("80 kV", "140 kV");
  write_pair([](Dicom& image, int k) {
    image.text(0x0053'0010, "LO", "GEHC_CT_ADVAPP_001").text(0x0053'1075, "DS", k == 0 ? "55" : "70");
  });
  expect_pair("55 keV", "70 keV");
  write_pair([](Dicom& image, int k) {
    const Dicom material =
        Dicom().sequence(0x0018'937D, {Dicom().text(0x0008'0100, "SH", k == 0 ? "11713004" : "44588005")});
    image.sequence(0x0018'9363, {Dicom().sequence(0x0018'9381, {material})});
  });
  expect_pair("material", "material");
}

TEST_F(MixingTest, OnlyLinearIsWhiteOneValueSooner) {
  const auto curve = [&](const std::string& function) {
    put("a", Dicom::slice(0)
                 .text(0x0028'1050, "DS", "3")
                 .text(0x0028'1051, "DS", "4")
                 .text(0x0028'1056, "CS", function)
                 .file());
    return loaded(folder).volume.window.value_or(DisplayWindow{}).curve;
  };
  EXPECT_EQ(curve("LINEAR"), (std::vector<std::array<double, 2>>{{1, 0}, {4, 1}}));
  EXPECT_TRUE(curve("LINEAR_EXACT").empty());
}

}  // namespace
}  // namespace microtome::formats
