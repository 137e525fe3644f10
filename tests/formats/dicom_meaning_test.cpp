// What DICOM files state beyond the plain case: scalings, dimensions, geometry, and which series is which.
#include <random>
#include <set>

#include "formats/files.h"

namespace microtome::formats {
namespace {

class DicomMeaningTest : public FolderTest {
 protected:
  Path add(const Dicom& image) { return put(fmt::format("f{}", files_++), image.file()); }
  Loaded alone(const Dicom& image, const OpenOptions& options = {}) {
    return loaded(put("one/f", image.file()), options);
  }

 private:
  int files_ = 0;
};

Dicom mapping(double slope, double intercept) {
  return Dicom()
      .sequence(0x0040'08EA, {Dicom().text(0x0008'0100, "SH", "ms")})
      .reals(0x0040'9224, {intercept})
      .reals(0x0040'9225, {slope});
}

Dicom placed(double z) { return Dicom().sequence(0x0020'9113, {Dicom().at(fmt::format("0\\0\\{}", z))}); }

TEST_F(DicomMeaningTest, ARealWorldMappingIsTheScalingWhereThereIsNoOther) {
  Dicom image = Dicom::slice(0)
                    .sequence(0x0040'9096, {mapping(2, -3)})
                    .text(0x0028'1050, "DS", "10")
                    .text(0x0028'1051, "DS", "4");
  const Loaded scan = alone(image);
  EXPECT_EQ(scan.real(), (Values{-3, -1, 1, 3, 5, 7}));
  EXPECT_EQ(scan.volume.unit, "ms");
  EXPECT_EQ(scan.volume.window.value().centre, 17);
  const Loaded both = alone(Dicom(image).rescale("1", "5"));
  EXPECT_EQ(both.real(), counting(6, 5));
  EXPECT_TRUE(mentions(describe(both.volume), {"Mapping differs"}));
  EXPECT_TRUE(mentions(describe(alone(image.sequence(0x0040'9096, {mapping(2, 0), mapping(3, 0)})).volume),
                       {"several Real World"}));
  const Dicom table = Dicom().reals(0x0040'9212, {0.5, 7, 9, -1, 2, 4}).number(0x0040'9216, 0);
  EXPECT_EQ(alone(image.sequence(0x0040'9096, {table})).real(), (Values{0.5, 7, 9, -1, 2, 4}));
}

TEST_F(DicomMeaningTest, EachFrameMayHaveItsOwnMapping) {
  const Dicom image = Dicom::slice(0).frames(2).sequence(
      0x5200'9230, {placed(0).sequence(0x0040'9096, {mapping(1, 6)}),
                    placed(1).sequence(0x0040'9096, {mapping(1, 6 - 12)})});
  EXPECT_EQ(alone(image).real(), (Values{6, 7, 8, 9, 10, 11, 0, 1, 2, 3, 4, 5}));
}

TEST_F(DicomMeaningTest, NamesAUnitOnlyIfTheFileDoes) {
  Dicom ct = Dicom::slice(0);
  EXPECT_EQ(alone(ct).volume.unit, std::nullopt);
  EXPECT_EQ(alone(ct.rescale("1", "-1024")).volume.unit, "HU");
  for (const char* other : {"US", "SMITH"})
    EXPECT_EQ(alone(ct.text(0x0028'1054, "LO", other)).volume.unit, std::nullopt);
  EXPECT_EQ(alone(ct.text(0x0008'0060, "CS", "PT").text(0x0054'1001, "CS", "BQML")).volume.unit, "Bq/ml");
}

TEST_F(DicomMeaningTest, PaddingNeverShowsAsTissue) {
  Dicom image = Dicom::slice(0).pixels(3, 2, {63536, 63537, 1024, 5, 6, 7}).number(0x0028'0120, 63536);
  EXPECT_EQ(alone(image).real(), (Values{0, 63537, 1024, 5, 6, 7}));
  EXPECT_EQ(alone(Dicom(image).number(0x0028'0121, 63540).bits(12, false)).real(),
            (Values{0, 0, 1024, 5, 6, 7}));
  const Loaded dark = alone(image.bits(16, true));
  EXPECT_EQ(dark.real()[0], -2000);
  EXPECT_TRUE(mentions(describe(dark.volume), {"-2000 are padding"}));
  // Masked to 12 bits, this padding would be water.
  EXPECT_EQ(alone(image.pixels(1, 1, {0x8000}).number(0x0028'0120, 0x8000).bits(12, true)).real(),
            Values{-2048});
}

TEST_F(DicomMeaningTest, AStreamDeeperThanItsHeaderIsNamed) {
  const std::string twelve = Dicom().number(0x0028'0101, 12).number(0x0028'0102, 11).body();
  const std::string sixteen = Dicom().number(0x0028'0101, 16).number(0x0028'0102, 15).body();
  for (const auto& [syntax, expected] :
       {std::pair(gdcm::TransferSyntax::JPEG2000Lossless, 10200),
        std::pair(gdcm::TransferSyntax::JPEGLosslessProcess14_1, 10200 % 4096)}) {
    const Path path =
        put("f", Dicom::slice(0).pixels(64, 64, std::vector<std::uint16_t>(4096, 10200)).file());
    transcode(path, syntax);
    std::string file = must(read_file(path));
    const Loaded scan = loaded(put("f", file.replace(file.find(sixteen), sixteen.size(), twelve)));
    EXPECT_EQ(scan.real()[0], expected);
    EXPECT_TRUE(mentions(describe(scan.volume), {"more than the 12 bits"}));
  }
}

TEST_F(DicomMeaningTest, InvertsOnceForAnInverseShape) {
  Dicom image = Dicom::slice(0).text(0x2050'0020, "CS", "INVERSE");
  EXPECT_TRUE(alone(image).volume.inverted);
  EXPECT_TRUE(alone(image.text(0x0028'0004, "CS", "MONOCHROME1")).volume.inverted);
}

TEST_F(DicomMeaningTest, EachVolumeHasOneGradientHoweverTheFilesAreNumbered) {
  std::vector<int> numbers = counting<int>(12);
  std::shuffle(numbers.begin(), numbers.end(), std::mt19937(1));
  for (int i = 0; i < 12; ++i) {
    const std::vector<double> gradient{std::floor(i / 4.0) * 0.4, 0.1, 0};
    Dicom image = Dicom::slice(i % 4, 6 * i).instance(numbers[i]);
    put(fmt::format("standard/{}", i), Dicom(image).reals(0x0018'9089, gradient).file());
    put(fmt::format("siemens/{}", i),
        image.text(0x0019'0010, "LO", "SIEMENS MR HEADER").reals(0x0019'100E, gradient).file());
  }
  for (const char* name : {"standard", "siemens"}) {
    std::set<Values> volumes;
    for (std::uint32_t time = 0; time < 3; ++time)
      volumes.insert(loaded(folder / name, {.time = time}).real());
    EXPECT_EQ(volumes, (std::set{counting(24), counting(24, 24), counting(24, 48)}));
  }
  put("standard/5", Dicom::slice(1).instance(99).reals(0x0018'9089, {0, 0, 1}).file());
  EXPECT_TRUE(refused(folder / "standard", {"gradients"}, {.time = 0}));
}

TEST_F(DicomMeaningTest, AStrayAcquisitionNumberDoesNotReorderTime) {
  for (int i = 0; i < 6; ++i)
    add(Dicom::slice(i % 3, 6 * i).instance(i).text(0x0020'0012, "IS", i == 3 ? "4" : "7"));
  EXPECT_EQ(loaded(folder, {.time = 1}).real(), counting(18, 18));
}

TEST_F(DicomMeaningTest, OverlappingPassesAreNotResampledIntoOne) {
  for (int i = 0; i < 8; ++i) {
    Dicom image = Dicom::slice(i < 4 ? 2 * i : 2 * i - 5, 6 * i).instance(i);
    put(fmt::format("bare/{}", i), image.file());
    put(fmt::format("numbered/{}", i), image.text(0x0020'0012, "IS", i < 4 ? "1" : "2").file());
    put(fmt::format("interleaved/{}", i), image.at(fmt::format("0\\0\\{}", i % 4 * 2 + i / 4)).file());
  }
  EXPECT_TRUE(refused(folder / "bare", {"2 volumes", "pass 2"}, {.resample = true}));
  EXPECT_TRUE(refused(folder / "numbered", {"acquisition 2"}, {.resample = true}));
  EXPECT_EQ(loaded(folder / "numbered", {.series = "2"}).real(), counting(24, 24));
  EXPECT_EQ(loaded(folder / "interleaved").volume.dims[2], 8U);
}

TEST_F(DicomMeaningTest, ReadsTheDimensionsOfNuclearMedicine) {
  Dicom image = Dicom::slice(0)
                    .without(0x0020'0032)
                    .without(0x0020'0037)
                    .frames(4)
                    .text(0x0018'0088, "DS", "-4")
                    .sequence(0x0054'0022, {Dicom().at("1\\2\\3").text(0x0020'0037, "DS", R"(1\0\0\0\1\0)")})
                    .words(0x0054'0070, {1, 1, 2, 2})
                    .words(0x0054'0080, {1, 2, 1, 2});
  EXPECT_TRUE(has_frames(add(image), 2, 1));
  const Loaded scan = alone(image, {.time = 1});
  EXPECT_EQ(scan.real(), counting(12, 12));
  EXPECT_TRUE(near(scan.lattice().point_mm({0, 0, 1}), {1, 2, -1}));
  EXPECT_TRUE(refused(add(image.without(0x0054'0070).words(0x0054'0010, {1, 1, 2, 2})), {"energy window 2"}));
  EXPECT_TRUE(refused(add(image.words(0x0054'0090, {1, 2, 3, 4})), {"projections"}));
}

TEST_F(DicomMeaningTest, PlacesOutsideThePatientGiveOrderAndSpacing) {
  const Loaded legacy = alone(Dicom::slice(0).frames(3).text(0x0018'2005, "DS", "9\\7\\5"));
  EXPECT_EQ(legacy.real(), counting(18));
  EXPECT_EQ(legacy.volume.spacing_mm, (Vec3{1, 1, 2}));
  EXPECT_FALSE(legacy.volume.affine);
  std::vector<Dicom> frames;
  for (const int i : {0, 1, 2, 3}) {
    frames.push_back(
        Dicom()
            .sequence(
                0x0020'930E,
                {Dicom().reals(0x0020'9301, {0, 0, 3.0 * (i % 2)}).reals(0x0020'9302, {1, 0, 0, 0, 1, 0})})
            .sequence(0x0020'9310, {Dicom().reals(0x0020'930D, {i < 2 ? 0.5 : 0.0})}));
  }
  const Loaded sound =
      alone(Dicom::slice(0).without(0x0020'0032).frames(4).sequence(0x5200'9230, frames), {.time = 0});
  EXPECT_EQ(sound.real(), counting(12, 12));
  EXPECT_EQ(sound.volume.spacing_mm, (Vec3{1, 1, 3}));
  EXPECT_FALSE(sound.volume.affine);
}

TEST_F(DicomMeaningTest, TilesAreNotSlices) {
  EXPECT_TRUE(
      refused(add(Dicom::slice(0).frames(2).text(0x0048'0006, "UL", packed<std::uint32_t>({6}))), {"tiles"}));
  Dicom grid = Dicom::slice(0)
                   .without(0x0020'0032)
                   .text(0x0008'0008, "CS", "ORIGINAL\\PRIMARY\\M\\VFRAME")
                   .pixels(4, 1, {0, 1, 2, 3});
  EXPECT_TRUE(refused(add(grid), {"grid of slices"}));
  const Loaded scan = alone(grid.sequence(0x0065'1051, {Dicom().at("1\\2\\7"), Dicom().at("1\\2\\3")}));
  EXPECT_EQ(scan.real(), (Values{2, 3, 0, 1}));
  EXPECT_TRUE(near(scan.lattice().point_mm({0, 0, 1}), {1, 2, 7}));
}

TEST_F(DicomMeaningTest, ASegmentationIsLabelsAndItsAbsentFramesAreEmpty) {
  Dicom image = Dicom::slice(0)
                    .frames(2)
                    .number(0x0028'0100, 1)
                    .bits(1, false)
                    .text(0x0062'0001, "CS", "BINARY")
                    .text(0x0018'0088, "DS", "2")
                    .text(0x7FE0'0010, "OB", "\x43\x08")
                    .sequence(0x5200'9230, {placed(0), placed(4)});
  for (const bool resample : {false, true}) {
    const Loaded scan = alone(image, {.resample = resample});
    EXPECT_EQ(scan.real(), (Values{1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1}));
    EXPECT_TRUE(scan.volume.labels);
  }
  const auto segment = [](int number) {
    return placed(2 * number).sequence(0x0062'000A, {Dicom().number(0x0062'000B, number)});
  };
  EXPECT_TRUE(
      refused(add(image.sequence(0x5200'9230, {segment(1), segment(2)})), {"segment 1", "segment 2"}));

  const auto described = [](int number, const char* name) {
    return Dicom()
        .number(0x0062'0004, number)
        .text(0x0062'0005, "LO", name)
        .text(0x0062'000D, "US", packed<std::uint16_t>({43'944, 43'902, 51'918}));
  };
  image.text(0x0010'0010, "PN", "Jones^Ann")
      .sequence(0x0062'0002, {described(1, "Liver"), described(2, "Cyst Jones")});
  const LabelTable table =
      alone(image.sequence(0x5200'9230,
                           {segment(2), placed(6).sequence(0x0062'000A, {Dicom().number(0x0062'000B, 2)})}))
          .volume.label_table;
  ASSERT_EQ(table.size(), 1U);
  EXPECT_TRUE(table.at(1).name.starts_with("Cyst") && !table.at(1).name.contains("Jones"));
  EXPECT_EQ(table.at(1).colour, "#ff8000");
}

TEST_F(DicomMeaningTest, RoundingIsNoShear) {
  std::mt19937 random(1);
  const auto any = [&] {
    return Vec3{random() % 2000 / 1e3 - 1, random() % 2000 / 1e3 - 1, random() % 2000 / 1e3 - 1};
  };
  for (int round = 0; round < 24; ++round) {
    const Vec3 a = unit(any());
    const Vec3 b = unit(cross(a, any()));
    const Vec3 origin = any() * 100;
    const int decimals = 1 + round % 3;
    const auto text = [](const Vec3& v, int digits) {
      return fmt::format("{0:.{3}f}\\{1:.{3}f}\\{2:.{3}f}", v[0], v[1], v[2], digits);
    };
    const int cosine_decimals = round % 2 == 0 ? 6 : 3;
    for (int z = 0; z < 12; ++z) {
      put(std::to_string(z),
          Dicom::slice(0)
              .at(text(origin + cross(a, b) * (3.0 * z), decimals))
              .text(0x0020'0037, "DS", text(a, cosine_decimals) + "\\" + text(b, cosine_decimals))
              .file());
    }
    const Lattice lattice = loaded(folder).lattice();
    EXPECT_LT(lattice.shear_degrees(), 1e-6) << round;
    EXPECT_TRUE(near(lattice.point_mm({0, 0, 11}), origin + cross(a, b) * 33, 0.12)) << round;
  }
  for (int z = 0; z < 12; ++z)
    put(std::to_string(z), Dicom::slice(0).at(fmt::format("0\\{:.2f}\\{}", 0.03 * z, 3 * z)).file());
  EXPECT_NEAR(loaded(folder).lattice().shear_degrees(), 0.573, 1e-3);
}

TEST_F(DicomMeaningTest, NoIdMovesToAnotherPatient) {
  const auto arrive = [&](int patient, int number, int echoes) {
    for (int i = 0; i < 2 * echoes; ++i) {
      add(Dicom::slice(i % 2, 100 * patient + 6 * i)
              .series(number)
              .text(0x0020'000E, "UI", fmt::format("1.{}", 9 - patient))
              .text(0x0010'0020, "LO", std::to_string(patient))
              .text(0x0018'0086, "IS", std::to_string(1 + i / 2)));
    }
  };
  arrive(0, 7, 2);
  std::map<std::string, Values> promised;
  for (int patient = 1; patient < 4; ++patient) {
    for (const Series& series : survey(folder).series)
      promised.emplace(series.id, loaded(folder, {.series = series.id}).real());
    if (patient == 1) EXPECT_EQ(loaded(folder, {.series = "2"}).real(), counting(12, 12));
    arrive(patient, 2, 1);
    for (const auto& [id, values] : promised) EXPECT_EQ(loaded(folder, {.series = id}).real(), values);
    for (const char* number : {"2", "2.1"})
      EXPECT_TRUE(refused(folder, {"several patients"}, {.series = number}));
  }
  EXPECT_EQ(promised.size(), 4U);
  const Survey found = survey(folder, {.series = "1.8"});
  EXPECT_EQ(std::ranges::find_if(found.series, &Series::chosen)->uid, "1.8");
  EXPECT_FALSE(must(found.volume).source.contains("1.8"));
}

TEST_F(DicomMeaningTest, TwoPatientsAreNeverOneVolume) {
  for (int z = 0; z < 4; ++z) add(Dicom::slice(z).text(0x0010'0020, "LO", z < 2 ? "A" : "B"));
  EXPECT_TRUE(refused(folder, {"2 volumes"}));
  EXPECT_TRUE(refused(folder, {"2 volumes"}, {.series = "1.2.3"}));
}

TEST_F(DicomMeaningTest, SaysWhenTheFilesSpeakOfMore) {
  const auto doubts = [&](const Dicom& more) {
    for (int z = 0; z < 2; ++z) put(std::to_string(z), Dicom(more).at(fmt::format("0\\0\\{}", z)).file());
    return loaded(folder, {.resample = true}).volume.doubts;
  };
  EXPECT_TRUE(doubts(Dicom::slice(0).text(0x0020'1002, "IS", "2")).empty());
  EXPECT_TRUE(mentions(doubts(Dicom::slice(0).text(0x0020'1002, "IS", "4")).at(0), {"4 images, and 2"}));
  EXPECT_TRUE(mentions(doubts(Dicom::slice(0).text(0x0008'0060, "CS", "PT").number(0x0054'0081, 3)).at(0),
                       {"3 slices"}));
  const Dicom image = Dicom().text(0x0004'1430, "CS", "IMAGE");
  const Dicom series = Dicom().text(0x0004'1430, "CS", "SERIES").text(0x0020'000E, "UI", "1.2.3");
  put("DICOMDIR", Dicom().sequence(0x0004'1220, {series, image, image, image}).file("1.2.840.10008.1.3.10"));
  EXPECT_TRUE(mentions(doubts(Dicom::slice(0)).at(0), {"lists 3 files"}));
  put("0", Dicom::slice(0).number(0x0020'9163, 3).file());
  EXPECT_TRUE(refused(folder, {"one of 3 files"}));
}

}  // namespace
}  // namespace microtome::formats
