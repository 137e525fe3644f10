#include "base/json.h"
#include "formats/files.h"

namespace microtome::formats {
namespace {

class DicomTest : public FolderTest {
 protected:
  void add(const Dicom& image) { put(fmt::format("f{}", files_++), image.file()); }

 private:
  int files_ = 0;
};

TEST_F(DicomTest, SortsByPositionWhateverTheNamesAndNumbers) {
  add(Dicom::slice(4, 12).instance(1));
  add(Dicom::slice(0, 0).instance(7));
  add(Dicom::slice(6, 18));
  add(Dicom::slice(2, 6).instance(7));
  const Loaded scan = loaded(folder);
  EXPECT_EQ(scan.real(), counting(24));
  EXPECT_TRUE(near(scan.lattice().point_mm({0, 0, 3}), {10, 20, 6}));
}

TEST_F(DicomTest, SkipsLocalisersReportsAndIndexFiles) {
  for (int z = 0; z < 2; ++z) add(Dicom::slice(z, 6 * z));
  for (int z = 5; z < 8; ++z) add(Dicom::slice(z).text(0x0008'0008, "CS", "ORIGINAL\\PRIMARY\\LOCALIZER"));
  add(Dicom::slice(0).text(0x0020'0037, "DS", R"(0\1\0\0\0\-1)"));
  put("report", Dicom().text(0x0008'0060, "CS", "SR").file("1.2.840.10008.5.1.4.1.1.88.11"));
  put("DICOMDIR", Dicom().text(0x0004'1130, "CS", "SET").file("1.2.840.10008.1.3.10"));
  put("notes.txt", "nothing to see");
  EXPECT_EQ(loaded(folder).real(), counting(12));
  EXPECT_EQ(loaded(folder / "DICOMDIR").real(), counting(12));
}

TEST_F(DicomTest, ListsSeveralSeriesAndTakesOne) {
  for (int z = 0; z < 2; ++z) {
    add(Dicom::slice(z, 6 * z).series(2));
    put(fmt::format("deep/er/{}", z), Dicom::slice(z, 100 + 6 * z).series(5).file());
  }
  EXPECT_TRUE(refused(folder, {"--series 1.2.2 (CT series 2, 3 x 2 x 2)", "--series 1.2.5"}));
  EXPECT_TRUE(refused(folder, {"no such series"}, {.series = "1"}));
  EXPECT_EQ(survey(folder).series.size(), 2U);
  EXPECT_EQ(loaded(folder, {.series = "5"}).real(), counting(12, 100));
  EXPECT_EQ(loaded(folder, {.series = "1.2.2"}).real(), counting(12));
}

TEST_F(DicomTest, TakesTiltFromPositionsAndNotFromItsTag) {
  for (int z = 0; z < 3; ++z) {
    add(Dicom::slice(2 * z).text(0x0020'0037, "DS", R"(1\0\0\0\0.8\-0.6)").text(0x0018'1120, "DS", "-5"));
  }
  const Lattice lattice = loaded(folder).lattice();
  EXPECT_TRUE(near(lattice.steps[1], {0, 0.8, -0.6}));
  EXPECT_TRUE(near(lattice.steps[2], {0, 0, 2}));
}

TEST_F(DicomTest, RefusesAGapAndResamplesOnRequest) {
  for (const int z : {0, 1, 2, 5}) add(Dicom::slice(1.5 * z, 6 * z));
  EXPECT_TRUE(refused(folder, {"f2 and f3 is 4.5 mm", "1.5 mm", "--resample"}));
  const Loaded scan = loaded(folder, {.resample = true});
  EXPECT_EQ(scan.real(), counting(36));
  EXPECT_TRUE(near(scan.lattice().steps[2], {0, 0, 1.5}));
  EXPECT_TRUE(mentions(describe(scan.volume), {"resampled linearly"}));
  const Values labels = loaded(folder, {.resample = true, .labels = true}).real();
  EXPECT_EQ((Values{labels[18], labels[24]}), (Values{12, 30}));
}

TEST_F(DicomTest, AcceptsRoundedPositionsButNotDriftOrASliceAside) {
  for (int z = 0; z < 40; ++z) {
    put(fmt::format("rounded/{}", z), Dicom::slice(std::round(62.5 * z) / 100).file());
    put(fmt::format("drift/{}", z), Dicom::slice(z < 20 ? z : 1.02 * z - 0.4).file());
    put(fmt::format("aside/{}", z), Dicom::slice(z).at(fmt::format("{}\\0\\{}", z == 9 ? 2 : 0, z)).file());
  }
  EXPECT_NEAR(loaded(folder / "rounded").lattice().steps[2][2], 0.625, 1e-3);
  EXPECT_TRUE(refused(folder / "drift", {"unevenly"}));
  EXPECT_TRUE(refused(folder / "aside", {"aside/9", "2 mm to the side"}));
}

TEST_F(DicomTest, KeepsRealValuesWhenEachSliceHasItsOwnSlope) {
  add(Dicom::slice(0).rescale("2", "-10"));
  add(Dicom::slice(1).rescale("3", "0"));
  EXPECT_EQ(loaded(folder).real(), (Values{-10, -8, -6, -4, -2, 0, 0, 3, 6, 9, 12, 15}));
  EXPECT_EQ(loaded(folder).volume.type, VoxelType::int16);
  add(Dicom::slice(2).rescale("0.1", "1"));
  EXPECT_EQ(loaded(folder).real().back(), 1.5);
  EXPECT_EQ(loaded(folder).real()[13], double{1.1F});
}

TEST_F(DicomTest, RefusesASlopeThatIsNotANumber) {
  add(Dicom::slice(0).rescale("1,5", "0"));
  EXPECT_TRUE(refused(folder, {"f0", "Rescale Slope"}));
}

TEST_F(DicomTest, AFaultySeriesDoesNotBlockAnotherThatIsAskedFor) {
  for (int z = 0; z < 2; ++z) {
    add(Dicom::slice(z, 6 * z).series(1));
    add(Dicom::slice(z).series(2).rescale(z == 0 ? "1" : "0", "0"));
  }
  EXPECT_TRUE(refused(folder, {"f3", "Rescale Slope"}));
  EXPECT_TRUE(refused(folder, {"f3", "Rescale Slope"}, {.series = "2"}));
  EXPECT_EQ(loaded(folder, {.series = "1"}).real(), counting(12));
}

TEST_F(DicomTest, MasksSpareBitsAndThenExtendsTheSign) {
  const std::vector<std::uint16_t> junk{0x0FFF, 0xA001, 0x5800, 0xF7FF, 0xF000, 0x1FFE};
  add(Dicom::slice(0).pixels(3, 2, junk).bits(12, true));
  EXPECT_EQ(loaded(folder).real(), (Values{-1, 1, -2048, 2047, 0, -2}));
  EXPECT_EQ(loaded(put("u", Dicom::slice(0).pixels(3, 2, junk).bits(12, false).file())).real(),
            (Values{4095, 1, 2048, 2047, 0, 4094}));
}

TEST_F(DicomTest, KeepsTheValuesOfMonochrome1) {
  add(Dicom::slice(0).text(0x0028'0004, "CS", "MONOCHROME1"));
  EXPECT_EQ(loaded(folder).real(), counting(6));
  EXPECT_TRUE(loaded(folder).volume.inverted);
}

TEST_F(DicomTest, ReadsSharedAndPerFrameGroupsAndThenSorts) {
  std::vector<Dicom> frames;
  for (const int z : {2, 0, 1}) {
    frames.push_back(Dicom()
                         .sequence(0x0020'9113, {Dicom().at(fmt::format("1\\2\\{}", 3 * z))})
                         .sequence(0x0019'1001, {Dicom().at("9\\9\\9")}));
  }
  frames[0].sequence(0x0028'9145, {Dicom().rescale("1", "12")});
  const Dicom shared = Dicom()
                           .sequence(0x0028'9110, {Dicom().text(0x0028'0030, "DS", "4\\5")})
                           .sequence(0x0028'9145, {Dicom().rescale("1", "-6")});
  add(Dicom::slice(0)
          .text(0x0028'0008, "IS", "3")
          .pixels(3, 2, counting<std::uint16_t>(18))
          .sequence(0x5200'9229, {shared})
          .sequence(0x5200'9230, frames));
  const Loaded scan = loaded(folder);
  EXPECT_EQ(scan.real(), counting(18));
  EXPECT_TRUE(near(scan.lattice().point_mm({1, 1, 1}), {6, 6, 3}));
}

TEST_F(DicomTest, DoesNotTakeTimePointsForDepth) {
  for (const int i : {3, 0, 5, 2, 1, 4}) add(Dicom::slice(i % 2, 6 * i).instance(i));
  EXPECT_TRUE(has_frames(folder, 3, 1));
  EXPECT_EQ(loaded(folder, {.time = 1}).real(), counting(12, 12));
  remove(folder / "f0");
  EXPECT_TRUE(refused(folder, {"repeated or missing"}, {.time = 1}));
}

TEST_F(DicomTest, DoesNotTakeEchoesOrACineLoopForDepth) {
  for (int i = 0; i < 4; ++i)
    add(Dicom::slice(i % 2, 6 * i).instance(i).text(0x0018'0081, "DS", i < 2 ? "10" : "80"));
  EXPECT_TRUE(refused(folder, {"--series 1.2.3-", "(CT, 3 x 2 x 2, TE 10)", "TE 80"}));
  EXPECT_EQ(loaded(folder, {.series = "2"}).real(), counting(12, 12));
  Dicom cine = Dicom::slice(0).text(0x0028'0008, "IS", "2").text(0x0018'1063, "DS", "33");
  EXPECT_TRUE(refused(put("cine", cine.pixels(3, 2, counting<std::uint16_t>(12)).file()), {"--time"}));
}

TEST_F(DicomTest, UnpacksAMosaic) {
  Dicom mosaic = Dicom::slice(0)
                     .text(0x0008'0008, "CS", "ORIGINAL\\PRIMARY\\M\\MOSAIC")
                     .text(0x0018'0088, "DS", "3")
                     .pixels(4, 4, {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 0, 0, 10, 11, 0, 0});
  EXPECT_TRUE(refused(put("m", mosaic.file()), {"mosaic"}));
  EXPECT_TRUE(refused(put("m", mosaic.number(0x0019'100A, 3).file()), {"--order rising"}));
  const Loaded falling = loaded(folder, {.order = Order::falling});
  EXPECT_EQ(falling.real().at(falling.index_at({11, 21, -6})), 8);
  const Loaded scan = loaded(folder, {.order = Order::rising});
  EXPECT_EQ(scan.real(), counting(12));
  EXPECT_TRUE(near(scan.lattice().point_mm({0, 0, 2}), {11, 21, 6}));

  // In a sagittal mosaic the slices run against the normal, and only Siemens' own header says so.
  EXPECT_TRUE(refused(put("m", mosaic.text(0x0020'0037, "DS", R"(0\1\0\0\0\-1)").file()), {"which way"}));
  std::string csa = "SV10" + packed<std::uint32_t>({0, 1, 77}) + "SliceNormalVector";
  csa.resize(16 + 64);
  csa += packed<std::uint32_t>({3, 0, 0, 3, 77});
  for (const std::uint32_t digit : {U'1', U'0', U'0'}) csa += packed<std::uint32_t>({2, 2, 77, 2, digit});
  const Loaded sagittal = loaded(put("m", mosaic.text(0x0029'1010, "OB", csa).file()));
  EXPECT_TRUE(near(sagittal.lattice().point_mm({0, 0, 0}), {16, 21, -1}));
  EXPECT_EQ(sagittal.real()[sagittal.index_at({16, 21, -1})], 8);
  put("m", mosaic.without(0x0018'0088).text(0x0018'0050, "DS", "2").file());
  EXPECT_TRUE(refused(folder, {"--spacing"}));
  EXPECT_EQ(loaded(folder, {.spacing_mm = Vec3{1, 1, 3}}).volume.affine, sagittal.volume.affine);
}

TEST_F(DicomTest, EveryLosslessEncodingGivesTheSameVoxels) {
  std::vector<std::uint16_t> values(64 * 48);
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = i % 7 == 0 ? mix64(i) : i - 1000;
  for (const bool is_signed : {false, true}) {
    const std::string original = Dicom::slice(0).pixels(64, 48, values).bits(16, is_signed).file();
    for (const auto syntax : kLosslessSyntaxes) {
      SCOPED_TRACE(gdcm::TransferSyntax::GetTSString(syntax));
      transcode(put("f", original), syntax);
      EXPECT_TRUE(loaded(folder).voxels == packed(values));
      EXPECT_EQ(loaded(folder).volume.type, is_signed ? VoxelType::int16 : VoxelType::uint16);
    }
  }
}

TEST_F(DicomTest, TheFirstSpacingIsBetweenRows) {
  for (int z = 0; z < 2; ++z) add(Dicom::slice(z).text(0x0028'0030, "DS", "0.7\\0.3"));
  EXPECT_TRUE(near(loaded(folder).lattice().point_mm({1, 1, 0}), {10.3, 20.7, 0}));
}

TEST_F(DicomTest, WithoutPositionsOrdersByNumberAndClaimsNoGeometry) {
  for (const int i : {1, 0, 2}) add(Dicom::slice(0, 6 * i).without(0x0020'0032).instance(i));
  EXPECT_EQ(loaded(folder).real(), counting(18));
  EXPECT_FALSE(loaded(folder).volume.affine || loaded(folder).volume.spacing_mm);
  remove(folder / "f0");
  EXPECT_TRUE(refused(folder, {"skip between f1 and f2"}));
}

TEST_F(DicomTest, LeavesOutCopiesButRefusesRivalsForOnePlace) {
  for (const int z : {0, 1, 1}) add(Dicom::slice(z, 6 * z).text(0x0008'0018, "UI", fmt::format("1.{}", z)));
  EXPECT_EQ(loaded(folder).real(), counting(12));
  put("f2", Dicom::slice(1, 50).text(0x0008'0018, "UI", "1.1").file());
  EXPECT_TRUE(refused(folder, {"f1", "f2", "same position"}));
}

TEST_F(DicomTest, RefusesASeriesWhoseLastFileIsCutAnywhere) {
  for (int z = 0; z < 2; ++z) add(Dicom::slice(z));
  const std::string whole = Dicom::slice(2).file();
  for (std::size_t length = 0; length < whole.size(); ++length) {
    put("last", whole.substr(0, length));
    EXPECT_TRUE(refused(folder, {"last"})) << length;
  }
}

TEST_F(DicomTest, StoresNoPatientIdentifiers) {
  for (int z = 0; z < 4; ++z) {
    Dicom image = Dicom::slice(z % 2).instance(z).text(0x0008'0008, "CS", z < 2 ? "SMITH" : "SMITH\\2");
    for (const std::uint32_t tag : {0x0008'0060, 0x0008'103E, 0x0010'0010, 0x0010'0020, 0x0020'9056}) {
      image.text(tag, "LO", "SMITH");
    }
    put(fmt::format("SMITH/SMITH{}", z), image.file());
  }
  const Survey found = survey(folder / "SMITH", {.series = "1"});
  EXPECT_FALSE(dump(must(found.volume)).contains("SMITH"));
  for (const Series& series : found.series) EXPECT_FALSE(series.description.contains("SMITH"));
}

}  // namespace
}  // namespace microtome::formats
